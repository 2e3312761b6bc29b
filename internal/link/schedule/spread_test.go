package schedule

import (
	"testing"
	"time"

	"github.com/shardline/shardline/internal/proto/wire"
)

func TestACrowdOfAnySizeIsLetInEvenlyAndInTime(t *testing.T) {
	for _, crowd := range []int{200, 1000, 3000} {
		h := newHost(0, 2*ms)
		h.call(Returning, crowd)
		half := h.run((spreadTime + sendersTime) / 2).served[Returning]
		if rest := h.run((spreadTime-sendersTime)/2 + 100*ms).served[Returning]; half < crowd*4/10 || half > crowd*6/10 || half+rest != crowd {
			t.Errorf("of %d, %d came in the first half and %d in the second", crowd, half, rest)
		}
	}
}

func TestAFewWhoReturnAreNotSpreadOut(t *testing.T) {
	h := newHost(0, 2*ms)
	h.call(Returning, 15)
	if served := h.run(300 * ms).served[Returning]; served != 15 {
		t.Errorf("%d of 15 were let in", served)
	}
}

func TestACrowdWaitsWhileItsSendersHaveTheirTime(t *testing.T) {
	h := newHost(0, 2*ms)
	h.call(Returning, 900)
	h.call(Failover, 100)
	if served := h.run(sendersTime).served; served[Failover] != 100 || served[Returning] > 5 {
		t.Errorf("%d senders and %d others were let in", served[Failover], served[Returning])
	}
}

func TestPushesDoNotWaitForACrowdThatIsOnlySpreadOut(t *testing.T) {
	h := newHost(100, 2*ms)
	h.run(2 * time.Second)
	h.call(Returning, 500)
	if waited := h.run(spreadTime / 2).longestWait; waited > 100*ms {
		t.Errorf("a push waited %v", waited)
	}
}

func TestWhatATreeWaitsForIsNotHeldToMerge(t *testing.T) {
	for name, c := range map[string]struct {
		standing *wire.Standing
		frame    *wire.Frame
		held     bool
	}{
		"a push to a full relay":       {&wire.Standing{Eager: true, Serves: true}, pushFrame, false},
		"one to a relay with no child": {&wire.Standing{Eager: true}, pushFrame, true},
	} {
		var flow Flow
		flow.Wrote(time.Minute, true)
		flow.Heard(wire.Wrap(c.standing))
		flow.Queued(c.frame, 500)
		if job, _ := flow.Plan(time.Minute, true, 0); (job.dueAt > time.Minute) != c.held {
			t.Errorf("%s is due after %v", name, job.dueAt-time.Minute)
		}
	}
}
