package crowd

import (
	"testing"
	"time"
)

func full(t *testing.T) *Gate {
	t.Helper()
	g := &Gate{}
	for range Places {
		if _, admitted := g.Enter(0); !admitted {
			t.Fatal("a read was turned away from a free place")
		}
	}
	return g
}

func TestThoseTurnedAwayAreSpreadOverTime(t *testing.T) {
	g, last := full(t), time.Duration(0)
	for range 2 * Places {
		wait, admitted := g.Enter(0)
		if admitted || wait <= last {
			t.Fatalf("admitted %v with a wait of %v, after one of %v", admitted, wait, last)
		}
		last = wait
	}
	if last < 2*minStay || last > 3*minStay {
		t.Errorf("two rounds of reads that take %v were spread over %v", minStay, last)
	}
	g.Leave(time.Second, 0)
	if _, admitted := g.Enter(time.Second); !admitted {
		t.Error("a place that came free was not given out")
	}
}

func TestALongReadYieldsOnlyWhileOthersWait(t *testing.T) {
	g := full(t)
	if _, yield := g.Yield(turnTime, 0); yield {
		t.Error("it yielded to nobody")
	}
	g.Enter(turnTime)
	if _, yield := g.Yield(turnTime, time.Second); yield {
		t.Error("it yielded before its turn was over")
	}
	if _, yield := g.Yield(turnTime, 0); !yield {
		t.Error("it kept its place past its turn")
	}
}
