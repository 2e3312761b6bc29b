package sim

import (
	"cmp"

	"github.com/shardline/shardline/internal/base/ordered"
	"github.com/shardline/shardline/internal/bridge/feed"
	"github.com/shardline/shardline/internal/proto/chain"
	"github.com/shardline/shardline/internal/proto/wire"
)

type trunks struct{ byName ordered.Map[string, *trunk] }

type trunk struct {
	feed.Trunk
	end *end
}

// trunkTo returns a link to a bridge, or nil if there is no such bridge or it has just failed.
func (b *bridge) trunkTo(name string) *end {
	if t := b.trunks.byName.Get(name); t != nil && (t.end != nil || !t.MayRedial(b.clock())) {
		return t.end
	}
	to := b.netmap.Named(name)
	if to == nil {
		return nil
	}
	t := &trunk{Trunk: feed.NewTrunk(b.clock(), b.name, name), end: b.dial(to.Address)}
	b.trunks.byName.Put(name, t)
	t.end.Send(&wire.Hello{Role: wire.Role_ROLE_FEED, MapVersion: b.netmap.Version})
	t.end.Send(&wire.Ping{})
	return t.end
}

func (b *bridge) hears(name string) bool {
	if b.trunkTo(name) == nil {
		return false
	}
	return b.trunks.byName.Get(name).Alive(b.clock())
}

// Tell is part of both the roster's effects and the feeds'.
func (b *bridge) Tell(name string, message wire.Message) {
	if via := b.trunkTo(name); via != nil {
		via.Send(message)
	}
}

func (b *bridge) Ask(name string, message wire.Message) {
	if via := b.trunkTo(name); via != nil {
		b.trunks.byName.Get(name).Asked(b.clock())
		via.Send(message)
	}
}

func (b *bridge) watchTrunks() {
	for t := range b.trunks.byName.All {
		verdict, lost := t.Watch(b.clock(), b.leaderOf)
		switch b.returnAcks(t, lost...); {
		case t.end == nil:
		case verdict == feed.End:
			t.end.reset()
		case verdict == feed.Ping:
			t.end.Send(&wire.Ping{})
		}
	}
	b.feeds.Detour(b.clock(), b.hears)
}

func (b *bridge) endTrunk(t *trunk) {
	t.end = nil
	b.returnAcks(t, t.Ended(b.clock())...)
	b.feeds.LinkDown(b.clock(), t.To)
}

func (b *bridge) hearTrunk(from *end, message wire.Message) {
	now, name := b.clock(), from.far.host.name
	switch m := message.(type) {
	case *wire.Run:
		before, count := b.feeds.Counters, b.region.count()
		b.feeds.Run(now, name, m, must(chain.ParseRun(m)))
		count.FeedIntake += b.feeds.Counters.Received - before.Received
		count.FeedDuplicates += b.feeds.Counters.Duplicates - before.Duplicates
	case *wire.Fresh:
		source := b.feeds.Source(m.Shard)
		if b.feeds.Fresh(now, name, m); source != "" && source != b.feeds.Source(m.Shard) {
			b.region.count().FeedMoves++
		}
	case *wire.Spans:
		b.feeds.Located(m.Id, feed.Answer{Spans: m.Spans})
	case *wire.ReadEnd:
		b.feeds.Located(m.Id, feed.Answer{Problem: m.Problem})
	case *wire.Ack:
		b.feeds.NoteLeader(m.Shard, m.Leader)
		b.returnAcks(b.trunks.byName.Get(name), m)
	}
}

func (b *bridge) leaderOf(shard uint32) string {
	return cmp.Or(b.homes.Get(shard).leader(), b.feeds.Leader(shard))
}

// passAttempt needs a link to the seat.
func (b *bridge) passAttempt(seat string, to feed.Destination, send *wire.Send) {
	t := b.trunks.byName.Get(seat)
	t.Asked(b.clock())
	t.Pass(to, send)
	t.end.Send(send)
}

func (b *bridge) returnAcks(from *trunk, acks ...*wire.Ack) {
	for _, ack := range acks {
		from.Answer(ack)
		back := cmp.Or(ack.Via, ack.Route)
		ack.Via = 0
		b.Send(wire.LinkID(back), ack)
	}
}
