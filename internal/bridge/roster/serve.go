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

// serve brings a peer up to the head, and returns the number of payloads that it sent.
func (f *fanout) serve(m *membership, budget *int) (payloads uint64) {
	t := m.topic
	head := t.window.Head
	if !head.Known || m.placed && m.has >= head.Seq {
		return 0
	}
	if f.rights.tellBans(m.peer); m.placed && t.window.HoldsRecent(m.has, f.wheel.tickedAt-windowAge) && *budget > 0 {
		for _, run := range t.window.Since(m.has) {
			f.Effects.Send(m.peer.link, run.Frame(t.name, run.Seal))
			*budget -= run.Bytes()
			payloads += uint64(run.Len())
		}
	} else {
		if t.head == nil {
			run := chain.At(head.Seq, head.Hash)
			t.head = run.Frame(t.name, f.Notary.Round([]access.Head{{Channel: t.name, Epoch: t.epoch, Run: run}})[0])
		}
		f.Effects.Send(m.peer.link, t.head)
	}
	m.placed, m.has = true, head.Seq
	return payloads
}

// nameHead returns what a beat tells a member that gets the channel from a parent.
func (m *membership) nameHead(now time.Duration) *wire.Head {
	window := &m.topic.window
	head := &wire.Head{Channel: m.topic.name, Seq: window.Head.Seq}
	if at, holds := window.NextArrivedAt(max(m.told, m.has)); holds {
		head.AgeMs = uint32((now - at).Milliseconds())
	}
	m.told = head.Seq
	return head
}
