package apply

import (
	"slices"
	"time"

	"github.com/shardline/shardline/internal/home/replica/savepb"
	"github.com/shardline/shardline/internal/proto/chain"
	"github.com/shardline/shardline/internal/proto/feature"
	"github.com/shardline/shardline/internal/proto/keyed"
)

// A state log forgets its old writes with or without retention. It counts time in ages, and one entry ends at most one age.
// So wrong clocks that leap ahead by years cost the send keys one age, which they have to spare.
const (
	ageLength = 5 * 24 * time.Hour
	agesKept  = int(keyed.KeyLife/ageLength) + 1
)

func stampsIn(d time.Duration) chain.Stamp {
	first, _ := chain.StampsIn(d.Milliseconds())
	return first
}

// ages are the stamps at which the past agesKept began, and the present one. A shard has fewer at first.
type ages []uint64

// at returns them as of an entry. It never writes to the slice, which earlier states share.
func (a ages) at(now chain.Stamp, level uint32) ages {
	if level < feature.State || now == 0 || len(a) > 0 && now < chain.Stamp(a[len(a)-1])+stampsIn(ageLength) {
		return a
	}
	return append(slices.Clone(a[max(len(a)-agesKept, 0):]), uint64(now))
}

// horizon moves through the oldest age as time does through the present one, so that trimming is spread out.
func (a ages) horizon(now, least chain.Stamp) chain.Stamp {
	if len(a) <= agesKept {
		return least
	}
	passed := uint64(now) - min(a[agesKept], uint64(now))
	return max(least, chain.Stamp(min(a[0]+passed, a[1])))
}

// RetainedFrom returns the stamp before which a cutoff wants the names and users of ended writes gone.
func RetainedFrom(cutoff chain.Stamp) chain.Stamp {
	return cutoff - min(stampsIn(keyed.KeyLife), cutoff)
}

// leastHorizon follows the cutoff only at the earlier levels, since that makes up a leap of the clocks after one retention.
// It never goes back, or seats that have trimmed would judge a repeat differently from those that have not.
func leastHorizon(level uint32, frozen, cutoff chain.Stamp) chain.Stamp {
	if level >= feature.HorizonByAges {
		return frozen
	}
	return RetainedFrom(cutoff)
}

// Horizon returns the stamp before which a shard's state logs need only the latest values, and have forgotten the send keys.
func Horizon(progress *savepb.Progress) chain.Stamp {
	least := leastHorizon(progress.Level, chain.Stamp(progress.LeastHorizon), chain.Stamp(progress.Cutoff))
	return ages(progress.Ages).horizon(chain.Stamp(progress.Stamp), least)
}
