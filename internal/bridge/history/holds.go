package history

import (
	"container/list"
	"context"
	"sync"
	"time"

	"github.com/shardline/shardline/internal/proto/wire"
)

var errNoRoom = wire.Problemf(wire.Code_CODE_OVERLOADED, "the bridge has no memory left for answers that wait for their links").WithRetry(time.Second)

// holds bounds the records that wait to be sent, which stay in memory even if the cache evicts them.
// When the room is spent, the answers that have waited longest are ended, so slow readers keep nobody out.
type holds struct {
	mostBytes int

	mu    sync.Mutex
	bytes int
	// byAge has each *hold, the oldest first.
	byAge    list.List
	byReader map[Reader]int
	// answers has the blocks of those that are not a read's.
	answers map[wire.Message]*block
}

// block is memory that counts once, however many hold it.
type block struct {
	size, holders int
	answer        wire.Message
}

// hold is one answer's use of a block.
type hold struct {
	*block
	to   Reader
	shed context.CancelCauseFunc
	// entry is nil once it has been released.
	entry *list.Element
}

func (hs *holds) add(b *block, to Reader, shed context.CancelCauseFunc) *hold {
	hs.mu.Lock()
	defer hs.mu.Unlock()
	return hs.addLocked(b, to, shed)
}

func (hs *holds) addLocked(b *block, to Reader, shed context.CancelCauseFunc) *hold {
	h := &hold{block: b, to: to, shed: shed}
	h.entry = hs.byAge.PushBack(h)
	hs.byReader[to]++
	if b.holders++; b.holders == 1 {
		hs.bytes += b.size
	}
	for hs.bytes > hs.mostBytes {
		oldest, _ := hs.byAge.Front().Value.(*hold)
		oldest.shed(errNoRoom)
		hs.remove(oldest)
	}
	return h
}

func (hs *holds) release(held ...*hold) {
	hs.mu.Lock()
	defer hs.mu.Unlock()
	for _, h := range held {
		if h.entry != nil {
			hs.remove(h)
		}
	}
}

func (hs *holds) remove(h *hold) {
	hs.byAge.Remove(h.entry)
	h.entry = nil
	if hs.byReader[h.to]--; hs.byReader[h.to] == 0 {
		delete(hs.byReader, h.to)
	}
	if h.holders--; h.holders == 0 {
		hs.bytes -= h.size
		delete(hs.answers, h.answer)
	}
}

// admits keeps the second half of the room for links that have nothing waiting. Pages that were loaded for the
// others would only be shed.
func (hs *holds) admits(to Reader) bool {
	hs.mu.Lock()
	defer hs.mu.Unlock()
	return hs.bytes <= hs.mostBytes/2 || hs.byReader[to] == 0
}

// Admits refuses an answer that is not a read's before it is made, if it would only be shed.
func (s *Server) Admits(to Reader) *wire.Problem {
	if s.holds.admits(to) {
		return nil
	}
	return errNoRoom
}

// Hold counts an answer that is not a read's against the same room, until it is released. It counts once, however many links wait
// for it. If the answer must be given up, the context ends, and Explain gives the problem for the peer.
func (s *Server) Hold(ctx context.Context, to Reader, answer wire.Message, bytes int) (held context.Context, release func()) {
	held, shed := context.WithCancelCause(ctx)
	s.holds.mu.Lock()
	defer s.holds.mu.Unlock()
	if s.holds.answers[answer] == nil {
		s.holds.answers[answer] = &block{size: bytes, answer: answer}
	}
	h := s.holds.addLocked(s.holds.answers[answer], to, shed)
	return held, func() {
		s.holds.release(h)
		shed(nil)
	}
}
