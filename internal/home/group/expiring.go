package group

import (
	"context"
	"time"

	"github.com/shardline/shardline/internal/home/store"
	"github.com/shardline/shardline/internal/proto/chain"
	"github.com/shardline/shardline/internal/proto/expiry"
)

// countTime leaves a command's visit time for the rest.
const countTime = 2 * time.Second

// Expiring is how many messages a cutoff would take from one shard.
type Expiring struct {
	Messages uint64 `json:"messages"`
	// Whole is set unless the count had to stop short.
	Whole bool `json:"whole,omitempty"`
}

// CountExpiring counts for each shard that this bridge leads.
func (h *Host) CountExpiring(ctx context.Context, scope expiry.Scope, before chain.Stamp) map[uint32]Expiring {
	ctx, cancel := context.WithTimeout(ctx, countTime)
	defer cancel()
	counts := map[uint32]Expiring{}
	for _, s := range *h.seats.Load() {
		if status := s.status(); status.leads {
			var count Expiring
			count.Whole = s.read(status.Epoch, func() error {
				return s.inView(status.Epoch, func(view *store.View) (err error) {
					count.Messages, err = view.CountExpiring(ctx, scope, before)
					return err
				})
			}) == nil
			counts[s.shard] = count
		}
	}
	return counts
}
