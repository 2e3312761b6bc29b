package admit

import (
	"testing"
	"time"
)

func TestAFollowerThatStuttersDoesNotProlongAnOverloadForEver(t *testing.T) {
	r := newRig(unlimited)
	// unsavedIn counts what is not saved at once of 15 posts a second, while a seat trails one second in three.
	unsavedIn := func(span time.Duration) (unsaved int) {
		for end := r.clock + span; r.clock < end; {
			r.trailing = r.clock%(3*time.Second) < time.Second
			posts := r.burst("ada", 5)
			r.commit()
			unsaved += len(posts) - count(posts, (*outcome).saved)
			r.stall(time.Second / 3)
		}
		return unsaved
	}
	if unsaved := unsavedIn(10 * time.Second); unsaved > 0 {
		t.Errorf("%d were held up for the follower alone", unsaved)
	}
	flood := r.burst("mallory", 5000)
	if r.stall(3 * time.Second); count(flood, (*outcome).refused) == 0 {
		t.Fatal("the flood was no overload")
	}
	unsavedIn(time.Minute)
	if unsaved := unsavedIn(10 * time.Second); unsaved > 0 {
		t.Errorf("%d were still held up a minute after the overload", unsaved)
	}
}
