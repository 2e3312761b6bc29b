package feed

import (
	"time"

	"github.com/shardline/shardline/internal/proto/wire"
)

// A trunk is tested only while something waits on it, since a bridge has one to every other.
const (
	// answerTime is how long a trunk may be silent after a request before it is pinged.
	answerTime = 300 * time.Millisecond
	// doubtTime is how long that ping may go unanswered before sends take another way.
	doubtTime = 700 * time.Millisecond
	// deadTime ends a trunk whose other end is frozen or cut off. A new one finds a healed path
	// sooner than TCP's own retries.
	deadTime   = 2 * time.Second
	idleTime   = 10 * time.Second
	redialWait = 100 * time.Millisecond
)

// Trunk is what a bridge knows of a link over which it asks another.
type Trunk struct {
	Attempts
	// Up is whether it has ever carried a frame in.
	Up bool

	heardAt, pingAt, pingedAt, endedAt time.Duration
}

// Verdict is what a driver is to do with a trunk.
type Verdict int

// The verdicts.
const (
	Keep Verdict = iota
	Ping
	End
)

// NewTrunk returns one that is being dialled, and whose driver sends a Ping behind the Hello.
func NewTrunk(now time.Duration, from, to string) Trunk {
	return Trunk{Attempts: Attempts{From: from, To: to}, heardAt: now, pingAt: wire.Never, pingedAt: now + time.Second}
}

// Heard notes any frame that came in.
func (t *Trunk) Heard(now time.Duration) {
	t.Up, t.heardAt, t.pingAt, t.pingedAt = true, now, now+idleTime, wire.Never
}

// Asked notes a request that is to be answered soon.
func (t *Trunk) Asked(now time.Duration) { t.pingAt = min(t.pingAt, now+answerTime) }

// Alive reports whether the other end has answered, and has not failed to since.
func (t *Trunk) Alive(now time.Duration) bool { return t.Up && now-doubtTime <= t.pingedAt }

// Watch is called several times a second. It also answers the attempts that a deposed leader has left open.
func (t *Trunk) Watch(now time.Duration, leaderOf func(shard uint32) string) (Verdict, []*wire.Ack) {
	lost := t.Deposed(now-t.heardAt, leaderOf)
	if t.open.Len() > 0 {
		t.Asked(t.heardAt + doubtTime)
	}
	switch {
	case now-deadTime > t.pingedAt:
		return End, lost
	case now >= t.pingAt && t.pingedAt == wire.Never:
		t.pingedAt = now
		return Ping, lost
	}
	return Keep, lost
}

// Ended notes the end of the link, and answers all its attempts.
func (t *Trunk) Ended(now time.Duration) []*wire.Ack {
	t.endedAt = now
	return t.Lost()
}

// MayRedial reports whether one that has ended may be replaced.
func (t *Trunk) MayRedial(now time.Duration) bool { return now >= t.endedAt+redialWait }
