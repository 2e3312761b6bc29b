package peer

import (
	"context"
	"fmt"
	"time"

	"github.com/shardline/shardline/internal/peer/uplink"
	"github.com/shardline/shardline/internal/proto/wire"
)

// ListEntries hands take a shard's current entries, or what else start names, as a tail's records, until take fails. It gives up once it has
// had no answer for as long as patience.
func (p *Peer) ListEntries(ctx context.Context, shard uint32, filter *wire.EntryFilter, start *wire.Listing, patience time.Duration, take func([]byte) error) error {
	var answer *wire.Tailed
	// last is how far the shard was at the last answer.
	var last *wire.TailPlace
	for place, madeAt := start, p.Moment(); place != nil; place = answer.Listing {
		err := p.persist(ctx, patience, mayTail, func(wait *uplink.ReadWait, standby bool) (err error) {
			answer, err = p.askTail(ctx, madeAt, &wire.Tail{Shard: shard, After: last, State: filter, Listing: place, Bytes: wire.MaxTailBytes}, wait, standby)
			return err
		})
		if err != nil {
			return err
		}
		if answer.Undone || last != nil && answer.Next.Epoch != last.Epoch {
			return fmt.Errorf("%w: shard %d was restored during the read", ErrUnavailable, shard)
		}
		last = answer.Next
		if err := take(answer.Messages); err != nil {
			return err
		}
	}
	return nil
}
