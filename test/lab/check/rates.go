package check

import (
	"cmp"
	"maps"
	"math"
	"slices"

	"github.com/shardline/shardline/test/lab/record"
)

// Rates are what the network spent in one part of a run.
type Rates struct {
	CPUUSPerDelivery       float64 `json:"cpu_us_per_delivery"`
	BridgeCPUUSPerDelivery float64 `json:"bridge_cpu_us_per_delivery"`
	BridgeBytesPerDelivery float64 `json:"bridge_bytes_per_delivery"`
	// PeerSecond is for each of the trace's peers but the stand-ins, and leaves out traffic between bridges.
	PeerSecond struct {
		CPUUS           float64 `json:"cpu_us"`
		Deliveries      float64 `json:"deliveries"`
		Writes          float64 `json:"writes"`
		Segments        float64 `json:"segments"`
		Resent          float64 `json:"resent"`
		SignatureChecks float64 `json:"signature_checks"`
		BridgeDials     float64 `json:"bridge_dials"`
		PeerDials       float64 `json:"peer_dials"`
	} `json:"peer_second"`
	BridgeSecond BridgeSecond `json:"bridge_second"`
	BridgeCores  Level        `json:"bridge_cores"`
	// BridgeWritesPerS are from one bridge to the others.
	BridgeWritesPerS Level `json:"bridge_writes_per_s"`
	// A machine that carries both counts as both.
	BridgeHostsBusy Level `json:"bridge_hosts_busy"`
	PeerHostsBusy   Level `json:"peer_hosts_busy"`
}

// Level summarizes one figure over bridges or machines.
type Level struct {
	Mean float64 `json:"mean"`
	Max  float64 `json:"max"`
}

func levelOf(values []float64) (level Level) {
	for _, value := range values {
		level.Mean += value / float64(len(values))
		level.Max = max(level.Max, value)
	}
	return Level{rounded(level.Mean), rounded(level.Max)}
}

func rounded(value float64) float64 { return math.Round(1000*value) / 1000 }

func busyBetween(machine *record.Record, from, to int) float64 {
	before, after := machine.Totals[from], machine.Totals[to]
	return ratio(after.Busy-before.Busy, after.All-before.All)
}

// ratesBetween divides each machine's totals by its own time between two moments.
func ratesBetween(records []*record.Record, from, to int) (rates Rates) {
	peers, each := float64(max(records[0].Run.Peers-records[0].Run.StandIns, 1)), &rates.PeerSecond
	cores, writes := map[int]float64{}, map[int]float64{}
	var bridgeHosts, peerHosts []float64
	var bridgeUS, bridgeBytes float64
	for _, machine := range records {
		before, after := machine.Totals[from], machine.Totals[to]
		if after.AtUS <= before.AtUS {
			continue
		}
		perS := func(amount int64) float64 { return float64(amount) * 1e6 / float64(after.AtUS-before.AtUS) }
		each.CPUUS += perS(after.PeerCPUUS-before.PeerCPUUS) / peers
		each.Deliveries += perS(after.Deliveries-before.Deliveries) / peers
		each.Writes += perS(after.Writes-before.Writes) / peers
		each.Segments += perS(after.Segments-before.Segments) / peers
		each.Resent += perS(after.Resent-before.Resent) / peers
		each.SignatureChecks += perS(after.SignatureChecks-before.SignatureChecks) / peers
		each.BridgeDials += perS(after.BridgeDials-before.BridgeDials) / peers
		each.PeerDials += perS(after.PeerDials-before.PeerDials) / peers
		for bridge, used := range after.BridgeCPUUS {
			cores[bridge] = perS(used-before.BridgeCPUUS[bridge]) / 1e6
			bridgeUS += 1e6 * cores[bridge]
		}
		bridgeBytes += perS(after.BridgeBytes - before.BridgeBytes)
		for bridge, count := range after.BridgeWrites {
			writes[bridge] += perS(count - before.BridgeWrites[bridge])
		}
		if len(machine.Bridges) > 0 {
			bridgeHosts = append(bridgeHosts, busyBetween(machine, from, to))
		}
		if len(machine.Peers) > 0 {
			peerHosts = append(peerHosts, busyBetween(machine, from, to))
		}
	}
	if deliveries := each.Deliveries * peers; deliveries > 0 {
		rates.CPUUSPerDelivery = rounded((each.CPUUS*peers + bridgeUS) / deliveries)
		rates.BridgeCPUUSPerDelivery, rates.BridgeBytesPerDelivery = rounded(bridgeUS/deliveries), rounded(bridgeBytes/deliveries)
	}
	for _, figure := range []*float64{&each.CPUUS, &each.Deliveries, &each.Writes, &each.Segments, &each.Resent,
		&each.SignatureChecks, &each.BridgeDials, &each.PeerDials} {
		*figure = rounded(*figure)
	}
	rates.BridgeCores, rates.BridgeWritesPerS = levelOf(slices.Collect(maps.Values(cores))), levelOf(slices.Collect(maps.Values(writes)))
	rates.BridgeHostsBusy, rates.PeerHostsBusy = levelOf(bridgeHosts), levelOf(peerHosts)
	rates.BridgeSecond = bridgeSecondBetween(records, from, to)
	return rates
}

// Host is one machine's load, and the waits of its peers.
type Host struct {
	Machine int `json:"machine"`
	Cores   int `json:"cores"`
	Peers   int `json:"peers"`
	Bridges int `json:"bridges"`
	// Busy is the share of its cores in use while the clock ran, and PeakBusy in its fullest step.
	Busy     float64 `json:"busy"`
	CalmBusy float64 `json:"calm_busy"`
	PeakBusy float64 `json:"peak_busy"`
	// Stolen is the part of Busy that the hypervisor took, and Own the rest. Still is the share of the run in which the host stood still.
	Stolen     float64 `json:"stolen"`
	Own        float64 `json:"own"`
	Still      float64 `json:"still"`
	JoinMS     int64   `json:"join_ms"`
	Late       int64   `json:"late"`
	DeliveryMS Spread  `json:"delivery_ms"`
}

func newHost(machine *record.Record, figures record.Figures, late int64) Host {
	from, to := machine.Totals[record.ClockStarts], machine.Totals[record.ClockStops]
	stolen, all, still := to.Stolen-from.Stolen, to.All-from.All, int64(0)
	for _, step := range machine.Load.Still {
		still += step
	}
	return Host{Machine: machine.Machine, Cores: machine.Cores, Peers: len(machine.Peers), Bridges: len(machine.Bridges),
		Busy: busyBetween(machine, record.ClockStarts, record.ClockStops), CalmBusy: busyBetween(machine, record.ClockStarts, record.CalmEnds),
		PeakBusy: ratio(slices.Max(append([]int64{0}, machine.Load.Busy...)), 1000), JoinMS: machine.JoinMS,
		Stolen: ratio(stolen, all), Own: ratio(to.Busy-from.Busy-stolen, all), Still: ratio(still, 1000*int64(len(machine.Load.Still))),
		Late: late, DeliveryMS: spread(figures.BySize.Between(0, math.MaxInt64), usPerMS)}
}

func (r *Report) summarizeLoad(records []*record.Record) {
	r.Rates, r.Calm.Rates = ratesBetween(records, record.ClockStarts, record.ClockStops), ratesBetween(records, record.ClockStarts, record.CalmEnds)
	r.Idle = ratesBetween(records, record.IdleBegins, record.ClockStarts)
	var dials int64
	for _, machine := range records {
		dials += machine.Totals[record.IdleBegins].BridgeDials
	}
	r.JoinDialsPerPeer = ratio(dials, int64(r.Peers))
	slices.SortStableFunc(r.Hosts, func(a, b Host) int { return cmp.Compare(a.Machine, b.Machine) })
	r.WorstHost = slices.MaxFunc(r.Hosts, func(a, b Host) int {
		return cmp.Or(cmp.Compare(a.DeliveryMS.Max, b.DeliveryMS.Max), cmp.Compare(a.Busy, b.Busy))
	})
	for i := range r.Timeline {
		step := &r.Timeline[i]
		var bridgeHosts, peerHosts, cores []float64
		for _, machine := range records {
			if index := int(step.AtMS / r.StepMS); index >= 0 && index < len(machine.Load.Busy) {
				busy := ratio(machine.Load.Busy[index], 1000)
				if index < len(machine.Load.BridgeCores) {
					bridgeHosts, cores = append(bridgeHosts, busy), append(cores, ratio(machine.Load.BridgeCores[index], 1000))
				}
				if index < len(machine.Load.Handshakes) {
					step.Handshakes += machine.Load.Handshakes[index]
				}
				if len(machine.Peers) > 0 {
					peerHosts = append(peerHosts, busy)
				}
			}
		}
		step.BridgeHostsBusy, step.PeerHostsBusy, step.BridgeCores = levelOf(bridgeHosts), levelOf(peerHosts), levelOf(cores)
	}
}
