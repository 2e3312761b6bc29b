package phases

import (
	"cmp"
	"fmt"
	"maps"
	"slices"

	"github.com/shardline/shardline/test/lab/record"
	"github.com/shardline/shardline/test/lab/trace"
)

// Machine is a record, with its deliveries as the checker has timed them.
type Machine struct {
	*record.Record
	Timed record.Figures
}

// run is all the machines that left a record.
type run struct {
	peerHosts, bridgeHosts []Machine
	hostOf                 map[int]Machine
	// figures are those of all machines together.
	figures record.Figures
}

// period is a phase's part of the trace.
type period struct {
	name string
	// key is the phase of its waits. It has the posts whose clocks start from postsFrom until postsUntil.
	key, from, postsFrom, postsUntil int64
	// hit has the bridges under a fault, or just out of one.
	hit map[int]bool
}

// Of takes the sum of the machines' figures, and the faults in order.
func Of(machines []Machine, figures record.Figures, faults []record.Fault) Table {
	r := &run{hostOf: map[int]Machine{}, figures: figures}
	for _, m := range machines {
		if m.Run.StartUnixMS == record.Never {
			// It was stopped before it knew the trace's clock.
			continue
		}
		if len(m.Peers) > 0 {
			r.peerHosts = append(r.peerHosts, m)
		}
		if len(m.Bridges) > 0 {
			r.bridgeHosts = append(r.bridgeHosts, m)
		}
		for _, bridge := range m.Bridges {
			r.hostOf[bridge.Bridge] = m
		}
	}
	table := r.whole()
	if len(r.peerHosts) > 0 {
		for _, p := range r.periods(faults) {
			table.Phases = append(table.Phases, r.phase(p))
		}
	}
	return table
}

func (r *run) whole() (table Table) {
	f := r.figures
	table.Requests = bySize(requestsOf(nil, "ack", f.Ack), f.BySize)
	for _, kind := range []struct {
		name string
		us   record.Histogram
	}{{"return outside a crowd", f.CatchUpByPhase[record.Lone]}, {"history", f.History}, {"watched head", f.Watch}, {"read marker", f.Marker}} {
		table.Requests = requestsOf(table.Requests, kind.name, kind.us)
	}
	table.Waits = waitsOf(nil, "return outside a crowd", true, inPhase(f.EntryWaits, record.Lone))
	return table
}

func bySize(list []Requests, classes record.Histograms) []Requests {
	for _, class := range slices.Sorted(maps.Keys(classes)) {
		list = requestsOf(list, deliveryIn(class), classes[class])
	}
	return list
}

func deliveryIn(class int64) string { return fmt.Sprintf("delivery, %d+ members", class) }

func (r *run) periods(faults []record.Fault) []period {
	first := slices.MinFunc(r.peerHosts, func(a, b Machine) int { return cmp.Compare(a.JoinBegan, b.JoinBegan) })
	all := []period{{name: "cold start", key: record.ColdStart, from: first.JoinBegan}, {name: "calm", postsUntil: record.Never}}
	down := map[int]bool{}
	for _, fault := range faults {
		if fault.At >= first.Run.DurationMS {
			break
		}
		last := &all[len(all)-1]
		if last.key != fault.At {
			last.postsUntil = max(fault.At-record.FaultMarginMS, last.postsFrom)
			all = append(all, period{name: nameOf(fault), key: fault.At, from: fault.At, postsFrom: last.postsUntil, postsUntil: record.Never})
			last = &all[len(all)-1]
		} else {
			last.name += ", " + nameOf(fault)
		}
		for _, bridge := range fault.Bridges {
			down[bridge] = true
		}
		last.hit = maps.Clone(down)
		switch trace.Op(fault.Op) {
		case trace.OpHeal:
			clear(down)
		case trace.OpStart, trace.OpResume, trace.OpSnapshot:
			maps.DeleteFunc(down, func(bridge int, _ bool) bool { return slices.Contains(fault.Bridges, bridge) })
		default:
		}
	}
	return all
}

func nameOf(fault record.Fault) string {
	if len(fault.Bridges) > 1 {
		return fmt.Sprintf("%s %d bridges", fault.Op, len(fault.Bridges))
	}
	return fault.String()
}

// steps returns the bounds of the timeline's steps that have the period's posts.
func (p period) steps(stepMS int64) (from, until int64) {
	return p.postsFrom / stepMS * stepMS, p.postsUntil / stepMS * stepMS
}

func (r *run) phase(p period) Phase {
	// A few peers return by chance in the instant of any fault.
	crowd := r.figures.CatchUpByPhase[p.key].Count() >= int64(len(r.peerHosts))
	phase := Phase{Name: p.name, FromMS: p.from, Entry: crowd || p.key == record.ColdStart}
	peers := r.peerFinishers(p, phase.Entry)
	var bridges []finisher
	if phase.Entry {
		bridges = r.bridgeFinishers(p)
	}
	most, last := r.ends(p, peers)
	for side, of := range map[*Side]struct {
		hosts     []Machine
		finishers []finisher
	}{&phase.Peers: {r.peerHosts, peers}, &phase.Bridges: {r.bridgeHosts, bridges}} {
		*side = Side{Finish: finishOf(of.finishers), Use: useOf(of.hosts, p.from, most), Spent: spentBy(of.hosts, p.from, last),
			Tail: r.tailOf(p, of.finishers, last)}
	}
	r.addRequests(&phase, p)
	return phase
}

// ends returns when nine in ten of the machines had finished, and when all had. The calm is taken whole.
func (r *run) ends(p period, finishers []finisher) (most, last int64) {
	if p.key == 0 || len(finishers) == 0 {
		end := min(p.postsUntil, r.peerHosts[0].Run.DurationMS)
		return end, end
	}
	var ends []int64
	for _, f := range finishers {
		ends = append(ends, max(f.endedAt, p.from+1))
	}
	slices.Sort(ends)
	return ends[rank(len(ends), mostShare)], ends[len(ends)-1]
}

func (r *run) addRequests(phase *Phase, p period) {
	f, work := r.figures, &phase.Work
	entries, splits := inPhase(f.EntryWaits, p.key), inPhase(f.DeliveryWaits, p.key)
	entered, split := sumOf(entries), sumOf(splits)
	work.Dials, work.MissedMB = entered.Dials, per(entered.Bytes, 1e6)
	if p.key == record.ColdStart {
		work.Entries, phase.Requests, phase.Waits = f.Start.Count(), requestsOf(nil, "start", f.Start), waitsOf(nil, "start", true, entries)
		return
	}
	deliveries := f.ByStep.Between(p.steps(f.StepMS))
	acks, afterID := r.acks(p)
	work.Entries, work.Posts, work.Deliveries = f.CatchUpByPhase[p.key].Count(), acks.Count(), deliveries.Count()
	work.DeliveredMB = per(per(split.Bytes, split.Count)*float64(work.Deliveries), 1e6)
	list := requestsOf(nil, "return", f.CatchUpByPhase[p.key])
	list = requestsOf(requestsOf(list, "ack", acks), "ack, from the ID on", afterID)
	list = requestsOf(list, "delivery", deliveries)
	phase.Waits = waitsOf(waitsOf(nil, "return", true, entries), "delivery", false, splits)
	if p.key == 0 {
		list = bySize(list, f.CalmBySize)
		for _, class := range slices.Sorted(maps.Keys(f.CalmBySize)) {
			some := slices.DeleteFunc(slices.Clone(splits), func(w record.Wait) bool { return w.Class != class })
			phase.Waits = waitsOf(phase.Waits, deliveryIn(class), false, some)
		}
	}
	phase.Requests = requestsOf(list, "history", f.HistoryByPhase[p.key])
}

// acks times the period's posts from the start of their clocks, and from the time in their IDs.
func (r *run) acks(p period) (whole, afterID record.Histogram) {
	for _, m := range r.peerHosts {
		for _, peer := range m.Peers {
			for _, post := range peer.Posts {
				if post.Outcome == record.Saved && post.Clock >= p.postsFrom && post.Clock < p.postsUntil && post.Clock <= post.Acked {
					whole.Add(1000*(post.Acked-post.Clock), 1)
					afterID.Add(1000*(post.Acked-post.Time), 1)
				}
			}
		}
	}
	return whole, afterID
}
