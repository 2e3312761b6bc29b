package link

import (
	"context"
	"net"
	"slices"
	"time"

	"github.com/shardline/shardline/internal/link/schedule"
	"github.com/shardline/shardline/internal/proto/wire"
)

// Lane is how soon a caller needs to be let in. It names one by ALPN, before a handshake costs anything.
type Lane int

// The lanes, most pressing first.
const (
	LaneBridge Lane = iota
	// LaneUrgent is for a peer that has lost its bridge, or has something to send.
	LaneUrgent
	LaneOrdinary
	// LaneReturning is for a member that has been away, and has nothing to send.
	LaneReturning
	// LaneSpare is for a standby that nothing waits for.
	LaneSpare
	Lanes
)

var (
	laneNames = [Lanes]string{"bridge", "urgent", "ordinary", "returning", "spare"}
	// A bridge waits only if callers claim to be bridges faster than real ones would.
	laneClasses = [Lanes]schedule.Class{schedule.Failover, schedule.Failover, schedule.Newcomer, schedule.Returning, schedule.Upkeep}
)

// Class returns the class in which the lane's callers wait for their handshakes.
func (l Lane) Class() schedule.Class { return laneClasses[l] }

func (l Lane) String() string { return laneNames[l] }

func (l Lane) protocol() string { return "shardline-" + l.String() }

// laneNamed also reports whether the caller named a lane at all.
func laneNamed(protocols []string) (Lane, bool) {
	for lane := range Lanes {
		if slices.Contains(protocols, lane.protocol()) {
			return lane, true
		}
	}
	return LaneOrdinary, false
}

// call is what a dial is for.
type call struct {
	lane   Lane
	inLine func()
}

type callKey struct{}

// ForHello has a dial under the returned context take the lane that suits its Hello, and tell
// inLine each time the other end says that it is waiting there.
func ForHello(ctx context.Context, hello *wire.Hello, inLine func()) context.Context {
	return context.WithValue(ctx, callKey{}, call{LaneFor(hello), inLine})
}

type stepKey struct{}

// Steps is how a dial is watched.
type Steps struct {
	// ConnectTime, if set, is how long TCP may take.
	ConnectTime time.Duration
	// Connected is called once TCP has, with the round trip of that, or zero if it is not known.
	Connected func(roundTrip time.Duration)
	// Secured is called after the handshake of a TLS link.
	Secured func()
}

// WatchSteps applies to the dials under the returned context.
func WatchSteps(ctx context.Context, steps Steps) context.Context {
	return context.WithValue(ctx, stepKey{}, steps)
}

func stepsOf(ctx context.Context) Steps {
	steps, _ := ctx.Value(stepKey{}).(Steps)
	return steps
}

func noteConnected(ctx context.Context, conn net.Conn) {
	if connected := stepsOf(ctx).Connected; connected != nil {
		connected(pathOf(conn).Mean)
	}
}

// LaneFor returns the lane that suits a Hello.
func LaneFor(hello *wire.Hello) Lane {
	switch {
	case hello.GetIdle():
		return LaneOrdinary
	case hello.GetUrgent():
		return LaneUrgent
	case hello.GetRole() == wire.Role_ROLE_STANDBY:
		return LaneSpare
	case hello.GetPass() != nil:
		return LaneReturning
	}
	return LaneOrdinary
}

func callOf(ctx context.Context) call {
	if c, ok := ctx.Value(callKey{}).(call); ok {
		return c
	}
	return call{LaneOrdinary, func() {}}
}
