package sim

import (
	"time"

	"github.com/shardline/shardline/internal/bridge/feed"
	"github.com/shardline/shardline/internal/home/admit"
	"github.com/shardline/shardline/internal/home/apply"
	"github.com/shardline/shardline/internal/home/marks"
	"github.com/shardline/shardline/internal/home/replica"
	"github.com/shardline/shardline/internal/home/replica/savepb"
	"github.com/shardline/shardline/internal/proto/chain"
	"github.com/shardline/shardline/internal/proto/identity"
	"github.com/shardline/shardline/internal/proto/wire"
	"github.com/shardline/shardline/test/sim/seat"
)

const (
	fsyncTime = 1500 * time.Microsecond
	applyTime = 100 * time.Microsecond
	// keepBytes is far less than the product keeps, so that short faults need snapshots too.
	keepBytes = 256 << 10
	// confirmTime is how long a check waits for its quorum.
	confirmTime = time.Second
)

var errUnavailable = wire.Problemf(wire.Code_CODE_UNAVAILABLE, "the home cannot answer").WithRetry(replica.TickInterval)

// home is a bridge's part in one shard's saving: the source of its feeds and, while the bridge has a
// part there, a seat's process. Envelopes between seats travel in order, and are lost in a cut.
type home struct {
	*feed.Source
	bridge  *bridge
	shard   uint32
	process *seat.Process
	layout  replica.Layout
	// dueAt is when the last envelope for each bridge arrives, and closed has those whose links closed after their last.
	dueAt  map[identity.Key]time.Duration
	closed map[identity.Key]bool
}

func (b *bridge) home(shard uint32) *home {
	h := b.homes.Get(shard)
	if h == nil {
		h = &home{bridge: b, shard: shard, dueAt: map[identity.Key]time.Duration{}, closed: map[identity.Key]bool{}}
		h.Source = feed.NewSource(h)
		b.homes.Put(shard, h)
	}
	return h
}

func (b *bridge) disk(shard uint32) *seat.Disk {
	if b.disks.Get(shard) == nil {
		b.disks.Put(shard, &seat.Disk{Images: []seat.Image{seat.Image{Backlog: b.world.backlog}.Emptied()}, Forgetful: true})
	}
	return b.disks.Get(shard)
}

// takeSeats starts and informs the seats.
func (b *bridge) takeSeats() {
	for shard := range uint32(len(b.netmap.Shards)) {
		if b.netmap.HasSeat(b.name, shard) || b.disks.Get(shard) != nil {
			b.home(shard).follow()
		}
	}
}

func (h *home) follow() {
	b := h.bridge
	h.layout = replica.LayoutOf(b.netmap, h.shard)
	if h.process == nil && !b.disk(h.shard).Seats(b.key, h.layout) {
		return
	}
	if h.process == nil {
		h.process = seat.New(h, h.shard, b.disk(h.shard), replica.Config{Self: b.key, KeepBytes: keepBytes, Rand: b.newRandom()}, h.layout)
		h.process.StartTicking(time.Duration(b.region.random.Int64N(int64(replica.TickInterval))))
	}
	h.SetLimits(b.netmap.Limits)
	h.process.SetLimits(b.netmap.Limits)
	h.process.Turn(func() { h.process.Core.SetLayout(h.layout) })
}

// stop ends the seat's process as a crash does. The other seats see its links close.
func (h *home) stop() {
	if h.process == nil {
		return
	}
	for _, holder := range h.process.Core.Seating().Holders {
		h.tell(holder, func(other *home) {
			other.closed[h.bridge.key] = true
			other.process.Core.Disconnected(h.bridge.key)
		})
	}
	h.process = nil
	h.bridge.disk(h.shard).Crash(h.bridge.region.random.IntN)
}

// tell has another seat take an event, once that has crossed the network.
func (h *home) tell(key identity.Key, take func(other *home)) {
	b, w := h.bridge, h.bridge.world
	to := w.keyed[key]
	if to == nil || to == b || w.blocked(&b.host, &to.host) || w.groups[h.shard].apart(b, to) {
		return
	}
	b.charge(writeWork)
	h.dueAt[key] = max(h.dueAt[key], b.region.now+b.oneWay(&to.host))
	b.region.post(event{at: h.dueAt[key], host: &to.host, task: func() {
		to.charge(wakeWork)
		to.after(max(to.machine.packets.busyUntil-to.region.now, 0), func() {
			other := to.home(h.shard)
			delete(other.closed, b.key)
			if other.process != nil {
				other.process.Turn(func() { take(other) })
			}
		})
	}})
}

func (h *home) status() replica.Status {
	if h == nil || h.process == nil {
		return replica.Status{Leader: replica.Nobody}
	}
	return h.process.Core.Status()
}

// leader returns the name of the leader, if this seat knows one.
func (h *home) leader() string {
	if index := h.status().Leader; index != replica.Nobody {
		return h.NameOf(h.status().Holders[index])
	}
	return ""
}

func (h *home) save(send *wire.Send, done func(*wire.Ack)) {
	b, p := h.bridge, h.process
	if p == nil {
		done(&wire.Ack{Problem: errUnavailable})
		return
	}
	p.Refusing = b.region.random.Float64() < b.world.groups[h.shard].refusing
	p.Turn(func() { p.Desk.Offer(b.clock(), admit.Request{Send: send, Arrived: b.clock(), Done: done}) })
	p.Refusing = false
}

// Clocks and the methods down to Written make a home a seat.Machine.
func (h *home) Clocks() (time.Duration, time.Time) {
	return h.bridge.clock(), time.UnixMilli(zeroMs).Add(h.bridge.region.now)
}

func (h *home) Soon(delay time.Duration, event func()) {
	p := h.process
	h.bridge.after(delay, func() {
		if p == h.process {
			p.Turn(event)
		}
		if p == h.process && p.Core.Finished() {
			h.stop()
		}
	})
}

func (h *home) TimeFor(job seat.Job) time.Duration {
	return [...]time.Duration{seat.Applying: applyTime + h.bridge.diskLag, seat.Gathering: 0, seat.Syncing: fsyncTime}[job]
}

func (h *home) Audience(channel string) (int, bool) { return h.Source.Audience(channel), true }

func (h *home) NameOf(key identity.Key) string { return h.bridge.world.keyed[key].name }

func (h *home) Refuses(key identity.Key) bool { return h.closed[key] }

func (h *home) Transmit(m replica.Message) {
	// Seats in other regions must share no memory that Raft changes.
	envelope := must(m.Envelope.MarshalVT())
	h.bridge.scheduler.tellSeat(h, m.To, len(envelope), func(other *home) {
		var received savepb.Envelope
		must(0, received.UnmarshalVTUnsafe(envelope))
		other.process.Core.Receive(h.bridge.key, &received)
	})
}

// Mark is none, since no host goes back here. Package groupsim has those that do.
func (h *home) Mark() marks.Mark { return marks.Mark{} }

func (h *home) Inquire(inquiry replica.Inquiry) {
	b, to, asker := h.bridge, h.bridge.world.keyed[inquiry.To], h.process
	if b.world.blocked(&b.host, &to.host) {
		return
	}
	// It has a link of its own.
	b.region.post(event{at: b.region.now + 2*b.world.RoundTrip + b.oneWay(&to.host), host: &to.host, task: func() {
		outsider := to.home(h.shard)
		_, wall := outsider.Clocks()
		outsider.tell(b.key, func(back *home) {
			if back.process == asker {
				asker.Core.InquiryEnded(inquiry, &savepb.Recollection{Wall: uint64(chain.StampAt(wall))})
			}
		})
	}})
}

func (h *home) Offer(offer replica.Transfer) {
	// A snapshot has a link of its own, and the seats first compare what they hold.
	p, roundTrip := h.process, h.bridge.world.RoundTrip
	h.Soon(3*roundTrip, func() {
		if im, running := p.Snapshot(offer); running {
			h.tell(offer.To, func(other *home) { other.process.Install(h.bridge.key, offer.Envelope, im) })
		}
		h.Soon(2*roundTrip+2*fsyncTime, func() { p.EndTransfer(offer) })
	})
}

func (h *home) Applied(job replica.Apply, changes *apply.Changes) {
	b := h.bridge
	for _, added := range changes.Runs {
		b.region.request(0, func() { b.world.channels[added.Channel].note(job.Epoch, seat.MessagesOf(added.Run)) })
		h.Source.Applied(b.clock(), added.Channel, job.Epoch, added.Run, added.Waited)
	}
}

func (h *home) Rebuilt(_ *replica.Rebuild, _, after seat.Image) {
	h.bridge.region.request(0, func() {
		for name, messages := range after.Messages {
			h.bridge.world.channels[name].note(after.Hard.Epoch, messages)
		}
	})
	h.Source.Rebuilt()
}

func (h *home) Logged(seat.Image)       {}
func (h *home) Written(_, _ seat.Image) {}

// Confirm, Head and Page make a home a feed.Seat.
func (h *home) Confirm(check *feed.Check) {
	b, p, ended := h.bridge, h.process, false
	end := func(word *wire.Fresh, problem *wire.Problem) {
		if !ended {
			ended = true
			h.Confirmed(b.clock(), check, word, problem)
		}
	}
	limit := time.Duration(0)
	if h.status().Cleared {
		limit = confirmTime
		h.Soon(0, func() {
			p.Read(func() {
				end(&wire.Fresh{Shard: h.shard, TimeMs: p.Core.Now().UnixMilli(), Leader: h.leader(), Epoch: h.status().Epoch, Verdict: h.verdict()}, nil)
			})
		})
	}
	b.after(limit, func() { end(nil, errUnavailable) })
}

func (h *home) verdict() *wire.Verdict {
	if h.process == nil {
		return nil
	}
	seat, finding := h.process.Core.Verdict()
	if finding == wire.Finding_FINDING_SOUND {
		return nil
	}
	if h.bridge.world.scenario.calm {
		h.bridge.region.violate("seat %d of shard %d was found slow, although nothing failed", seat, h.shard)
	}
	return &wire.Verdict{Bridge: h.NameOf(h.status().Holders[seat]), Finding: finding}
}

func (h *home) Head(name string) (chain.Run, uint32, *wire.Problem) {
	epoch := h.bridge.netmap.Shards[h.shard].Epoch
	if status := h.status(); !status.Cleared || status.Epoch != epoch {
		return chain.Run{}, epoch, errUnavailable
	}
	head := must(h.bridge.disk(h.shard).Head(name))
	return chain.At(head.ID.Seq(), head.Hash), epoch, nil
}

func (h *home) Page(name string, epoch uint32, after, through uint64) (chain.Run, *wire.Problem) {
	if status := h.status(); !status.Cleared || status.Epoch != epoch {
		return chain.Run{}, errUnavailable
	}
	im := h.bridge.disk(h.shard).Now()
	first, messages := im.Backlog[name].ID.Seq(), im.Messages[name]
	previous := im.Backlog[name].Hash
	if after > first {
		previous = messages[after-first-1].Hash
	}
	var records []byte
	for _, m := range messages[after-first : through-first] {
		records = append(records, m.Record...)
	}
	return must(chain.NewRun(after, previous, records)).Cut(), nil
}
