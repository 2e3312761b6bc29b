package sim

import (
	"fmt"
	"strings"
	"text/tabwriter"
	"time"

	"github.com/shardline/shardline/test/lab/record"
)

// Report is the outcome of a run.
type Report struct {
	Config
	// Name is the trace's, which for a mixed seed says what it drew.
	Name string
	// Violations are the broken promises and missed targets.
	Violations              []string
	Saved, Refused, Unknown int
	// Wrong counts the violations in what was saved and delivered, and Late those of a time limit.
	Wrong, Late int
	// Unserved counts the posts of senders in touch that ended refused or unknown.
	Unserved int
	// SlowestCount is the longest from a post's saving until a watcher counted it.
	SlowestCount time.Duration
	Shape
	// seconds count from the cold start.
	seconds tally
}

func (w *world) report() *Report {
	r := &Report{Config: w.Config, Shape: w.shape.Shape}
	for _, region := range w.regions {
		for i, second := range region.seconds {
			r.seconds.second(time.Duration(i) * time.Second).add(second)
		}
		r.seconds.slowest.note(region.slowest)
		r.seconds.slowestHeld.note(region.slowestHeld)
	}
	for _, p := range w.peers {
		r.SlowestCount = max(r.SlowestCount, p.sidebar.slowest)
	}
	w.takeViolations(r)
	w.checkSends(r)
	r.Wrong = len(r.Violations)
	w.checkWaits(r)
	r.Late = len(r.Violations) - r.Wrong
	w.checkAcks(r)
	w.checkCosts(r)
	w.checkReaders(r)
	w.checkSidebars(r)
	return r
}

// takeViolations moves to the report what the regions have seen since it was last called.
func (w *world) takeViolations(r *Report) {
	for _, region := range w.regions {
		for _, violation := range region.violations {
			r.violate("%s", violation)
		}
		region.violations = nil
	}
}

func (r *Report) violate(format string, args ...any) {
	if len(r.Violations) < maxViolations {
		r.Violations = append(r.Violations, fmt.Sprintf(format, args...))
	}
}

// Between sums the whole seconds from one time since the cold start up to another.
func (r *Report) Between(from, to time.Duration) *Figures {
	sum := &Figures{}
	for at := from; at+time.Second <= to; at += time.Second {
		sum.add(r.seconds.second(at))
	}
	return sum
}

func waits(h record.Histogram) string {
	at := func(us int64) time.Duration { return micros(us).Round(time.Millisecond) }
	return fmt.Sprintf("p50 %v, p99 %v, max %v, of %d", at(h.Quantile(0.5)), at(h.Quantile(0.99)), at(h.Max), h.Count())
}

func spread(h record.Histogram) string {
	return fmt.Sprintf("least %d, p50 %d, p99 %d, max %d", h.Quantile(0), h.Quantile(0.5), h.Quantile(0.99), h.Max)
}

// String sums up the time of the posting.
func (r *Report) String() string {
	all, f := r.Between(0, r.Warmup+r.Duration+quietTime), r.Between(r.Warmup, r.Warmup+r.Duration)
	each := func(count uint64, nodes int) float64 { return float64(count) / r.Duration.Seconds() / float64(nodes) }
	var text strings.Builder
	line := func(name, format string, args ...any) {
		fmt.Fprintf(&text, "%-18s"+format+"\n", append([]any{name}, args...)...)
	}
	line("trace", "%s", r.Name)
	line("network", "%d peers, %d shards, %d bridges, round trip %v", r.Peers, r.Shards, r.Bridges, r.RoundTrip)
	line("posts", "%d saved, %d refused, %d unknown", r.Saved, r.Refused, r.Unknown)
	line("live delivery", "%s", waits(all.Live))
	line("the slowest", "%v", r.seconds.slowest)
	line("sender was away", "%s", waits(all.Held))
	line("reader was away", "%s", waits(all.Missed))
	line("cold start", "%s", waits(r.Between(0, 2*time.Second).CatchUp))
	line("catch-up", "%s; %d reads told to wait", waits(r.Between(2*time.Second, r.Warmup+r.Duration+quietTime).CatchUp), all.ReadsTurnedAway)
	line("a delivery", "%.3f copies, %.2f wake-ups; %.1f%% by peers, %.2f%% repaired",
		f.PerDelivery(f.Copies), f.PerDelivery(f.WakeUps), 100*f.PerDelivery(f.FromPeers), 100*f.PerDelivery(f.Repairs))
	line("a peer a second", "%.1f deliveries, %.1f wake-ups, %.3f dials", each(f.FromPeers+f.FromBridge, r.Peers), each(f.WakeUps, r.Peers), each(f.Dials, r.Peers))
	line("a bridge a second", "%.0f pushes, %.0f from feeds (%.1f twice), %.0f beats, %.0f from history",
		each(f.Pushes, r.Bridges), each(f.FeedIntake, r.Bridges), each(f.FeedDuplicates, r.Bridges),
		each(f.Beats, r.Bridges), each(f.FromHistory, r.Bridges))
	line("writes a second", "%.2f for each peer; a bridge makes %.0f to peers and %.0f to bridges",
		each(f.Writes, r.Peers), each(f.BridgeWrites, r.Bridges), each(f.TrunkWrites, r.Bridges))
	line("failovers", "%d peers, %d feeds", f.Failovers, f.FeedMoves)
	line("links a peer", "%s", spread(r.PeerLinks))
	line("links a bridge", "%s", spread(r.BridgeLinks))
	line("peers a shard", "%s; the cap is %d, and %d members lost their places", spread(r.ShardPeers), r.ShardCap, all.Displaced)
	line("members by depth", "%v", r.Depths[1:])
	for _, violation := range r.Violations {
		line("VIOLATION", "%s", violation)
	}
	return text.String()
}

// Timeline has a row for each second.
func (r *Report) Timeline() string {
	var text strings.Builder
	table := tabwriter.NewWriter(&text, 0, 0, 2, ' ', tabwriter.AlignRight)
	fmt.Fprintln(table, "second\tdeliveries\tby peers\tcopies\trepairs\thistory\tslowest ms\theld ms\tdials\tfailovers\tfeed moves\tpeers' queue\tbridges' queue\t")
	for i, f := range r.seconds.seconds {
		fmt.Fprintf(table, "%d\t%d\t%.1f%%\t%.3f\t%d\t%d\t%d\t%d\t%d\t%d\t%d\t%d\t%d\t\n", i, f.FromPeers+f.FromBridge, 100*f.PerDelivery(f.FromPeers),
			f.PerDelivery(f.Copies), f.Repairs, f.FromHistory, f.Live.Max/1000, f.Held.Max/1000, f.Dials, f.Failovers, f.FeedMoves,
			f.PeersQueue.Milliseconds(), f.BridgesQueue.Milliseconds())
	}
	table.Flush()
	return text.String()
}
