//go:build linux

package play

import (
	"context"
	"encoding/json"
	"fmt"
	"net/http"
	"slices"
	"strconv"
	"sync"
	"time"

	"github.com/shardline/shardline/test/lab/node"
	"github.com/shardline/shardline/test/lab/site"
	"github.com/shardline/shardline/test/lab/trace"
)

const (
	// leaderLead is how early the machines of a run ask whom a fault hits, so that it is on time.
	leaderLead = time.Second
	// refereeTime is how long they keep asking.
	refereeTime = 5 * time.Second
)

// referee decides which bridge each bridge_of line hits. The lead can move at any moment, so
// machines that looked for themselves could hit two. Only machine 0 looks, and once for each line.
type referee struct {
	// victims are by the line's place among the faults, and nil for a line without bridge_of.
	victims []func() int
}

// nobody is the number of no bridge.
const nobody = -1

func newReferee(faults []trace.Event, leaderOf func(channel string, spared int) int) *referee {
	r := &referee{victims: make([]func() int, len(faults))}
	for line, event := range faults {
		if event.BridgeOf != "" {
			r.victims[line] = sync.OnceValue(func() int { return leaderOf(event.BridgeOf, r.sparedBy(faults, line)) })
		}
	}
	return r
}

// sparedBy returns the bridge that was killed and restarted just before a pause. It has hardly any peers, so freezing it would show little.
func (r *referee) sparedBy(faults []trace.Event, line int) int {
	if line < 2 || faults[line].Op != trace.OpPause || faults[line-1].Op != trace.OpStart || !faults[line-1].LastBridges || r.victims[line-2] == nil {
		return nobody
	}
	return r.victims[line-2]()
}

func (r *referee) ServeHTTP(w http.ResponseWriter, request *http.Request) {
	line, err := strconv.Atoi(request.URL.Query().Get("fault"))
	if err != nil || line < 0 || line >= len(r.victims) || r.victims[line] == nil {
		http.NotFound(w, request)
		return
	}
	_ = json.NewEncoder(w).Encode(r.victims[line]())
}

// appointReferee makes machine 0 the referee, until the context ends.
func (m *machine) appointReferee(ctx context.Context) error {
	if m.Index > 0 || !slices.ContainsFunc(m.plan.faults, func(event trace.Event) bool { return event.BridgeOf != "" }) {
		return nil
	}
	limit := max(m.lookAhead()-leaderTimeout, leaderTimeout)
	m.referee = newReferee(m.plan.faults, func(channel string, spared int) int { return m.leaderOf(ctx, channel, spared, limit) })
	if m.site.Machines() == 1 {
		return nil
	}
	listener, err := site.Listen(m.site.Referee())
	if err != nil {
		return err
	}
	context.AfterFunc(ctx, func() { _ = listener.Close() })
	go func() { _ = http.Serve(listener, m.referee) }()
	return nil
}

func (m *machine) lookAhead() time.Duration {
	if m.site.Machines() == 1 {
		return 0
	}
	return leaderLead
}

// victimOf returns the bridge that a bridge_of line hits.
func (m *machine) victimOf(ctx context.Context, line int) (victim int, err error) {
	if m.referee != nil {
		return m.referee.victims[line](), nil
	}
	ctx, cancel := context.WithTimeout(ctx, refereeTime)
	defer cancel()
	for {
		err = get(ctx, m.site.Referee(), fmt.Sprint("/?fault=", line), &victim)
		if err == nil || node.Sleep(ctx, readyPoll) != nil {
			return victim, err
		}
	}
}
