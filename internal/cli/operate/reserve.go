package operate

import (
	"cmp"
	"context"
	"errors"
	"math/rand/v2"
	"slices"
	"time"
)

// Any two changes merge, but of two on one subject only one counts. So the bridges have commands from copies of the
// operator's folder take turns. A command reserves every bridge that answers, signs, publishes, and then lets go. Two
// that each hold a majority cannot overlap, and the later one has seen the earlier one's map.

const (
	// reserveWait outlasts the reservations of a command that has hung.
	reserveWait = 40 * time.Second
	// reservePause is the most that a command waits before it tries again.
	reservePause = 300 * time.Millisecond
)

var errReserved = errors.New("nothing was changed: another command is changing the map, so try again")

// reserve is Survey, and keeps other commands from reserving the bridges that answer until release.
func (n *Network) reserve(ctx context.Context) (survey Survey, release func(), err error) {
	for deadline := time.Now().Add(reserveWait); ; time.Sleep(rand.N(reservePause)) {
		asked := n.Map
		held, giveUp := context.WithCancelCause(ctx)
		release = func() { giveUp(nil) }
		survey, err = n.visitAll(held, n.Map.Bridges, visit{giveUp: giveUp})
		if err = cmp.Or(err, n.learnFrom(survey)); err == nil && n.Map == asked && !slices.ContainsFunc(survey, Report.overtaken) {
			return survey, release, nil
		}
		release()
		if err != nil && !errors.Is(err, errReserved) || time.Now().After(deadline) {
			return nil, nil, cmp.Or(err, errReserved)
		}
	}
}

// overtaken reports whether the bridge took another map between greeting the visit and answering it.
func (r Report) overtaken() bool {
	return r.Status != nil && r.held != nil && !r.held.Is(r.Status.MapVersion, r.digest)
}
