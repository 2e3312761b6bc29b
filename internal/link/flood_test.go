package link

import (
	"fmt"
	"net"
	"net/netip"
	"slices"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/shardline/shardline/internal/link/schedule"
)

type connFrom struct {
	net.Conn
	address netip.Addr
}

func (c connFrom) RemoteAddr() net.Addr {
	return net.TCPAddrFromAddrPort(netip.AddrPortFrom(c.address, 1))
}

// The strangers never stay long enough to be dawdlers.
func TestStrangersThatTakeEveryConnectionAnewKeepNoPeerOut(t *testing.T) {
	const places = 16
	for _, stranger := range []func(int) string{
		func(int) string { return "192.0.2.1" }, func(i int) string { return fmt.Sprint("2001:db8::", i) },
	} {
		synctest.Test(t, func(t *testing.T) {
			door := NewDoor(DoorLimits{Scheduler: NewScheduler(schedule.Fixed(300, 40), func() {}), Connections: places + 2, ForBridges: 2})
			call := func(from string) (*caller, error) {
				near, _ := net.Pipe()
				c := door.arrive(connFrom{near, netip.MustParseAddr(from)})
				return c, c.wait(t.Context(), LaneOrdinary, LaneOrdinary.Class(), func() {})
			}
			flood := func() {
				for i := range 2 * places {
					_, _ = call(stranger(i))
				}
			}
			flood()
			for range places / 4 {
				peer, err := call("198.51.100.7")
				flood()
				if err != nil || peer.closed {
					t.Fatalf("beside strangers at %s, a peer got %v, and its being closed is %v", stranger(1), err, peer.closed)
				}
			}
		})
	}
}

func TestACrowdBehindOneAddressGivesUpOnlyStrangersAndOnlyAtAFullDoor(t *testing.T) {
	const places, proxy = 16, "192.0.2.1"
	synctest.Test(t, func(t *testing.T) {
		door := NewDoor(DoorLimits{Scheduler: NewScheduler(schedule.Fixed(300, 40), func() {}), Connections: places + 2, ForBridges: 2})
		var inside []*caller
		call := func(from string) (closed []int) {
			near, _ := net.Pipe()
			c := door.arrive(connFrom{near, netip.MustParseAddr(from)})
			if err := c.wait(t.Context(), LaneOrdinary, LaneOrdinary.Class(), func() {}); err == nil {
				inside = append(inside, c)
			}
			for i, c := range inside {
				if c.closed {
					closed = append(closed, i)
				}
			}
			return closed
		}
		for range places - 1 {
			call(proxy)
		}
		inside[0].proved()
		if got := fmt.Sprint(call("198.51.100.7"), call(proxy), call("198.51.100.8")); got != "[] [] [1]" {
			t.Errorf("after the last place was taken, the crowd called again and another called, these were closed: %s", got)
		}
	})
}

func TestWebCallersAreLetInInTheOrderOfTheirArrival(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		door := NewDoor(DoorLimits{Scheduler: NewScheduler(schedule.Fixed(20, 2), func() {}), Connections: 1000})
		waits := make([]time.Duration, 160)
		var callers sync.WaitGroup
		for i := range waits {
			near, _ := net.Pipe()
			c, began := door.arrive(near), time.Now()
			callers.Go(func() {
				if err := c.waitAsWeb(t.Context()); err != nil {
					t.Error(err)
				}
				waits[i] = time.Since(began)
			})
			time.Sleep(time.Second / 20)
		}
		callers.Wait()
		// They come twice as fast as the door lets them in, so each waits longer than the one before, and the last for as long as a door keeps anyone.
		if !slices.IsSorted(waits) || waits[len(waits)-1] > 8*time.Second+time.Second/5 {
			t.Errorf("the callers waited %v", waits)
		}
	})
}
