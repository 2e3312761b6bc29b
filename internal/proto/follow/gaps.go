package follow

import (
	"slices"

	"github.com/shardline/shardline/internal/proto/chain"
)

// Gaps has two stamps for each time between a home's terms, oldest first. The home has no record that is later than
// the first and no later than the second, so a head from such a time was lost in a rollback.
type Gaps []uint64

// End returns when the last one ended, or 0.
func (g Gaps) End() chain.Stamp {
	if len(g) == 0 {
		return 0
	}
	return chain.Stamp(g[len(g)-1])
}

// Hold reports whether a stamp lies inside one, so that the home's log never reached it. Only whole milliseconds
// count, since a seat that has lost a send key stamps an entry differently within its own.
func (g Gaps) Hold(stamp chain.Stamp) bool {
	for i := 1; i < len(g); i += 2 {
		if ms := stamp.UnixMilli(); chain.Stamp(g[i-1]).UnixMilli() < ms && ms < chain.Stamp(g[i]).UnixMilli() {
			return true
		}
	}
	return false
}

// Between reports whether a gap has ended between two heads, and whether the first lies in one.
func (g Gaps) Between(last, next chain.Stamp) (past, lost bool) {
	for i := len(g) - 1; i > 0 && chain.Stamp(g[i]) >= last; i -= 2 {
		if chain.Stamp(g[i]) < next {
			past, lost = true, lost || chain.Stamp(g[i-1]) < last
		}
	}
	return past, lost
}

// Include reports whether one of them has this end.
func (g Gaps) Include(end chain.Stamp) bool { return slices.Contains(g, uint64(end)) }

// Disown reports whether a head may be of another history, since the last gap had another end when it was told. Hosts
// whose clocks go back with their disks leave no gap at a lost head, but one before it that the head did not know of.
func (g Gaps) Disown(head, knownEnd chain.Stamp) bool {
	if head == 0 || knownEnd == 0 || len(g) == 0 || knownEnd == g.End() {
		return false
	}
	for i := 1; i < len(g); i += 2 {
		if end := chain.Stamp(g[i]); knownEnd < end && end < head {
			return true
		}
	}
	return !g.Include(knownEnd)
}

// Breaks are the places at which a home may have lost records: its gaps and, as in a span, the ends of its epochs.
type Breaks struct {
	Gaps Gaps
	Ends string
}
