package group

import (
	"testing"
	"testing/synctest"
	"time"
)

func TestAPurgesRestEndsEarlyOnlyOnABridgeThatHasLostItsSeats(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		h := new(Host)
		h.seats.Store(&map[uint32]*seat{0: nil})
		began := time.Now()
		if h.restWhileSeated(t.Context(), mostPurgeRest); time.Since(began) != mostPurgeRest {
			t.Errorf("with a seat, it rested for %v", time.Since(began))
		}
		began = time.Now()
		time.AfterFunc(time.Second, func() { h.seats.Store(&map[uint32]*seat{}) })
		if h.restWhileSeated(t.Context(), mostPurgeRest); time.Since(began) != leastPurgeRest {
			t.Errorf("without a seat, it rested for %v", time.Since(began))
		}
	})
}

// steadyRewrites has written 50 MB in each second since some time.
type steadyRewrites time.Time

func (r steadyRewrites) RewrittenBytes() uint64 {
	return uint64(time.Since(time.Time(r)) / rewriteOfAByte)
}

func TestAPurgeEarnsItsRestOverAllItsTurnsAndALongOneRestsLess(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		pace := purgePace{store: steadyRewrites(time.Now())}
		for _, purge := range []struct {
			turns []time.Duration
			rest  time.Duration
		}{
			{[]time.Duration{purgeTurn, time.Millisecond}, mostPurgeRest},
			{[]time.Duration{200 * time.Millisecond}, 20 * time.Second},
			{[]time.Duration{time.Minute, time.Minute}, time.Minute},
		} {
			for _, turn := range purge.turns {
				pace.begin()
				time.Sleep(turn)
			}
			if rest := pace.end(); rest != purge.rest {
				t.Errorf("turns of %v earn a rest of %v", purge.turns, rest)
			}
		}
	})
}
