package roster

import (
	"testing"
	"time"

	"github.com/shardline/shardline/internal/proto/follow"
)

// placesAfter returns how many offers a circle may have under way after half a minute at some rate.
func placesAfter(members int, rate float64) int {
	m, o := &membership{topic: &topic{}, circle: &circle{members: members}}, offering{}
	// A feed's first head is no traffic.
	o.mayOffer(0, m)
	now := time.Second
	for ; now < 30*time.Second; now += time.Second {
		m.topic.window.Head = follow.Head{Known: true, Seq: 1e6 + uint64(rate*now.Seconds())}
		o.mayOffer(now, m)
	}
	for o.mayOffer(now, m) {
		o.beginOffer(now, m)
	}
	return len(o.underWay)
}

func TestTheBusierChannelGetsItsEdgesFirst(t *testing.T) {
	silentClub, quietHall, silentHall := placesAfter(4, 0), placesAfter(100, 0.1), placesAfter(100, 0)
	busyClub, square := placesAfter(20, 3), placesAfter(100, 16)
	if silentClub < 1 || quietHall <= silentClub || silentHall <= quietHall || busyClub <= silentHall || square <= busyClub || square > offerPlaces {
		t.Errorf("they have %d, %d, %d, %d and %d places", silentClub, quietHall, silentHall, busyClub, square)
	}
}
