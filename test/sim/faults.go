package sim

import (
	"slices"
	"time"

	"github.com/shardline/shardline/internal/proto/netmap"
	"github.com/shardline/shardline/test/lab/trace"
)

// fault begins something bad, and returns what ends it.
type fault func(w *world) (undo func())

func nothing() {}

// victim is the bridge whose loss hurts most: the leader of the town square's home.
func (w *world) victim() *bridge { return w.inChargeOf(trace.TownSquare) }

func (w *world) inChargeOf(channel string) *bridge {
	g := w.channel(channel).home
	if g.leader == nil {
		return w.named[g.Seats[0]]
	}
	return g.leader
}

func (w *world) sever(lost cut) (heal func()) {
	w.cuts = append(w.cuts, &lost)
	return func() { w.cuts = slices.DeleteFunc(w.cuts, func(other *cut) bool { return other == &lost }) }
}

func killBridge(w *world) func() {
	b := w.victim()
	b.kill()
	return b.start
}

func freezeBridge(w *world) func() {
	b := w.victim()
	b.frozen = b.process != nil
	return b.thaw
}

func drainBridge(w *world) func() {
	b := w.victim()
	b.run(b.life, func() {
		b.roster.Drain()
		for h := range b.homes.All {
			if p := h.process; p != nil {
				p.Turn(p.Core.Drain)
			}
		}
	})
	w.at(w.now+3*time.Second/2, b.kill)
	return b.start
}

// cutBridge loses what the victim sends to some hosts, or what they send to it, or both.
func cutBridge(outward, inward bool, chosen func(*host) bool) fault {
	return func(w *world) func() {
		b := &w.victim().host
		return w.sever(func(from, to *host) bool {
			return outward && from == b && chosen(to) || inward && to == b && chosen(from)
		})
	}
}

func everyone(*host) bool       { return true }
func otherBridges(h *host) bool { return h.isBridge }
func onlyPeers(h *host) bool    { return !h.isBridge }
func someBridges(h *host) bool  { return h.isBridge && h.key[7]%2 == 0 }
func somePeers(h *host) bool    { return !h.isBridge && h.key[7]%8 == 0 }

// powerCut kills a bridge without closing its links.
func powerCut(w *world) func() {
	b, heal := w.victim(), cutBridge(true, true, everyone)(w)
	b.frozen = b.process != nil
	return func() {
		b.kill()
		heal()
		b.start()
	}
}

func slowDisk(w *world) func() {
	g := w.channel(trace.TownSquare).home
	b := w.named[g.Seats[(slices.Index(g.Seats[:], w.victim().name)+1)%netmap.Seats]]
	b.diskLag = w.between(300*time.Millisecond, 6*time.Second)
	return func() { b.diskLag = 0 }
}

// elections has every leader's seat start again, or fall silent for just over its followers' patience.
func elections(w *world) func() {
	for _, g := range w.groups {
		switch b := g.leader; {
		case b == nil:
		case w.random.IntN(2) == 0:
			g.isolate(b, time.Second)
		default:
			b.run(b.life, func() {
				b.home(g.shard).stop()
				b.takeSeats()
			})
		}
	}
	return nothing
}

func overload(w *world) func() {
	set := func(share float64) {
		for _, g := range w.groups {
			g.refusing = share
		}
	}
	set(0.3)
	return func() { set(0) }
}

// stutter overloads the homes while one bridge after another pauses, so that a hedge is refused
// while the first attempt is still on its way.
func stutter(w *world) func() {
	relieve, next := overload(w), 0
	var pause func()
	pause = func() {
		if b := w.bridges[next%len(w.bridges)]; relieve != nil && b.running() {
			b.frozen, next = true, next+1
			w.at(w.now+time.Second/2, b.thaw)
			w.at(w.now+time.Second, pause)
		}
	}
	pause()
	return func() {
		relieve()
		relieve = nil
	}
}

// publish hands the next map to one running bridge, which passes it on.
func (w *world) publish(edit func(*netmap.Map)) {
	draft := *w.current()
	draft.Bridges, draft.Shards = slices.Clone(draft.Bridges), slices.Clone(draft.Shards)
	edit(&draft)
	w.sign(draft)
	m := w.current()
	if at := slices.IndexFunc(w.bridges, func(b *bridge) bool { return b.running() && m.Named(b.name) != nil }); at >= 0 {
		b := w.bridges[at]
		b.run(b.life, func() { b.adopt(m) })
	}
}

func replaceBridge(w *world) func() {
	if slices.ContainsFunc(w.groups, func(g *group) bool { return !g.sound() }) {
		w.skip("the replacement")
		return nothing
	}
	old, newcomer := w.victim().name, w.addBridge()
	w.publish(func(m *netmap.Map) {
		m.Bridges = append(slices.DeleteFunc(m.Bridges, func(b netmap.Bridge) bool { return b.Name == old }), newcomer)
		for shard := range m.Shards {
			if seat := slices.Index(m.Shards[shard].Seats[:], old); seat >= 0 {
				m.Shards[shard].Seats[seat], m.Shards[shard].Since[seat] = newcomer.Name, m.Version+1
			}
		}
	})
	b := w.named[newcomer.Name]
	b.netmap = w.current()
	b.start()
	return nothing
}

// skip leaves out a fault that the network is not ready for. A scenario of that one fault would then show nothing.
func (w *world) skip(what string) {
	if w.scenario.fault != nil {
		w.regions[0].violate("%s did not happen", what)
	}
}

// forceEpoch begins an epoch from a survivor that has missed the last moments.
func forceEpoch(w *world) func() {
	g, missed := w.channel(trace.TownSquare).home, w.between(0, 400*time.Millisecond)
	survivor := w.named[g.Seats[(slices.Index(g.Seats[:], w.victim().name)+1)%netmap.Seats]]
	g.isolate(survivor, missed)
	w.at(w.now+missed, func() {
		if !g.sound() || !slices.Contains(g.Seats[:], survivor.name) || survivor.disk(g.shard).Now().Progress.Index == 0 {
			w.skip("the force")
			return
		}
		for _, c := range w.channels {
			if c.home == g {
				c.epochs = append(c.epochs, nil)
			}
		}
		w.publish(func(m *netmap.Map) {
			forced := &m.Shards[g.shard]
			forced.Epoch, forced.Survivor, forced.Forced = forced.Epoch+1, survivor.name, m.Version+1
		})
	})
	return nothing
}

// upon applies a fault to a share of the running peers, or of the relays among them.
func upon(share float64, relays bool, hit func(*peer) func()) fault {
	return func(w *world) func() {
		var undo []func()
		for _, p := range w.peers {
			if p.running() && (p.listens || !relays) && w.random.Float64() < share {
				undo = append(undo, hit(p))
			}
		}
		return func() {
			for _, end := range undo {
				end()
			}
		}
	}
}

func killPeer(p *peer) func() {
	p.stop()
	return p.start
}

func freezePeer(p *peer) func() {
	p.disturb()
	p.frozen = true
	return func() {
		p.thaw()
		p.recover()
	}
}

// hidePeer leaves a relay's links as they are, and drops new connections to it.
func hidePeer(p *peer) func() {
	p.hidden = true
	return func() { p.hidden = false }
}

// corrupt gives each peer one of some lies.
func corrupt(choices ...lie) func(*peer) func() {
	return func(p *peer) func() {
		p.world.lied = true
		p.liar = &liar{peer: p, lie: choices[p.world.random.IntN(len(choices))]}
		return func() { p.liar = nil }
	}
}

// partition cuts a fifth of the peers off from the bridges and from the other peers.
func partition(w *world) func() {
	island := map[*host]bool{}
	rejoin := upon(0.2, false, func(p *peer) func() {
		island[&p.host] = true
		p.disturb()
		return p.recover
	})(w)
	heal := w.sever(func(from, to *host) bool { return island[from] != island[to] })
	return func() {
		heal()
		rejoin()
	}
}

// splitMesh loses all between two halves of the peers, while both reach the bridges.
func splitMesh(w *world) func() {
	return w.sever(func(from, to *host) bool { return !from.isBridge && !to.isBridge && from.key[7]%2 != to.key[7]%2 })
}

func lossyLinks(w *world) func() {
	w.loss = 0.02
	return func() { w.loss = 0 }
}

// breakLinks resets a tenth of all links, those between bridges too.
func breakLinks(w *world) func() {
	hit := func(h *host) {
		h.run(h.life, func() {
			for _, e := range slices.Clone(h.ends.Values()) {
				if !e.inbound && w.random.IntN(10) == 0 {
					e.reset()
				}
			}
		})
	}
	for _, b := range w.bridges {
		if b.running() {
			hit(&b.host)
		}
	}
	for _, p := range w.peers {
		if p.running() {
			hit(&p.host)
		}
	}
	return nothing
}
