package phases

import (
	"cmp"
	"slices"

	"github.com/shardline/shardline/test/lab/record"
)

var (
	deliveryStages = [...]string{record.ToHome: "to the home", record.AtBridges: "at bridges", record.AmongRelays: "among relays",
		record.InRepair: "in repair", record.AtReader: "at the reader", record.Untraced: "untraced"}
	entryStages = [...]string{record.Opening: "opening", record.Retrying: "retrying", record.Connecting: "connecting",
		record.AtDoor: "at the door", record.Subscribing: "subscribing", record.Fetching: "fetching"}
)

// Wait is what requests of one kind waited for.
type Wait struct {
	Name string `json:"name"`
	// Entry is set for starts and returns, which have other stages than deliveries.
	Entry   bool    `json:"entry"`
	Samples int64   `json:"samples"`
	All     []Stage `json:"all"`
	Slowest []Stage `json:"slowest_1_percent"`
}

// Stage is the mean time that requests spent in it.
type Stage struct {
	Name string  `json:"name"`
	MS   float64 `json:"ms"`
}

func inPhase(waits record.Waits, phase int64) []record.Wait {
	return slices.DeleteFunc(slices.Clone(waits), func(w record.Wait) bool { return w.Phase != phase })
}

func sumOf(waits []record.Wait) (sum record.Wait) {
	for _, w := range waits {
		sum.Add(w)
	}
	return sum
}

// waitsOf leaves out the kinds of which there were none.
func waitsOf(list []Wait, name string, entry bool, waits []record.Wait) []Wait {
	if len(waits) == 0 {
		return list
	}
	return append(list, Wait{name, entry, sumOf(waits).Count, slowest(waits, 1, entry), slowest(waits, 0.01, entry)})
}

// slowest returns the mean stages of the slowest share. Where that ends within a band, the band's mean stands for its part.
func slowest(waits []record.Wait, share float64, entry bool) (stages []Stage) {
	bands := map[int][]record.Wait{}
	for _, w := range waits {
		bands[w.Band] = append(bands[w.Band], w)
	}
	var sums [len(record.Stages{})]float64
	wanted := share * float64(sumOf(waits).Count)
	for band, left := 64, wanted; band >= 0; band-- {
		if sum := sumOf(bands[band]); sum.Count > 0 {
			taken := min(left, float64(sum.Count))
			for stage, took := range sum.Stages {
				sums[stage] += float64(took) * taken / float64(sum.Count)
			}
			left -= taken
		}
	}
	names := entryStages
	if !entry {
		// Relays that pass a message on at once can seem, by their clocks, to have taken less than no time.
		early := min(sums[record.AmongRelays], 0)
		names, sums[record.AmongRelays], sums[record.AtBridges] = deliveryStages, sums[record.AmongRelays]-early, sums[record.AtBridges]+early
	}
	for stage, name := range names {
		stages = append(stages, Stage{name, per(sums[stage], wanted)})
	}
	return stages
}

// longestStage names what the slowest of some requests waited for most.
func longestStage(waits []record.Wait, entry bool) string {
	if len(waits) == 0 {
		return ""
	}
	return slices.MaxFunc(slowest(waits, 0.01, entry), func(a, b Stage) int { return cmp.Compare(a.MS, b.MS) }).Name
}
