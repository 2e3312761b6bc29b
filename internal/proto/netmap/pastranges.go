package netmap

import (
	"crypto/sha256"
	"encoding/json"
	"fmt"
	"net/netip"
	"slices"
)

// pastRangesKind has some of the dial ranges that a map has listed. The fact on the dial ranges is replaced whole, so it cannot
// show what was dropped. These facts are named by their content, so that none replaces another.
const pastRangesKind = "past_ranges"

// DroppedRanges returns the dial ranges that the map once listed, and lists no longer.
func (m *Map) DroppedRanges() []netip.Prefix {
	return slices.DeleteFunc(m.facts().pastRanges(), func(past netip.Prefix) bool { return slices.Contains(m.DialRanges, past) })
}

func (all facts) pastRanges() (past []netip.Prefix) {
	for _, f := range all {
		var some []netip.Prefix
		if kindOf(f.subject) == pastRangesKind && json.Unmarshal([]byte(f.value), &some) == nil {
			past = append(past, some...)
		}
	}
	return past
}

// notePastRanges records the new list as well as the old, since a change that crosses this one drops it without having seen it.
func (s statements) notePastRanges(held facts, was, is []netip.Prefix) {
	noted := held.pastRanges()
	fresh := slices.DeleteFunc(slices.Concat(was, is), func(one netip.Prefix) bool { return slices.Contains(noted, one) })
	slices.SortFunc(fresh, netip.Prefix.Compare)
	if fresh = slices.Compact(fresh); len(fresh) > 0 {
		sum := sha256.Sum256(encode(fresh))
		s.put(subjectOf(pastRangesKind, fmt.Sprintf("%x", sum[:8])), 0, fresh)
	}
}
