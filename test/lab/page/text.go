package page

import (
	"cmp"
	"fmt"
	"io"
	"maps"
	"slices"
	"strings"

	"github.com/shardline/shardline/test/lab/check"
	"github.com/shardline/shardline/test/lab/record"
)

// Summarize writes a report's main figures for a terminal.
func Summarize(out io.Writer, r *check.Report) {
	line := func(name, format string, args ...any) {
		fmt.Fprintf(out, "%-11s %s\n", name, fmt.Sprintf(format, args...))
	}
	times := func(name string, s check.Spread) {
		if s.Count > 0 {
			line(name, "%s", waits(s))
		}
	}
	for _, text := range append(r.Notes, r.Findings...) {
		fmt.Fprintln(out, text)
	}
	if r.Held {
		line("promises", "all held")
	} else {
		line("promises", "BROKEN %+v", r.Broken)
	}
	line("start", "%d peers in %d ms, with %.1f dials of bridges each; the largest shard has %d", r.Peers, r.JoinMS, r.JoinDialsPerPeer, r.LargestShard)
	line("sends", "%d offered, %d saved, %d refusals; %d deliveries", r.Sends.Offered, r.Sends.Saved, r.Sends.Refusals, r.Deliveries)
	times("delivery", r.DeliveryMS)
	times("stayed", r.StayedMS)
	times("ack", r.AckMS)
	times("marker", r.MarkerMS)
	times("signal", r.SignalMS)
	times("join", r.JoinLiveMS)
	times("history", r.HistoryMS)
	times("catch-up", r.CatchUpMS)
	for _, back := range r.Returns[:min(len(r.Returns), listedReturns)] {
		line("return", "%d peers at %d ms, with %.1f MB: max %.0f ms", back.Peers, back.AtMS, back.MB, back.SlowestMS)
	}
	if r.Broken.Late > 0 {
		line("starved", "for the late deliveries: %+v", r.Starved)
	}
	if cut := r.CutShort; cut.Returns > 0 {
		line("cut short", "%d returns, after up to %d ms (%d until back); only an unanswered return excuses %d deliveries and %d heads",
			cut.Returns, cut.WaitedMS, cut.UntilBackMS, cut.Deliveries, cut.Heads)
	}
	for _, class := range r.Calm.BySize {
		line("calm", "%d+ members: %s", class.MinMembers, waits(class.Spread))
	}
	for _, fault := range r.Faults[:min(len(r.Faults), listedFaults)] {
		line("fault", "%s at %d ms: %s; stayed, max %.0f; later, max %.0f", fault.Fault, fault.At, waits(fault.DeliveryMS), fault.StayedMS.Max, fault.LaterMS.Max)
	}
	for _, trace := range slices.SortedFunc(slices.Values(r.Slowest), record.SlowerFirst)[:min(len(r.Slowest), listedTraces)] {
		line("slowest", "%s", stages(trace))
	}
	if worst := r.WorstHost; r.Machines > 1 {
		line("worst host", "machine %d, %.0f%% busy and %.0f%% stolen: %s; %d late", worst.Machine, 100*worst.Own, 100*worst.Stolen, waits(worst.DeliveryMS), worst.Late)
	}
	rates := func(name string, rates check.Rates) {
		if each := rates.PeerSecond; each.CPUUS > 0 {
			line(name, "a peer-second: %.0f µs, %.2f writes, %.2f segments, %.2f checks, %.3f + %.3f dials of bridges + peers; %.1f µs a delivery",
				each.CPUUS, each.Writes, each.Segments, each.SignatureChecks, each.BridgeDials, each.PeerDials, rates.CPUUSPerDelivery)
			line("", "a bridge: %.3f cores (most %.3f), %.0f writes a second to others (most %.0f); machines busy: bridges' %.0f%%, peers' %.0f%%",
				rates.BridgeCores.Mean, rates.BridgeCores.Max, rates.BridgeWritesPerS.Mean, rates.BridgeWritesPerS.Max,
				100*rates.BridgeHostsBusy.Mean, 100*rates.PeerHostsBusy.Mean)
			second := rates.BridgeSecond
			line("", "a bridge-second: %.0f writes to peers (%s), %.1f handshakes, %.0f segments, %.1f resent",
				second.WritesToPeers.Mean, commonest(second.WritesByKind), second.Handshakes.Mean, second.Segments.Mean, second.Resent.Mean)
		}
	}
	if rates("idle", r.Idle); r.Calm.UntilMS > 0 && r.Calm.UntilMS < r.DurationMS {
		rates("calm", r.Calm.Rates)
	}
	rates("whole run", r.Rates)
	line("a delivery", "%.1f µs of CPU, %.0f bytes, %.3f copies; %.0f%% from peers",
		r.Cost.CPUUSPerDelivery, r.Cost.WireBytesPerDelivery, r.Cost.CopiesPerDelivery, 100*r.Cost.PeerShare)
}

const listedFaults, listedKinds, listedTraces, listedReturns = 16, 4, 3, 2

func stages(t record.Trace) string {
	text := fmt.Sprintf("%q #%d of %d ms, to peer %d: saved after %d", t.Channel, t.Seq, t.Clock, t.Peer, t.Saved)
	if t.Pulled != 0 {
		text += fmt.Sprintf(", missed after %d, pulled after %d", t.Missed, t.Pulled)
	}
	return text + fmt.Sprintf(", delivered after %d ms; source %s, depth %d, age at relays %v", t.Delivered, t.Source, t.Depth, t.Relays)
}

func commonest(rates map[string]float64) string {
	kinds := slices.SortedFunc(maps.Keys(rates), func(a, b string) int { return cmp.Or(cmp.Compare(rates[b], rates[a]), cmp.Compare(a, b)) })
	var parts []string
	for _, kind := range kinds[:min(len(kinds), listedKinds)] {
		parts = append(parts, fmt.Sprintf("%s %.0f", kind, rates[kind]))
	}
	return strings.Join(parts, ", ")
}

func waits(s check.Spread) string {
	return fmt.Sprintf("p50 %.1f, p99 %.1f, max %.1f ms", s.P50, s.P99, s.Max)
}
