package roster

import (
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
	if held {
		due = r.roundAt(now, t)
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
}

func (r *Roster) round(now time.Duration, topics []*topic) {
	heads := make([]access.Head, len(topics))
	for i, t := range topics {
		heads[i] = access.Head{Channel: t.name, Epoch: t.epoch, Run: chain.Concat(t.unsealed)}
		r.unsealed.Delete(t)
		t.unsealed, t.unsealedBytes, t.head, t.restUntil = nil, 0, nil, now+sealEvery
	}
	var written []*member
	for i, seal := range r.Notary.Round(heads) {
		written = r.push(now, topics[i], follow.Sealed{Run: heads[i].Run, Seal: seal}, written)
	}
	for _, peer := range written {
		peer.train.End(r.Effects, peer.link)
		r.rideAlong(now, peer)
	}
}

// push adds a run to the trains of the members that are fed, and those whose trains it begins to written.
func (r *Roster) push(now time.Duration, t *topic, run follow.Sealed, written []*member) []*member {
	r.memory.Append(now, &t.window, run)
	frame, networkMs := run.Frame(t.name, run.Seal), r.Feeds.NetworkMs(now)
	for m := range t.eager.All {
		switch {
		case !r.stillAllowed(m, networkMs):
			continue
		case m.placed && m.has == run.After() && run.Len() > 0:
			if r.tellBans(m.peer); m.peer.train.Add(r.Effects, m.peer.link, frame) {
				written = append(written, m.peer)
			}
			m.has, m.pushed = run.Through(), m.pushed+1
			r.Counters.Pushed += uint64(run.Len())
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
