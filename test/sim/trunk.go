package sim

import (
	"cmp"
	"time"

	"github.com/shardline/shardline/internal/base/ordered"
	"github.com/shardline/shardline/internal/bridge/feed"
	"github.com/shardline/shardline/internal/proto/chain"
	"github.com/shardline/shardline/internal/proto/wire"
)

// The timers of package bridge's links to other bridges.
const (
	trunkPing    = time.Second
	trunkSilence = 3 * time.Second
	trunkDoubt   = 1600 * time.Millisecond
	redialWait   = 100 * time.Millisecond
)

type trunks struct{ byName ordered.Map[string, *trunk] }

type trunk struct {
	name                    string
	end                     *end
	up                      bool
	heard, pinged, redialAt time.Duration
	attempts                feed.Attempts
}

// trunkTo returns a link to a bridge, or nil if there is no such bridge or it has just failed.
func (b *bridge) trunkTo(name string) *end {
	if t := b.trunks.byName.Get(name); t != nil && (t.end != nil || b.clock() < t.redialAt) {
		return t.end
	}
	to := b.netmap.Named(name)
	if to == nil {
		return nil
	}
	t := &trunk{name: name, end: b.dial(to.Address), heard: b.clock(), attempts: feed.Attempts{From: b.name, To: name}}
	b.trunks.byName.Put(name, t)
	t.end.Send(&wire.Hello{Role: wire.Role_ROLE_FEED, MapVersion: b.netmap.Version})
	return t.end
}

func (b *bridge) hears(name string) bool {
	if b.trunkTo(name) == nil {
		return false
	}
	t := b.trunks.byName.Get(name)
	return t.up && b.clock()-t.heard <= trunkDoubt
}

// Tell is part of both the roster's effects and the feeds'.
func (b *bridge) Tell(name string, message wire.Message) {
	if via := b.trunkTo(name); via != nil {
		via.Send(message)
	}
}

func (b *bridge) watchTrunks() {
	now := b.clock()
	for t := range b.trunks.byName.All {
		b.returnAcks(t, t.attempts.Deposed(now-t.heard, b.leaderOf)...)
		switch silence := now - t.heard; {
		case t.end == nil:
		case silence > trunkSilence && t.pinged > t.heard && now-t.pinged > trunkSilence-trunkPing:
			t.end.reset()
		case silence > trunkPing && t.pinged <= t.heard:
			t.pinged = now
			t.end.Send(&wire.Ping{})
		}
	}
}

func (b *bridge) endTrunk(t *trunk) {
	t.end, t.redialAt = nil, b.clock()+redialWait
	b.returnAcks(t, t.attempts.Lost()...)
	b.feeds.LinkDown(b.clock(), t.name)
}

func (b *bridge) hearTrunk(from *end, message wire.Message) {
	now, name := b.clock(), from.far.host.name
	switch m := message.(type) {
	case *wire.Run:
		before, count := b.feeds.Counters, b.region.count()
		b.feeds.Run(now, name, m.Channel, m.Seal.GetEpoch(), must(chain.ParseRun(m)))
		count.FeedIntake += b.feeds.Counters.Received - before.Received
		count.FeedDuplicates += b.feeds.Counters.Duplicates - before.Duplicates
	case *wire.Fresh:
		source := b.feeds.Source(m.Shard)
		if b.feeds.Fresh(now, name, m); source != "" && source != b.feeds.Source(m.Shard) {
			b.region.count().FeedMoves++
		}
	case *wire.Ack:
		b.feeds.NoteLeader(m.Shard, m.Leader)
		b.returnAcks(b.trunks.byName.Get(name), m)
	}
}

func (b *bridge) leaderOf(shard uint32) string {
	return cmp.Or(b.world.groups[shard].leaderKnownTo(b), b.feeds.Leader(shard))
}

// passAttempt needs a link to the seat.
func (b *bridge) passAttempt(seat string, to feed.Destination, send *wire.Send) {
	t := b.trunks.byName.Get(seat)
	t.attempts.Pass(to, send)
	t.end.Send(send)
}

func (b *bridge) returnAcks(from *trunk, acks ...*wire.Ack) {
	for _, ack := range acks {
		from.attempts.Answer(ack)
		back := cmp.Or(ack.Via, ack.Route)
		ack.Via = 0
		b.Send(wire.LinkID(back), ack)
	}
}
