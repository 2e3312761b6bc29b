package sim

import (
	"slices"
	"time"

	"github.com/shardline/shardline/internal/peer/reading"
	"github.com/shardline/shardline/internal/proto/chain"
	"github.com/shardline/shardline/internal/proto/wire"
)

// localCopy is what a peer's application holds of a channel. It outlasts the process, and checks every event.
type localCopy struct {
	*channel
	cursor reading.Cursor
	// hash is that of all that it holds.
	hash     chain.Hash
	caughtUp bool
	// joinedAt is when the peer asked to join. Later posts are owed on time.
	joinedAt time.Duration
}

func (c *channel) copyThrough(epoch uint32, seq uint64) *localCopy {
	mark := c.mark(epoch, seq)
	return &localCopy{channel: c, cursor: reading.CursorAt(mark.ID, ""), hash: mark.Hash}
}

func (p *peer) copyOf(name string) *localCopy {
	for _, c := range p.copies {
		if c.name == name {
			return c
		}
	}
	return nil
}

func (p *peer) take(event reading.Event) {
	switch c, at := p.added[event.Channel], event.Cursor; event.Kind {
	case reading.Messages:
		run := event.Run
		if run.After() != c.cursor.Seq || run.HashAt(run.After()) != c.hash || at.Seq != run.Through() ||
			at.Seq > c.head(at.Epoch) || run.Hash() != c.mark(at.Epoch, at.Seq).Hash {
			p.region.violate("%s got messages %d to %d of %s after %d, and they are not the saved ones", p.name, run.After()+1, run.Through(), c.name, c.cursor.Seq)
			return
		}
		p.timeDeliveries(c, at)
		c.cursor, c.hash = at, run.Hash()
	case reading.Reset:
		if c.home.Epoch == c.cursor.Epoch || at.Seq >= c.cursor.Seq {
			p.region.violate("%s was reset from %d to %d of %s, and had lost nothing", p.name, c.cursor.Seq, at.Seq, c.name)
			return
		}
		c.cursor, c.hash = at, c.mark(c.cursor.Epoch, at.Seq).Hash
	case reading.CaughtUp:
		c.caughtUp = true
		p.noteCaughtUp()
	case reading.Expired, reading.Gap, reading.Denied:
		p.region.violate("%s was told that it misses messages of %s, which no scenario causes", p.name, event.Channel)
	default:
	}
}

func (p *peer) timeDeliveries(c *localCopy, through reading.Cursor) {
	now := p.region.now
	for seq := max(c.cursor.Seq, c.backlog) + 1; seq <= through.Seq; seq++ {
		switch m := c.message(through.Epoch, seq); {
		case m.from < c.joinedAt:
		case m.from >= p.liveFrom && !m.held:
			p.region.second(m.from).Live.Add((now - m.from).Microseconds(), 1)
			p.region.slowest.note(delivery{m, p, now - m.from})
		case m.from >= p.liveFrom:
			p.region.second(m.from).Held.Add((now - m.from).Microseconds(), 1)
			p.region.slowestHeld.note(delivery{m, p, now - m.from})
		case p.liveFrom != wire.Never:
			p.region.second(p.liveFrom).Missed.Add((now - p.liveFrom).Microseconds(), 1)
		}
	}
}

func (p *peer) noteCaughtUp() {
	if p.caughtUp || slices.ContainsFunc(p.copies, func(c *localCopy) bool { return !c.caughtUp }) {
		return
	}
	p.caughtUp = true
	if p.faults == 0 {
		p.liveFrom = p.region.now
		p.region.second(p.backAt).CatchUp.Add((p.region.now - p.backAt).Microseconds(), 1)
	}
}

func (p *peer) join(c *channel) {
	if p.copyOf(c.name) != nil {
		return
	}
	joined := c.copyThrough(c.home.Epoch, c.head(c.home.Epoch))
	joined.joinedAt, p.copies = p.world.now, append(p.copies, joined)
	p.run(p.life, func() {
		if p.copyOf(c.name) == joined {
			// A frozen peer does what it has put off in any order, so an earlier leave may be yet to come.
			p.reader.Remove(live{p}, c.name)
			p.add(joined)
		}
	})
}

func (p *peer) leave(c *channel) {
	p.copies = slices.DeleteFunc(p.copies, func(held *localCopy) bool { return held.channel == c })
	p.run(p.life, func() {
		if p.copyOf(c.name) == nil {
			p.reader.Remove(live{p}, c.name)
			p.noteCaughtUp()
		}
	})
}

// query reads a channel from some messages into the run until now.
func (p *peer) query(c *channel, skipped uint64) {
	request := reading.Request{
		Queries: []*wire.Query{{Channel: c.name, After: chain.CursorAt(c.mark(c.home.Epoch, c.backlog+skipped).ID)}},
		Span:    func(int, *wire.Span) error { return nil },
		Run:     func(int, chain.Run) error { return nil },
	}
	p.run(p.life, func() { p.fetch(request, func(error) {}) })
}
