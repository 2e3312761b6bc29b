//go:build linux

package play

import (
	"context"
	"maps"
	"sync/atomic"
	"time"

	"github.com/shardline/shardline/test/lab/node"
	"github.com/shardline/shardline/test/lab/record"
)

const (
	// meterLeadMS is how long before the clock starts the first reading begins, so that reading
	// thousands of processes is over by then.
	meterLeadMS = 250
	// readingInterval is how often sockets are read, and progress is shown.
	readingInterval = 10_000
)

// reading is the totals of every process at about one moment.
type reading struct {
	record.Totals
	peers   []record.Usage
	bridges map[int]record.BridgeUsage
}

// moments returns when the totals are taken.
func (m *machine) moments() [record.Moments]int64 {
	return [...]int64{
		record.IdleBegins: -meterLeadMS - m.Idle.Milliseconds(), record.ClockStarts: -meterLeadMS,
		record.CalmEnds: m.record.Run.CalmMS, record.ClockStops: m.plan.endMS,
	}
}

func (m *machine) read(traffic *trafficMeter) reading {
	r := reading{bridges: map[int]record.BridgeUsage{}}
	r.AtUS, r.Ticks, r.BridgeCPUUS = m.stopwatch.NowUS(), machineTicks(), map[int]int64{}
	r.BridgeCounters = map[int]record.Counters{}
	processes := map[int]*child{}
	m.mu.Lock()
	for number, local := range m.bridges {
		r.bridges[number], processes[number] = local.usage(), local.child
		r.BridgeCPUUS[number], r.BridgeCounters[number] = r.bridges[number].CPUUS, r.bridges[number].Counters
	}
	m.mu.Unlock()
	for i, process := range m.peers {
		r.peers = append(r.peers, process.usage())
		if !process.standIns {
			r.PeerCPUUS += r.peers[i].CPUUS
		}
	}
	traffic.read(m.peers, processes)
	r.Traffic, r.BridgeBytes, r.BridgeWrites = traffic.peerFacing, traffic.bridgeBytes, maps.Clone(traffic.bridgeWrites)
	r.BridgeTraffic = maps.Clone(traffic.bridgeSent)
	return r
}

// meter records what the nodes use while the clock runs, and shows progress meanwhile.
func (m *machine) meter(ctx context.Context) {
	traffic := &trafficMeter{site: m.site, bridgeWrites: map[int]int64{}, bridgeSent: map[int]record.Traffic{}}
	var readings [record.Moments]reading
	moments, next := m.moments(), max(m.stopwatch.Now(), 0)/readingInterval*readingInterval+readingInterval
	for moment, at := range moments {
		if moment > 0 && at == moments[moment-1] {
			readings[moment] = readings[moment-1]
		} else {
			for ; next < at && node.Sleep(ctx, m.stopwatch.Until(next)) == nil; next += readingInterval {
				m.say("%d%% played", 100*next/m.plan.endMS)
				m.read(traffic)
			}
			_ = node.Sleep(ctx, m.stopwatch.Until(at))
			readings[moment] = m.read(traffic)
		}
		m.record.Totals[moment] = readings[moment].Totals
	}
	first, last := readings[record.ClockStarts], readings[record.ClockStops]
	m.record.Usage = m.peerUsage(readings[record.IdleBegins], first, last)
	for number := range m.site.Servers() {
		if used, local := last.bridges[number]; local {
			before := first.bridges[number]
			used.CPUUS, used.WireBytes = max(used.CPUUS-before.CPUUS, 0), max(used.WireBytes-before.WireBytes, 0)
			m.record.Bridges = append(m.record.Bridges, used)
		}
	}
}

func (m *machine) peerUsage(idle, first, last reading) (peers record.PeerUsage) {
	for i, cast := range m.plan.casts[:len(m.peers)] {
		if m.peers[i].standIns {
			continue
		}
		count, before, after := int64(len(cast)), first.peers[i], last.peers[i]
		cpu, wire := max(after.CPUUS-before.CPUUS, 0), max(after.WireBytes-before.WireBytes, 0)
		peers.CPUUS += cpu
		peers.WireBytes += wire
		peers.PrivateTotal += after.PrivateBytes
		peers.OpenFiles += after.OpenFiles
		peers.MostOpenFiles = max(peers.MostOpenFiles, after.OpenFiles)
		peers.CPUUSPerS.Add(perSecond(cpu, first, last)/count, count)
		peers.WireBytesPerS.Add(perSecond(wire, first, last)/count, count)
		peers.ResidentBytes.Add(after.ResidentBytes/count, count)
		peers.PrivateBytes.Add(after.PrivateBytes/count, count)
		if m.Idle > 0 {
			peers.IdleCPUUSPerS.Add(perSecond(before.CPUUS-idle.peers[i].CPUUS, idle, first)/count, count)
		}
	}
	return peers
}

func perSecond(amount int64, from, to reading) int64 {
	return amount * time.Second.Microseconds() / max(to.AtUS-from.AtUS, 1)
}

// watchLoad records the load of the machine and of its busiest bridge in each step.
func (m *machine) watchLoad(ctx context.Context) {
	step, load := m.record.Figures.StepMS, &m.record.Load
	var ticks record.Ticks
	var handshakes int64
	used := map[int]int64{}
	var stillMS atomic.Int64
	ctx, stop := context.WithCancel(ctx)
	defer stop()
	go watchStillness(ctx, &stillMS)
	for at := int64(0); at <= m.plan.endMS && node.Sleep(ctx, m.stopwatch.Until(at)) == nil; at += step {
		before, earlierHandshakes, busiest := ticks, handshakes, int64(0)
		ticks, handshakes = machineTicks(), 0
		m.mu.Lock()
		for number, local := range m.bridges {
			now := local.past.CPUUS + local.child.cpuUS()
			busiest, used[number] = max(busiest, now-used[number]), now
			handshakes += local.handshakes()
		}
		m.mu.Unlock()
		still := stillMS.Swap(0)
		if at == 0 {
			continue
		}
		load.Still = append(load.Still, 1000*still/step)
		if load.Busy = append(load.Busy, 1000*(ticks.Busy-before.Busy)/max(ticks.All-before.All, 1)); len(used) > 0 {
			load.BridgeCores = append(load.BridgeCores, busiest/step)
			load.Handshakes = append(load.Handshakes, handshakes-earlierHandshakes)
		}
	}
}
