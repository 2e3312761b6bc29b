package admit

import (
	"fmt"
	"testing"
	"time"
)

func TestASeatTakesOnlyItsShareOfABridgeThatOthersHaveFilled(t *testing.T) {
	const seats, onePost = 64, 11 << 10
	r := newRig(unlimited)
	r.serve()
	r.SetOthers(Backlog{Seats: seats - 1, LogBytes: bridgeBurst, QueueBytes: queueBytes})
	var posts []*outcome
	for range 20 {
		for user := range 100 {
			posts = append(posts, r.offer(fmt.Sprint(user), "club", 10<<10, false))
		}
		r.serve()
	}
	if held := r.Backlog(); held.LogBytes > bridgeBurst/seats+onePost || held.QueueBytes > 2*queueBytes/seats+onePost {
		t.Errorf("the seat has taken on %+v", held)
	}
	r.stall(2 * time.Second)
	r.commit()
	if saved := count(posts, (*outcome).saved); saved == 0 || saved+count(posts, (*outcome).refused) != len(posts) || posts[0].Window == 0 {
		t.Errorf("%d were saved and %d refused, and the first got %v", saved, count(posts, (*outcome).refused), posts[0])
	}
}

func TestABurstFitsBesideSeatsThatHoldLittle(t *testing.T) {
	r := newRig(nil)
	r.serve()
	r.SetOthers(Backlog{Seats: 63, LogBytes: 1 << 20})
	burst := r.burst("ada", 1000)
	r.stall(3 * time.Second)
	if r.commit(); count(burst, (*outcome).saved) != len(burst) {
		t.Errorf("%d were saved", count(burst, (*outcome).saved))
	}
}

// Each of 32 shards has its part of 3,000 posts a second, and one bridge leads them all.
func TestAShortStallOfTheDisksAtTargetLoadRefusesNothing(t *testing.T) {
	const seats, postEvery = 32, time.Second * 32 / 3000
	r := newRig(unlimited)
	r.serve()
	var posts []*outcome
	for end := r.clock + 3*time.Second; r.clock < end; r.clock += postEvery {
		r.SetOthers(Backlog{Seats: seats - 1, LogBytes: (seats - 1) * r.Backlog().LogBytes})
		posts = append(posts, r.offer(fmt.Sprint(len(posts)%3), "club", 1024, false))
		r.serve()
	}
	if r.commit(); count(posts, (*outcome).saved) != len(posts) {
		t.Errorf("%d of %d were saved", count(posts, (*outcome).saved), len(posts))
	}
}
