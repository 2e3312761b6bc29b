package history

import (
	"context"
	"slices"
	"time"

	"github.com/shardline/shardline/internal/proto/chain"
	"github.com/shardline/shardline/internal/proto/wire"
)

const (
	// viewTime is how long a read sends pages on a home's word that nothing in their channel has been deleted since they were loaded.
	// That is for deletions of which the bridge does not hear, as it neither follows the channel nor is its seat.
	viewTime = 2 * time.Second
	// confirmAhead is how many of its next ranges a read asks about at the same time.
	confirmAhead = 16
)

// word is a home's, on some views or, at a read's start, on all of them.
type word struct {
	cameAt time.Time
	views  []View
}

func (a *answer) doubts(views []View) bool {
	return slices.ContainsFunc(views, func(view View) bool {
		last := a.located
		if slices.Contains(a.confirmed.views, view) {
			last = a.confirmed
		}
		return time.Since(last.cameAt) >= viewTime
	})
}

// confirm asks the homes whether the views of some pages still hold. If one does not, the read ends, and the peer goes on
// from its cursor. A channel's first pages are brought up to date instead, or steady deletions could end every attempt.
func (a *answer) confirm(ctx context.Context, views []View, pages []*gathered) *wire.Problem {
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
	spans := a.cache.home.Locate(ctx, queries)
	a.confirmed = word{cameAt: time.Now()}
	for i, span := range spans {
		was, now := asked[i], View{asked[i].Channel, span.Epoch, span.Via, span.Revision}
		switch {
		case span.Problem == nil && now == was:
			a.confirmed.views = append(a.confirmed.views, was)
		case i >= len(views):
		case span.Problem != nil || now.Epoch != was.Epoch || now.Via != was.Via || a.begun[was.Channel]:
			return wire.Problemf(wire.Code_CODE_UNAVAILABLE, "a message may have been deleted since the read began")
		default:
			if problem := a.refresh(ctx, pages, was, now); problem != nil {
				return problem
			}
		}
	}
	return nil
}

// refresh erases in the pages of one view what a later view has erased.
func (a *answer) refresh(ctx context.Context, pages []*gathered, was, now View) *wire.Problem {
	for _, page := range pages {
		var erased []chain.ID
		for after := page.run.After(); page.View == was && after < page.run.Through(); {
			fresh, problem := a.cache.get(ctx, piece{View: now, after: after, through: page.run.Through()})
			if problem != nil {
				return problem
			}
			for ; after < fresh.Through(); after++ {
				if record := fresh.Record(after + 1); record.Erased() {
					erased = append(erased, record.ID())
				}
			}
		}
		page.erase(erased)
	}
	return nil
}
