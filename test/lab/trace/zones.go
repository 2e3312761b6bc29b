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

func (g *generator) freezeZone(begins, ends float64) {
	g.hitZone(begins, Event{Op: OpPause})
	g.hitZone(ends, Event{Op: OpResume})
}

// zoneCutOff is how many seconds before the end of a run zoneOutages begin.
const zoneCutOff = 100

// zoneOutages cuts a zone's bridges off for 20 s, and 25 s later kills them for as long.
func zoneOutages(g *generator) {
	at := func(seconds float64) float64 { return g.beforeEnd(zoneCutOff-seconds, zoneCutOff+10) }
	g.hitZone(at(0), Event{Op: OpPartition})
	g.add(at(20), Event{Op: OpHeal})
	g.hitZone(at(45), Event{Op: OpKill})
	g.hitZone(at(65), Event{Op: OpStart, Disk: DiskKept})
}

// hitZone picks the zone whose seat prefers to lead the town square's home.
func (g *generator) hitZone(share float64, fault Event) {
	layout := g.layout(true)
	leader, _ := strconv.Atoi(layout.Shards[layout.Home(TownSquare)].Seats[0])
	zone := leader % Zones
	fault.Zone, fault.Bridges = &zone, g.trace.Network.bridgesIn(zone)
	g.add(share, fault)
}
