package intake

import (
	"hash/maphash"
	"slices"
	"time"

	"github.com/shardline/shardline/internal/proto/wire"
)

const (
	// A send that is older than queuedAge has waited in a queue.
	queuedAge = time.Second
	// A queue stands once queuedSends of those have come over standingTime, beyond strayRate a second and strayShare
	// of the prompt ones. The sends that a pause has held up come all at once, and those of slow links are few.
	queuedSends  = 32
	strayRate    = 8
	strayShare   = 1.0 / 16
	standingTime = 750 * time.Millisecond
	// Only its sender vouches for a send's age, so it takes that many users to show a queue.
	leastWitnesses = 16
)

// Lateness refuses the sends that pass one place too late, whatever queue they have waited in. It does
// so only while a queue stands, since refusing a lone late send would make room for nobody.
type Lateness struct {
	queued       float64
	since, at    time.Duration
	slow, prompt witnesses
}

// witnesses has the hashes of the users whose sends were last counted.
type witnesses struct {
	users [leastWitnesses - 1]uint64
	next  int
}

var witnessSeed = maphash.MakeSeed()

func (w *witnesses) has(user uint64) bool { return slices.Contains(w.users[:], user) }

func (w *witnesses) add(user uint64) { w.users[w.next], w.next = user, (w.next+1)%len(w.users) }

// Judge counts a send, and returns its refusal or nil. groupMs is its home's time, which is skew ahead of network time.
func (l *Lateness) Judge(now time.Duration, groupMs int64, skew time.Duration, send *wire.Send) *wire.Ack {
	if send.DueMs == 0 {
		return nil
	}
	age, user := wire.DueTime-time.Duration(send.DueMs-groupMs)*time.Millisecond, maphash.String(witnessSeed, send.Content.User)
	switch {
	case age <= queuedAge && !l.prompt.has(user):
		l.prompt.add(user)
		l.queued = max(l.queued-strayShare, 0)
	// A sender goes by network time until it is corrected, so a prompt send can seem as old as the skew.
	case age > queuedAge && (age-skew).Abs() > queuedAge && !l.slow.has(user):
		l.slow.add(user)
		l.countQueued(now)
	}
	if !l.QueueStands(now) {
		return nil
	}
	return Overdue(groupMs, send)
}

func (l *Lateness) countQueued(now time.Duration) {
	if l.queuedAt(now) == 0 {
		l.since = now
	}
	l.queued, l.at = min(l.queuedAt(now)+1, 2*queuedSends), now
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
	return &wire.Ack{Attempt: send.Attempt, Problem: problem.WithRetry(Scattered(time.Second, uint64(send.DueMs))), TimeMs: groupMs, Window: 1}
}

// Scattered returns from half a hint to one and a half, so that those who were refused together do not come back together.
func Scattered(hint time.Duration, by uint64) time.Duration {
	const steps = 64
	return hint/2 + hint*time.Duration(by%steps)/steps
}
