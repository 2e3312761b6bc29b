package operate

import (
	"context"
	"slices"

	"github.com/shardline/shardline/internal/proto/netmap"
)

// Settle signs and publishes a map that records which shards the survey found whole, and who holds them, if that is
// news. Hosts that are rebuilt with that map then know that the epoch has begun, and a bridge that
// has lost a seat knows that its copy is spare.
func (n *Network) Settle(ctx context.Context, survey Survey, say func(string)) error {
	held := survey.InForce(n.Map)
	if survey.recordUncounted(held); len(survey.newlyWhole(held)) == 0 && slices.Equal(held.Shards, n.Map.Shards) {
		return nil
	}
	say("recording in the map that the shards' present seats hold their messages")
	return n.List(ctx, func(m *netmap.Map) error {
		survey.recordUncounted(m)
		return nil
	}, say)
}

// recordUncounted gives a draft the latest netmap.Shard.Uncounted that any seat reports.
func (s Survey) recordUncounted(m *netmap.Map) {
	for _, report := range s {
		for number := range m.Shards {
			if seat := report.Seat(uint32(number)); seat != nil && seat.Uncounted.Stamp > m.Shards[number].Uncounted.Stamp {
				m.Shards[number].Uncounted = seat.Uncounted
			}
		}
	}
}

// newlyWhole lists the shards whose three seats keep up and hold a log, which the map does not say yet.
func (s Survey) newlyWhole(m *netmap.Map) (shards []uint32) {
	for shard := range uint32(len(m.Shards)) {
		lacks := func(name string) bool {
			return s.Unready(m, name, shard) != "" || s.unbegun(m, name, shard)
		}
		if !m.Shards[shard].Settled() && !slices.ContainsFunc(m.Shards[shard].Seats[:], lacks) {
			shards = append(shards, shard)
		}
	}
	return shards
}

// seen records that shards were whole under a version, and then makes an edit.
func seen(shards []uint32, version uint64, edit Edit) Edit {
	return func(m *netmap.Map) error {
		for _, shard := range shards {
			m.Shards[shard].Seen = version
		}
		return edit(m)
	}
}
