package history

import (
	"testing"
	"testing/synctest"
	"time"
)

func TestTheLinksOfShortReadsAreNotKept(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		s := NewServer(evenHome{})
		for range 1000 {
			if _, problem := read(t.Context(), s, 1); problem != nil {
				t.Fatal(problem)
			}
			time.Sleep(flightTime / 10)
		}
		if kept := len(s.flight.lastSent); kept > 20 {
			t.Errorf("%d links are still held", kept)
		}
	})
}
