package trace

import (
	"slices"
	"strconv"

	"github.com/shardline/shardline/internal/proto/netmap"
)

// Zones is the number of zones. A map that has them gives each one seat of every shard.
const Zones = netmap.Seats

// ZoneName returns the name, for a map, of a bridge's zone.
func ZoneName(bridge int) string { return "zone-" + strconv.Itoa(bridge%Zones) }

// NamesZones reports whether a line names a zone, so that the trace's map must have them.
func (t *Trace) NamesZones() bool {
	return slices.ContainsFunc(t.Events, func(e Event) bool { return e.Zone != nil })
}

func (n Network) bridgesIn(zone int) (bridges []int) {
	for bridge := range n.Bridges {
		if bridge%Zones == zone {
			bridges = append(bridges, bridge)
		}
	}
	return bridges
}

func zoneFrozen(g *generator) { g.freezeZone(faultBegins, faultEnds) }

// freezeZone picks the zone whose seat prefers to lead the town square's home.
func (g *generator) freezeZone(begins, ends float64) {
	layout := g.layout(true)
	leader, _ := strconv.Atoi(layout.Shards[layout.Home(TownSquare)].Seats[0])
	zone := leader % Zones
	bridges := g.trace.Network.bridgesIn(zone)
	g.add(begins, Event{Op: OpPause, Zone: &zone, Bridges: bridges})
	g.add(ends, Event{Op: OpResume, Zone: &zone, Bridges: bridges})
}
