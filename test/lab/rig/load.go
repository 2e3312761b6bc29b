//go:build linux

package rig

import (
	"fmt"
	"slices"
)

// Sample is a host's totals at the start of a second, and the limits that it had until then.
type Sample struct {
	Limits     Limits  `json:"limits"`
	Out        Packets `json:"out"`
	In         Packets `json:"in"`
	ProcessorS float64 `json:"processor_s"`
}

// Load has a sample of every host for each second of the trace.
type Load [][]Sample

// used returns a host's mean use between two seconds, with the packets of its busier direction.
func (l Load) used(host, from, to int) Limits {
	first, last := l[from][host], l[to][host]
	return Limits{
		Packets: max(last.Out.Passed-first.Out.Passed, last.In.Passed-first.In.Passed) / (to - from),
		Cores:   (last.ProcessorS - first.ProcessorS) / float64(to-from),
	}
}

// describeCalm says what the hosts from first up to end used before the fault, and what they had.
func (l Load) describeCalm(first, end int) string {
	if len(l) <= faultAt {
		return "too short a run to tell"
	}
	var packets []int
	var cores []float64
	for host := first; host < end; host++ {
		used := l.used(host, calmFrom, faultAt)
		packets, cores = append(packets, used.Packets), append(cores, used.Cores)
	}
	had := l[faultAt][first].Limits
	return fmt.Sprintf("%d to %d%s packets a second, %.2f to %.2f%s cores",
		slices.Min(packets), slices.Max(packets), outOf(float64(had.Packets)), slices.Min(cores), slices.Max(cores), outOf(had.Cores))
}

func outOf(limit float64) string {
	if limit == 0 {
		return ""
	}
	return fmt.Sprintf(" of %g", limit)
}
