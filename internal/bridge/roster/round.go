package roster

import (
	"slices"
	"time"

	"github.com/shardline/shardline/internal/proto/access"
	"github.com/shardline/shardline/internal/proto/chain"
	"github.com/shardline/shardline/internal/proto/follow"
	"github.com/shardline/shardline/internal/proto/wire"
)

// A round is all that a bridge pushes at one instant: one signature, and one write to each peer. Costly
// channels wait for the round of the bridge's next tick, in calm and under strain alike. So more posts
// make packets larger, and not more.

// sealEvery is the least time between the pushes of a channel that does not wait for the tick.
const sealEvery = 30 * time.Millisecond

// Deliver takes a run from the channel's feed. It follows the last one, or else is a jump. A held one
// waits for the tick.
func (r *Roster) Deliver(now time.Duration, channel string, run chain.Run, held bool) {
	t := r.topics.Get(channel)
	if t == nil {
		return
	}
	if n := len(t.unsealed); n > 0 && t.unsealed[n-1].Through() != run.After() {
		r.round(now, []*topic{t})
	}
	due := t.restUntil
	if held && t.members > 0 {
		due = wire.Never
		r.hold(now, t)
	} else {
		for c := range t.circles.All {
			c.held = false
		}
	}
	if len(t.unsealed) == 0 || due < t.sealAt {
		t.sealAt = due
	}
	t.unsealed, t.unsealedBytes = append(t.unsealed, run), t.unsealedBytes+run.Bytes()
	if !held && now >= t.sealAt || t.unsealedBytes >= chain.RunBytes {
		r.round(now, []*topic{t})
	} else {
		r.unsealed.Put(t, t)
		r.sealAt = min(r.sealAt, t.sealAt)
	}
}

func (r *Roster) sealDue(now time.Duration) {
	var due []*topic
	r.sealAt = wire.Never
	for t := range r.unsealed.All {
		if now >= t.sealAt {
			due = append(due, t)
		} else {
			r.sealAt = min(r.sealAt, t.sealAt)
		}
	}
	if len(due) > 0 {
		r.round(now, due)
	}
	r.shardRounds(now)
}

func (r *Roster) round(now time.Duration, topics []*topic) {
	r.seal(now, slices.DeleteFunc(slices.Clone(topics), func(t *topic) bool { return len(t.unsealed) == 0 }))
	var written []*member
	for _, t := range topics {
		written = r.push(now, t, written)
	}
	for _, peer := range written {
		peer.train.End(r.Effects, peer.link)
		r.rideAlong(now, peer)
	}
}

func (r *Roster) seal(now time.Duration, topics []*topic) {
	if len(topics) == 0 {
		return
	}
	heads := make([]access.Head, len(topics))
	for i, t := range topics {
		heads[i] = access.Head{Channel: t.name, Epoch: t.epoch, Run: chain.Concat(t.unsealed)}
		r.unsealed.Delete(t)
		t.unsealed, t.unsealedBytes, t.head, t.restUntil = nil, 0, nil, now+sealEvery
	}
	for i, seal := range r.Notary.Round(heads) {
		r.memory.Append(now, &topics[i].window, follow.Sealed{Run: heads[i].Run, Seal: seal})
	}
}

// push adds what they lack to the trains of the members that are fed and due, and those whose trains it begins to written.
func (r *Roster) push(now time.Duration, t *topic, written []*member) []*member {
	var frames []*wire.Run
	networkMs := r.Feeds.NetworkMs(now)
	for m := range t.eager.All {
		switch {
		case m.circle.held && m.placed || !r.stillAllowed(m, networkMs):
			continue
		case m.placed && m.has < t.window.Head.Seq && t.window.HoldsRecent(m.has, now-windowAge):
			if len(frames) == 0 || frames[0].After != m.has {
				frames = nil
				for _, run := range t.window.Since(m.has) {
					frames = append(frames, run.Frame(t.name, run.Seal))
				}
			}
			for _, frame := range frames {
				if m.peer.train.Add(r.Effects, m.peer.link, frame) {
					written = append(written, m.peer)
				}
			}
			r.Counters.Pushed += t.window.Head.Seq - m.has
			m.has, m.pushed = t.window.Head.Seq, m.pushed+1
		default:
			r.Counters.Pushed += r.serve(m, new(answerBytes))
		}
		if !m.eager {
			t.eager.Delete(m)
		}
	}
	r.memory.Trim(now, &t.window)
	return written
}
