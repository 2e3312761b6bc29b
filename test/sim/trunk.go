package sim

import (
	"cmp"
	"time"

	"github.com/shardline/shardline/internal/bridge/feed"
	"github.com/shardline/shardline/internal/proto/chain"
	"github.com/shardline/shardline/internal/proto/wire"
)

// DialTrunk and the methods down to AnswerPeer complete feed.TrunkEffects.
func (b *bridge) DialTrunk(t *feed.Trunk) wire.LinkID {
	to := b.netmap.Named(t.To)
	if to == nil {
		return 0
	}
	e := b.dial(to.Address)
	e.Send(&wire.Hello{Role: t.Role, MapVersion: b.netmap.Version})
	return e.id
}

func (b *bridge) TrunkEnded(now time.Duration, t *feed.Trunk, _ error) { b.feeds.LinkDown(now, t.To) }

func (b *bridge) LeaderOf(shard uint32) string {
	return cmp.Or(b.homes.Get(shard).leader(), b.feeds.Leader(shard))
}

func (b *bridge) AnswerPeer(peer wire.LinkID, ack *wire.Ack) {
	b.Send(peer, b.roster.Qualify(ack))
	b.roster.Acked(peer)
}

// Tell is part of both the roster's effects and the feeds'.
func (b *bridge) Tell(name string, message wire.Message) { b.trunks.Tell(name, message) }
func (b *bridge) Ask(name string, message wire.Message)  { b.trunks.Ask(name, message) }

func (b *bridge) hearTrunk(from *end, message wire.Message) {
	now, name := b.clock(), from.far.host.name
	switch m := message.(type) {
	case *wire.Run:
		before, count := b.feeds.Counters, b.region.count()
		b.feeds.Run(now, name, m, must(chain.ParseRun(m)))
		count.FeedIntake += b.feeds.Counters.Received - before.Received
		count.FeedDuplicates += b.feeds.Counters.Duplicates - before.Duplicates
	case *wire.Summaries:
		b.feeds.Summaries(now, name, m)
	case *wire.Fresh:
		source := b.feeds.Source(m.Shard)
		if b.feeds.Fresh(now, name, m); source != "" && source != b.feeds.Source(m.Shard) {
			b.region.count().FeedMoves++
		}
	case *wire.Beat:
		b.feeds.Beat(now, b.trunks.Over(from.id), m)
	case *wire.Spans:
		b.feeds.Located(m.Id, feed.Answer{Spans: m.Spans})
	case *wire.ReadEnd:
		b.feeds.Located(m.Id, feed.Answer{Problem: m.Problem})
	case *wire.Ack:
		b.feeds.NoteLeader(m.Shard, m.Leader)
		b.trunks.Return(b.trunks.Over(from.id), m)
	}
}
