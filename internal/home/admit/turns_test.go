package admit

import (
	"fmt"
	"math/rand/v2"
	"testing"
	"time"
)

// besideACrowd has users come one at a time, post, and follow their hints, while a crowd offers so many posts
// a second and repeats none. It returns their longest wait, and all that was saved a second.
func besideACrowd(offered, bytes int) (longest time.Duration, saved float64) {
	const span = time.Minute
	r, random := surgeRig(), rand.New(rand.NewPCG(1, 2))
	began, next, users := r.clock, r.clock, 0
	for end := r.clock + span; r.clock < end; r.clock += time.Millisecond {
		if random.IntN(1000) < offered && r.post(fmt.Sprint(r.keys), "square", 1024, false).saved() {
			saved++
		}
		if longest = max(longest, r.clock-began); r.clock < next || bytes == 0 {
			continue
		}
		if o := r.post(fmt.Sprint("patient", users), "square", bytes, false); o.saved() {
			began, next, users, saved = r.clock+time.Second, r.clock+time.Second, users+1, saved+1
		} else {
			next = r.clock + o.Problem.Retry()
		}
	}
	return longest, saved / span.Seconds()
}

func TestUnderLastingPressureAPostThatFollowsItsHintGetsIn(t *testing.T) {
	for _, offered := range []int{30, 100, 300} {
		_, allowed := besideACrowd(offered, 0)
		for _, bytes := range []int{1024, 20_000, 128 << 10} {
			longest, saved := besideACrowd(offered, bytes)
			if longest > maxHint+time.Millisecond || saved > allowed+1 {
				t.Errorf("beside %d a second, a post of %d bytes waited %v, and %.1f a second were saved, not %.1f", offered, bytes, longest, saved, allowed)
			}
		}
	}
}

func TestACrowdThatFollowsItsHintsIsHeldLikeAnyOther(t *testing.T) {
	_, allowed := besideACrowd(300, 0)
	r, saved := surgeRig(), 0.0
	next := make([]time.Duration, 3000)
	for user := range next {
		next[user] = r.clock + time.Duration(user)*maxHint/3000
	}
	// The first half minute has the bursts.
	steady := r.clock + time.Minute/2
	for ; r.clock < steady+time.Minute; r.clock += 10 * time.Millisecond {
		for user := range next {
			if r.clock < next[user] {
				continue
			}
			if o := r.post(fmt.Sprint("user", user), "square", 1024, false); o.saved() {
				if next[user] = r.clock + 5*time.Second; r.clock >= steady {
					saved++
				}
			} else {
				next[user] = r.clock + o.Problem.Retry()
			}
		}
	}
	if saved/60 > allowed {
		t.Errorf("%.1f posts a second were saved, and %.1f of a crowd that repeats none", saved/60, allowed)
	}
}

// Those who wait are by themselves far more than the channel may carry, and each posts again as soon as it has been saved.
func TestInACrowdThatFollowsItsHintsNobodyWaitsMuchLongerThanAllNeed(t *testing.T) {
	const users, span = 1000, 10 * time.Minute
	r, saved, longest := surgeRig(), 0, time.Duration(0)
	began, next := make([]time.Duration, users), make([]time.Duration, users)
	for user := range next {
		began[user], next[user] = r.clock, r.clock+time.Duration(user)*maxHint/users
	}
	for end := r.clock + span; r.clock < end; r.clock += 10 * time.Millisecond {
		for user := range next {
			if r.clock < next[user] {
				continue
			}
			longest = max(longest, r.clock-began[user])
			if o := r.post(fmt.Sprint("user", user), "square", 1024, false); o.saved() {
				began[user], next[user], saved = r.clock+time.Second, r.clock+time.Second, saved+1
			} else {
				next[user] = r.clock + o.Problem.Retry()
			}
		}
	}
	round := span * users / time.Duration(saved)
	if t.Logf("%d were saved, one of each user in %v, and the longest wait was %v", saved, round, longest); longest > round+3*maxHint {
		t.Error("some posts were passed over")
	}
}
