package record

import "slices"

const (
	// maxSteps and maxSlow keep a record small however long or bad the run is.
	maxSteps = 180
	maxSlow  = 500
)

// StepMS returns the width of one step of a run's timeline: a second, or more for a long run.
func StepMS(durationMS int64) int64 { return 1000 * (max(durationMS-1, 0)/(1000*maxSteps) + 1) }

// Figures are the timings and counts of some peers. Histograms of time are in microseconds.
type Figures struct {
	// StepMS must be set before anything is added.
	StepMS int64
	// Deliveries counts every message that a subscription yielded, and InWindow those that came
	// while the trace's clock ran.
	Deliveries, InWindow int64
	// BySize holds the times of deliveries to connected subscribers, keyed by the power of ten
	// below the channel's members. ByStep holds them again, keyed by when their clock started.
	BySize, ByStep Histograms
	// Slow holds the deliveries that seemed to take over 5 s, in place of the two above. Only the
	// sender knows when their clock started. Overflow counts those that did not fit.
	Slow     []Slow `json:",omitempty"`
	Overflow int64  `json:",omitempty"`

	Ack, CatchUp, History, Screenful Histogram
	// WhileCatchingUp times live deliveries to a peer that is still fetching other channels.
	WhileCatchingUp Histogram
	// Returns is keyed by the time at which peers came back.
	Returns map[int64]Return `json:",omitempty"`
	Copies  Copies
}

// Slow is deliveries of one message at about the same time.
type Slow struct {
	Channel string
	Seq     uint64
	Members int
	// Clock is the start as the message's key gave it. Arrived is rounded up to 100 ms.
	Clock, Arrived, Count int64
}

// Return is what the peers that came back at one time had to fetch.
type Return struct{ Peers, Messages, Bytes, SlowestUS int64 }

// Copies are the peers' own counts of payloads by source. They are costs, and decide no promise.
type Copies struct{ Received, FromPeers, FromBridge uint64 }

// AddDelivery counts deliveries whose clock started at the given time.
func (f *Figures) AddDelivery(members int, clock, tookUS, count int64) {
	class := int64(1)
	for class*10 <= int64(members) {
		class *= 10
	}
	f.BySize.update(class, func(h *Histogram) { h.Add(tookUS, count) })
	f.ByStep.update(clock/f.StepMS*f.StepMS, func(h *Histogram) { h.add(tookUS, count, coarseBits) })
}

// AddSlow notes deliveries for the checker to time.
func (f *Figures) AddSlow(slow Slow) {
	slow.Arrived = (slow.Arrived + 99) / 100 * 100
	same := slices.IndexFunc(f.Slow, func(s Slow) bool {
		return s.Seq == slow.Seq && s.Arrived == slow.Arrived && s.Channel == slow.Channel
	})
	switch {
	case same >= 0:
		f.Slow[same].Count += slow.Count
	case len(f.Slow) < maxSlow:
		f.Slow = append(f.Slow, slow)
	default:
		f.Overflow += slow.Count
		f.AddDelivery(slow.Members, slow.Clock, (slow.Arrived-slow.Clock)*1000, slow.Count)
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
	for _, slow := range other.Slow {
		f.AddSlow(slow)
	}
	f.Ack.Merge(other.Ack)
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
