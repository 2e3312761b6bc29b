package crowd

import (
	"testing"
	"time"
)

// carry offers pages without end to a link that queues whatever exceeds its capacity, and returns
// the bytes a second and the longest queue over the last half of the run, and the longest of all.
func carry(capacity float64, readers int) (rate float64, worst, worstEver time.Duration) {
	const page, run, step = 128 << 10, 40 * time.Second, time.Millisecond
	var pace Pace
	var queued, carried float64
	var resume time.Duration
	for now := time.Duration(0); now < run; now += step {
		delay := time.Duration(queued / capacity * float64(time.Second))
		if now%paceEvery == 0 {
			pace.Observe(now, 0, 2*time.Millisecond+delay)
		}
		for offered := 0; now > 0 && now >= resume && offered < 8; offered++ {
			queued, resume = queued+page, now+pace.Take(now, page, readers)
		}
		worstEver = max(worstEver, delay)
		sent := min(queued, capacity*step.Seconds())
		if queued -= sent; now >= run/2 {
			carried, worst = carried+sent, max(worst, delay)
		}
	}
	return carried / (run / 2).Seconds(), worst, worstEver
}

func TestPagesSettleBelowTheLinksCapacity(t *testing.T) {
	for _, capacity := range []float64{100 << 20, 300 << 20} {
		if rate, worst, _ := carry(capacity, manyReaders); rate < capacity/2 || worst > 3*lateBy {
			t.Errorf("a link of %.0f MB/s carried %.0f, with a queue of %v", capacity/1e6, rate/1e6, worst)
		}
	}
}

func TestPromptProbesSetNoLimit(t *testing.T) {
	if rate, _, _ := carry(4<<30, manyReaders); rate < 1e9 {
		t.Errorf("only %.0f MB/s of 1,049 were carried", rate/1e6)
	}
}

func TestACrowdFillsNoQueueWhenItArrives(t *testing.T) {
	for _, capacity := range []float64{100 << 20, 300 << 20} {
		if rate, _, worst := carry(capacity, Places); rate < capacity/2 || worst > 3*lateBy {
			t.Errorf("a link of %.0f MB/s carried %.0f, with a queue of %v", capacity/1e6, rate/1e6, worst)
		}
	}
}
