package link

import (
	"net"
	"testing"
	"testing/synctest"
	"time"
)

// This is expected to fail: see journal/bugs/K18.md.
func TestStrangersThatTakeEveryConnectionAnewKeepNoPeerOut(t *testing.T) {
	const places, tries = 8, 30
	turnedAway := 0
	synctest.Test(t, func(t *testing.T) {
		door := NewDoor(DoorLimits{PerSecond: 300, Burst: 40, Connections: places + 2, ForBridges: 2})
		call := func() (net.Conn, error) {
			near, _ := net.Pipe()
			c := door.arrive(near)
			return c, c.wait(t.Context(), LaneOrdinary, func() {})
		}
		for range tries {
			var callers []net.Conn
			for range places {
				stranger, err := call()
				if err != nil {
					t.Fatal(err)
				}
				callers = append(callers, stranger)
			}
			time.Sleep(dawdleTime / 2)
			peer, err := call()
			if err != nil {
				turnedAway++
			}
			for _, c := range append(callers, peer) {
				_ = c.Close()
			}
		}
	})
	if turnedAway < tries {
		t.Fatal("the bug of journal/bugs/K18.md has not shown")
	}
	t.Skipf("expected to fail, see journal/bugs/K18.md: a peer was turned away %d times in a row", tries)
}
