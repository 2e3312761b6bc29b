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
	Role wire.Role
	// Link is zero once it has ended.
	Link wire.LinkID
	// Up is whether it has ever carried a frame in.
	Up bool

	heardAt, pingAt, pingedAt, endedAt time.Duration
	passage                            passage
}

// Heard notes any frame that came in.
func (t *Trunk) Heard(now time.Duration) {
	t.Up, t.heardAt, t.pingAt, t.pingedAt = true, now, now+idleTime, wire.Never
}

// Asked notes a request that is to be answered soon.
func (t *Trunk) Asked(now time.Duration) { t.pingAt = min(t.pingAt, now+answerTime) }

// alive reports whether the other end has answered, and has not failed to since.
func (t *Trunk) alive(now time.Duration) bool {
	return t.Up && now-doubtTime <= t.pingedAt && t.passage.stuckFor(now) <= answerTime+doubtTime
}
