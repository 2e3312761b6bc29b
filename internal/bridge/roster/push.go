package roster

import (
	"time"

	"github.com/shardline/shardline/internal/proto/chain"
	"github.com/shardline/shardline/internal/proto/follow"
	"github.com/shardline/shardline/internal/proto/wire"
)

const (
	// sealEvery is the least time between a channel's seals. A message after a lull goes at once,
	// while a busy channel costs each peer one wake-up and one signature check for many messages.
	sealEvery = 30 * time.Millisecond
	// answerBytes bounds the answer to one frame, so that it fits the link's queue. Channels past
	// it jump to the head, and the peer fetches the rest as history, which has flow control.
	answerBytes = 3 << 20
)

// Deliver takes a run from the channel's feed. It follows the last one, or else is a jump.
func (r *Roster) Deliver(now time.Duration, channel string, run chain.Run) {
	t := r.topics.Get(channel)
	if t == nil {
		return
	}
	if run.Len() > 0 && r.Feeds.Lag(now, t.home) > backlogLag {
		r.noteStrain(now)
	}
	if n := len(t.unsealed); n > 0 && t.unsealed[n-1].Through() != run.After() {
		r.seal(now, t)
	}
	t.unsealed, t.unsealedBytes = append(t.unsealed, run), t.unsealedBytes+run.Bytes()
	if now >= t.sealAt || t.unsealedBytes >= chain.RunBytes {
		r.seal(now, t)
	} else {
		r.unsealed.Put(t, t)
		r.sealAt = min(r.sealAt, t.sealAt)
	}
}

func (r *Roster) sealDue(now time.Duration) {
	r.sealAt = wire.Never
	for t := range r.unsealed.All {
		if now >= t.sealAt {
			r.seal(now, t)
		} else {
			r.sealAt = min(r.sealAt, t.sealAt)
		}
	}
}

func (r *Roster) seal(now time.Duration, t *topic) {
	run := chain.Concat(t.unsealed)
	r.unsealed.Delete(t)
	t.unsealed, t.unsealedBytes, t.head, t.sealAt = nil, 0, nil, now+r.sealGap(now)
	sealed := follow.Sealed{Run: run, Seal: r.Notary.Seal(t.name, t.epoch, run)}
	r.memory.Append(now, &t.window, sealed)
	frame := run.Frame(t.name, sealed.Seal)
	for m := range t.eager.All {
		switch {
		case m.peer.gathers && m.eager:
		case m.placed && m.has == run.After() && run.Len() > 0:
			r.Effects.Send(m.peer.link, frame)
			m.has = run.Through()
			r.Counters.Pushed += uint64(run.Len())
		default:
			r.Counters.Pushed += r.serve(m, new(answerBytes))
		}
		if !m.eager {
			t.eager.Delete(m)
		}
	}
	r.memory.Trim(now, &t.window)
}

func (r *Roster) pull(now time.Duration, peer *member, heads []*wire.Head) {
	r.notePull(now, peer)
	budget, networkMs := answerBytes, r.Feeds.NetworkMs(now)
	for _, head := range heads {
		if m := peer.joined.Get(head.Channel); m != nil && r.stillAllowed(m, networkMs) {
			m.has = max(m.has, head.Seq)
			r.noteRepair(m)
			r.Counters.Pulled += r.serve(m, &budget)
		}
	}
}

// serve brings a peer up to the head, and returns the number of payloads that it sent.
func (r *Roster) serve(m *membership, budget *int) (payloads uint64) {
	t := m.topic
	head := t.window.Head
	if !head.Known || m.placed && m.has >= head.Seq {
		return 0
	}
	if m.placed && t.window.Holds(m.has) && *budget > 0 {
		for _, run := range t.window.Since(m.has) {
			r.Effects.Send(m.peer.link, run.Frame(t.name, run.Seal))
			*budget -= run.Bytes()
			payloads += uint64(run.Len())
		}
	} else {
		if t.head == nil {
			run := chain.At(head.Seq, head.Hash)
			t.head = run.Frame(t.name, r.Notary.Seal(t.name, t.epoch, run))
		}
		r.Effects.Send(m.peer.link, t.head)
	}
	m.placed, m.has = true, head.Seq
	return payloads
}
