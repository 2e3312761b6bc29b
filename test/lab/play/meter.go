package play

import (
	"context"
	"time"

	"github.com/shardline/shardline/test/lab/node"
	"github.com/shardline/shardline/test/lab/record"
)

const (
	// meterLeadMS is how long before the clock starts the first reading begins, so that reading
	// thousands of processes is over by then.
	meterLeadMS      = 250
	progressInterval = 10_000
)

// reading is the totals of every process at about one moment.
type reading struct {
	atUS    int64
	peers   []record.Usage
	bridges map[int]record.BridgeUsage
}

func (m *machine) readAt(ctx context.Context, ms int64) reading {
	_ = node.Sleep(ctx, m.stopwatch.Until(ms))
	r := reading{atUS: m.stopwatch.NowUS(), bridges: map[int]record.BridgeUsage{}}
	m.mu.Lock()
	for number, local := range m.bridges {
		r.bridges[number] = local.usage()
	}
	m.mu.Unlock()
	for _, process := range m.peers {
		r.peers = append(r.peers, process.usage())
	}
	return r
}

// meter measures what the nodes use while the clock runs, and shows progress meanwhile.
func (m *machine) meter(ctx context.Context) (peers record.PeerUsage, bridges []record.BridgeUsage) {
	var idle reading
	if m.Idle > 0 {
		idle = m.readAt(ctx, -meterLeadMS-m.Idle.Milliseconds())
	}
	first := m.readAt(ctx, -meterLeadMS)
	for at := max(m.stopwatch.Now(), 0)/progressInterval*progressInterval + progressInterval; at < m.plan.endMS && node.Sleep(ctx, m.stopwatch.Until(at)) == nil; at += progressInterval {
		m.say("%d%% played", 100*at/m.plan.endMS)
	}
	last := m.readAt(ctx, m.plan.endMS)
	for i, cast := range m.plan.casts[:len(m.peers)] {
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
	for number := range m.site.Bridges {
		if used, local := last.bridges[number]; local {
			before := first.bridges[number]
			used.CPUUS, used.WireBytes = max(used.CPUUS-before.CPUUS, 0), max(used.WireBytes-before.WireBytes, 0)
			bridges = append(bridges, used)
		}
	}
	return peers, bridges
}

func perSecond(amount int64, from, to reading) int64 {
	return amount * time.Second.Microseconds() / max(to.atUS-from.atUS, 1)
}
