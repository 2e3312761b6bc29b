package check

import (
	"cmp"
	"fmt"
	"maps"
	"slices"

	"github.com/shardline/shardline/test/lab/record"
)

const (
	usPerMS       = 1_000
	kilobyte      = 1_000
	megabyte      = 1_000_000
	faultWindowMS = 10_000
	listedReturns = 10
)

func (r *Report) summarize(records []*record.Record, figures record.Figures) {
	r.Held = r.Broken == Broken{}
	r.Deliveries, r.StepMS = figures.Deliveries, figures.StepMS
	r.Sends.SavedPerS = ratio(r.Sends.Saved*1000, max(r.DurationMS, r.Sends.lastAck))
	members := map[int]int{}
	for _, machine := range records {
		r.Processes += machine.Processes
		r.JoinMS = max(r.JoinMS, machine.JoinMS)
		r.ClockOffsetMS = max(r.ClockOffsetMS, ratio(max(machine.ClockOffsetUS, -machine.ClockOffsetUS), usPerMS))
		for _, peer := range machine.Peers {
			members[peer.Shard]++
			r.LargestShard = max(r.LargestShard, members[peer.Shard])
		}
		for _, note := range machine.Notes {
			r.Notes = append(r.Notes, fmt.Sprintf("machine %d: %s", machine.Machine, note))
		}
	}
	r.summarizeTimes(figures)
	r.summarizeFaults(records, figures)
	r.summarizeCost(records, figures)
	r.summarizeLoad(records)
}

func bySize(classes record.Histograms) []SizeClass {
	spreads := []SizeClass{}
	for _, class := range slices.Sorted(maps.Keys(classes)) {
		spreads = append(spreads, SizeClass{class, spread(classes[class], usPerMS)})
	}
	return spreads
}

func (r *Report) summarizeTimes(figures record.Figures) {
	whole := func(family record.Histograms) Spread {
		return spread(family.Between(record.Always, record.Never), usPerMS)
	}
	for _, at := range slices.Sorted(maps.Keys(figures.ByStep)) {
		r.Timeline = append(r.Timeline, Step{AtMS: at, Spread: spread(figures.ByStep[at], usPerMS), Stayed: spread(figures.StayedByStep[at], usPerMS)})
	}
	r.BySize, r.DeliveryMS, r.StayedMS = bySize(figures.BySize), whole(figures.BySize), whole(figures.StayedByStep)
	r.Calm.BySize, r.Calm.DeliveryMS = bySize(figures.CalmBySize), whole(figures.CalmBySize)
	r.AckMS, r.Calm.AckMS = spread(figures.Ack, usPerMS), spread(figures.CalmAck, usPerMS)
	r.StartMS, r.JoinLiveMS, r.PeerCounters = spread(figures.Start, usPerMS), spread(figures.Join, usPerMS), figures.Counters
	r.CutShort = figures.CutShort
	r.CatchUpMS, r.WhileCatchingUpMS = spread(figures.CatchUp, usPerMS), spread(figures.WhileCatchingUp, usPerMS)
	r.Heads, r.WatchMS = figures.Heads, spread(figures.Watch, usPerMS)
	r.MarkerMS, r.SignalMS = spread(figures.Marker, usPerMS), spread(figures.Signal, usPerMS)
	r.HistoryMS, r.ScreenfulMS = spread(figures.History, usPerMS), spread(figures.Screenful, usPerMS)
	for at, back := range figures.Returns {
		r.Returns = append(r.Returns, Return{AtMS: at, Peers: back.Peers, Messages: back.Messages,
			MB: ratio(back.Bytes, megabyte), SlowestMS: ratio(back.SlowestUS, usPerMS), MBPerS: ratio(back.Bytes, back.SlowestUS)})
	}
	slices.SortFunc(r.Returns, func(a, b Return) int { return cmp.Or(cmp.Compare(b.MB, a.MB), cmp.Compare(a.AtMS, b.AtMS)) })
	r.Returns = r.Returns[:min(len(r.Returns), listedReturns)]
}

// summarizeFaults lists each fault once, with every bridge that a machine says it hit.
func (r *Report) summarizeFaults(records []*record.Record, figures record.Figures) {
	for _, machine := range records {
		for _, fault := range machine.Faults {
			known := slices.IndexFunc(r.Faults, func(w FaultWindow) bool { return w.At == fault.At && w.Op == fault.Op })
			if known < 0 {
				r.Faults = append(r.Faults, FaultWindow{Fault: fault})
			} else {
				r.Faults[known].Bridges = slices.Compact(slices.Sorted(slices.Values(slices.Concat(r.Faults[known].Bridges, fault.Bridges))))
			}
		}
	}
	slices.SortStableFunc(r.Faults, func(a, b FaultWindow) int { return cmp.Compare(a.At, b.At) })
	for i := range r.Faults {
		window, end := &r.Faults[i], int64(record.Never)
		if next := slices.IndexFunc(r.Faults, func(w FaultWindow) bool { return w.At > window.At }); next >= 0 {
			end = max(r.Faults[next].At-r.StepMS, window.At+1)
		}
		from, until := window.At-r.StepMS, min(window.At+faultWindowMS, end)
		window.DeliveryMS = spread(figures.ByStep.Between(from, until), usPerMS)
		window.StayedMS = spread(figures.StayedByStep.Between(from, until), usPerMS)
		window.LaterMS = spread(figures.ByStep.Between(until, end), usPerMS)
	}
}

func (r *Report) summarizeCost(records []*record.Record, figures record.Figures) {
	var peers record.PeerUsage
	var bridges record.Usage
	var links int64
	durationUS, measured := r.DurationMS*usPerMS, int64(r.Peers-records[0].Run.StandIns)
	for _, machine := range records {
		peers.CPUUS += machine.Usage.CPUUS
		peers.WireBytes += machine.Usage.WireBytes
		peers.PrivateTotal += machine.Usage.PrivateTotal
		peers.OpenFiles += machine.Usage.OpenFiles
		peers.MostOpenFiles = max(peers.MostOpenFiles, machine.Usage.MostOpenFiles)
		peers.CPUUSPerS.Merge(machine.Usage.CPUUSPerS)
		peers.WireBytesPerS.Merge(machine.Usage.WireBytesPerS)
		peers.ResidentBytes.Merge(machine.Usage.ResidentBytes)
		peers.PrivateBytes.Merge(machine.Usage.PrivateBytes)
		peers.IdleCPUUSPerS.Merge(machine.Usage.IdleCPUUSPerS)
		for _, used := range machine.Bridges {
			bridges.CPUUS += used.CPUUS
			bridges.WireBytes += used.WireBytes
			bridges.PrivateBytes += used.PrivateBytes - used.EmptyBytes
			links += used.Links
			cost := BridgeCost{Bridge: used.Bridge, Cores: ratio(used.CPUUS, durationUS), WireMBPerS: ratio(used.WireBytes, durationUS),
				ResidentMB: ratio(used.ResidentBytes, megabyte), Copies: ratio(used.FeedReceived, used.FeedReceived-used.FeedDuplicates),
				Links: used.Links, OpenFiles: used.OpenFiles, Counters: used.Counters}
			if cost.Gateway = machine.Run.Gateways > 0 && used.Bridge >= machine.Run.Bridges; cost.Gateway {
				r.Cost.GatewayCores += cost.Cores
			}
			r.BridgeCounters.Add(used.Counters)
			r.Bridges = append(r.Bridges, cost)
			r.Cost.CopiesPerBridge = max(r.Cost.CopiesPerBridge, cost.Copies)
		}
	}
	slices.SortStableFunc(r.Bridges, func(a, b BridgeCost) int { return cmp.Compare(b.Cores, a.Cores) })
	r.Peer = PeerCost{spread(peers.CPUUSPerS, 1), spread(peers.WireBytesPerS, 1),
		spread(peers.ResidentBytes, megabyte), spread(peers.PrivateBytes, megabyte), spread(peers.IdleCPUUSPerS, 1),
		ratio(peers.PrivateTotal, measured*megabyte), ratio(peers.OpenFiles, measured), peers.MostOpenFiles}
	copies := figures.Copies
	r.Cost.CPUUSPerDelivery = ratio(peers.CPUUS+bridges.CPUUS, figures.InWindow)
	r.Cost.WireBytesPerDelivery = ratio(peers.WireBytes+bridges.WireBytes, figures.InWindow)
	r.Cost.CopiesPerDelivery = ratio(int64(copies.Received), figures.Deliveries)
	r.Cost.PeerShare = ratio(copies.FromPeers, copies.FromPeers+copies.FromBridge)
	r.Cost.BridgeKBPerLink = ratio(bridges.PrivateBytes, links*kilobyte)
	r.Cost.BridgeCores, r.Cost.PeerCores = ratio(bridges.CPUUS, durationUS), ratio(peers.CPUUS, durationUS)
}
