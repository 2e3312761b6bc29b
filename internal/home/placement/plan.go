package placement

import (
	"cmp"
	"math"
	"math/rand/v2"
	"slices"

	"github.com/shardline/shardline/internal/proto/netmap"
)

// bridgesPerTidying is how many bridges the fleet needs for each move under way that no fault has caused.
const bridgesPerTidying = 6

// Reason is why a seat moves. It completes "because".
type Reason string

// The reasons, most urgent first.
const (
	Vacant     Reason = "it has been vacant for too long"
	DiskFull   Reason = "its holder's disk is full"
	SharedZone Reason = "another of the shard's seats is in its zone"
	OneURL     Reason = "browsers can reach only one of the shard's bridges"
	Uneven     Reason = "its holder has more seats than others"
)

// Step is one seat going to another bridge.
type Step struct {
	Shard, Seat, To int
	Reason          Reason
}

// Plan is what should begin now.
type Plan struct {
	Steps []Step
	// Homeless are the shards with a lost seat for which no bridge has room. The others that have no step wait their turn.
	Homeless []int
	// Cramped are the full bridges of whose shards no other has room for any.
	Cramped []int
}

// planner lets each bridge take one copy at a time, and send one.
type planner struct {
	Fleet
	Plan
	// seats are each bridge's shards, once all steps so far are done.
	seats           [][]int
	taking, sending []bool
	moving          map[int]bool
	// together is mostShared's count for each bridge.
	together []int
}

// Plan adds to the steps that are under way. It tidies, which is to part zones, serve browsers and even the loads, only if told to.
// Every tidying step lessens the pairs of seats in one zone, or else the URLs that shards lack, or else the sum of the loads' squares, so tidying ends.
func (f Fleet) Plan(underWay []Step, tidy bool) Plan {
	f.Shards = slices.Clone(f.Shards)
	p := planner{Fleet: f, seats: f.seatsOf(), moving: map[int]bool{}}
	p.taking, p.sending, p.together = make([]bool, len(f.Bridges)), make([]bool, len(f.Bridges)), make([]int, len(f.Bridges))
	relieved := map[int]bool{}
	for _, step := range underWay {
		relieved[f.Shards[step.Shard].Members[step.Seat]] = true
		p.count(step)
	}
	for number, shard := range f.Shards {
		if shard.Lost != Nobody && !p.moving[number] {
			p.refill(number, shard.Lost)
		}
	}
	for number, bridge := range f.Bridges {
		if bridge.Full && !relieved[number] {
			p.relieve(number)
		}
	}
	for tidy && len(p.moving) < max(len(f.Bridges)/bridgesPerTidying, 1) {
		step, found := p.tidiest()
		if !found {
			break
		}
		p.add(step)
	}
	return p.Plan
}

func (p *planner) add(step Step) {
	p.Steps = append(p.Steps, step)
	p.count(step)
}

func (p *planner) count(step Step) {
	for _, sender := range p.senders(step.Shard, step.Seat) {
		if sender != Nobody {
			p.sending[sender] = true
		}
	}
	p.taking[step.To], p.moving[step.Shard] = true, true
	member := &p.Shards[step.Shard].Members[step.Seat]
	p.seats[*member] = slices.DeleteFunc(p.seats[*member], func(shard int) bool { return shard == step.Shard })
	*member, p.seats[step.To] = step.To, append(p.seats[step.To], step.Shard)
}

// senders returns who may come to send the copy. A leader that is leaving hands over to either of the others.
func (p *planner) senders(number, seat int) [2]int {
	shard := &p.Shards[number]
	if shard.Members[seat] == shard.Leader {
		return [...]int{shard.Members[(seat+1)%netmap.Seats], shard.Members[(seat+2)%netmap.Seats]}
	}
	return [...]int{shard.Leader, shard.Leader}
}

func (p *planner) canSend(shard, seat int) bool {
	senders := p.senders(shard, seat)
	return p.Shards[shard].Leader != Nobody && !p.moving[shard] && !p.sending[senders[0]] && !p.sending[senders[1]]
}

func (p *planner) refill(shard, seat int) {
	switch to := p.best(shard, seat, Fit); {
	case to == Nobody:
		p.Homeless = append(p.Homeless, shard)
	case !p.taking[to] && p.canSend(shard, seat):
		p.add(Step{shard, seat, to, Vacant})
	}
}

// relieve moves the largest shard that another bridge has room for.
func (p *planner) relieve(bridge int) {
	largestFirst := func(a, b int) int { return cmp.Compare(p.Shards[b].Bytes, p.Shards[a].Bytes) }
	cramped := len(p.seats[bridge]) > 0
	for _, shard := range slices.SortedStableFunc(slices.Values(p.seats[bridge]), largestFirst) {
		seat := slices.Index(p.Shards[shard].Members[:], bridge)
		to := p.best(shard, seat, Fit)
		cramped = cramped && to == Nobody
		if to != Nobody && !p.taking[to] && p.canSend(shard, seat) && p.Shards[shard].Movable[seat] {
			p.add(Step{shard, seat, to, DiskFull})
			return
		}
	}
	if cramped {
		p.Cramped = append(p.Cramped, bridge)
	}
}

// tidiest returns the step that parts a zone, or else one that gives browsers a second bridge, or else the one that closes the widest gap between two loads.
func (p *planner) tidiest() (best Step, found bool) {
	lightest := math.MaxInt32
	for number, bridge := range p.Bridges {
		if bridge.Standing == Steady {
			lightest = min(lightest, len(p.seats[number]))
		}
	}
	// A gain is in zones parted, in URLs, and the gap between the two loads.
	most, shutOut := [3]int{0, 0, 1}, p.ShutsBrowsersOut()
	for number, shard := range p.Shards {
		for seat, from := range shard.Members {
			clashes, load := p.clashes(number, seat, from), len(p.seats[from])
			possible := [3]int{clashes, oneIf(shutOut || p.StrandsBrowsers(number)), load - lightest}
			if !shard.whole() || slices.Compare(possible[:], most[:]) <= 0 || p.chosen(number, seat) || !p.canSend(number, seat) {
				continue
			}
			to := p.best(number, seat, Steady)
			if to == Nobody || p.taking[to] {
				continue
			}
			gain := [3]int{clashes - p.clashes(number, seat, to), p.webGain(number, seat, to), load - len(p.seats[to])}
			if onlyEvens := gain[0] == 0 && gain[1] == 0; onlyEvens && p.crowdsPeers(number, seat, to) {
				continue
			}
			if slices.Compare(gain[:], most[:]) > 0 {
				best, found, most = Step{number, seat, to, Uneven}, true, gain
			}
		}
	}
	if most[0] > 0 {
		best.Reason = SharedZone
	} else if most[1] > 0 {
		best.Reason = OneURL
	}
	return best, found
}

func oneIf(is bool) int {
	if is {
		return 1
	}
	return 0
}

// chosen reports whether an operator has put a seat where it is, or another of the shard's into its zone.
func (p *planner) chosen(number, seat int) bool {
	shard := &p.Shards[number]
	zone := p.Bridges[shard.Members[seat]].Zone
	for other, member := range shard.Members {
		if shard.Pinned[other] && (other == seat || zone != "" && p.Bridges[member].Zone == zone) {
			return true
		}
	}
	return false
}

// best returns the bridge that should get a seat, or Nobody. It may be busy, since a good zone is worth the wait.
func (p *planner) best(shard, seat int, least Standing) int {
	best, lowest := Nobody, [8]int{math.MaxInt}
	for number := range p.Bridges {
		bridge := &p.Bridges[number]
		if bridge.Standing < least || slices.Contains(p.Shards[shard].Members[:], number) || slices.Contains(p.Shards[shard].Barred, number) {
			continue
		}
		cost := [8]int{
			p.clashes(shard, seat, number), -p.webGain(shard, seat, number), oneIf(p.crowdsPeers(shard, seat, number)),
			-int(bridge.Standing), oneIf(p.taking[number]), len(p.seats[number]),
		}
		if least == Steady {
			// A lost seat takes a free bridge. Tidying waits for the lightest, or the seat would have to move again.
			cost[4], cost[5] = cost[5], cost[4]
		}
		if slices.Compare(cost[:], lowest[:]) > 0 {
			continue
		}
		shared := p.mostShared(shard, seat, number)
		cost[6], cost[7] = shared, affinity(shard, number)
		if slices.Compare(cost[:], lowest[:]) < 0 && p.hasRoom(shard, number, shared, least) {
			best, lowest = number, cost
		}
	}
	return best
}

// affinity breaks ties differently for each shard, so that leaders whose views differ seldom choose the same bridge.
func affinity(shard, bridge int) int {
	return int(rand.NewPCG(uint64(shard), uint64(bridge)).Uint64() >> 33)
}

// crowdsPeers reports whether a bridge's host could not hold the peers of its shards with a seat more, and would have
// fewer links for each seat than the present holder. It is still better than no holder.
func (p *planner) crowdsPeers(shard, seat, bridge int) bool {
	from, seats := p.Shards[shard].Members[seat], len(p.seats[bridge])+1
	return p.Limits.PeersBesideFault(seats, 1) > p.links(bridge) && p.links(bridge)*len(p.seats[from]) < p.links(from)*seats
}

func (p *planner) hasRoom(shard, bridge, shared int, least Standing) bool {
	return p.hasDisk(shard, bridge, least) && p.Limits.PeersBesideFault(len(p.seats[bridge])+1, shared) <= p.Limits.BridgeLinks
}

// mostShared returns the most shards that a bridge would share with any one other, were it to hold a seat.
func (p *planner) mostShared(shard, seat, bridge int) int {
	joined := p.Shards[shard].Members
	joined[seat] = bridge
	clear(p.together)
	most := 0
	meet := func(members [netmap.Seats]int) {
		for _, fellow := range members {
			if fellow != bridge {
				p.together[fellow]++
				most = max(most, p.together[fellow])
			}
		}
	}
	meet(joined)
	for _, own := range p.seats[bridge] {
		meet(p.Shards[own].Members)
	}
	return most
}
