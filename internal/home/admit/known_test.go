package admit

import (
	"testing"
	"time"
)

// This is expected to fail: journal/bugs/surges-flooders-doubts-are-late.md.
func TestKnownAFloodersSendsThatAFaultPutInDoubtAreSavedInTime(t *testing.T) {
	const inDoubt = 20
	r, _ := floodedQuietly()
	saved := 0
	for end := r.clock + 5*time.Second; r.clock < end; r.clock += 100 * time.Millisecond {
		if r.post("mallory", "square", 15_000, true).saved() {
			saved++
		}
	}
	if saved >= inDoubt {
		t.Fatal("they are on time: make this an ordinary test, and take it off the README's known issues")
	}
	t.Skipf("expected to fail: %d of %d were saved in 5 s", saved, inDoubt)
}
