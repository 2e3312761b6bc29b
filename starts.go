package shardline

import (
	"context"
	"maps"
	"time"

	"github.com/shardline/shardline/internal/peer"
	"github.com/shardline/shardline/internal/proto/chain"
	"github.com/shardline/shardline/internal/proto/follow"
)

// Positions returns each channel's place, just after the last event that was yielded, also for the channels that
// are stalled or have been denied. None moves with time, so a subscription from them goes on exactly, on any peer.
func (s *Subscription) Positions() map[string]Position {
	var positions map[string]Position
	s.peer.node.Locked(func(*peer.Live) {
		positions = maps.Clone(s.denied)
		for channel, l := range s.lanes {
			positions[channel] = l.position()
		}
	})
	return positions
}

// Cursors returns each channel's place, just after the last event that was yielded. A stalled
// channel has one only if it was given one; see [Subscription.Positions].
func (s *Subscription) Cursors() map[string]Cursor {
	cursors := map[string]Cursor{}
	s.peer.node.Locked(func(*peer.Live) {
		for channel, l := range s.lanes {
			if l.placed {
				cursors[channel] = *l.cursor.Load()
			} else if cursor, given := l.from.Cursor(); given {
				cursors[channel] = cursor
			}
		}
	})
	return cursors
}

// Starts returns the earliest time that stands for "now" in a channel that Add could not place, as in
// [Position.AsOf]. [Subscription.Positions] has each channel's own.
func (s *Subscription) Starts() time.Time {
	var at time.Time
	s.peer.node.Locked(func(*peer.Live) { at = s.starts })
	return at
}

func (l *lane) position() Position {
	if !l.placed {
		return l.from
	}
	cursor := *l.cursor.Load()
	if cursor.Seq > 0 && cursor == l.untold {
		return l.from
	}
	return At(cursor).Newest(int(l.from.newest))
}

// fixStart ties a lane that Add could not place to the time of the call. A message keeps its stamp for as long as a
// stall keeps it uncommitted, so that is the home's last committed time, if a bridge knows it.
func (s *Subscription) fixStart(l *lane, called time.Time, committed chain.Stamp, stalled bool) {
	if !l.from.floats() {
		return
	}
	if l.from = l.from.AsOf(called.Add(-follow.CommitReach)); committed != 0 {
		l.from.asOf = committed + 1
	} else if stalled {
		l.from.kind = fromGuessedHead
	}
	if at := l.from.asOf.Time(); s.starts.IsZero() || at.Before(s.starts) {
		s.starts = at
	}
}

// locateStarts is locate for a subscription. A home takes another's ID for a mere time, since any election makes a
// gap in which that may lie. But once the ID's own home shows a rollback, the others may have shared its hosts. They
// are then asked about the ID as one of their own, and the positions that stand for that are returned.
func (p *Peer) locateStarts(ctx context.Context, channels []string, from map[string]Position, early *peer.Early) (map[string]Position, located, error) {
	found, err := p.locate(ctx, channels, from, early)
	rolledBack := map[ID]bool{}
	for i, span := range found.spans {
		if id := from[channels[i]].after; span.GetResetTo() != nil && !id.IsZero() && span.Epoch == id.Epoch() && p.Home(channels[i]) == int(id.Shard()) {
			rolledBack[id] = true
		}
	}
	if len(rolledBack) == 0 {
		return from, found, err
	}
	own := maps.Clone(from)
	p.node.Locked(func(live *peer.Live) {
		for channel, position := range from {
			if home, epoch := live.Home(channel); rolledBack[position.after] && home != position.after.Shard() {
				position.after = chain.NewID(position.after.Stamp(), home, epoch, position.after.Seq())
				own[channel] = position
			}
		}
	})
	if !maps.Equal(own, from) {
		found, err = p.locate(ctx, channels, own, nil)
	}
	return own, found, err
}
