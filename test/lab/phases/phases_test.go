package phases

import (
	"reflect"
	"strings"
	"testing"

	"github.com/shardline/shardline/test/lab/record"
)

const (
	frozenAt, crowdAt, endMS = 10_000, 20_000, 40_000
	peerHosts, bridgeHosts   = 40, 3
)

// host has four cores. It is half idle until the crowd, and from then on as given.
func host(number int, inCrowd record.Vital) Machine {
	m := Machine{Record: &record.Record{Machine: number, Cores: 4, Run: record.Run{DurationMS: endMS}, JoinBegan: -5000, JoinMS: 1000,
		Vitals: record.Vitals{From: -5500}}, Timed: record.NewFigures(endMS, frozenAt-record.FaultMarginMS)}
	for at := m.Vitals.From; at < endMS; at += 500 {
		step := record.Vital{User: 600, System: 400, NodesUser: 600, NodesKernel: 200, Idle: 1000}
		if at >= crowdAt {
			step = inCrowd
		}
		step.Took, step.CheckUS, step.PacketsOut = 500, 50, 1000
		m.Vitals.Steps = append(m.Vitals.Steps, step)
	}
	return m
}

// madeUp has four hosts that are last in a crowd, each for another reason. Bridge 1 is frozen, and the host of bridge 2 is full.
func madeUp() Table {
	usual := record.Vital{User: 1500, NodesUser: 1500, Idle: 500}
	var machines []Machine
	for number := range bridgeHosts {
		m := host(number, usual)
		if number == 2 {
			m = host(number, record.Vital{User: 2000, NodesUser: 2000})
		}
		m.Bridges = []record.BridgeUsage{{Bridge: number}}
		machines = append(machines, m)
	}
	for i := range peerHosts {
		m, returns, bridge, tookMS := host(bridgeHosts+i, usual), 10, 0, int64(1000+10*i)
		switch i {
		case 0:
			m, tookMS = host(bridgeHosts, record.Vital{User: 1000, NodesUser: 1000, Stolen: 1000}), 9000
		case 1:
			returns, tookMS = 20, 8000
		case 2:
			bridge, tookMS = 1, 7000
		case 3:
			bridge, tookMS = 2, 6000
		}
		m.Peers = []record.Peer{{Peer: i}}
		if i == 5 {
			// One peer happens to return in the instant of the freeze, which is no crowd.
			m.Timed.AddCatchUp(frozenAt, 100_000)
			m.Timed.AddDoor(record.Door{Phase: frozenAt, Peers: 1, Slowest: 100})
		}
		for range returns {
			m.Timed.AddCatchUp(crowdAt, 1000*tookMS)
			m.Timed.AddDoor(record.Door{Phase: crowdAt, Bridge: bridge, Peers: 1, Slowest: tookMS})
			record.AddWait(&m.Timed.EntryWaits, record.Wait{Phase: crowdAt, Stages: record.Stages{record.Opening: 100, record.AtDoor: tookMS - 100}})
		}
		m.Timed.AddDelivery(record.Kind{Members: 10, Clock: 2000}, 300_000, 1)
		m.Timed.AddDelivery(record.Kind{Members: 10, Clock: frozenAt - 500}, int64(1000+i)*1000, 1)
		machines = append(machines, m)
	}
	all := record.NewFigures(endMS, frozenAt-record.FaultMarginMS)
	for _, m := range machines {
		all.Merge(m.Timed)
	}
	return Of(machines, all, []record.Fault{{At: frozenAt, Op: "pause", Bridges: []int{1}}, {At: crowdAt, Op: "online", Peers: 410}})
}

func expect[T any](t *testing.T, what string, got, want T) {
	t.Helper()
	if !reflect.DeepEqual(got, want) {
		t.Errorf("%s: got %+v, want %+v", what, got, want)
	}
}

func TestEachPhaseTellsWhenItsMachinesHadFinished(t *testing.T) {
	finishes := map[string]Finish{}
	table := madeUp()
	for _, phase := range table.Phases {
		finishes[phase.Name] = phase.Peers.Finish
	}
	expect(t, "the peers' hosts", finishes, map[string]Finish{"cold start": {40, 1000, 1000, 1000}, "calm": {40, 300, 300, 300},
		"pause bridge 1": {40, 1019, 1035, 1039}, "online 410 peers": {40, 1230, 1390, 9000}})
	expect(t, "the bridges' hosts", table.Phases[3].Bridges.Finish, Finish{3, 7000, 9000, 9000})
	const row = "| online 410 peers | 20.00 | 40 peers' | its last peer has caught up | 1.23 | 1.39 | 9.00 | 7.61 |"
	if text := table.Markdown(); !strings.Contains(text, row) {
		t.Errorf("the crowd is not in:\n%s", text)
	}
}

func TestUseIsMeasuredWithinAPhaseAndUpToItsNinetyPercent(t *testing.T) {
	phases := madeUp().Phases
	expect(t, "the calm", phases[1].Peers.Use, Use{ForMS: 9000, Computing: 0.3, Kernel: 0.1, Others: 0.1, Idle: 0.5, PacketsOut: 2000})
	expect(t, "the crowd", phases[3].Bridges.Use, Use{ForMS: 1390, Computing: 0.833, Idle: 0.167, PacketsOut: 2000})
	expect(t, "the whole crowd", phases[3].Bridges.Spent, Spent{ForMS: 9000, Cores: 12, CheckUS: 50, CoreSeconds: 90, EvenS: 7.5, PacketsOut: 54_000})
}

func TestTheLastAreExplained(t *testing.T) {
	tail := madeUp().Phases[3].Peers.Tail
	expect(t, "the causes", tail.Causes, map[Cause]int{Slower: 1, MoreWork: 1, Faulted: 1, FullBridge: 1})
	for i, want := range []Cause{Slower, MoreWork, Faulted} {
		expect(t, "a straggler", []any{tail.Last[i].Machine, tail.Last[i].Causes, tail.Last[i].Stage}, []any{bridgeHosts + i, []Cause{want}, "at the door"})
	}
}

func TestTheSlowestRequestsAreSplitApartFromTheRest(t *testing.T) {
	var waits record.Waits
	for range 198 {
		record.AddWait(&waits, record.Wait{Stages: record.Stages{record.ToHome: 10, record.AtBridges: 240, record.AmongRelays: -40}})
	}
	for range 2 {
		record.AddWait(&waits, record.Wait{Stages: record.Stages{record.ToHome: 10, record.InRepair: 3000}})
	}
	wait := waitsOf(nil, "delivery", false, waits)[0]
	expect(t, "all", wait.All[:4], []Stage{{"to the home", 10}, {"at bridges", 198}, {"among relays", 0}, {"in repair", 30}})
	expect(t, "the slowest", wait.Slowest[:4], []Stage{{"to the home", 10}, {"at bridges", 0}, {"among relays", 0}, {"in repair", 3000}})
}
