//go:build linux

package rig

import (
	"cmp"
	"slices"
	"time"

	"github.com/shardline/shardline/test/lab/trace"
)

// The seconds of a case, on the trace's clock.
const (
	// Links are narrow only from narrowFrom, once standbys and meshes have formed.
	narrowFrom = 3
	// Calm load is measured from calmFrom until faultAt.
	calmFrom = 5
	faultAt  = 10
	// The limits are lifted this long after the last post, so that a collapsed run can end and be checked.
	liftedAfter = 6
)

// weakHosts is how many hosts of peers a case slows.
const weakHosts = 2

// hardCase is a fault on hosts that are nearly full.
type hardCase struct {
	name, summary string
	seconds       int
	faults        func(*trace.Trace)
	// weakShare is what the weak hosts get of their calm use, and othersShare the same for all others. Bridges then have no other limit.
	weakShare, othersShare float64
	// weakSilent leaves out the posts of the weak hosts.
	weakSilent bool
	// chokeS is for how many seconds the bridges have only a tenth.
	chokeS int
}

var cases = []hardCase{
	{name: "calm", summary: "no fault: the control, and a timed cold start", seconds: 15},
	{name: "steady", summary: "no fault for 40 s, to watch --slow-bridge or --slow-peers alone", seconds: 40},
	{name: "dead", summary: "bridge 1 is killed: the control for --slow-bridge", seconds: 40, faults: dead},
	{name: "frozen", summary: "bridge 2 is frozen for 6 s from second 25", seconds: 42, faults: frozen},
	{name: "storm", summary: "a fifth of the peers leave for 20 s, and return at once", seconds: 42, faults: storm},
	{name: "failover", summary: "the town square's leader is killed", seconds: 25, faults: failover},
	{name: "freeze", summary: "that leader is dead for 6 s, and 8 s later the next is frozen for 6", seconds: 50, faults: freeze},
	{name: "weak-host", summary: "two hosts of peers keep 60% of what they used", seconds: 30, weakShare: 0.6},
	{name: "weak-relays", summary: "the same, but those two post nothing, which shows what they cost the others", seconds: 30, weakShare: 0.6, weakSilent: true},
	{name: "weak-storm", summary: "the storm, with all hosts 70% busy before it, and two hosts of peers full", seconds: 46, faults: storm, weakShare: 1, othersShare: 1.4},
	{name: "choke", summary: "the bridges have a tenth for 4 s", seconds: 30, chokeS: 4},
}

func (c hardCase) trace(spec trace.Spec) (*trace.Trace, error) {
	spec.Duration, spec.NoChurn = time.Duration(c.seconds)*time.Second, true
	t, err := trace.Generate(spec)
	if err != nil || c.faults == nil {
		return t, err
	}
	c.faults(t)
	slices.SortStableFunc(t.Events, func(a, b trace.Event) int { return cmp.Compare(a.AtMS, b.AtMS) })
	return t, nil
}

func storm(t *trace.Trace) {
	const leavesMS = faultAt * 1000
	var crowd []int
	for peer := 0; peer < t.Network.Peers; peer += 5 {
		crowd = append(crowd, peer)
	}
	// As in every trace, nobody posts in the 2 s before leaving.
	t.Events = slices.DeleteFunc(t.Events, func(e trace.Event) bool {
		return e.Op == trace.OpSend && e.Peer%5 == 0 && e.AtMS > leavesMS-2000 && e.AtMS <= leavesMS
	})
	t.Events = append(t.Events,
		trace.Event{AtMS: leavesMS, Op: trace.OpOffline, Peers: crowd},
		trace.Event{AtMS: leavesMS + 20_000, Op: trace.OpOnline, Peers: crowd})
}

func failover(t *trace.Trace) {
	t.Events = append(t.Events, trace.Event{AtMS: faultAt * 1000, Op: trace.OpKill, BridgeOf: trace.TownSquare})
}

func dead(t *trace.Trace) {
	t.Events = append(t.Events, trace.Event{AtMS: faultAt * 1000, Op: trace.OpKill, Bridges: []int{slowBridge}})
}

func frozen(t *trace.Trace) {
	t.Events = append(t.Events,
		trace.Event{AtMS: (faultAt + 15) * 1000, Op: trace.OpPause, Bridges: []int{slowBridge + 1}},
		trace.Event{AtMS: (faultAt + 21) * 1000, Op: trace.OpResume, LastBridges: true})
}

// freeze has the million's two bridge faults. The second meets peers that are still mending after the first.
func freeze(t *trace.Trace) {
	failover(t)
	t.Events = append(t.Events,
		trace.Event{AtMS: (faultAt + 6) * 1000, Op: trace.OpStart, LastBridges: true, Disk: trace.DiskKept},
		trace.Event{AtMS: (faultAt + 14) * 1000, Op: trace.OpPause, BridgeOf: trace.TownSquare},
		trace.Event{AtMS: (faultAt + 20) * 1000, Op: trace.OpResume, LastBridges: true})
}
