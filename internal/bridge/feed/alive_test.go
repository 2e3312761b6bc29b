package feed

import (
	"testing"
	"time"

	"github.com/shardline/shardline/internal/proto/wire"
)

func TestAnAttemptIsDatedNoLaterThanItsHomesTimeWhenItWasMade(t *testing.T) {
	const behind = 5 * time.Second
	feeds := newNetwork(3, 3, time.Millisecond).nodes["b0"].Reader
	feeds.homes[0].homeTime = homeTime{}
	setHome := func(now, skew time.Duration) {
		feeds.clock = time.Hour
		feeds.homes[0].clock, feeds.homes[1].clock, feeds.homes[2].clock = time.Hour+skew, time.Hour, time.Hour
		feeds.reviewTime(now)
	}
	send := &wire.Send{ToldMs: (time.Hour + time.Second).Milliseconds()}
	want := func(when string, aliveMs int64) {
		t.Helper()
		if got := feeds.aliveMs(0, send); got != aliveMs {
			t.Errorf("%s, the sender was alive at %d, want %d", when, got, aliveMs)
		}
	}
	want("before any word from the home", 1)
	setHome(time.Second, -behind)
	want("at a home that is behind", send.ToldMs-behind.Milliseconds())
	setHome(2*time.Second, 0)
	want("after that home has caught up", send.ToldMs-behind.Milliseconds())
	setHome(skewMemory+2*time.Second, 0)
	setHome(2*skewMemory+2*time.Second, 0)
	want("long after that", send.ToldMs)
	send.AliveMs = send.ToldMs + 7
	want("with a later word from the home", send.AliveMs)
	send.ToldMs = 0
	want("from a sender that echoes no time", 0)
}
