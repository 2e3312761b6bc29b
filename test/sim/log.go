package sim

import (
	"slices"
	"sort"
	"time"

	"github.com/shardline/shardline/internal/bridge/feed"
	"github.com/shardline/shardline/internal/home/apply"
	"github.com/shardline/shardline/internal/proto/chain"
	"github.com/shardline/shardline/internal/proto/wire"
)

// post is the outside record of one send.
type post struct {
	number  int
	channel *channel
	sender  *peer
	life    int
	// from is when its wait begins: when it was sent or, if held, when its sender was back.
	from time.Duration
	held bool
	ack  *wire.Ack
}

// channel is what has been saved in a channel, in each epoch of its home.
type channel struct {
	name string
	home *group
	// backlog counts the messages from before the run, which have a number and nothing else.
	backlog uint64
	epochs  [][]saved
}

type saved struct {
	*post
	run chain.Run
	// entry is its place in the group's log.
	entry int
	at    time.Duration
}

func (c *channel) head(epoch uint32) uint64 { return c.backlog + uint64(len(c.epochs[epoch])) }

func (c *channel) message(epoch uint32, seq uint64) *saved { return &c.epochs[epoch][seq-c.backlog-1] }

// within returns the messages of an epoch that lie in the first entries of the group's log.
func (c *channel) within(epoch uint32, entries int) []saved {
	all := c.epochs[epoch]
	n := sort.Search(len(all), func(i int) bool { return all[i].entry >= entries })
	return all[:n:n]
}

// common returns the last seq up to a cursor's that a later epoch has kept.
func (c *channel) common(cursor *wire.Cursor, epoch uint32) uint64 {
	seq := min(cursor.Seq, c.head(epoch))
	for seq > c.backlog && c.message(epoch, seq).run.Hash() != c.message(cursor.Epoch, seq).run.Hash() {
		seq--
	}
	return seq
}

// Head and Find make a group an apply.Ledger.
func (g *group) Head(name string) (apply.Mark, error) {
	c := g.world.channels[name]
	seq := c.head(g.Epoch)
	if seq == c.backlog {
		return apply.Mark{ID: chain.NewID(0, g.shard, 0, seq)}, nil
	}
	run := c.message(g.Epoch, seq).run
	return apply.Mark{ID: run.Record(seq).ID(), Hash: run.Hash()}, nil
}

func (g *group) Find(name apply.Name) (chain.Record, error) { return g.records[name.Key], nil }

// seat is a bridge's copy of a group's log: its first entries, in one epoch.
type seat struct {
	*feed.Source
	bridge  *bridge
	group   *group
	loaded  bool
	epoch   uint32
	entries int
}

var errUnavailable = wire.Problemf(wire.Code_CODE_UNAVAILABLE, "the home cannot answer")

// advance applies a log that the group has committed.
func (s *seat) advance(epoch uint32, log []apply.ChannelRun) {
	if !s.loaded || epoch > s.epoch {
		s.loaded, s.epoch, s.entries = true, epoch, len(log)
		s.Rebuilt()
	}
	for epoch == s.epoch && s.entries < len(log) {
		s.entries++
		s.Applied(s.bridge.clock(), log[s.entries-1].Channel, epoch, log[s.entries-1].Run)
	}
}

// Confirm, Head and Page make a seat a feed.Seat.
func (s *seat) Confirm(check *feed.Check) { s.confirm(check, s.bridge.clock()+confirmTime) }

// confirmTime is how long a check waits for its seat to have a leader.
const confirmTime = time.Second

// confirm ends a check after the leader has heard from its quorum and the seat has caught up.
func (s *seat) confirm(check *feed.Check, deadline time.Duration) {
	b, g := s.bridge, s.group
	switch {
	case slices.Contains(g.served, b):
		epoch, log, leader := g.Epoch, g.log, g.leader.name
		b.after(b.world.RoundTrip+g.distance(b)+b.diskLag, func() {
			s.advance(epoch, log)
			s.Confirmed(b.clock(), check, &wire.Fresh{Shard: g.shard, TimeMs: zeroMs + b.region.now.Milliseconds(), Leader: leader, Epoch: epoch}, nil)
		})
	case b.clock() < deadline:
		b.after(5*tendEvery, func() { s.confirm(check, deadline) })
	default:
		s.Confirmed(b.clock(), check, nil, errUnavailable)
	}
}

func (s *seat) Head(name string) (chain.Run, uint32, *wire.Problem) {
	if !s.loaded {
		return chain.Run{}, 0, errUnavailable
	}
	c := s.group.world.channels[name]
	held := c.within(s.epoch, s.entries)
	if len(held) == 0 {
		return chain.At(c.backlog, chain.Hash{}), s.epoch, nil
	}
	last := held[len(held)-1].run
	return chain.At(last.Through(), last.Hash()), s.epoch, nil
}

func (s *seat) Page(name string, epoch uint32, after, through uint64) (chain.Run, *wire.Problem) {
	c := s.group.world.channels[name]
	var runs []chain.Run
	for seq := after + 1; seq <= through; seq++ {
		runs = append(runs, c.message(epoch, seq).run)
	}
	return chain.Concat(runs).Cut(), nil
}
