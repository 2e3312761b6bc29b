package netmap

import (
	"cmp"
	"fmt"
	"slices"
)

// Layout seats bridges in a number of shards. Each seat goes to a bridge from a zone that the
// shard lacks, then to the least loaded, then to the one that shares fewest shards with the others.
func Layout(bridges []Bridge, shards int) ([]Shard, error) {
	if len(bridges) < Seats {
		return nil, fmt.Errorf("a network needs at least %d bridges, not %d", Seats, len(bridges))
	}
	load, together := map[string]int{}, map[[2]string]int{}
	layout := make([]Shard, max(shards, 0))
	for shard := range layout {
		free, seated := slices.Clone(bridges), []Bridge(nil)
		cost := func(candidate Bridge) (sameZone, shared int) {
			for _, other := range seated {
				if other.Zone == candidate.Zone && other.Zone != "" {
					sameZone++
				}
				shared += together[[2]string{other.Name, candidate.Name}]
			}
			return sameZone, shared
		}
		for seat := range Seats {
			best := slices.MinFunc(free, func(a, b Bridge) int {
				zoneA, sharedA := cost(a)
				zoneB, sharedB := cost(b)
				return cmp.Or(zoneA-zoneB, load[a.Name]-load[b.Name], sharedA-sharedB)
			})
			for _, other := range seated {
				together[[2]string{other.Name, best.Name}]++
				together[[2]string{best.Name, other.Name}]++
			}
			load[best.Name]++
			// The first seat prefers to lead, so the rotation spreads leaders.
			layout[shard].Seats[(seat+shard)%Seats] = best.Name
			seated = append(seated, best)
			free = slices.DeleteFunc(free, func(b Bridge) bool { return b == best })
		}
	}
	return layout, nil
}
