package sim

import (
	"strconv"
	"time"

	"github.com/shardline/shardline/internal/home/apply"
	"github.com/shardline/shardline/internal/proto/chain"
	"github.com/shardline/shardline/internal/proto/wire"
	"github.com/shardline/shardline/test/sim/seat"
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
	// savedAt is when a seat first applied it.
	savedAt time.Duration
	ack     *wire.Ack
}

// channel is what has been saved in a channel, in each epoch of its home.
type channel struct {
	name string
	home *group
	// backlog counts the messages from before the run, and old has their empty records.
	backlog uint64
	old     chain.Run
	epochs  [][]saved
}

type saved struct {
	*post
	seat.Message
}

func (c *channel) head(epoch uint32) uint64 { return c.backlog + uint64(len(c.epochs[epoch])) }

func (c *channel) message(epoch uint32, seq uint64) *saved { return &c.epochs[epoch][seq-c.backlog-1] }

func (c *channel) addBacklog(messages int) {
	c.backlog += uint64(messages)
	stamp, _ := chain.StampsIn(1)
	var records []byte
	for seq := uint64(1); seq <= c.backlog; seq++ {
		records = chain.AppendRecord(records, chain.Fields{ID: chain.NewID(stamp, c.home.shard, 0, seq)})
	}
	c.old = must(chain.NewRun(0, chain.Hash{}, records))
}

// mark returns the ID and the chain hash at a seq.
func (c *channel) mark(epoch uint32, seq uint64) apply.Mark {
	switch {
	case seq == 0:
		return apply.Mark{}
	case seq <= c.backlog:
		return apply.Mark{ID: c.old.Record(seq).ID(), Hash: c.old.HashAt(seq)}
	}
	m := c.message(epoch, seq)
	return apply.Mark{ID: m.ID(), Hash: m.Hash}
}

// runs returns a range of records: those of the backlog, and those of the run.
func (c *channel) runs(epoch uint32, after, through uint64) (runs []chain.Run) {
	if after < c.backlog {
		runs, after = append(runs, c.old.Slice(after, min(through, c.backlog))), c.backlog
	}
	var records []byte
	for seq := after + 1; seq <= through; seq++ {
		records = append(records, c.message(epoch, seq).Record...)
	}
	if len(records) > 0 {
		runs = append(runs, must(chain.NewRun(after, c.mark(epoch, after).Hash, records)))
	}
	return runs
}

// note takes messages that a seat has applied. All seats must apply the same.
func (c *channel) note(epoch uint32, messages []seat.Message) {
	w := c.home.world
	for _, m := range messages {
		if seq := m.ID().Seq(); seq <= c.head(epoch) {
			if c.message(epoch, seq).Hash != m.Hash {
				w.regions[0].violate("two seats differ about message %d of %s", seq, c.name)
			}
			continue
		}
		p := w.posts[must(strconv.Atoi(string(m.Key())))]
		if c.epochs[epoch] = append(c.epochs[epoch], saved{p, m}); p.savedAt != 0 {
			continue
		}
		if p.savedAt = w.now; p.sender.liveFrom > p.from {
			p.from, p.held = max(p.from, min(p.sender.backAt, w.now)), true
		}
	}
}

// common returns the last seq up to a cursor's that a later epoch has kept.
func (c *channel) common(cursor *wire.Cursor, epoch uint32) uint64 {
	seq := min(cursor.Seq, c.head(epoch))
	for seq > c.backlog && c.message(epoch, seq).Hash != c.message(cursor.Epoch, seq).Hash {
		seq--
	}
	return seq
}
