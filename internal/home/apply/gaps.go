package apply

import (
	"cmp"
	"math"
	"slices"

	"github.com/shardline/shardline/internal/proto/chain"
	"github.com/shardline/shardline/internal/proto/expiry"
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
	Cutoff expiry.Cutoff
	// OnlyGap is set by an import, which fills all gaps but one from the start until this stamp.
	OnlyGap chain.Stamp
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
		if step.OnlyGap != 0 {
			g = Gaps{{Until: step.OnlyGap}}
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

// TermAt returns the tag of the term in which the shard reached a stamp. It is 0 if the gap before that term may have been dropped.
func (g Gaps) TermAt(stamp chain.Stamp) uint32 {
	for _, gap := range slices.Backward(g.sure()) {
		if gap.After < stamp {
			return chain.TermTag(gap.Until)
		}
	}
	return 0
}

// EndOfTerm returns the last stamp of the term with a tag, or the greatest one if it has not ended.
func (g Gaps) EndOfTerm(tag uint32) (end chain.Stamp, had bool) {
	end = unended
	for _, gap := range slices.Backward(g) {
		if gap.Until != unended && chain.TermTag(gap.Until) == tag {
			return end, true
		}
		end = gap.After
	}
	return 0, false
}

// TermsAcross returns the first stamps of the terms that have the stamps from after one through another, as far as TermAt knows them.
func (g Gaps) TermsAcross(after, through chain.Stamp) (starts []uint64) {
	for _, gap := range g.sure() {
		if gap.After <= after {
			starts = starts[:0]
		}
		if gap.After < through {
			starts = append(starts, uint64(gap.Until))
		}
	}
	return starts
}

// sure returns the latest, between which none is missing. That is so of twice as many, but a force takes some out.
func (g Gaps) sure() Gaps { return g[max(len(g)-maxGaps/4, 0):] }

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
