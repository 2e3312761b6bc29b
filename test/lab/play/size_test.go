package play

import (
	"math/rand/v2"
	"net/netip"
	"os"
	"testing"

	"github.com/shardline/shardline/test/lab/record"
	"github.com/shardline/shardline/test/lab/site"
	"github.com/shardline/shardline/test/lab/trace"
)

// recordOf makes up the record of a machine whose peers all got everything, some of it slowly.
func recordOf(t *trace.Trace, p *plan) *record.Record {
	random, heads := rand.New(rand.NewPCG(1, 1)), map[string]uint64{}
	for _, event := range t.Events {
		heads[event.Channel]++
	}
	r, digests := &record.Record{Figures: record.NewFigures(p.endMS, p.calmUntil(false))}, map[string]uint32{}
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
				if line.Op == trace.OpSend {
					saved := line.At + random.Int64N(20)
					peer.Posts = append(peer.Posts, record.Post{Channel: line.Channel, Seq: 1 + random.Uint64N(heads[line.Channel]),
						Mark: record.Mark(random.Uint32()), Clock: line.At, Tried: line.At + 1, Time: saved, Acked: saved + random.Int64N(20)})
				}
			}
			r.Peers = append(r.Peers, peer)
		}
	}
	for range 1_000 {
		at := random.Int64N(p.endMS)
		r.Figures.AddSlow(record.Slow{Channel: trace.TownSquare, Seq: random.Uint64N(2_000), Kind: record.Kind{Members: 150_000, Clock: at},
			Arrived: at + 5_000 + random.Int64N(30_000), Count: 1 + random.Int64N(50)})
	}
	return r
}

func TestTheMillionsRecordsAreSmall(t *testing.T) {
	if testing.Short() {
		t.Skip("it generates the million")
	}
	const hosts, bridgeHosts, limit = 560, 192, 56 << 20
	whole, err := trace.Generate(trace.Spec{Scenario: "million"})
	if err != nil {
		t.Fatal(err)
	}
	layout := &site.Site{Peers: whole.Network.Peers, Bridges: bridgeHosts, BridgeHosts: bridgeHosts, Hosts: make([]netip.Addr, hosts)}
	folder := t.TempDir()
	if err := recordOf(whole, newPlan(whole, layout, &Options{Index: 300, PeersPerProcess: 500})).Write(folder); err != nil {
		t.Fatal(err)
	}
	files, _ := os.ReadDir(folder)
	file, _ := files[0].Info()
	if t.Logf("one record takes %d bytes", file.Size()); file.Size()*(hosts-bridgeHosts) > limit {
		t.Errorf("%d such records are over %d MiB", hosts-bridgeHosts, limit>>20)
	}
}
