//go:build linux

package play

import (
	"bytes"
	"math"
	"math/rand/v2"
	"net/netip"
	"os"
	"reflect"
	"slices"
	"testing"

	"github.com/shardline/shardline/test/lab/record"
	"github.com/shardline/shardline/test/lab/site"
	"github.com/shardline/shardline/test/lab/trace"
	"github.com/shardline/shardline/test/rig/slow"
)

// recordOf makes up the record of a machine whose peers all got everything, some of it slowly.
func recordOf(t *trace.Trace, p *plan) *record.Record {
	random, heads := rand.New(rand.NewPCG(1, 1)), map[string]uint64{}
	for _, event := range t.Events {
		if event.Op == trace.OpSend {
			heads[event.Channel]++
		}
	}
	r, digests := &record.Record{Compact: true, Figures: record.NewFigures(p.endMS, p.calmUntil(false))}, map[string]uint32{}
	for _, cast := range p.casts {
		for _, script := range cast {
			peer := record.Peer{Peer: script.Number, Shard: random.IntN(p.Shards)}
			for _, channel := range script.Channels {
				if digests[channel] == 0 {
					digests[channel] = random.Uint32()
				}
				peer.Streams = append(peer.Streams, record.Stream{Channel: channel, From: record.Always, Until: record.Never,
					Tape: record.Tape{Spans: []record.Span{{Through: heads[channel], Digest: digests[channel]}}}})
				for range min(heads[channel], 200) {
					kind := record.Kind{Members: p.members[channel], Clock: random.Int64N(p.endMS), Stayed: len(script.Absences) == 0}
					r.Figures.AddDelivery(kind, int64(250_000*random.ExpFloat64()), 1)
				}
			}
			for _, line := range script.Lines {
				if line.Op == trace.OpHistory {
					through := heads[line.Channel] * uint64(line.At) / uint64(p.endMS)
					got := record.Span{After: through - min(through, uint64(line.Newest)), Through: through, Digest: record.Mark(digests[line.Channel]).Term(through)}
					peer.Reads = append(peer.Reads, record.Read{Channel: line.Channel, From: line.From, To: line.To, Newest: line.Newest,
						Asked: line.At, CompleteUntil: line.At + random.Int64N(500), Answered: true, Tape: record.Tape{Spans: []record.Span{got}}})
				}
				if line.Op == trace.OpSend {
					saved := line.At + random.Int64N(20)
					peer.Posts = append(peer.Posts, record.Post{Channel: line.Channel, Seq: 1 + random.Uint64N(heads[line.Channel]),
						Mark: record.Mark(random.Uint32()), Clock: line.At, Tried: line.At + 1, Time: saved, Acked: saved + random.Int64N(20)})
				}
			}
			r.Peers = append(r.Peers, peer)
		}
	}
	sidebars := record.Sidebars{}
	for _, channel := range watchedBy(slices.Concat(p.casts...)) {
		for seq := uint64(1); seq <= heads[channel]; seq += 1 + random.Uint64N(4)/3 {
			sidebars.Of(channel).AddHead(seq, random.Int64N(p.endMS))
		}
	}
	r.Watched = sidebars.Pack()
	for range 1_000 {
		at := random.Int64N(p.endMS)
		r.Figures.AddSlow(record.Slow{Channel: trace.TownSquare, Seq: random.Uint64N(2_000), Kind: record.Kind{Members: 150_000, Clock: at},
			Arrived: at + 5_000 + random.Int64N(30_000), Count: 1 + random.Int64N(50)})
	}
	addWaits(r, p, random)
	return r
}

// addWaits makes up what a record says of where the time went.
func addWaits(r *record.Record, p *plan, random *rand.Rand) {
	const setUpAndEndS, splits = 70, 80_000
	for range p.endMS/1000 + setUpAndEndS {
		r.Vitals.Steps = append(r.Vitals.Steps, record.Vital{Took: 999 + random.Int64N(3), User: 10 * random.Int64N(200), System: 10 * random.Int64N(100),
			Interrupts: 10 * random.Int64N(50), Stolen: 10 * random.Int64N(100), IOWait: 10 * random.Int64N(10), Idle: 10 * random.Int64N(300),
			NodesUser: random.Int64N(2000), NodesKernel: random.Int64N(1000), Lab: random.Int64N(20), CoreWait: random.Int64N(1000), DiskBusy: random.Int64N(100),
			PacketsOut: random.Int64N(20_000), PacketsIn: random.Int64N(20_000), KBOut: random.Int64N(30_000), KBIn: random.Int64N(30_000),
			Resent: random.Int64N(200), CheckUS: 40 + random.Int64N(40)})
	}
	stages := func(meanMS float64) (stages record.Stages) {
		scale := meanMS * math.Exp(random.NormFloat64())
		for i := range stages {
			stages[i] = int64(scale * random.ExpFloat64())
		}
		return stages
	}
	for range splits {
		record.AddWait(&r.Figures.DeliveryWaits, record.Wait{Phase: record.PhaseAt(p.faultTimes(), random.Int64N(p.endMS)),
			Class: record.SizeClass(1 << random.IntN(18)), Bytes: random.Int64N(2048), Stages: stages(30)})
	}
	for _, script := range slices.Concat(p.casts...) {
		phases := []int64{record.ColdStart}
		for _, absence := range script.Absences {
			if slices.Contains(p.faultTimes(), absence.End) {
				phases = append(phases, absence.End)
			}
		}
		for _, phase := range phases {
			wait := record.Wait{Phase: phase, Dials: 1 + random.Int64N(3), Bytes: random.Int64N(200_000), Stages: stages(500)}
			record.AddWait(&r.Figures.EntryWaits, wait)
			r.Figures.AddDoor(record.Door{Phase: phase, Bridge: random.IntN(p.Bridges), Peers: 1, AtDoor: wait.Stages[record.AtDoor], Slowest: wait.Stages.Sum()})
			r.Figures.AddCatchUp(phase, 1000*wait.Stages.Sum())
		}
	}
}

func TestTheMillionsRecordsAreSmall(t *testing.T) {
	slow.Test(t)
	if testing.Short() {
		t.Skip("it generates the million")
	}
	const hosts, bridgeHosts, host = 560, 192, 108
	for scenario, limit := range map[string]int64{"million": 56 << 20, "commonhall": 160 << 20} {
		whole, err := trace.Generate(trace.Spec{Scenario: scenario, PeerHosts: hosts - bridgeHosts, ForHost: new(host)})
		if err != nil {
			t.Fatal(err)
		}
		layout := &site.Site{Peers: whole.Network.Peers, Bridges: bridgeHosts, BridgeHosts: bridgeHosts, Hosts: make([]netip.Addr, hosts)}
		folder := t.TempDir()
		if err := recordOf(whole, newPlan(whole, layout, &Options{Index: bridgeHosts + host, PeersPerProcess: 500})).Write(folder); err != nil {
			t.Fatal(err)
		}
		files, _ := os.ReadDir(folder)
		file, _ := files[0].Info()
		if t.Logf("one record of %s takes %d bytes", scenario, file.Size()); file.Size()*(hosts-bridgeHosts) > limit {
			t.Errorf("%d such records are over %d MiB", hosts-bridgeHosts, limit>>20)
		}
	}
}

func TestATraceForOneHostGivesItTheSamePlanAndIsRefusedByOthers(t *testing.T) {
	slow.Test(t)
	layout := &site.Site{Peers: 1000, Bridges: 3, BridgeHosts: 1, Hosts: make([]netip.Addr, 4)}
	for _, scenario := range []string{"million", "commonhall", "commonhall-outages", "stand-in"} {
		planOf := func(forHost *int, index int) *plan {
			made, err := trace.Generate(trace.Spec{Scenario: scenario, Peers: layout.Peers, PeerHosts: 3, ForHost: forHost})
			if err != nil {
				t.Fatal(err)
			}
			var text bytes.Buffer
			if err := trace.Write(&text, made); err != nil {
				t.Fatal(err)
			}
			if made, err = trace.Read(&text); err != nil {
				t.Fatal(err)
			}
			return newPlan(made, layout, &Options{Index: index, PeersPerProcess: 100})
		}
		whole, own := planOf(nil, 2), planOf(new(1), 2)
		if own.checkShare() != nil || planOf(new(1), 3).checkShare() == nil {
			t.Errorf("%s: the trace is refused by its own host, or taken by another", scenario)
		}
		if own.Share = whole.Share; !reflect.DeepEqual(own, whole) {
			t.Errorf("%s: the plans differ", scenario)
		}
	}
}
