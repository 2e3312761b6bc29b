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
