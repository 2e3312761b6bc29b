package operate

import (
	"fmt"
	"slices"

	"github.com/shardline/shardline/internal/bridge"
)

// LostValues lists the seats that lack current values of their shard's state.
func (s Survey) LostValues() []string {
	return s.eachClearedSeat(func(name string, seat bridge.ShardStatus) string {
		switch values := seat.Values; {
		case values.Lost > 0 && s.allLend(seat):
			return fmt.Sprintf("%s has lost %d values of shard %d, one of them in channel %q, and no bridge that answers has them: restore a backup "+
				"on one of the shard's bridges, write those entries again, or clear them with `shardline erase --lost-values`", name, values.Lost, seat.Shard, values.FirstIn)
		case values.Trimmed:
			return fmt.Sprintf("%s has yet to save values of shard %d again that some copy has lost", name, seat.Shard)
		}
		return ""
	})
}

// valuesAwaitingUpgrade is no fault, since the upgrade that mends them goes on only while the check passes.
func (s Survey) valuesAwaitingUpgrade() []string {
	return s.eachClearedSeat(func(name string, seat bridge.ShardStatus) string {
		if seat.Values.Lost == 0 || s.allLend(seat) {
			return ""
		}
		return fmt.Sprintf("%s lacks %d values of shard %d, and can borrow them once that shard's other bridges are upgraded: until then, move no seat and replace no disk",
			name, seat.Values.Lost, seat.Shard)
	})
}

func (s Survey) allLend(seat bridge.ShardStatus) bool {
	return !slices.ContainsFunc(s, func(r Report) bool {
		return r.Status != nil && !r.Status.LendsValues && slices.Contains(seat.Holders[:], r.Name)
	})
}

// UncheckedValues lists the seats that have yet to look for such values.
func (s Survey) UncheckedValues() []string {
	return s.eachClearedSeat(func(name string, seat bridge.ShardStatus) string {
		if !seat.Values.Unchecked {
			return ""
		}
		return fmt.Sprintf("%s has yet to check the values of shard %d, so repeat this with a longer --wait", name, seat.Shard)
	})
}

func (s Survey) eachClearedSeat(describe func(name string, seat bridge.ShardStatus) string) (sentences []string) {
	for _, report := range s {
		if report.Status == nil {
			continue
		}
		for _, seat := range report.Status.Shards {
			if sentence := describe(report.Name, seat); seat.Cleared && sentence != "" {
				sentences = append(sentences, sentence)
			}
		}
	}
	return sentences
}
