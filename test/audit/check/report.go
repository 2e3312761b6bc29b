package check

import (
	"fmt"
	"maps"
	"slices"
	"strings"
	"time"

	"github.com/shardline/shardline/test/audit/record"
)

// examples is how many breaches of each promise a report prints.
const examples = 5

// Report is what a record held, and how it broke the promises.
type Report struct {
	Broken map[Promise][]string
	// Saved counts posts, and Attempts the calls to send by their outcome.
	Saved              int
	Attempts           map[record.Outcome]int
	Deliveries, Resets int
	// Recovered and Postponed count the messages that are marked with a first ID.
	Recovered, Postponed int
	Deletions, Bans      int
	Gaps, Heads          int
	SignalsHeard         int
	OnlineCounts         int
	StateViews           int

	record *record.Record
	// delays are those of the deliveries that nothing excused.
	delays []delay
	// slowestReturn is the longest that a peer took to be connected after a cut.
	slowestReturn time.Duration
	// slowestDeletion and slowestTail are from a send to a steady reader, excused or not.
	slowestDeletion, slowestTail time.Duration
}

type delay struct {
	sent record.Time
	took time.Duration
}

func newReport(r *record.Record) *Report {
	report := &Report{Broken: map[Promise][]string{}, Attempts: map[record.Outcome]int{}, record: r}
	for _, post := range r.Posts {
		for _, a := range post.Attempts {
			report.Attempts[a.Outcome]++
		}
		if post.Acked() {
			report.Saved++
		}
	}
	return report
}

// Kept reports whether every promise was.
func (r *Report) Kept() bool { return len(r.Broken) == 0 }

// waits describes the deliveries of the posts sent between two times.
func (r *Report) waits(from, to record.Time) string {
	var took []time.Duration
	for _, d := range r.delays {
		if from <= d.sent && d.sent <= to {
			took = append(took, d.took.Round(time.Millisecond))
		}
	}
	if slices.Sort(took); len(took) == 0 {
		return "no timed deliveries"
	}
	return fmt.Sprintf("%d timed deliveries, p50 %v, p99 %v, max %v", len(took), took[len(took)/2], took[len(took)*99/100], took[len(took)-1])
}

func (r *Report) String() string {
	var text strings.Builder
	fmt.Fprintf(&text, "  %d posts saved, %d deliveries, %d resets, %d queries, %d calls for heads, %d watched heads; attempts %v\n  %s\n",
		r.Saved, r.Deliveries, r.Resets, len(r.record.Queries), len(r.record.Heads), r.Heads, r.Attempts, r.waits(0, never))
	if r.Recovered+r.Postponed > 0 {
		fmt.Fprintf(&text, "  %d posts recovered, and %d postponed by a force\n", r.Recovered, r.Postponed)
	}
	lapses := 0
	for _, w := range r.record.Windows {
		switch w.Kind {
		case record.Fault:
			fmt.Fprintf(&text, "  %v to %v %s: %s\n", w.From, w.To, w.Name, r.waits(w.From, w.To))
		case record.Lapse:
			lapses++
		}
	}
	if lapses > 0 {
		fmt.Fprintf(&text, "  %d grants lapsed\n", lapses)
	}
	if refused := len(r.record.Notices); refused > 0 {
		fmt.Fprintf(&text, "  phones' posts waited for a refusal %d times\n", refused)
	}
	if r.slowestReturn > 0 {
		fmt.Fprintf(&text, "  the slowest return from a cut took %v\n", r.slowestReturn)
	}
	if r.SignalsHeard > 0 {
		fmt.Fprintf(&text, "  %d signals, heard %d times\n", len(r.record.Signals), r.SignalsHeard)
	}
	if r.OnlineCounts > 0 {
		fmt.Fprintf(&text, "  %d counts of who is online\n", r.OnlineCounts)
	}
	if r.StateViews > 0 {
		fmt.Fprintf(&text, "  %d writes to state, and %d views of it\n", len(r.record.StateWrites), r.StateViews)
	}
	if r.Gaps > 0 {
		fmt.Fprintf(&text, "  subscribers that want only the newest had %d gaps\n", r.Gaps)
	}
	if r.Deletions > 0 {
		fmt.Fprintf(&text, "  %d deletions, heard within %v; %d revocations; the tail was at most %v behind\n", r.Deletions, r.slowestDeletion, r.Bans, r.slowestTail)
	}
	for _, promise := range slices.Sorted(maps.Keys(r.Broken)) {
		breaches := r.Broken[promise]
		fmt.Fprintf(&text, "  BROKEN %s, %d times:\n", promise, len(breaches))
		for i := range min(len(breaches), examples) {
			fmt.Fprintf(&text, "    %s\n", breaches[i*len(breaches)/min(len(breaches), examples)])
		}
	}
	return text.String()
}
