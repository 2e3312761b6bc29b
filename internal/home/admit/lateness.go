package admit

import (
	"time"

	"github.com/shardline/shardline/internal/proto/wire"
)

const (
	// A send with less than queuedSlack of its time left has waited in a queue.
	queuedSlack = wire.DueTime - time.Second
	// A queue stands once queuedSends of those, beyond strayRate a second, have come over standingTime.
	// The sends that a pause has held up come all at once, and those of slow links are few.
	queuedSends  = 32
	strayRate    = 8
	standingTime = 750 * time.Millisecond
)

// Lateness refuses the sends that pass one place too late, whatever queue they have waited in. It does
// so only while a queue stands, since refusing a lone late send would make room for nobody.
type Lateness struct {
	queued    float64
	since, at time.Duration
}

// Judge counts a send, and returns its refusal or nil. groupMs is its home's time.
func (l *Lateness) Judge(now time.Duration, groupMs int64, send *wire.Send) *wire.Ack {
	if send.DueMs == 0 || send.DueMs-groupMs >= queuedSlack.Milliseconds() {
		return nil
	}
	if l.queuedAt(now) == 0 {
		l.since = now
	}
	l.queued, l.at = min(l.queuedAt(now)+1, 2*queuedSends), now
	if !l.QueueStands(now) {
		return nil
	}
	return Overdue(groupMs, send)
}

func (l *Lateness) queuedAt(now time.Duration) float64 {
	return max(l.queued-strayRate*(now-l.at).Seconds(), 0)
}

// QueueStands reports whether late sends are being refused.
func (l *Lateness) QueueStands(now time.Duration) bool {
	return l.queuedAt(now) >= queuedSends && l.at-l.since >= standingTime
}

// Overdue returns the refusal of a send that is past its time, or nil. By the time in it, the sender tells whether it
// has only misjudged the home's clock.
func Overdue(groupMs int64, send *wire.Send) *wire.Ack {
	if send.DueMs == 0 || groupMs <= send.DueMs {
		return nil
	}
	problem := &wire.Problem{Code: wire.Code_CODE_EXPIRED, Detail: "the send has waited too long on its way to the channel's shard"}
	return &wire.Ack{Attempt: send.Attempt, Problem: problem.WithRetry(scattered(time.Second, uint64(send.DueMs))), TimeMs: groupMs, Window: 1}
}

// scattered returns from half a hint to one and a half, so that those who were refused together do not come back together.
func scattered(hint time.Duration, by uint64) time.Duration {
	const steps = 64
	return hint/2 + hint*time.Duration(by%steps)/steps
}
