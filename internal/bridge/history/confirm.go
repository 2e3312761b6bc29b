package history

import (
	"context"
	"slices"
	"time"

	"github.com/shardline/shardline/internal/proto/wire"
)

const (
	// viewTime is how long a read sends pages on a home's word that nothing in their channel has been deleted since they were loaded.
	viewTime = 2 * time.Second
	// confirmAhead is how many of its next ranges a read asks about at the same time.
	confirmAhead = 16
)

// confirmations say when a read last had that word.
type confirmations struct {
	locatedAt, confirmedAt time.Time
	confirmed              []View
}

func (c *confirmations) doubts(views []View) bool {
	return time.Since(c.locatedAt) >= viewTime && slices.ContainsFunc(views, func(view View) bool {
		return time.Since(c.confirmedAt) >= viewTime || !slices.Contains(c.confirmed, view)
	})
}

// confirm asks the homes whether some views still hold. If one does not, the read ends, and the peer goes on from its cursor.
func (a *answer) confirm(ctx context.Context, views []View) *wire.Problem {
	asked := slices.Clone(views)
	for _, next := range a.ranges.left[:min(len(a.ranges.left), confirmAhead)] {
		if !slices.Contains(asked, next.View) {
			asked = append(asked, next.View)
		}
	}
	queries := make([]*wire.Query, len(asked))
	for i, view := range asked {
		queries[i] = &wire.Query{Channel: view.Channel, Limit: new(uint64(0)), Newest: true}
	}
	a.confirmed = nil
	for i, span := range a.cache.home.Locate(ctx, queries) {
		if span.Problem == nil && asked[i] == (View{asked[i].Channel, span.Epoch, span.Via, span.Revision}) {
			a.confirmed = append(a.confirmed, asked[i])
		} else if i < len(views) {
			return wire.Problemf(wire.Code_CODE_UNAVAILABLE, "a message may have been deleted since the read began")
		}
	}
	a.confirmedAt = time.Now()
	return nil
}
