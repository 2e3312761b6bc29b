package link

import (
	"math"
	"testing"
	"time"

	"golang.org/x/sys/unix"

	"github.com/shardline/shardline/internal/proto/wire"
)

func TestARoundTripThatWasNeverTimedIsUnknown(t *testing.T) {
	if path := pathIn(&unix.TCPInfo{Min_rtt: math.MaxUint32, Retransmits: 1}); path.Least != 0 || !path.Stuck {
		t.Errorf("the path is %+v", path)
	}
}

func TestTCPBacksOffLittleAndGivesUpOnlyLate(t *testing.T) {
	dialled, accepted, _ := pair(t, nil)
	for _, l := range []*Link{dialled, accepted} {
		control(l.socket.Conn, func(fd int) {
			backOff, err := unix.GetsockoptInt(fd, unix.IPPROTO_TCP, tcpRTOMaxMs)
			if err != nil {
				t.Skip("the kernel has no cap on the back-off:", err)
			}
			idle, _ := unix.GetsockoptInt(fd, unix.IPPROTO_TCP, unix.TCP_KEEPIDLE)
			if giveUp, _ := unix.GetsockoptInt(fd, unix.IPPROTO_TCP, unix.TCP_USER_TIMEOUT); backOff != 1000 || giveUp != 1000*idle+60_000 {
				t.Errorf("it backs off to %d ms, and gives up after %d", backOff, giveUp)
			}
		})
	}
}

func TestALinkThatIsUsedLowersACapThatItsRoundTripNoLongerNeeds(t *testing.T) {
	dialled, _, _ := pair(t, nil)
	s := dialled.socket
	limit, _ := s.backOff.follow(time.Minute)
	capBackOff(s, limit)
	for range usesPerLook {
		dialled.Send(&wire.Ping{})
	}
	control(s, func(fd int) {
		if backOff, err := unix.GetsockoptInt(fd, unix.IPPROTO_TCP, tcpRTOMaxMs); err != nil {
			t.Skip("the kernel has no cap on the back-off:", err)
		} else if backOff != 1000 {
			t.Errorf("it backs off to %d ms", backOff)
		}
	})
}
