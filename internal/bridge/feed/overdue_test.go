package feed

import (
	"fmt"
	"testing"
	"time"

	"github.com/shardline/shardline/internal/proto/wire"
)

func TestAHomeWhoseClockIsAheadIsNotTakenForAQueue(t *testing.T) {
	for age, stands := range map[time.Duration]bool{0: false, 2 * time.Second: true} {
		feeds := newNetwork(3, 1, time.Millisecond).nodes["b0"].Reader
		trunks := NewTrunks("b0", &jammed{leader: "b1"})
		feeds.clock, feeds.homes[0].clock = time.Hour, time.Hour+2*time.Second
		for user := range 200 {
			trunks.Now += 10 * time.Millisecond
			trunks.Watch(trunks.Now, feeds)
			send := &wire.Send{Content: &wire.Content{User: fmt.Sprint(user)}, DueMs: feeds.NetworkMs(trunks.Now - age + wire.DueTime)}
			trunks.Forward(trunks.Now, feeds, 0, false, send)
		}
		if trunks.lateness.QueueStands(trunks.Now) != stands {
			t.Errorf("with sends that are %v old, a queue stands: %v", age, !stands)
		}
	}
}
