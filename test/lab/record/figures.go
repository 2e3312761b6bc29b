package record

import "slices"

const (
	// maxSteps and maxSlow keep a record small however long or bad the run is.
	maxSteps = 180
	maxSlow  = 2000
)

// NewFigures returns empty figures for a run. A step of its timeline is a second, or more if it is long.
func NewFigures(durationMS, calmMS int64) Figures {
	return Figures{StepMS: 1000 * (max(durationMS-1, 0)/(1000*maxSteps) + 1), CalmMS: calmMS}
}

// Figures are the timings and counts of some peers. Histograms of time are in microseconds.
type Figures struct {
	StepMS, CalmMS int64
	// Deliveries counts every message that a subscription yielded, and InWindow those that came
	// while the trace's clock ran.
	Deliveries, InWindow int64
	// BySize holds the times of deliveries to connected subscribers, keyed by the power of ten
	// below the channel's members. ByStep holds them again, keyed by when their clock started.
	BySize, ByStep Histograms
	// CalmBySize is the part of BySize from before CalmMS. StayedByStep is the part of ByStep that
	// passed between peers which the trace never takes away.
	CalmBySize, StayedByStep Histograms
	// Slow holds the deliveries that seemed to take over 5 s, in place of those above. Only the
	// sender knows when their clock started. Overflow counts those that did not fit.
	Slow     []Slow `json:",omitempty"`
	Overflow int64  `json:",omitempty"`
	// Slowest explains a few deliveries, and decides no promise.
	Slowest Slowest `json:",omitempty"`

	Ack, CalmAck, CatchUp, History, Screenful Histogram
	// Start times a peer from its opening, and Join a join line, until it is subscribed.
	Start, Join Histogram
	// WhileCatchingUp times live deliveries to a peer that is still fetching other channels.
	WhileCatchingUp Histogram
	// Marker times the saving of read markers, and Signal each signal's way to each listener.
	Marker, Signal Histogram
	// Heads counts those that watchers got, and Watch times each from the oldest post that it added to their count.
	Heads    int64
	Watch    Histogram
	CutShort CutShort
	// SlowReturns counts those that took over 5 s more than their bytes need.
	SlowReturns int64 `json:",omitempty"`
	// Returns is keyed by the time at which peers came back.
	Returns map[int64]Return `json:",omitempty"`
	// DeliveryWaits splits a sample of the timed deliveries into stages, and EntryWaits every start and return.
	DeliveryWaits, EntryWaits Waits       `json:",omitempty"`
	Doors                     Table[Door] `json:",omitempty"`
	// These hold CatchUp and History again, keyed as the phase of a Wait.
	CatchUpByPhase, HistoryByPhase Histograms `json:",omitempty"`
	Copies                         Copies
	Counters                       Counters `json:",omitempty"`
}

// Kind is what decides under which headings a delivery counts.
type Kind struct {
	Members int
	// Clock is the start as the message's key gave it.
	Clock  int64
	Stayed bool `json:",omitempty"`
}

// Slow is deliveries of one message at about the same time.
type Slow struct {
	Channel string
	Seq     uint64
	Kind
	// Arrived is rounded up to 100 ms.
	Arrived, Count int64
	// Peer is one of those that they reached, and Shard that of all.
	Peer, Shard int
	// RelayLagged is set if a relay on their way had held them up.
	RelayLagged bool `json:",omitempty"`
}

// Return is what the peers that came back at one time had to fetch.
type Return struct{ Peers, Messages, Bytes, SlowestUS int64 }

// CutShort counts the returns that the trace ended with another absence before the peer had caught up, and what would have
// taken over 5 s if those that were not yet subscribed had counted as connected. Their waits until then are part of the catch-up times.
type CutShort struct {
	Returns int64 `json:"returns"`
	// WaitedMS is the longest that one had waited by then, and UntilBackMS the same until a later return was complete.
	WaitedMS    int64 `json:"waited_ms"`
	UntilBackMS int64 `json:"until_back_ms"`
	Deliveries  int64 `json:"deliveries"`
	// Heads has one for each watcher. It also has those that came ahead of the answer to a return that was not cut short.
	Heads int64 `json:"heads"`
}

// Copies are the peers' own counts of payloads by source. They are costs, and decide no promise.
type Copies struct{ Received, FromPeers, FromBridge uint64 }

// AddDelivery counts deliveries.
func (f *Figures) AddDelivery(kind Kind, tookUS, count int64) {
	class, step := SizeClass(kind.Members), kind.Clock/f.StepMS*f.StepMS
	fine, coarse := func(h *Histogram) { h.Add(tookUS, count) }, func(h *Histogram) { h.add(tookUS, count, coarseBits) }
	f.BySize.update(class, fine)
	f.ByStep.update(step, coarse)
	if kind.Clock < f.CalmMS {
		f.CalmBySize.update(class, fine)
	}
	if kind.Stayed {
		f.StayedByStep.update(step, coarse)
	}
}

// AddAck counts the acknowledgment of a post whose clock started at the given time.
func (f *Figures) AddAck(clock, tookUS int64) {
	if f.Ack.Add(tookUS, 1); clock < f.CalmMS {
		f.CalmAck.Add(tookUS, 1)
	}
}

// AddSlow notes deliveries for the checker to time.
func (f *Figures) AddSlow(slow Slow) {
	slow.Arrived = (slow.Arrived + 99) / 100 * 100
	same := slices.IndexFunc(f.Slow, func(s Slow) bool {
		return s.Seq == slow.Seq && s.Arrived == slow.Arrived && s.Stayed == slow.Stayed && s.Channel == slow.Channel &&
			s.Shard == slow.Shard && s.RelayLagged == slow.RelayLagged
	})
	switch {
	case same >= 0:
		f.Slow[same].Count += slow.Count
	case len(f.Slow) < maxSlow:
		f.Slow = append(f.Slow, slow)
	default:
		f.Overflow += slow.Count
		f.AddDelivery(slow.Kind, (slow.Arrived-slow.Clock)*1000, slow.Count)
	}
}

// AddReturn counts peers that came back at a time.
func (f *Figures) AddReturn(at int64, more Return) {
	if f.Returns == nil {
		f.Returns = map[int64]Return{}
	}
	sum := f.Returns[at]
	f.Returns[at] = Return{sum.Peers + more.Peers, sum.Messages + more.Messages, sum.Bytes + more.Bytes,
		max(sum.SlowestUS, more.SlowestUS)}
}

// Merge adds other's figures.
func (f *Figures) Merge(other Figures) {
	f.Deliveries += other.Deliveries
	f.InWindow += other.InWindow
	f.Overflow += other.Overflow
	f.BySize.merge(other.BySize)
	f.ByStep.merge(other.ByStep)
	f.CalmBySize.merge(other.CalmBySize)
	f.StayedByStep.merge(other.StayedByStep)
	for _, slow := range other.Slow {
		f.AddSlow(slow)
	}
	f.Slowest.merge(other.Slowest)
	f.mergeWaits(other)
	f.Heads += other.Heads
	f.CutShort.Returns += other.CutShort.Returns
	f.CutShort.WaitedMS = max(f.CutShort.WaitedMS, other.CutShort.WaitedMS)
	f.CutShort.UntilBackMS = max(f.CutShort.UntilBackMS, other.CutShort.UntilBackMS)
	f.SlowReturns += other.SlowReturns
	f.CutShort.Deliveries += other.CutShort.Deliveries
	f.CutShort.Heads += other.CutShort.Heads
	f.Watch.Merge(other.Watch)
	f.Marker.Merge(other.Marker)
	f.Signal.Merge(other.Signal)
	f.Ack.Merge(other.Ack)
	f.CalmAck.Merge(other.CalmAck)
	f.Start.Merge(other.Start)
	f.Join.Merge(other.Join)
	f.Counters.Add(other.Counters)
	f.CatchUp.Merge(other.CatchUp)
	f.History.Merge(other.History)
	f.Screenful.Merge(other.Screenful)
	f.WhileCatchingUp.Merge(other.WhileCatchingUp)
	for at, more := range other.Returns {
		f.AddReturn(at, more)
	}
	f.Copies.Received += other.Copies.Received
	f.Copies.FromPeers += other.Copies.FromPeers
	f.Copies.FromBridge += other.Copies.FromBridge
}
