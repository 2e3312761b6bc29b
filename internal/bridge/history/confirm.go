package history

import (
	"context"
	"slices"
	"sync/atomic"
	"time"

	"github.com/cespare/xxhash/v2"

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

// deletions has when the bridge last heard of one, for each hash of a channel.
type deletions [1024]atomic.Pointer[time.Time]

func (d *deletions) of(channel string) *atomic.Pointer[time.Time] {
	return &d[xxhash.Sum64String(channel)%uint64(len(d))]
}

// NoteRun has the reads in a channel ask its home again before their next page, if new records delete anything there.
func (s *Server) NoteRun(channel string, run chain.Run) {
	if len(run.Deleted()) > 0 {
		s.deletions.of(channel).Store(new(time.Now()))
	}
}

// word is a home's, on some views or, at a read's start, on all of them.
type word struct {
	askedAt, cameAt time.Time
	views           []View
}

func (a *answer) doubts(views []View) bool {
	return slices.ContainsFunc(views, func(view View) bool {
		last := a.located
		if slices.Contains(a.confirmed.views, view) {
			last = a.confirmed
		}
		deletedAt := a.deletions.of(view.Channel).Load()
		return time.Since(last.cameAt) >= viewTime || deletedAt != nil && !deletedAt.Before(last.askedAt)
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
	a.confirmed = word{askedAt: time.Now()}
	for i, span := range a.cache.home.Locate(ctx, queries) {
		if span.Problem == nil && asked[i] == (View{asked[i].Channel, span.Epoch, span.Via, span.Revision}) {
			a.confirmed.views = append(a.confirmed.views, asked[i])
		} else if i < len(views) {
			return wire.Problemf(wire.Code_CODE_UNAVAILABLE, "a message may have been deleted since the read began")
		}
	}
	a.confirmed.cameAt = time.Now()
	return nil
}
