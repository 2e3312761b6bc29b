package roster

import (
	"time"

	"github.com/shardline/shardline/internal/proto/access"
	"github.com/shardline/shardline/internal/proto/chain"
	"github.com/shardline/shardline/internal/proto/wire"
)

// answerBytes bounds the answer to one frame, so that it fits the link's queue. Channels past
// it jump to the head, and the peer fetches the rest as history, which has flow control.
const answerBytes = 3 << 20

func (r *Roster) pull(now time.Duration, peer *member, heads []*wire.Head) {
	budget, networkMs := answerBytes, r.Feeds.NetworkMs(now)
	for _, head := range heads {
		if m := peer.joined.Get(head.Channel); m != nil && r.stillAllowed(m, networkMs) {
			m.has = max(m.has, head.Seq)
			r.noteRepair(m)
			r.Counters.Pulled += r.serve(m, &budget)
			r.warnSiblings(now, m)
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
	if r.tellBans(m.peer); m.placed && t.window.HoldsRecent(m.has, r.tickedAt-windowAge) && *budget > 0 {
		for _, run := range t.window.Since(m.has) {
			r.Effects.Send(m.peer.link, run.Frame(t.name, run.Seal))
			*budget -= run.Bytes()
			payloads += uint64(run.Len())
		}
	} else {
		if t.head == nil {
			run := chain.At(head.Seq, head.Hash)
			t.head = run.Frame(t.name, r.Notary.Round([]access.Head{{Channel: t.name, Epoch: t.epoch, Run: run}})[0])
		}
		r.Effects.Send(m.peer.link, t.head)
	}
	m.placed, m.has = true, head.Seq
	return payloads
}
