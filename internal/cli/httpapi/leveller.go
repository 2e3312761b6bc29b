package httpapi

import (
	"context"
	"time"

	"github.com/shardline/shardline"
)

const (
	// A stream looks for a level once its events have repeated each channel's cursor this often on
	// average, which has cost about as much as the look, and for a newer one after ten times that.
	firstLevelAfter = 20
	nextLevelAfter  = 200
	// levelWait is how long a catch-up pauses for the look, which would otherwise queue behind it.
	levelWait = 300 * time.Millisecond
	// startLevelWait leaves a new stream's subscription its own time, within that of a request.
	startLevelWait = time.Second
)

// keepLevel keeps the ids of a stream of many channels short. Call it after each event.
func (s *stream) keepLevel(ctx context.Context, peer *shardline.Peer, catchingUp bool) {
	s.mu.Lock()
	due := !s.looking && s.mark.wantsLevel() && time.Since(s.lookedAt) > time.Second
	s.looking = s.looking || due
	s.mu.Unlock()
	if !due {
		return
	}
	done := make(chan struct{})
	go func() {
		defer close(done)
		// The first call picks the IDs. The second begins after they were saved, so it sees all before them.
		// A channel that fails has no head, and keeps its cursor.
		earlier, _ := peer.Heads(ctx, s.mark.channels)
		heads, _ := peer.Heads(ctx, s.mark.channels)
		s.mu.Lock()
		defer s.mu.Unlock()
		s.mark.raise(earlier, heads)
		s.looking, s.lookedAt = false, time.Now()
	}()
	if catchingUp {
		select {
		case <-done:
		case <-time.After(levelWait):
		}
	}
}

// raise makes a level of each home's newest earlier head. A channel is at it once its cursor is at its
// head, unless that has passed the level.
func (b *bookmark) raise(earlier, heads []shardline.Head) {
	b.newest, b.repeated = levelOfNewest(earlier), 0
	clear(b.goals)
	for i, head := range heads {
		if id := b.newest.ids[int(head.ID.Shard())]; head.Seq > 0 && head.ID.Compare(id) <= 0 && head.ID.Epoch() == id.Epoch() {
			if b.goals[i] = shardline.CursorAt(head.ID); b.atGoal(i) {
				b.levels[i] = b.newest
			}
		}
	}
}

func levelOfNewest(heads []shardline.Head) *level {
	ids, ends := map[int]shardline.ID{}, map[int]string{}
	for _, head := range heads {
		if home := int(head.ID.Shard()); head.ID.Compare(ids[home]) > 0 {
			ids[home], ends[home] = head.ID, head.Cursor().Ends
		}
	}
	return newLevel(ids, ends)
}

func (b *bookmark) atGoal(i int) bool { return isAt(b.cursors[i], b.goals[i]) }

func isAt(cursor, goal shardline.Cursor) bool {
	cursor.Ends = ""
	return cursor == goal && cursor.Seq > 0
}

// startAfter puts the channels that begin after one ID at a level.
func (b *bookmark) startAfter(id shardline.ID, homeOf func(channel string) int, endsOf func(channel string) string) {
	ids, ends := map[int]shardline.ID{}, map[int]string{}
	for _, channel := range b.channels {
		home, own := homeOf(channel), endsOf(channel)
		if shared, seen := ends[home]; seen && shared != own {
			own = ""
		}
		ids[home], ends[home] = id, own
	}
	at := newLevel(ids, ends)
	for i := range b.levels {
		b.levels[i] = at
	}
}

// lowerStart follows startAfter, with heads from before the channels were placed. A home that has no head from id on
// may yet save a message before it, so the level of its placed channels is its newest head.
func (b *bookmark) lowerStart(id shardline.ID, earlier []shardline.Head, placed map[string]shardline.Cursor, homeOf func(channel string) int) {
	lower := levelOfNewest(earlier)
	for i, channel := range b.channels {
		cursor, isPlaced := placed[channel]
		newest := lower.ids[homeOf(channel)]
		if !isPlaced || newest.Compare(id) >= 0 {
			continue
		}
		b.levels[i] = nil
		if i < len(earlier) && isAt(cursor, shardline.CursorAt(earlier[i].ID)) && cursor.Epoch == newest.Epoch() {
			b.levels[i] = lower
		}
	}
}

func (b *bookmark) wantsLevel() bool {
	repeats := b.repeated / len(b.channels)
	return len(b.channels) > fewChannels && (repeats >= nextLevelAfter || repeats >= firstLevelAfter && b.newest == nil)
}
