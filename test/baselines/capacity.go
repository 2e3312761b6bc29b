package main

import (
	"context"
	"errors"
	"fmt"
	"runtime"
	"slices"
	"strconv"
	"time"

	"github.com/shardline/shardline/internal/proto/netmap"
	"github.com/shardline/shardline/test/lab/trace"
)

// mostPhones and their standbys fill three bridges, if each may open 20,000 files.
const mostPhones = 24_000

var capacityMeasures = []measure{{"phones in the shard", true}, {"slowest ms", false}, {"p99 ms", false}, {"busiest bridge's cores", false}}

// onCores leaves out the sizes that this machine has too few cores for.
func onCores(counts ...int) (systems []system) {
	for _, cores := range counts {
		if netmap.Seats*cores >= runtime.NumCPU() {
			break
		}
		player := slices.Concat(withPhones.player, []string{"--bridge-cores", strconv.Itoa(cores), "--patience", "15s"})
		systems = append(systems, system{name: fmt.Sprintf("%s, %d-core bridges", shardlineName, cores), player: player})
	}
	return systems
}

// capacity lowers the number of phones by a fifth at a time, until none is late while one of three bridges is frozen.
func capacity(ctx context.Context, b *bench, under system, seed int64) ([]float64, error) {
	for phones := mostPhones; phones > mostPhones/16; phones -= phones / 5 {
		spec := trace.Spec{Scenario: "bridge-frozen", Peers: phones, Phones: 1, Shards: 1, Bridges: netmap.Seats, Duration: 30 * time.Second, Seed: seed}
		played, err := b.play(ctx, under, spec)
		if err != nil {
			return nil, err
		}
		busiest := 0.0
		for _, bridge := range played.Bridges {
			busiest = max(busiest, bridge.Cores)
		}
		figures := []float64{float64(len(played.script.Peers)), played.DeliveryMS.Max, played.DeliveryMS.P99, busiest}
		if played.verdict == nil {
			return figures, nil
		}
		fmt.Fprintf(b.log, "  %.5g broke %v\n", figures, played.Broken)
		if played.Broken["duplicated"]+played.Broken["misordered"] > 0 {
			return nil, played.verdict
		}
	}
	return nil, errors.New("no number of phones was served on time")
}
