package admit

import "testing"

func TestAFenceWaitsForEarlierAttemptsAndNoOthers(t *testing.T) {
	r, passed := newRig(nil), 0
	fence := Request{Fence: func() { passed++ }}
	r.Offer(r.clock, fence)
	r.burst("ada", 3)
	r.serve()
	r.Offer(r.clock, fence)
	logged := len(r.entries)
	late := r.offer("ada", "ada", 10, false)
	if r.serve(); passed != 1 {
		t.Fatalf("with a burst between them in the log, %d of two fences are passed", passed)
	}
	r.entries = r.entries[:logged]
	if r.commit(); passed != 2 || late.Ack != nil {
		t.Errorf("with only a later post in the log, %d are passed, and it got %v", passed, late.Ack)
	}
}
