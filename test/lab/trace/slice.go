package trace

import (
	"cmp"
	"math"
	"slices"
	"strconv"

	"github.com/shardline/shardline/internal/proto/netmap"
)

// A slice of the full network keeps 12 of its 128 shards, and has 1,536 stand-ins for the rest.
const (
	sliceShare    = 12.0 / 128
	standInsShare = 1_536.0 / fullPeers
)

// sliceOf keeps every bridge and every post of a scenario, but only some shards' peers. Stand-ins
// send the other peers' posts, and hold a sample of each channel's members, so that a post still
// goes to as many bridges.
func sliceOf(build func(*generator)) func(*generator) {
	return func(g *generator) {
		build(g)
		layout := g.layout(false)
		g.keepShards(layout, sliceShards(layout))
	}
}

// bridgesOnly is a slice with no shard's peers, to measure what bridges cost each other.
func bridgesOnly(g *generator) {
	g.spec.NoChurn = true
	modelWith(func(*generator) {})(g)
	g.keepShards(g.layout(false), nil)
	for _, known := range g.channels {
		g.trace.Audiences = append(g.trace.Audiences, Audience{known.name, int(known.size)})
	}
}

func (g *generator) keepShards(layout *netmap.Map, inSlice map[uint32]bool) {
	sizes := map[string]float64{}
	for _, known := range g.channels {
		sizes[known.name] = known.size
	}
	standIns := max(int(standInsShare*float64(g.spec.Peers)), 5)
	whole := append(g.trace.Peers, make([]Peer, standIns)...)
	kept := numbered(g.spec.Peers, len(whole))
	bridgesReached := g.reach(layout, inSlice, sizes, func(peer int) { kept = append(kept, peer) })
	g.enrolStandIns(whole[g.spec.Peers:], bridgesReached)

	// Stand-ins lie among the rest, so that no host has them all.
	g.random.Shuffle(len(kept), func(a, b int) { kept[a], kept[b] = kept[b], kept[a] })
	renumbered := map[int]int{}
	g.trace.Peers, g.trace.Network.Peers = nil, len(kept)
	for number, peer := range kept {
		g.trace.Peers, renumbered[peer] = append(g.trace.Peers, whole[peer]), number
	}
	g.renumberEvents(renumbered, standIns)
	g.renumbered = true
}

// layout returns a map with nothing but the seats that the lab will give the bridges.
func (g *generator) layout(zoned bool) *netmap.Map {
	bridges := make([]netmap.Bridge, g.spec.Bridges)
	for i := range bridges {
		bridges[i].Name = strconv.Itoa(i)
		if zoned {
			bridges[i].Zone = ZoneName(i)
		}
	}
	shards, _ := netmap.Layout(bridges, g.spec.Shards) // A checked spec has enough bridges.
	return &netmap.Map{Shards: shards}
}

// sliceShards grows a set of shards from the town square's home. It prefers those whose bridges
// it has already, so that most of its bridges are as full as in the whole network.
func sliceShards(layout *netmap.Map) (chosen map[uint32]bool) {
	chosen = map[uint32]bool{}
	bridges, next := map[string]bool{}, layout.Home(TownSquare)
	for range int(math.Ceil(sliceShare * float64(len(layout.Shards)))) {
		chosen[next] = true
		for _, seat := range layout.Shards[next].Seats {
			bridges[seat] = true
		}
		most, last := -1, int(next)
		for step := range layout.Shards {
			shard := uint32((last + step) % len(layout.Shards))
			seats := layout.Shards[shard].Seats
			if shared := len(slices.DeleteFunc(seats[:], func(seat string) bool { return !bridges[seat] })); !chosen[shard] && shared > most {
				next, most = shard, shared
			}
		}
	}
	return chosen
}

// reach passes keep each peer whose smallest channel has its home in the slice. It returns, for
// each channel, about how many bridges serve its other members.
func (g *generator) reach(layout *netmap.Map, inSlice map[uint32]bool, sizes map[string]float64, keep func(int)) []float64 {
	homes, shardOf := map[string]uint32{}, make([]uint32, len(g.trace.Peers))
	for name := range sizes {
		homes[name] = layout.Home(name)
	}
	for number, peer := range g.trace.Peers {
		if len(peer.Channels) > 0 {
			shardOf[number] = homes[slices.MinFunc(peer.Channels, func(a, b string) int { return cmp.Compare(sizes[a], sizes[b]) })]
		}
		if inSlice[shardOf[number]] {
			keep(number)
		}
	}
	reached := make([]float64, len(g.channels))
	for i, known := range g.channels {
		bridges := map[string]bool{}
		for _, member := range known.members {
			if !inSlice[shardOf[member]] {
				bridges[layout.Shards[shardOf[member]].Seats[member%netmap.Seats]] = true
			}
		}
		reached[i] = float64(len(bridges))
	}
	return reached
}

// enrolStandIns gives each channel as many stand-ins as it takes to land on that many bridges.
func (g *generator) enrolStandIns(standIns []Peer, bridgesReached []float64) {
	bridges := float64(g.spec.Bridges)
	for i, known := range g.channels {
		members := -bridges * math.Log(1-min(bridgesReached[i]/bridges, 0.95))
		first, count := g.random.IntN(len(standIns)), min(int(math.Round(members)), len(standIns))
		for step := range count {
			standIn := &standIns[(first+step)%len(standIns)]
			standIn.Channels = append(standIn.Channels, known.name)
		}
	}
}

// renumberEvents hands the posts of peers that were left out to stand-ins. The first fifth of
// those come and go with the crowd, and send its posts.
func (g *generator) renumberEvents(renumbered map[int]int, standIns int) {
	first, leavers := g.spec.Peers, standIns/5
	var crowd []int
	for _, event := range g.trace.Events {
		if len(event.Peers) > len(crowd) {
			crowd = event.Peers
		}
	}
	events := g.trace.Events[:0]
	for _, event := range g.trace.Events {
		number, kept := renumbered[event.Peer]
		switch {
		case len(event.Peers) > 0:
			named := event.Peers
			if slices.Equal(named, crowd) {
				named = slices.Concat(named, numbered(first, first+leavers))
			}
			event.Peers = nil
			for _, peer := range named {
				if number, kept := renumbered[peer]; kept {
					event.Peers = append(event.Peers, number)
				}
			}
			if slices.Sort(event.Peers); event.Peers == nil {
				continue
			}
		case event.Channel == "":
		case kept:
			event.Peer = number
		case event.Op != OpSend:
			continue
		default:
			standIn := leavers + event.Peer%(standIns-leavers)
			if _, leaves := slices.BinarySearch(crowd, event.Peer); leaves {
				standIn = event.Peer % leavers
			}
			event.Peer = renumbered[first+standIn]
		}
		events = append(events, event)
	}
	g.trace.Events = events
}
