package group

import (
	"time"

	"github.com/shardline/shardline/internal/home/apply"
	"github.com/shardline/shardline/internal/home/store"
	"github.com/shardline/shardline/internal/proto/expiry"
)

// ExpiredScope says that a copy keeps no messages of some channels from before a time.
type ExpiredScope struct {
	expiry.Scope
	Before time.Time `json:"before"`
}

// ExpiredBefore has, for each copy in which messages have expired, the time before which it keeps none, and the later ones of single scopes.
func (h *Host) ExpiredBefore() (map[uint32]time.Time, map[uint32][]ExpiredScope) {
	times, scopes := map[uint32]time.Time{}, map[uint32][]ExpiredScope{}
	// A store that is closed has no copies to tell of either.
	_ = h.withOpenStore(func(s *store.Store) error {
		for shard := range uint32(len(h.netmap.Load().Shards)) {
			cutoff, err := s.CutoffOfCopy(shard)
			if err != nil {
				continue
			} else if cutoff.All >= apply.EarliestImport { // An earlier one only stands for what an import never had.
				times[shard] = cutoff.All.Time().UTC()
			}
			for scope, before := range cutoff.Own.Each() {
				if before > cutoff.All {
					scopes[shard] = append(scopes[shard], ExpiredScope{scope, before.Time().UTC()})
				}
			}
		}
		return nil
	})
	return times, scopes
}
