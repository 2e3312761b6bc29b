package record

import (
	"fmt"
	"math"
	"slices"
)

// Verdict is one short line of what a machine can tell by itself. Only all the records together show
// whether a slow delivery was late, and whether anything was lost.
func (r *Record) Verdict() string {
	slowestMS, slow := r.Figures.BySize.Between(0, math.MaxInt64).Max/1000, r.Figures.Overflow
	for _, one := range r.Figures.Slow {
		slowestMS, slow = max(slowestMS, one.Arrived-one.Clock), slow+one.Count
	}
	var heads, unsaved int64
	for _, watched := range r.Watched {
		heads += int64(len(watched.Held) + watched.Garbled)
	}
	for _, peer := range r.Peers {
		for _, post := range peer.Posts {
			if post.Outcome != Saved || post.Refusals+post.BadAnswers > 0 {
				unsaved++
			}
		}
	}
	word, troubles := "ok", ""
	for i, count := range []int64{slow, heads, unsaved, int64(len(r.Failures)), r.Figures.SlowReturns} {
		if count > 0 {
			word, troubles = "BAD", fmt.Sprintf("%s %s=%d", troubles, [...]string{"slow", "heads", "sends", "fails", "returns"}[i], count)
		}
	}
	from, to := r.Totals[ClockStarts], r.Totals[ClockStops]
	mean, peak := 100*(to.Busy-from.Busy)/max(to.All-from.All, 1), slices.Max(append([]int64{0}, r.Load.Busy...))/10
	return fmt.Sprintf("%s %.1fs%s cpu=%d/%d stolen=%d", word, float64(slowestMS)/1000, troubles, mean, peak, 100*(to.Stolen-from.Stolen)/max(to.All-from.All, 1))
}
