package serving

import (
	"sync/atomic"
	"time"

	"github.com/shardline/shardline/internal/bridge/history"
	"github.com/shardline/shardline/internal/link"
	"github.com/shardline/shardline/internal/proto/wire"
)

const (
	// An answer to a tail is to take the link no longer than answerTime, unless it is of leastAnswerBytes.
	answerTime       = time.Second
	leastAnswerBytes = 64 << 10
)

// tailPace gives a link its tails' answers one at a time, so that a live message waits behind no more than one.
type tailPace struct {
	turn chan struct{}
	// waiting counts the bytes of the answers that have yet to leave.
	waiting atomic.Int64
	// carried is what the link is known to take in answerTime.
	carried atomic.Int64
}

// fit returns how many of the bytes that a peer asks for are to be fetched.
func (p *tailPace) fit(bytes uint32) uint32 {
	return uint32(min(int64(bytes), max(p.carried.Load(), leastAnswerBytes)))
}

// note needs the turn. The kernel takes a small answer at once, so that speaks only for twice its size.
func (p *tailPace) note(bytes int64, took time.Duration) {
	fitting := bytes * int64(answerTime) / int64(max(took, answerTime/2))
	if took > answerTime || fitting > p.carried.Load() {
		p.carried.Store(fitting)
	}
}

// sendTailed returns when the kernel has taken the answer. After a problem it has sent nothing.
func (s *session) sendTailed(answer *wire.Tailed) *wire.Problem {
	pace, bytes := &s.tails, int64(len(answer.Messages))
	if bytes == 0 {
		s.reply(answer)
		return nil
	}
	defer pace.waiting.Add(-bytes)
	if pace.waiting.Add(bytes) > link.DefaultQueueBytes {
		return wire.Problemf(wire.Code_CODE_OVERLOADED, "the link has yet to take its earlier answers").WithRetry(answerTime)
	}
	held, release := s.server.History.Hold(s.ctx, reader{s.link, s}, answer, int(bytes))
	defer release()
	readyAt := time.Now()
	select {
	case pace.turn <- struct{}{}:
		defer func() { <-pace.turn }()
	case <-held.Done():
		return history.Explain(held, wire.Problemf(wire.Code_CODE_UNAVAILABLE, "the link is closing"))
	}
	// From here on it counts as the link's backlog.
	release()
	// More has likely been saved meanwhile. A peer also takes that word to mean that its other answers are on their way.
	answer.More = answer.More || time.Since(readyAt) > answerTime
	s.setTailSending(true)
	defer s.setTailSending(false)
	began := time.Now()
	if s.reply(answer); s.link.Drained(s.ctx) == nil {
		pace.note(bytes, time.Since(began))
	}
	return nil
}

func (s *session) setTailSending(sending bool) {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.tailSending = sending
	s.fitKernelQueue()
}
