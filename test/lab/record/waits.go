package record

import (
	"cmp"
	"math/bits"
	"slices"
)

// The stages of a delivery.
const (
	// ToHome lasts until the home gives the post its ID.
	ToHome = iota
	// AtBridges lasts until the first peer has the message: the second copy, the feed, the wait for a round, and one hop.
	AtBridges
	AmongRelays
	// InRepair replaces the two before it if the peer had to ask its bridge for the message.
	InRepair
	// AtReader is from the message's arrival until the program has it.
	AtReader
	// Untraced is all after ToHome, if the peer remembered no live route.
	Untraced
)

// The stages of a peer's start or return.
const (
	// Opening lasts until its first dial.
	Opening = iota
	// Retrying lasts until the dial that is welcomed: fetching the map, refusals, back-off and lines that it gave up.
	Retrying
	// Connecting is that dial's TCP handshake, and AtDoor its wait in line, its TLS and its Welcome.
	Connecting
	AtDoor
	Subscribing
	Fetching
)

// Stages holds the time spent in each.
type Stages [6]int64

// Sum is the whole wait.
func (s Stages) Sum() (sum int64) {
	for _, took := range s {
		sum += took
	}
	return sum
}

// The phases of a Wait that are not the time of a fault.
const (
	ColdStart = Always
	// Lone is that of returns in which no crowd took part.
	Lone = Never
)

// Wait sums the requests of one phase and one class that took about as long.
type Wait struct {
	// Phase is the time of the last fault before a delivery's post, or 0 before the first, or the time of a crowd's return.
	Phase int64
	// Class is the power of ten below a channel's members. It is kept only in the calm, since records must be small.
	Class int64
	// Band is the number of bits in the milliseconds that each took.
	Band int
	// Bytes are of payload, and Dials of bridges.
	Count, Bytes, Dials int64
	Stages              Stages
}

// Waits are in order of phase, class and band.
type Waits = Table[Wait]

// AddWait counts one request.
func AddWait(waits *Waits, one Wait) {
	if one.Phase != 0 {
		one.Class = 0
	}
	one.Count, one.Band = 1, bits.Len64(uint64(max(one.Stages.Sum(), 0)))
	mergeWait(waits, one)
}

func mergeWait(waits *Waits, more Wait) {
	i, known := slices.BinarySearchFunc(*waits, more, func(a, b Wait) int {
		return cmp.Or(cmp.Compare(a.Phase, b.Phase), cmp.Compare(a.Class, b.Class), cmp.Compare(a.Band, b.Band))
	})
	if !known {
		*waits = slices.Insert(*waits, i, more)
		return
	}
	(*waits)[i].Add(more)
}

// Add adds the requests of another wait.
func (w *Wait) Add(more Wait) {
	w.Count, w.Bytes, w.Dials = w.Count+more.Count, w.Bytes+more.Bytes, w.Dials+more.Dials
	for stage, took := range more.Stages {
		w.Stages[stage] += took
	}
}

// Door sums the peers that one bridge welcomed in the cold start, or in one crowd.
type Door struct {
	Phase  int64
	Bridge int
	// AtDoor is their time in that stage, and Slowest is the longest of their whole waits.
	Peers, AtDoor, Slowest int64
}

// AddDoor counts some peers.
func (f *Figures) AddDoor(more Door) {
	i, known := slices.BinarySearchFunc(f.Doors, more, func(a, b Door) int {
		return cmp.Or(cmp.Compare(a.Phase, b.Phase), cmp.Compare(a.Bridge, b.Bridge))
	})
	if !known {
		f.Doors = slices.Insert(f.Doors, i, more)
		return
	}
	sum := &f.Doors[i]
	sum.Peers, sum.AtDoor, sum.Slowest = sum.Peers+more.Peers, sum.AtDoor+more.AtDoor, max(sum.Slowest, more.Slowest)
}

// AddCatchUp times a return, under its crowd's phase or Lone.
func (f *Figures) AddCatchUp(phase, tookUS int64) {
	f.CatchUp.Add(tookUS, 1)
	f.CatchUpByPhase.update(phase, func(h *Histogram) { h.Add(tookUS, 1) })
}

// AddHistory times a query.
func (f *Figures) AddHistory(phase, tookUS int64) {
	f.History.Add(tookUS, 1)
	f.HistoryByPhase.update(phase, func(h *Histogram) { h.add(tookUS, 1, coarseBits) })
}

// SizeClass returns the power of ten below a channel's members.
func SizeClass(members int) int64 {
	class := int64(1)
	for class*10 <= int64(members) {
		class *= 10
	}
	return class
}

// FaultMarginMS is how long before a fault the posts count as touched by it.
const FaultMarginMS = 1_000

// PhaseAt returns the last of the faults' times that can have touched a request, or 0.
func PhaseAt(faults []int64, clock int64) int64 {
	before, _ := slices.BinarySearch(faults, clock+FaultMarginMS+1)
	if before == 0 {
		return 0
	}
	return faults[before-1]
}

func (f *Figures) mergeWaits(other Figures) {
	for _, wait := range other.DeliveryWaits {
		mergeWait(&f.DeliveryWaits, wait)
	}
	for _, wait := range other.EntryWaits {
		mergeWait(&f.EntryWaits, wait)
	}
	for _, door := range other.Doors {
		f.AddDoor(door)
	}
	f.CatchUpByPhase.merge(other.CatchUpByPhase)
	f.HistoryByPhase.merge(other.HistoryByPhase)
}
