package sim

import (
	"slices"
	"sort"
	"strconv"
	"time"

	"github.com/shardline/shardline/internal/peer/mesh"
	"github.com/shardline/shardline/test/lab/trace"
	"github.com/shardline/shardline/test/sim/seat"
)

// script is what the trace's lines leave for later ones.
type script struct {
	// lastHit are the bridges that the previous fault named.
	lastHit []*bridge
	heals   []func()
}

// play starts a trace's peers within the second after the bridges, and plans its timed lines.
func (w *world) play(traffic *trace.Trace) {
	for _, backlog := range traffic.Backlog {
		c := w.channel(backlog.Channel)
		c.addBacklog(backlog.Messages)
		w.backlog[c.name] = c.mark(0, c.backlog)
	}
	for number, described := range traffic.Peers {
		p := &peer{listens: described.Reachable}
		w.place(&p.host, "peer-"+strconv.Itoa(number))
		p.machine = p.region.machineFor(w.scenario.load)
		p.machine.hosts++
		p.hidden, p.door = !p.listens, newDoor(200, mesh.MaxInbound)
		for _, name := range slices.Backward(described.Channels) {
			c := w.channel(name)
			p.copies = append(p.copies, c.copyThrough(0, c.backlog))
		}
		p.disturb()
		w.peers = append(w.peers, p)
		w.at(w.between(time.Second/2, 3*time.Second/2), p.start)
		if described.Offline {
			w.at(w.Warmup*3/4, p.missBacklog)
		}
	}
	for _, e := range traffic.Events {
		if e.Channel != "" {
			w.channel(e.Channel)
		}
		w.at(w.timeOf(e.AtMS), func() { w.perform(e) })
	}
}

func (w *world) timeOf(traceMS int64) time.Duration {
	return w.Warmup + time.Duration(traceMS)*time.Millisecond
}

// missBacklog takes a peer away, as if it had left before the backlog was posted.
func (p *peer) missBacklog() {
	p.stop()
	for _, c := range p.copies {
		*c = *c.copyThrough(0, 0)
	}
}

func (w *world) perform(e trace.Event) {
	p, c := w.peers[e.Peer], w.channels[e.Channel]
	if len(e.Peers) > 1 || e.Op == trace.OpHeal || e.NamesBridges() {
		defer func() { w.narrate(w.now, "%s of %d peers and %s", e.Op, len(e.Peers), w.namesHit(e)) }()
	}
	switch e.Op {
	case trace.OpSend:
		if p.offline {
			p.queued = append(p.queued, e)
		} else {
			w.post(p, c, e.Bytes)
		}
	case trace.OpJoin:
		p.join(c)
	case trace.OpLeave:
		p.leave(c)
	case trace.OpHistory:
		all := c.epochs[c.home.Epoch]
		p.query(c, uint64(sort.Search(len(all), func(i int) bool { return e.FromMS == nil || all[i].savedAt >= w.timeOf(*e.FromMS) })))
	case trace.OpPartition:
		w.cutOff(e)
	case trace.OpHeal:
		for _, heal := range w.heals {
			heal()
		}
		w.heals = nil
	default:
		for _, number := range e.Peers {
			w.hitPeer(e, w.peers[number])
		}
		for _, b := range w.bridgesOf(e) {
			b.hit(e)
		}
	}
}

func (w *world) hitPeer(e trace.Event, p *peer) {
	switch e.Op {
	case trace.OpOffline:
		p.stop()
		p.offline = true
	case trace.OpOnline:
		var spread time.Duration
		if len(e.Peers) > 1 {
			spread = min(w.scenario.returnSpread, w.Warmup+w.Duration-w.now)
		}
		w.at(w.now+w.between(0, spread), func() {
			p.start()
			for _, send := range p.queued {
				w.post(p, w.channels[send.Channel], send.Bytes)
			}
			p.offline, p.queued = false, nil
		})
	case trace.OpPause:
		freezePeer(p)
	case trace.OpResume:
		p.thaw()
		p.recover()
	}
}

func (w *world) bridgesOf(e trace.Event) (named []*bridge) {
	switch {
	case !e.NamesBridges():
		return nil
	case e.LastBridges:
		return w.lastHit
	case e.BridgeOf != "":
		named = append(named, w.inChargeOf(e.BridgeOf))
	}
	for _, number := range e.Bridges {
		named = append(named, w.bridges[number])
	}
	w.lastHit = named
	return named
}

func (w *world) namesHit(e trace.Event) (names []string) {
	for i := 0; e.NamesBridges() && i < len(w.lastHit); i++ {
		names = append(names, w.lastHit[i].name)
	}
	return names
}

func (b *bridge) hit(e trace.Event) {
	switch e.Op {
	case trace.OpKill:
		b.kill()
	case trace.OpSnapshot:
		b.snapshot = map[*seat.Disk]seat.Image{}
		for disk := range b.disks.All {
			b.snapshot[disk] = disk.Now()
		}
	case trace.OpStart:
		for disk := range b.disks.All {
			if image, copied := b.snapshot[disk]; e.Disk == trace.DiskOld && copied {
				disk.Images, disk.Synced = []seat.Image{image}, 0
			} else if e.Disk != trace.DiskKept {
				disk.Images, disk.Synced = []seat.Image{disk.Now().Emptied()}, 0
			}
		}
		b.start()
	case trace.OpPause:
		b.frozen = b.process != nil
	case trace.OpResume:
		b.thaw()
	}
}

func (w *world) cutOff(e trace.Event) {
	island := map[*host]bool{}
	for _, b := range w.bridgesOf(e) {
		island[&b.host] = true
	}
	w.heals = append(w.heals, w.sever(func(from, to *host) bool { return island[from] != island[to] }))
	for _, number := range e.Peers {
		p := w.peers[number]
		island[&p.host] = true
		p.disturb()
		w.heals = append(w.heals, p.recover)
	}
}
