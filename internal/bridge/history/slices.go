package history

import (
	"context"
	"slices"
	"sync"
	"time"

	"github.com/shardline/shardline/internal/proto/wire"
)

// A live message waits behind all the pages that are on their way, wherever those are buffered, and one page can take a slow
// link many seconds. So after each step of bytes a page is cut, the peer sends a receipt for that slice, and only two steps
// are on their way at once (journal/sliced-pages.md).
const (
	// A step is what the link carries in stepTime.
	stepTime                       = 750 * time.Millisecond
	leastStep, firstStep, mostStep = 4 << 10, 32 << 10, 256 << 20
	// slowRate is the bytes a second that a link is taken to carry while no receipt is due.
	slowRate = 16 << 10
	// stepLife is how long a step holds without a write. A phone may be on another network by then.
	stepLife = 10 * time.Second
	// After pairAfter late receipts, two steps leave together. Only then does the gap between their receipts show the link's rate.
	pairAfter = 8
	// plainTime outlasts a reader's pause before it asks again.
	plainTime = 30 * time.Second
)

// slicer paces the pages of one link.
type slicer struct {
	mu sync.Mutex
	// received is closed and replaced at each receipt.
	received chan struct{}
	// written counts the bytes since the last slice.
	step, written int
	wroteAt       time.Time
	unreceipted   []sentStep
	// receiptAt is the last receipt's time, and spaced the step that its distance from the one before has shown.
	receiptAt time.Time
	spaced    int
	// lateReceipts counts those that may have waited for the round trip alone, since two steps last left together.
	lateReceipts int
	// spoiltAt is when a deletion last ended a page.
	spoiltAt time.Time
}

type sentStep struct {
	at time.Time
	// ahead has its own bytes, and those of the step before if that was still on its way.
	bytes, ahead int
}

func newSlicer() *slicer { return &slicer{received: make(chan struct{}), step: firstStep} }

// await returns once a write may go.
func (s *slicer) await(ctx context.Context) error {
	for ctx.Err() == nil {
		s.mu.Lock()
		full, received := len(s.unreceipted) >= 2 || s.lateReceipts >= pairAfter, s.received
		s.mu.Unlock()
		if !full {
			return nil
		}
		select {
		case <-received:
		case <-ctx.Done():
		}
	}
	return ctx.Err()
}

// mayDeflate is false for a while after a deletion has ended a page. Texts can be erased in the rest of a
// plain one, so that arrives however many deletions follow.
func (s *slicer) mayDeflate() bool {
	s.mu.Lock()
	defer s.mu.Unlock()
	return time.Since(s.spoiltAt) > plainTime
}

func (s *slicer) noteSpoilt() {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.spoiltAt = time.Now()
}

// room returns the bytes that are left of this step.
func (s *slicer) room() int {
	s.mu.Lock()
	defer s.mu.Unlock()
	return max(s.step-s.written, 1)
}

// cut returns the frames for one write and their bytes of pages, and the frames that must wait.
func (s *slicer) cut(frames []wire.Message) (first, rest []wire.Message, bytes int) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if idle := time.Since(s.wroteAt); idle > stepLife {
		s.step, s.written = min(s.step, firstStep), 0
	} else if len(s.unreceipted) == 0 {
		s.written = max(s.written-int(idle.Seconds()*slowRate), 0)
	}
	first, rest, bytes = cutAfter(frames, max(s.step-s.written, 1))
	if s.written, s.wroteAt = s.written+bytes, time.Now(); len(rest) > 0 {
		sent := sentStep{s.wroteAt, s.written, s.written}
		for _, earlier := range s.unreceipted {
			sent.ahead += earlier.bytes
		}
		s.unreceipted, s.written = append(s.unreceipted, sent), 0
	}
	return first, rest, bytes
}

// Receipt takes the peer's word that the next slice has come.
func (sh Share) Receipt() {
	s := sh.slicer
	if s == nil {
		return
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	if len(s.unreceipted) == 0 {
		return
	}
	sent := s.unreceipted[0]
	took, gap := time.Since(sent.at), time.Since(s.receiptAt)
	// The wait includes the round trip, and the gap between two receipts does not. But a hitch can bunch them.
	spaced := min(stepFor(sent.bytes, gap), 2*sent.bytes)
	s.step = min(max(stepFor(sent.ahead, took), spaced, s.spaced, leastStep), mostStep)
	s.unreceipted, s.receiptAt, s.spaced = s.unreceipted[1:], time.Now(), spaced
	if len(s.unreceipted) == 0 {
		s.lateReceipts = 0
	} else if took > stepTime {
		s.lateReceipts++
	}
	close(s.received)
	s.received = make(chan struct{})
}

// stepFor returns the step of a link that carries so many bytes in so long.
func stepFor(bytes int, took time.Duration) int {
	return int(float64(bytes) * stepTime.Seconds() / max(took, stepTime/64).Seconds())
}

// cutAfter splits frames after so many bytes of pages. If any are left, the first part ends in a slice.
func cutAfter(frames []wire.Message, room int) (first, rest []wire.Message, bytes int) {
	for i, frame := range frames {
		page, ok := frame.(*wire.Page)
		if !ok {
			continue
		}
		body := &page.Run.Records
		if len(page.Deflated) > 0 {
			body = &page.Deflated
		}
		if left := max(room-bytes, 1); len(*body) > left {
			slice := &wire.Page{Id: page.Id, Slice: (*body)[:left]}
			*body = (*body)[left:]
			return append(slices.Clip(frames[:i]), slice), frames[i:], bytes + left
		}
		bytes += len(*body)
	}
	return frames, nil, bytes
}
