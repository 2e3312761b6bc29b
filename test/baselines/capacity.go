package main

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"runtime"
	"slices"
	"strconv"
	"time"

	"github.com/shardline/shardline/internal/proto/netmap"
	"github.com/shardline/shardline/test/lab/trace"
)

// If a bridge may open 20,000 files, three hold phonesWithStandbys and those standbys, and two hold mostPhones.
const phonesWithStandbys, mostPhones, phoneStep = 24_000, 36_000, 6_000

var capacityMeasures = []measure{{"phones in the shard", true}, {"slowest ms", false}, {"p99 ms", false}, {"a bridge's cores in its busiest second", false}}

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

// capacity raises or lowers the number of phones by a step at a time, and returns the figures of the most that were
// served on time while one of three bridges was frozen.
func capacity(ctx context.Context, b *bench, under system, seed int64) (best []float64, err error) {
	for phones, step := phonesWithStandbys, phoneStep; phones > 0 && phones <= mostPhones; phones += step {
		figures, onTime, err := freezeAmong(ctx, b, under, seed, phones)
		switch {
		case err != nil:
			return nil, err
		case onTime && step < 0:
			return figures, nil
		case onTime:
			best = figures
		case best != nil:
			return best, nil
		default:
			step = -phoneStep
		}
	}
	if best == nil {
		return nil, errors.New("no number of phones was served on time")
	}
	return best, nil
}

func freezeAmong(ctx context.Context, b *bench, under system, seed int64, phones int) (figures []float64, onTime bool, err error) {
	spec := trace.Spec{Scenario: "bridge-frozen", Peers: phones, Phones: 1, Shards: 1, Bridges: netmap.Seats, Duration: 18 * time.Second, Seed: seed}
	played, err := b.play(ctx, under, spec)
	if err != nil {
		return nil, false, err
	}
	if played.Broken["duplicated"]+played.Broken["misordered"] > 0 {
		return nil, false, played.verdict
	}
	busiest := 0.0
	for _, step := range played.Timeline {
		busiest = max(busiest, step.BridgeCores.Max)
	}
	figures = []float64{float64(len(played.script.Peers)), played.DeliveryMS.Max, played.DeliveryMS.P99, busiest}
	maps.DeleteFunc(played.Broken, func(_ string, count int) bool { return count == 0 })
	fmt.Fprintf(b.log, "  %s: %.5g, broken: %v\n", under.name, figures, played.Broken)
	return figures, played.verdict == nil, nil
}
