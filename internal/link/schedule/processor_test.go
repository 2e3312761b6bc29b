package schedule

import (
	"testing"
	"time"
)

// busyHost has rounds that take some percent of its processor.
func busyHost(percent int) *host {
	h := newHost(percent*20, 70*ms)
	h.writeTime, h.handshakeTime = 200*time.Microsecond, 2*ms
	h.run(10 * time.Second)
	return h
}

func TestTheBurstsOfRoundsDoNotShutTheDoor(t *testing.T) {
	for _, percent := range []int{20, 40, 60, 80} {
		h := busyHost(percent)
		h.call(Failover, 2000)
		got := h.run(2 * time.Second)
		t.Logf("%d%%: %+v", percent, got)
		// The processor has room for ten for each percent that the rounds leave.
		if want := (100 - percent) * 7; got.served[Failover] < want {
			t.Errorf("%d%% full, it let in %d callers in 2 s, and not %d", percent, got.served[Failover], want)
		}
	}
}

func TestAProcessorThatWritesFillKeepsItsQueueShortAndLetsFailoversIn(t *testing.T) {
	for _, percent := range []int{150, 300} {
		h := busyHost(percent)
		h.call(Failover, 5000)
		got := h.run(10 * time.Second)
		t.Logf("%d%%: %+v", percent, got)
		if got.served[Failover] < 1000 || got.processorQueue > 300*ms || got.longestWait > 2500*ms {
			t.Errorf("asked for %d%% of the processor: %+v", percent, got)
		}
	}
}

func TestALaterPushDoesNotPutOffOneThatWaits(t *testing.T) {
	h := busyHost(20)
	h.call(Failover, 5000)
	if got := h.run(5 * time.Second); got.held == 0 || got.longestWait > pushPatience+100*ms {
		t.Errorf("%+v", got)
	}
}

func TestADoorInvitesNoStandbysWhileItHasALine(t *testing.T) {
	h := busyHost(40)
	idle := h.SpareHandshakes()
	if h.call(Web, 100); idle < h.handshakes.Usual || h.SpareHandshakes() > 0 {
		t.Errorf("it invites %v a second, and %v with a line", idle, h.SpareHandshakes())
	}
}
