//go:build linux

package play

import (
	"reflect"
	"testing"

	"github.com/shardline/shardline/test/lab/node"
	"github.com/shardline/shardline/test/lab/record"
	"github.com/shardline/shardline/test/lab/site"
	"github.com/shardline/shardline/test/lab/trace"
)

func planOfFaults() *plan {
	t := &trace.Trace{
		Network: trace.Network{Peers: 5, Shards: 1, Bridges: 3, DurationMS: 10_000},
		Peers:   []trace.Peer{{Offline: true}, {}, {}, {}, {}},
		Events: []trace.Event{
			{AtMS: 1000, Op: trace.OpOnline, Peers: []int{0, 4}},
			{AtMS: 2000, Op: trace.OpPause, Peers: []int{1}},
			{AtMS: 3000, Op: trace.OpPartition, Peers: []int{1, 2}},
			{AtMS: 4000, Op: trace.OpResume, Peers: []int{1}},
			{AtMS: 5000, Op: trace.OpHeal},
			{AtMS: 6000, Op: trace.OpOffline, Peers: []int{2}},
			{AtMS: 7000, Op: trace.OpPause, Peers: []int{3}},
		},
	}
	return newPlan(t, &site.Site{Peers: 5, Bridges: 3}, &Options{PeersPerProcess: 2})
}

func TestOnlyTheTraceMakesAPeerAbsent(t *testing.T) {
	want := map[int][]node.Absence{
		0: {{Start: record.Always, End: 1000}},
		1: {{Start: 2000, End: 5000}},
		2: {{Start: 3000, End: 5000}, {Start: 6000, End: record.Never}},
		3: {{Start: 7000, End: 15_000}},
		4: nil,
	}
	got := map[int][]node.Absence{}
	for _, cast := range planOfFaults().casts {
		for _, script := range cast {
			got[script.Number] = script.Absences
		}
	}
	if !reflect.DeepEqual(got, want) {
		t.Errorf("absences = %v, want %v", got, want)
	}
}

func TestAFreezeHitsNoBystander(t *testing.T) {
	var got [][]int
	for _, cast := range planOfFaults().casts {
		var peers []int
		for _, script := range cast {
			peers = append(peers, script.Number)
		}
		got = append(got, peers)
	}
	if want := [][]int{{0, 2}, {4}, {1}, {3}}; !reflect.DeepEqual(got, want) {
		t.Errorf("processes = %v, want %v", got, want)
	}
}
