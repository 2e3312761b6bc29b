package phases

import (
	"slices"

	"github.com/shardline/shardline/test/lab/record"
)

// Use is what machines did for some time.
type Use struct {
	ForMS int64 `json:"for_ms"`
	// These are shares of all their cores' time, and add up to 1.
	Computing float64 `json:"computing"`
	Kernel    float64 `json:"kernel"`
	Others    float64 `json:"others"`
	Lab       float64 `json:"lab"`
	Stolen    float64 `json:"stolen"`
	IOWait    float64 `json:"io_wait"`
	Idle      float64 `json:"idle"`
	// Interrupts is part of Kernel and Others.
	Interrupts float64 `json:"interrupts"`
	// These are shares of the time that passed.
	CoreWait float64 `json:"core_wait"`
	DiskBusy float64 `json:"disk_busy"`
	Syncing  float64 `json:"syncing"`
	// SyncMS is the mean of one.
	SyncMS float64 `json:"sync_ms"`
	// These are for one machine and one second.
	PacketsOut float64 `json:"packets_out"`
	PacketsIn  float64 `json:"packets_in"`
	MBOut      float64 `json:"mb_out"`
	MBIn       float64 `json:"mb_in"`
	Resent     float64 `json:"resent"`
	Handshakes float64 `json:"handshakes"`
}

// Busy includes what was stolen.
func (u Use) Busy() float64 {
	return per(u.Computing+u.Kernel+u.Others+u.Lab+u.Stolen, 1)
}

// Spent is what machines had, and what they used together, for some time.
type Spent struct {
	ForMS int64 `json:"for_ms"`
	Cores int   `json:"cores"`
	// CheckUS is the median machine's time for a signature check.
	CheckUS int64 `json:"check_us"`
	// CoreSeconds leaves out stolen time. EvenS is the time that they would have taken if no core had been idle.
	CoreSeconds float64 `json:"core_seconds"`
	EvenS       float64 `json:"even_s"`
	Handshakes  int64   `json:"handshakes"`
	Writes      int64   `json:"writes_to_peers"`
	Syncs       int64   `json:"syncs"`
	PacketsOut  int64   `json:"packets_out"`
	MBOut       float64 `json:"mb_out"`
}

// between takes its share of a step that lies partly outside. Its CheckUS is the median.
func between(m Machine, from, until int64) (sum record.Vital) {
	at := m.Vitals.From
	var checks []int64
	for _, step := range m.Vitals.Steps {
		if inside := min(at+step.Took, until) - max(at, from); inside > 0 {
			sum.Add(step, float64(inside)/float64(step.Took))
			checks = append(checks, step.CheckUS)
		}
		at += step.Took
	}
	sum.CheckUS = median(checks)
	return sum
}

func median[N int64 | float64](values []N) N {
	if len(values) == 0 {
		return 0
	}
	return slices.Sorted(slices.Values(values))[rank(len(values), 0.5)]
}

func together(hosts []Machine, from, until int64) (sum record.Vital) {
	var checks []int64
	for _, m := range hosts {
		own := between(m, from, until)
		sum.Add(own, 1)
		checks = append(checks, own.CheckUS)
	}
	sum.CheckUS = median(checks)
	return sum
}

// ran returns the time of the lab's processes and of all else. The kernel samples the whole, so the first can exceed it.
func ran(v record.Vital) (ours, others int64) {
	ours = v.NodesUser + v.NodesKernel + v.Lab
	return ours, max(v.Busy()-v.Stolen-ours, 0)
}

func useOf(hosts []Machine, from, until int64) Use {
	v := together(hosts, from, until)
	ours, others := ran(v)
	all := ours + others + v.Stolen + v.IOWait + v.Idle
	return Use{ForMS: until - from, Computing: per(v.NodesUser, all), Kernel: per(v.NodesKernel, all), Others: per(others, all), Lab: per(v.Lab, all),
		Stolen: per(v.Stolen, all), IOWait: per(v.IOWait, all), Idle: per(v.Idle, all), Interrupts: per(v.Interrupts, all),
		CoreWait: per(v.CoreWait, v.Took), DiskBusy: per(v.DiskBusy, v.Took), Syncing: per(v.SyncMS, v.Took), SyncMS: per(v.SyncMS, v.Syncs),
		PacketsOut: per(1000*v.PacketsOut, v.Took), PacketsIn: per(1000*v.PacketsIn, v.Took), MBOut: per(v.KBOut, v.Took), MBIn: per(v.KBIn, v.Took),
		Resent: per(1000*v.Resent, v.Took), Handshakes: per(1000*v.Handshakes, v.Took)}
}

func spentBy(hosts []Machine, from, until int64) Spent {
	v := together(hosts, from, until)
	ours, others := ran(v)
	spent := Spent{ForMS: until - from, CheckUS: v.CheckUS, CoreSeconds: per(ours+others, 1000),
		EvenS:      per((until-from)*(ours+others), 1000*(ours+others+v.IOWait+v.Idle)),
		Handshakes: v.Handshakes, Writes: v.Writes, Syncs: v.Syncs, PacketsOut: v.PacketsOut, MBOut: per(v.KBOut, 1000)}
	for _, m := range hosts {
		spent.Cores += m.Cores
	}
	return spent
}
