package shardline

import (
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

// Ends returns what [Position.WithEnds] takes for a channel. It is empty unless the channel's shard has been forced,
// and the reader has nothing that the shard has lost.
func (s *Subscription) Ends(channel string) (ends string) {
	s.peer.node.Locked(func(*peer.Live) {
		if l := s.lanes[channel]; l != nil && l.placed && (l.untold.Seq == 0 || *l.cursor.Load() != l.untold) {
			ends = l.ends
		}
	})
	return ends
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
