package link

import (
	"context"
	"errors"
	"net"
	"slices"
	"sync/atomic"
	"testing"
	"time"

	"github.com/shardline/shardline/internal/link/schedule"
	"github.com/shardline/shardline/internal/proto/identity"
	"github.com/shardline/shardline/internal/proto/wire"
	"github.com/shardline/shardline/test/rig/slow"
)

const callsPerTurn = 8

// stuckDoor is a door whose node is so busy that callers get in only as the test lets them.
type stuckDoor struct {
	*Door
	t       *testing.T
	address string
	server  *Endpoint
	notices atomic.Int32
}

func newStuckDoor(t *testing.T, connections int) *stuckDoor {
	t.Parallel()
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	d := &stuckDoor{t: t, address: listener.Addr().String()}
	scheduler := NewScheduler(schedule.Fixed(1/time.Hour.Seconds(), callsPerTurn), func() {})
	for range callsPerTurn {
		_ = scheduler.AwaitHandshake(t.Context(), schedule.Due)
	}
	d.Door = NewDoor(DoorLimits{Scheduler: scheduler, Connections: connections, ForBridges: 2})
	d.server, _ = NewEndpoint(identity.Generate(), nil)
	go d.Serve(t.Context(), listener, func(conn net.Conn) {
		go func() {
			if l, err := d.server.Accept(t.Context(), conn); err == nil {
				_ = l.Serve(func(*wire.Frame) error { return nil })
			}
		}()
	})
	d.dial(t.Context(), &wire.Hello{})
	d.await("the first is told to wait", func(DoorCounts) bool { return d.notices.Load() > 0 })
	return d
}

// giveTurn moves the scheduler's clock on, until it has room for callsPerTurn.
func (d *stuckDoor) giveTurn() {
	s := d.limits.Scheduler
	s.lock()
	defer s.unlock()
	s.start = s.start.Add(-callsPerTurn * time.Hour)
}

// dial is a bridge's if it has no Hello.
func (d *stuckDoor) dial(ctx context.Context, hello *wire.Hello) <-chan error {
	client, _ := NewEndpoint(identity.Generate(), nil)
	client.IsBridge = hello == nil
	ended := make(chan error, 1)
	go func() {
		l, err := client.Dial(ForHello(ctx, hello, func() { d.notices.Add(1) }), d.address, identity.Key{})
		if err == nil {
			context.AfterFunc(ctx, l.Close)
		}
		ended <- err
	}()
	return ended
}

func (d *stuckDoor) await(what string, holds func(DoorCounts) bool) {
	d.t.Helper()
	for began := time.Now(); !holds(d.Counts()); time.Sleep(time.Millisecond) {
		if time.Since(began) > time.Minute {
			d.t.Fatalf("gave up waiting until %s: %+v", what, d.Counts())
		}
	}
}

func (d *stuckDoor) crowd(ctx context.Context, count int, hello *wire.Hello) {
	d.t.Helper()
	want := d.Counts().Waiting + count
	for range count {
		d.dial(ctx, hello)
	}
	d.await("the crowd waits", func(c DoorCounts) bool { return c.Waiting == want })
}

func TestABridgePassesACrowdThatHasEveryDescriptor(t *testing.T) {
	d := newStuckDoor(t, 21)
	d.crowd(t.Context(), 19, &wire.Hello{})
	for range 2 {
		if err := <-d.dial(t.Context(), nil); err != nil {
			t.Fatal(err)
		}
	}
	if counts := d.Counts(); counts.Admitted[LaneOrdinary] != 0 || counts.TurnedAway == 0 {
		t.Errorf("the door did %+v", counts)
	}
}

func TestAFailoverGoesBeforeACrowdAndSpareStandbysAfterIt(t *testing.T) {
	d := newStuckDoor(t, 100)
	d.crowd(t.Context(), 10, &wire.Hello{Role: wire.Role_ROLE_STANDBY})
	d.crowd(t.Context(), 10, &wire.Hello{Role: wire.Role_ROLE_PRIMARY})
	d.crowd(t.Context(), 3, &wire.Hello{Role: wire.Role_ROLE_STANDBY, Urgent: true})
	d.giveTurn()
	d.await("one turn's callers are in", func(c DoorCounts) bool { return c.Waiting == 24-callsPerTurn })
	// One standby gets in, since no lane may starve.
	if got := d.Counts().Admitted; got != [Lanes]uint64{LaneUrgent: 3, LaneOrdinary: callsPerTurn - 4, LaneSpare: 1} {
		t.Errorf("the lanes had %v let in", got)
	}
}

func TestCallersThatHangUpWhileTheyWaitGetNoHandshake(t *testing.T) {
	d := newStuckDoor(t, 100)
	impatient, hangUp := context.WithCancel(t.Context())
	var dials []<-chan error
	for range 5 {
		dials = append(dials, d.dial(impatient, &wire.Hello{}))
	}
	d.await("they have been told to wait", func(DoorCounts) bool { return d.notices.Load() >= 6 })
	hangUp()
	for dial := range slices.Values(dials) {
		if err := <-dial; !errors.Is(err, context.Canceled) {
			t.Fatal(err)
		}
	}
	patient := d.dial(t.Context(), &wire.Hello{})
	d.await("the patient one has been told to wait", func(DoorCounts) bool { return d.notices.Load() >= 7 })
	d.giveTurn()
	if err := <-patient; err != nil || d.Counts().GaveUp != 5 {
		t.Errorf("the patient one got %v, and the door did %+v", err, d.Counts())
	}
}

func TestSilentConnectionsDoNotKeepABridgeOut(t *testing.T) {
	slow.Test(t)
	d := newStuckDoor(t, 10)
	for range 12 {
		conn, err := net.Dial("tcp", d.address)
		if err != nil {
			t.Fatal(err)
		}
		defer conn.Close()
	}
	if err := <-d.dial(t.Context(), nil); err != nil {
		t.Error(err)
	}
}
