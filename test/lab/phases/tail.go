package phases

import (
	"cmp"
	"slices"
)

// A machine is slower than the median one if so much more of its time is stolen or goes to other programs, or if a
// signature check takes so many times as long. It has more work by so many times, and a bridge's host is full at that share.
const (
	moreLost, slowerCheck = 0.1, 1.3
	moreWork              = 1.25
	fullShare             = 0.9
)

// listedLast is how many of the last machines are described one by one.
const listedLast = 3

// Cause is why a machine was among the last.
type Cause string

// The causes. Waiting is given only if no other is found.
const (
	Slower     Cause = "a slower machine"
	MoreWork   Cause = "more work"
	Faulted    Cause = "a fault hit its bridge"
	FullBridge Cause = "its bridge's host was full"
	Waiting    Cause = "waiting for others"
)

// Tail describes the machines that finished after the 90% point, or else the last one.
type Tail struct {
	// Typical has the median of each figure over all machines, and Late over those of the tail.
	Typical Runner `json:"typical"`
	Late    Runner `json:"late"`
	// Causes counts the tail's Machines. One can count under several.
	Machines int           `json:"machines"`
	Causes   map[Cause]int `json:"causes"`
	Last     []Straggler   `json:"last"`
}

// Runner is a machine from the start of a phase until all had finished.
type Runner struct {
	TookMS   int64   `json:"took_ms"`
	Busy     float64 `json:"busy"`
	Stolen   float64 `json:"stolen"`
	Others   float64 `json:"others"`
	CoreWait float64 `json:"core_wait"`
	CheckUS  int64   `json:"check_us"`
	// Work is its peers that entered, or else its deliveries, and MB their payload.
	Work int64   `json:"work"`
	MB   float64 `json:"mb"`
}

// Straggler is one of the last.
type Straggler struct {
	Machine int `json:"machine"`
	Runner
	// Stage is where its slowest requests waited most.
	Stage   string   `json:"stage,omitempty"`
	Bridges []Bridge `json:"bridges,omitempty"`
	Causes  []Cause  `json:"causes"`
}

// Bridge is one on which a straggler depended, with the load of its host. Those that explain most come first.
type Bridge struct {
	Bridge int     `json:"bridge"`
	Hit    bool    `json:"hit"`
	Busy   float64 `json:"busy"`
	Stolen float64 `json:"stolen"`
}

func (r *run) tailOf(p period, sorted []finisher, until int64) Tail {
	if len(sorted) == 0 {
		return Tail{}
	}
	var all []Runner
	for _, f := range sorted {
		use := useOf([]Machine{f.Machine}, p.from, until)
		all = append(all, Runner{f.took, use.Busy(), use.Stolen, use.Others, use.CoreWait, between(f.Machine, p.from, until).CheckUS, f.work, per(f.bytes, 1e6)})
	}
	first := min(rank(len(all), mostShare)+1, len(all)-1)
	tail := Tail{Typical: medianOf(all), Late: medianOf(all[first:]), Machines: len(all) - first, Causes: map[Cause]int{}}
	for i := len(all) - 1; i >= first; i-- {
		f := sorted[i]
		last := Straggler{Machine: f.Record.Machine, Runner: all[i], Stage: f.stage, Bridges: r.describe(p, f.bridges, p.from, min(until, max(f.endedAt, p.from+f.took)))}
		last.Causes = last.causes(tail.Typical)
		for _, cause := range last.Causes {
			tail.Causes[cause]++
		}
		if len(tail.Last) < listedLast {
			tail.Last = append(tail.Last, last)
		}
	}
	return tail
}

func (r *run) describe(p period, numbers []int, from, until int64) (bridges []Bridge) {
	var hit []Bridge
	for _, number := range numbers {
		bridge := Bridge{Bridge: number, Hit: p.hit[number]}
		if host, known := r.hostOf[number]; known {
			use := useOf([]Machine{host}, from, until)
			bridge.Busy, bridge.Stolen = use.Busy(), use.Stolen
		}
		if bridge.Hit {
			hit = append(hit, bridge)
		} else {
			bridges = append(bridges, bridge)
		}
	}
	slices.SortStableFunc(bridges, func(a, b Bridge) int { return cmp.Compare(b.Busy, a.Busy) })
	return append(hit, bridges...)
}

func (s Straggler) causes(typical Runner) (causes []Cause) {
	add := func(cause Cause, applies bool) {
		if applies {
			causes = append(causes, cause)
		}
	}
	add(Slower, s.Stolen+s.Others > typical.Stolen+typical.Others+moreLost || float64(s.CheckUS) > slowerCheck*float64(typical.CheckUS))
	add(MoreWork, float64(s.Work) > moreWork*float64(typical.Work) || s.MB > moreWork*typical.MB)
	add(Faulted, slices.ContainsFunc(s.Bridges, func(b Bridge) bool { return b.Hit }))
	add(FullBridge, slices.ContainsFunc(s.Bridges, func(b Bridge) bool { return b.Busy > fullShare }))
	add(Waiting, len(causes) == 0)
	return causes
}

func medianOf(runners []Runner) Runner {
	return Runner{
		medianBy(runners, func(r Runner) int64 { return r.TookMS }), medianBy(runners, func(r Runner) float64 { return r.Busy }),
		medianBy(runners, func(r Runner) float64 { return r.Stolen }), medianBy(runners, func(r Runner) float64 { return r.Others }),
		medianBy(runners, func(r Runner) float64 { return r.CoreWait }), medianBy(runners, func(r Runner) int64 { return r.CheckUS }),
		medianBy(runners, func(r Runner) int64 { return r.Work }), medianBy(runners, func(r Runner) float64 { return r.MB }),
	}
}

func medianBy[N int64 | float64](runners []Runner, figure func(Runner) N) N {
	var values []N
	for _, r := range runners {
		values = append(values, figure(r))
	}
	return median(values)
}
