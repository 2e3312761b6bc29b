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
	// staying are the other holders with which the shard runs now, and which are meant to stay. There are none in a
	// shard that has stalled already, or when the operator is stopping all its bridges.
	staying []string
}

// canvass is what the other holders of a bridge's shards have just said of themselves.
type canvass struct {
	// answers has nil for one that did not answer, and silent whether that took all its time, so that it may still run.
	answers map[string]*Status
	silent  map[string]bool
}

func (c canvass) mayStay(name string) bool {
	return c.silent[name] || c.answers[name] != nil && !c.answers[name].Stopping
}

// judgeStop takes what each of the other holders says of itself, or nil for one that does not answer.
func judgeStop(own *Status, fellows map[string]*Status) (risks []stopRisk) {
	for _, seat := range own.Shards {
		var remaining, staying, lacks []string
		runs := whyAbsent(seat, own.Name, &Status{Shards: own.Shards}) == ""
		for _, name := range seat.Holders {
			if name == own.Name {
				continue
			}
			fellow := fellows[name]
			absence := whyAbsent(seat, name, fellow)
			if runs && absence == "" && !fellow.Stopping {
				staying = append(staying, name)
			}
			switch {
			case absence != "":
				lacks = append(lacks, absence)
			case fellow.Stopping && !own.Draining:
				// It only waits for its turn, and goes ahead unless this bridge has claimed that.
				lacks = append(lacks, name+" is stopping")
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
			shard:   seat.Shard,
			reason:  fmt.Sprintf("shard %d would not go on: %s", seat.Shard, strings.Join(lacks, ", and ")),
			staying: staying,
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
	if i < 0 || !holder.Shards[i].KeepsUp() {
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
