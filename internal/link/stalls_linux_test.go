package link

import (
	"crypto/tls"
	"errors"
	"net"
	"testing"
	"time"

	"golang.org/x/sys/unix"

	"github.com/shardline/shardline/internal/link/schedule"
	"github.com/shardline/shardline/internal/proto/identity"
	"github.com/shardline/shardline/internal/proto/wire"
	"github.com/shardline/shardline/test/rig/slow"
)

// dropArrivals makes a caller deaf, as a phone is that has lost its signal.
func dropArrivals(conn net.Conn) (err error) {
	control(conn, func(fd int) {
		dropAll := unix.SockFprog{Len: 1, Filter: &unix.SockFilter{Code: unix.BPF_RET}}
		err = unix.SetsockoptSockFprog(fd, unix.SOL_SOCKET, unix.SO_ATTACH_FILTER, &dropAll)
	})
	return err
}

func TestCallersThatVanishInTheirHandshakesDoNotShutTheDoor(t *testing.T) {
	slow.Test(t)
	t.Parallel()
	// Scouts alone would take over half a minute to let them in.
	const callers = 200
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	door := NewDoor(DoorLimits{Scheduler: NewScheduler(schedule.Fixed(1000, 8), func() {}), Connections: 10 * callers})
	endpoint, _ := NewEndpoint(identity.Generate(), nil)
	go door.Serve(t.Context(), listener, func(conn net.Conn) {
		go func() { _, _ = endpoint.Accept(t.Context(), conn) }()
	})
	for began := time.Now(); door.Counts().Admitted[LaneOrdinary] < callers; time.Sleep(20 * time.Millisecond) {
		conn, err := net.Dial("tcp", listener.Addr().String())
		if err != nil || time.Since(began) > 20*time.Second {
			t.Fatalf("the door did %+v: %v", door.Counts(), err)
		}
		defer conn.Close()
		if errors.Is(dropArrivals(conn), unix.EPERM) {
			t.Skip("this kernel lets only root filter a TCP socket")
		}
		go func() { _ = tls.Client(conn, endpoint.config).Handshake() }()
	}
}

func TestAPeerThatHasStoppedReadingHoldsNoRoom(t *testing.T) {
	_, bridge, err := pair(t, nil)
	if err != nil {
		t.Fatal(err)
	}
	bridge.Schedule(NewScheduler(schedule.ForThreads(1), func() {}))
	for bridge.Backlog() == 0 {
		bridge.Send(&wire.Run{Records: make([]byte, 100<<10)})
	}
	probe := bridge.probe(bridge.flow.written.Load())
	for began := time.Now(); ; time.Sleep(time.Millisecond) {
		acknowledged, path := probe()
		if acknowledged || time.Since(began) > HandshakeTime {
			t.Fatalf("the probe found %v and %+v", acknowledged, path)
		}
		if path.Least == 0 {
			return
		}
	}
}
