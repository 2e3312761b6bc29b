package group

import (
	"time"

	"github.com/shardline/shardline/internal/home/store"
)

// ExpiredBefore has, for each copy in which messages have expired, the time before which it keeps none.
func (h *Host) ExpiredBefore() map[uint32]time.Time {
	times := map[uint32]time.Time{}
	// A store that is closed has no copies to tell of either.
	_ = h.withOpenStore(func(s *store.Store) error {
		for shard := range uint32(len(h.netmap.Load().Shards)) {
			if cutoff, err := s.CutoffOfCopy(shard); err == nil && cutoff > 0 {
				times[shard] = cutoff.Time().UTC()
			}
		}
		return nil
	})
	return times
}
