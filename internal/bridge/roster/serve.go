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

// What is older than windowAge goes only to a peer that returns, and only if it is little: keptMessages of a
// channel, which as a page of history would not wait either, and keptBytes in all.
const (
	keptMessages = 64
	keptBytes    = 256 << 10
)

// serve brings a peer up to the head, and returns the number of payloads that it sent.
func (f *fanout) serve(m *membership, budget *int) (payloads uint64) {
	t := m.topic
	head := t.window.Head
	if !head.Known || m.placed && m.has >= head.Seq {
		return 0
	}
	if f.rights.tellBans(m.peer); m.placed && f.mayPush(m, *budget) {
		for _, run := range t.window.Since(m.has) {
			frame := run.Frame(t.name, run.Seal)
			// A peer that returns must not take itself for caught up before the last.
			frame.More = m.returns && run.Through() < head.Seq
			f.Effects.Send(m.peer.link, frame)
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
	m.placed, m.has, m.returns = true, head.Seq, false
	return payloads
}

// mayPush reports whether what a member lacks is to come from the window. One that returns gets nothing whose
// deletion the bridge may have missed, or that retention may have reached. A read then tells it the truth.
func (f *fanout) mayPush(m *membership, budget int) bool {
	t, now := m.topic, f.wheel.tickedAt
	first, held := t.window.Next(m.has)
	switch {
	case !held || m.returns && f.nearsExpiry(now, t.name, first.Record(m.has+1).ID()):
		return false
	case t.window.HoldsRecent(m.has, now-windowAge):
		return budget > 0
	}
	return m.returns && t.window.Head.Seq-m.has <= keptMessages && answerBytes-budget < keptBytes && f.Feeds.Lag(now, t.home) <= stallTime
}

func (s *surroundings) nearsExpiry(now time.Duration, channel string, id chain.ID) bool {
	retention := s.netmap.RetentionOf(channel)
	return retention > 0 && (s.Feeds.NetworkMs(now+stallTime)-id.Stamp().UnixMilli())/1000 >= retention
}

// serveUnsealed sends a member that is at the window's head what waits for the next round. A crowd shares the seal.
func (f *fanout) serveUnsealed(m *membership, budget *int) (payloads uint64) {
	t := m.topic
	if *budget <= 0 || !m.placed || m.has < t.window.Head.Seq || m.has >= t.newest() {
		return 0
	}
	run := chain.Concat(t.unsealed)
	if t.early.seal == nil || t.early.hash != run.Hash() {
		t.early = earlySeal{run.Hash(), f.Notary.Round([]access.Head{{Channel: t.name, Epoch: t.epoch, Run: run}})[0]}
	}
	run = run.Since(m.has)
	f.rights.tellBans(m.peer)
	f.Effects.Send(m.peer.link, run.Frame(t.name, t.early.seal))
	m.has, *budget = run.Through(), *budget-run.Bytes()
	return uint64(run.Len())
}

// earlySeal is for records that have yet to get their round's.
type earlySeal struct {
	hash chain.Hash
	seal *wire.Seal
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
