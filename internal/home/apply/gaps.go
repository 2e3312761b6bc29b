package apply

import (
	"cmp"
	"math"
	"slices"

	"github.com/shardline/shardline/internal/proto/chain"
	"github.com/shardline/shardline/internal/proto/follow"
)

// maxGaps bounds Gaps. The newer half always stays, and of the older the longest do, since an
// election on a busy shard leaves a short gap.
const maxGaps = 256

const unended = chain.Stamp(math.MaxUint64)

// Step is what one entry did to group time.
type Step struct {
	From, To   chain.Stamp
	BeginsTerm bool
	// Saves is whether it stamped messages, which follow To even if the leader's clock was behind From.
	Saves bool
	// Cutoff is retention's, once the entry has been applied.
	Cutoff chain.Stamp
}

// Gap is the time from the last stamp before a change of term to the first after it. The shard has
// no message that was stamped later than After and no later than Until.
type Gap struct{ After, Until chain.Stamp }

// Gaps are a shard's gaps, oldest first. Hosts that come back from snapshots begin a term, so all
// that they lost was stamped in one, unless their clocks went back too.
type Gaps []Gap

// With returns the gaps after some steps, and leaves g as it is.
func (g Gaps) With(steps []Step) Gaps {
	for _, step := range steps {
		if step.BeginsTerm && !g.Open() {
			g = append(g.withRoom(), Gap{step.From, unended})
		}
		if (step.To > step.From || step.Saves) && g.Open() {
			g = slices.Clone(g)
			g[len(g)-1].Until = step.To
		}
	}
	return g
}

// Open reports whether the present term has yet to stamp anything.
func (g Gaps) Open() bool { return len(g) > 0 && g[len(g)-1].Until == unended }

// Ended returns those that have an end and a length, as a home tells them to others.
func (g Gaps) Ended() (ended follow.Gaps) {
	for _, gap := range g {
		if gap.After < gap.Until && gap.Until != unended {
			ended = append(ended, uint64(gap.After), uint64(gap.Until))
		}
	}
	return ended
}

// FirstMissing returns the first of some told gaps that begins between two stamps, and that this history, which runs through
// both, cannot have had. It returns zeros if there is none. Only whole milliseconds count, as in follow.Gaps.Hold.
func (g Gaps) FirstMissing(told follow.Gaps, from, end chain.Stamp) (after, until chain.Stamp) {
	// It has all of its own gaps only from here on.
	whole := unended
	if len(g) > 0 {
		whole = max(from, g[max(len(g)-maxGaps/2, 0)].After)
	}
	for i := 1; i < len(told); i += 2 {
		after, until = chain.Stamp(told[i-1]), chain.Stamp(told[i])
		same := func(gap Gap) bool {
			return gap.After.UnixMilli() == after.UnixMilli() && (gap.Until == unended || gap.Until.UnixMilli() == until.UnixMilli())
		}
		if told[i-1:i+1].Hold(end) || after >= whole && after < until && after.UnixMilli() < end.UnixMilli() && !slices.ContainsFunc(g, same) {
			return after, until
		}
	}
	return 0, 0
}

func (g Gaps) withRoom() Gaps {
	if len(g) < maxGaps {
		return slices.Clip(g)
	}
	shortest := slices.MinFunc(g[:maxGaps/2], func(a, b Gap) int { return cmp.Compare(a.Until-a.After, b.Until-b.After) })
	return slices.DeleteFunc(slices.Clone(g), func(gap Gap) bool { return gap == shortest })
}

// Cover reports whether one gap holds every stamp from first to last.
func (g Gaps) Cover(first, last chain.Stamp) bool {
	return slices.ContainsFunc(g, func(gap Gap) bool { return gap.After < first && last <= gap.Until })
}

// Touch reports whether a gap holds any of them.
func (g Gaps) Touch(first, last chain.Stamp) bool { return g.Cover(last, first) }

// SurelyCommitted moves a guess at the committed time back past each gap that it may lie in.
func (g Gaps) SurelyCommitted(guess chain.Stamp) chain.Stamp {
	reach, _ := chain.StampsIn(follow.CommitReach.Milliseconds())
	for _, gap := range slices.Backward(g) {
		if guess <= gap.Until {
			guess = min(guess, gap.After-min(reach, gap.After))
		}
	}
	return guess
}
