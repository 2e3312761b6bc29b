package bridge

import (
	"fmt"
	"slices"
	"strings"
)

// stopRisk is a shard that would not go on without a bridge.
type stopRisk struct {
	shard  uint32
	reason string
	// worthWaiting is set if the shard runs now, with a holder that is meant to stay. It is not so for a shard that
	// has stalled already, or when the operator is stopping all its bridges.
	worthWaiting bool
}

// judgeStop takes what each of the other holders says of itself, or nil for one that does not answer.
func judgeStop(own *Status, fellows map[string]*Status) (risks []stopRisk) {
	for _, seat := range own.Shards {
		var remaining, lacks []string
		oneStays := false
		for _, name := range seat.Holders {
			if name == own.Name {
				continue
			}
			fellow := fellows[name]
			absence := whyAbsent(seat, name, fellow)
			oneStays = oneStays || absence == "" && !fellow.Stopping
			switch {
			case absence != "":
				lacks = append(lacks, absence)
			case fellow.DiskLow:
				lacks = append(lacks, name+" is short of disk")
			case !fellow.Admitting:
				lacks = append(lacks, name+" admits no peers yet")
			default:
				remaining = append(remaining, name)
			}
		}
		if anyLinked(remaining, fellows) {
			continue
		}
		if len(remaining) > 1 {
			lacks = append(lacks, strings.Join(remaining, " and ")+" do not reach each other")
		}
		risks = append(risks, stopRisk{
			shard:        seat.Shard,
			reason:       fmt.Sprintf("shard %d would not go on: %s", seat.Shard, strings.Join(lacks, ", and ")),
			worthWaiting: oneStays && whyAbsent(seat, own.Name, &Status{Shards: own.Shards}) == "",
		})
	}
	return risks
}

// whyAbsent says why a holder does not count towards a shard's quorum, or returns "".
func whyAbsent(own ShardStatus, name string, holder *Status) string {
	switch {
	case name == "" || name == own.Vacating:
		return "a seat is vacant"
	case holder == nil:
		return name + " does not answer"
	case holder.Draining:
		return name + " is stopping"
	}
	i := slices.IndexFunc(holder.Shards, func(seat ShardStatus) bool { return seat.Shard == own.Shard && seat.Epoch == own.Epoch })
	if i < 0 || !holder.Shards[i].keepsUp() {
		return name + " has not caught up"
	}
	return ""
}

func anyLinked(names []string, fellows map[string]*Status) bool {
	for i, one := range names {
		for _, other := range names[:i] {
			if !slices.Contains(fellows[one].Unlinked, other) && !slices.Contains(fellows[other].Unlinked, one) {
				return true
			}
		}
	}
	return false
}
