package roster

import (
	"time"

	"github.com/shardline/shardline/internal/base/ordered"
)

// Each shard has its own round. A held run is sealed for the first that is due, and waits in its window for the others.

// phase is a shard's next round, and the topics that are owed to it.
type phase struct {
	shard uint32
	at    time.Duration
	owed  ordered.Map[*topic, *topic]
}

// hold books a topic for the next round of every shard in which it has members.
func (r *Roster) hold(now time.Duration, t *topic) {
	for _, shard := range r.netmap.ShardsOf(r.Name) {
		c := t.circles.Get(shard)
		if c == nil {
			continue
		}
		p := r.phases.Get(shard)
		if p == nil {
			p = &phase{shard: shard, at: r.shardRoundAt(now, shard)}
			r.phases.Put(shard, p)
			r.sealAt = min(r.sealAt, p.at)
		}
		if p.owed.Put(t, t); !c.held {
			c.held, c.sent = true, t.window.Head.Seq
		}
	}
}

// shardRounds makes the rounds that are due.
func (r *Roster) shardRounds(now time.Duration) {
	for p := range r.phases.All {
		if now < p.at {
			r.sealAt = min(r.sealAt, p.at)
			continue
		}
		for t := range p.owed.All {
			t.circles.Get(p.shard).held = false
		}
		r.phases.Delete(p.shard)
		r.round(now, p.owed.Values())
	}
}

// head is the newest seq that the member's shard has been sent.
func (m *membership) head() uint64 {
	if m.circle.held {
		return min(m.circle.sent, m.topic.window.Head.Seq)
	}
	return m.topic.window.Head.Seq
}
