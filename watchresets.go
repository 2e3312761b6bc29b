package shardline

import (
	"context"
	"fmt"
	"slices"
	"time"

	"github.com/shardline/shardline/internal/peer"
	"github.com/shardline/shardline/internal/peer/reading"
	"github.com/shardline/shardline/internal/peer/watching"
	"github.com/shardline/shardline/internal/proto/follow"
	"github.com/shardline/shardline/internal/proto/wire"
)

const (
	// checkStallTime is how long a head is held back before its channel counts as stalled.
	checkStallTime = 2 * time.Second
	recheckTime    = 2 * time.Second
)

// Mark tells the watch how far the user has read, so that it yields [EventReset] if a force or a rollback has lost that
// place. Give it your stored markers just after adding their channels, and each new one that is not a head of this watch.
// It skips the channels that the watch does not have.
func (w *Watch) Mark(markers ...Head) error {
	for _, marker := range markers {
		if err := checkMarker(marker); err != nil {
			return invalid(fmt.Errorf("the marker for %.140q: %w", marker.Channel, err))
		}
	}
	w.peer.node.Locked(func(*peer.Live) {
		for _, marker := range markers {
			w.core.Mark(marker.Channel, watching.Head{Summary: follow.Summary{ID: marker.ID, Posts: marker.Posts}, Ends: marker.Ends})
		}
	})
	return nil
}

func checkMarker(marker Head) error {
	if marker.Seq != marker.ID.Seq() || marker.Posts > marker.Seq {
		return fmt.Errorf("no head has seq %d, the ID %v and %d posts", marker.Seq, marker.ID, marker.Posts)
	}
	return At(marker.Cursor()).at.Check()
}

// startChecks needs the peer's lock.
func (w *Watch) startChecks() {
	if checks := w.core.TakeChecks(); len(checks) > 0 {
		go w.check(w.lifetime, checks)
	}
}

// check asks the homes whether they still have some places.
func (w *Watch) check(ctx context.Context, checks []watching.Check) {
	queries := make([]*wire.Query, len(checks))
	for i, check := range checks {
		queries[i] = check.Query()
	}
	open := slices.Clone(checks)
	late := time.AfterFunc(checkStallTime, func() {
		w.peer.node.Locked(func(*peer.Live) {
			for _, check := range open {
				check.Stall()
			}
		})
	})
	defer late.Stop()
	found := reading.NewSearchOf(queries)
	_ = w.peer.locate(ctx, found, nil) // A channel that fails has no span.
	w.peer.node.Locked(func(*peer.Live) {
		open = nil
		for i, check := range checks {
			if !check.EndsWith(found.Spans[i]) {
				open = append(open, check)
			} else {
				check.Settle(found.Spans[i])
			}
		}
	})
	if len(open) == 0 {
		return
	}
	select {
	case <-time.After(recheckTime):
	case <-ctx.Done():
	case <-w.peer.node.Done():
	}
	w.peer.node.Locked(func(*peer.Live) {
		for _, check := range open {
			check.Settle(nil)
		}
		open = nil
	})
}
