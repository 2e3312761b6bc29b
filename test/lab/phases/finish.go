package phases

import (
	"cmp"
	"maps"
	"slices"

	"github.com/shardline/shardline/internal/proto/netmap"
	"github.com/shardline/shardline/test/lab/record"
)

const mostShare = 0.9

// finisher is one machine's part in a phase.
type finisher struct {
	Machine
	// took is its figure, and endedAt when that was reached.
	took, endedAt int64
	// work is its peers that entered, or else its deliveries.
	work, bytes int64
	// bridges are those on which its slowest request depended, and stage is where its slowest requests waited most.
	bridges []int
	stage   string
}

func inOrder(finishers []finisher) []finisher {
	slices.SortFunc(finishers, func(a, b finisher) int {
		return cmp.Or(cmp.Compare(a.took, b.took), cmp.Compare(a.Record.Machine, b.Record.Machine))
	})
	return finishers
}

func finishOf(sorted []finisher) Finish {
	if len(sorted) == 0 {
		return Finish{}
	}
	at := func(share float64) int64 { return sorted[rank(len(sorted), share)].took }
	return Finish{len(sorted), at(0.5), at(mostShare), at(1)}
}

// peerFinishers leaves out the machines that had no part in the phase.
func (r *run) peerFinishers(p period, entry bool) (all []finisher) {
	finish := slowestDelivery
	if entry {
		finish = lastEntry
	}
	for _, m := range r.peerHosts {
		if f := finish(m, p); f.work > 0 {
			all = append(all, f)
		}
	}
	return inOrder(all)
}

func lastEntry(m Machine, p period) finisher {
	waits, returns := inPhase(m.Timed.EntryWaits, p.key), m.Timed.CatchUpByPhase[p.key]
	f := finisher{Machine: m, took: returns.Max / 1000, work: returns.Count(), bytes: sumOf(waits).Bytes, stage: longestStage(waits, true)}
	if p.key == record.ColdStart {
		f.took, f.work = m.JoinBegan+m.JoinMS-p.from, int64(len(m.Peers))
	}
	f.endedAt = p.from + f.took
	var longest int64
	for _, door := range m.Timed.Doors {
		if door.Phase == p.key && door.Slowest >= longest {
			longest, f.bridges = door.Slowest, []int{door.Bridge}
		}
	}
	return f
}

func slowestDelivery(m Machine, p period) finisher {
	waits, step := inPhase(m.Timed.DeliveryWaits, p.key), m.Timed.StepMS
	f := finisher{Machine: m, stage: longestStage(waits, false)}
	from, until := p.steps(step)
	for _, at := range slices.Sorted(maps.Keys(m.Timed.ByStep)) {
		if times := m.Timed.ByStep[at]; at >= from && at < until {
			if f.work += times.Count(); times.Max/1000 >= f.took {
				f.took, f.endedAt = times.Max/1000, at+step+times.Max/1000
			}
		}
	}
	split := sumOf(waits)
	f.bytes = f.work * split.Bytes / max(split.Count, 1)
	traces := slices.DeleteFunc(slices.Concat(slices.Collect(maps.Values(m.Timed.Slowest))...),
		func(t record.Trace) bool { return t.Clock < from || t.Clock >= until })
	if len(traces) > 0 {
		f.bridges = seatsFor(m, slices.MinFunc(traces, record.SlowerFirst))
	}
	return f
}

// seatsFor returns the bridges of a delivery's home, and of its reader's shard.
func seatsFor(m Machine, delivery record.Trace) []int {
	homes := netmap.Map{Shards: make([]netmap.Shard, len(m.Seats))}
	reader := slices.IndexFunc(m.Peers, func(peer record.Peer) bool { return peer.Peer == delivery.Peer })
	if reader < 0 || m.Peers[reader].Shard >= len(m.Seats) {
		return nil
	}
	return slices.Compact(slices.Sorted(slices.Values(slices.Concat(m.Seats[homes.Home(delivery.Channel)], m.Seats[m.Peers[reader].Shard]))))
}

// bridgeFinishers has a bridges' host finish with the last peer that it welcomed.
func (r *run) bridgeFinishers(p period) (all []finisher) {
	for _, m := range r.bridgeHosts {
		f := finisher{Machine: m}
		for _, door := range r.figures.Doors {
			if door.Phase == p.key && r.hostOf[door.Bridge].Record == m.Record {
				f.took, f.work, f.bridges = max(f.took, door.Slowest), f.work+door.Peers, append(f.bridges, door.Bridge)
			}
		}
		if f.work > 0 {
			all = append(all, f)
		}
	}
	return inOrder(all)
}
