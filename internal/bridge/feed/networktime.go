package feed

import (
	"slices"
	"time"

	"github.com/shardline/shardline/internal/proto/wire"
)

const (
	// leapBy is how far a home's time may be past what the bridge expects of it, before the bridge doubts its own.
	leapBy = time.Second
	// recountTime is how long a recount waits for the other homes, once one has answered.
	recountTime = time.Second
)

// recount asks all homes for the time again, since one has been seen to leap ahead. Either that home is wrong, or this
// bridge's machine was paused with its clocks, and would honour grants that have ended. So one home's leap ends no
// grant, but nothing that is dated so far ahead reaches a peer until the others have been heard.
type recount struct {
	open bool
	// Only quorum checks after began count. endsAt is wire.Never until the first of them.
	began, endsAt time.Duration
	// leapt is the clock about which the witnesses were last called.
	leapt time.Duration
}

// homeTime is what a bridge knows of one home's time.
type homeTime struct {
	// clock is the home's trusted time less the driver's, or 0.
	clock time.Duration
	// lead is how far a recount has found its times to be ahead of the network's.
	lead time.Duration
	// leapt is the clock that has made it suspect in this recount, or 0.
	leapt time.Duration
	// recounted is whether it has answered this recount, and withheld whether its feed waits for the end.
	recounted, withheld bool
	// silent is set from a recount that it has not answered until it next tells the time. It has no vote meanwhile.
	silent bool
	// skew is that of clock against the network's.
	skew recentLeast
}

func (h *homeTime) votes() bool { return h.clock != 0 && !h.silent }

// KnowsTime reports whether any home has answered yet.
func (r *Reader) KnowsTime() bool { return r.clock != 0 }

// NetworkMs returns the median of the homes' group times, so that one bridge's wrong clock
// neither expires grants nor prolongs them.
func (r *Reader) NetworkMs(now time.Duration) int64 { return (now + r.clock).Milliseconds() }

// EarliestMs is NetworkMs, unless no majority of clocks settles a dispute. Then it is the earlier of the two times.
func (r *Reader) EarliestMs(now time.Duration) int64 { return (now + r.clock - r.doubt).Milliseconds() }

// CheckDate takes the date of what a home has sent. It returns a problem if grants cannot be judged for that yet.
func (r *Reader) CheckDate(now time.Duration, shard uint32, dateMs int64) *wire.Problem {
	if !r.noteDate(now, &r.homes[shard], dateMs) {
		return nil
	}
	return wire.Problemf(wire.Code_CODE_UNAVAILABLE, "%s is checking its clock, which is behind shard %d's", r.name, shard).WithRetry(stalledHint)
}

// noteDate reports whether a home's date is a leap, and begins a recount if so.
func (r *Reader) noteDate(now time.Duration, h *home, dateMs int64) (leap bool) {
	clock := time.Duration(dateMs)*time.Millisecond - now
	if !r.KnowsTime() || clock <= r.clock+h.lead+leapBy {
		return false
	}
	if h.leapt = max(h.leapt, clock); !r.recount.open {
		r.recount = recount{open: true, began: now, endsAt: wire.Never}
		for shard := range r.homes {
			r.probeAll(now, &r.homes[shard])
		}
	}
	if r.recount.leapt == 0 || clock > r.recount.leapt+leapBy {
		r.recount.leapt = clock
		r.callWitnesses(now)
	}
	return true
}

// withhold leaves a home's source if what that has sent is a leap. The next source sends it again, after the recount.
func (r *Reader) withhold(now time.Duration, h *home, dateMs int64) bool {
	if r.noteDate(now, h, dateMs) {
		h.withheld = true
		r.leaveSource(h)
	}
	return h.withheld
}

// countWord lets a recount hear any seat, since a home's source may be gone.
func (r *Reader) countWord(now time.Duration, h *home, fresh *wire.Fresh) {
	if r.recount.open && !h.recounted && CheckedAfter(fresh) >= r.recount.began {
		h.recounted, r.recount.endsAt = true, min(r.recount.endsAt, now+recountTime)
		r.takeTime(now, h, fresh)
	}
}

func (r *Reader) takeTime(now time.Duration, h *home, fresh *wire.Fresh) {
	dateMs := fresh.TimeMs + int64(fresh.HeldMs)
	h.silent = false
	if h.clock = time.Duration(dateMs)*time.Millisecond - now; r.clock == 0 {
		r.clock = h.clock
	}
	r.noteDate(now, h, dateMs)
}

// reviewTime sets the network's time, and ends a recount that has heard enough.
func (r *Reader) reviewTime(now time.Duration) {
	ends := r.recount.open
	for shard := range r.homes {
		ends = ends && (r.homes[shard].recounted || now >= r.recount.endsAt)
	}
	clocks := make([]time.Duration, 0, len(r.homes))
	for shard := range r.homes {
		h := &r.homes[shard]
		// What is known of a silent home may have stood still with this bridge.
		if h.silent = h.silent || ends && !h.recounted; h.votes() {
			clocks = append(clocks, h.clock)
		}
	}
	if early, late, heard := r.elect(now, clocks); heard {
		r.clock, r.doubt = late, late-early
	} else {
		ends = false
	}
	r.recount.open = r.recount.open && !ends
	for shard := range r.homes {
		h := &r.homes[shard]
		if h.clock != 0 && h.silent {
			h.clock = r.clock
		}
		if h.votes() {
			h.skew.note(now, h.clock-r.clock)
		}
		if ends {
			r.endRecount(now, h)
		} else {
			r.shrinkLead(now, h)
		}
	}
	r.reviewedAt = now
}

// elect returns the median of the homes' clocks. That is in dispute if it is ahead of another home or of the time so far,
// unless most of the network's homes, and at least two, have reached it. The two results differ if nothing settles that.
func (r *Reader) elect(now time.Duration, clocks []time.Duration) (early, late time.Duration, heard bool) {
	if early = r.clock - r.doubt; len(clocks) == 0 {
		return early, r.clock, true
	}
	slices.Sort(clocks)
	median := clocks[len(clocks)/2]
	behind, _ := slices.BinarySearch(clocks, median-leapBy)
	if behind > 0 {
		early = clocks[behind-1]
	}
	if early >= median-leapBy || len(clocks)-behind > max(len(r.homes)/2, 1) {
		return median, median, true
	}
	return r.settleDispute(now, early, median)
}

// shrinkLead follows stamps that are ahead, which run at half speed. A lead that is too long would hide a pause of this bridge.
func (r *Reader) shrinkLead(now time.Duration, h *home) {
	seen := max(h.clock, time.Duration(h.committed.UnixMilli())*time.Millisecond-now) - r.clock
	if seen <= 0 && h.source != "" {
		h.lead = 0
	}
	h.lead = min(h.lead, max(h.lead-(now-r.reviewedAt)/2, seen, 0))
}

func (r *Reader) endRecount(now time.Duration, h *home) {
	if h.leapt != 0 {
		h.lead = max(h.leapt-r.clock, 0)
	}
	if h.withheld {
		r.probeAll(now, h)
	}
	h.leapt, h.recounted, h.withheld = 0, false, false
}
