package statefeed

import (
	"slices"
	"sync/atomic"
	"time"

	"github.com/shardline/shardline/internal/proto/chain"
)

// windowTime is how long a follower may take between two requests before its next one goes to the home.
const windowTime = 5 * time.Second

// room is the memory of all windows. The first half is for any. The second is shared out by their users, so
// one user's many windows leave a crowd's alone.
type room struct {
	most int64
	// users counts each once for every feed at which it waits.
	bytes, users atomic.Int64
}

func (r *room) fits(bytes, users int) bool {
	all := r.bytes.Load()
	return all <= r.most/2 || all <= r.most && int64(bytes)*max(r.users.Load(), 1) <= r.most/2*int64(users)
}

// window is the latest changes to the names under one prefix. It does no IO.
type window struct {
	room *room
	// stretches lead from the seq after, to cursor.
	stretches []*stretch
	addedAt   []time.Time
	bytes     int
	after     uint64
	cursor    chain.ID
	// lags is set if the home had more after the cursor.
	lags bool
}

// add takes the stretch that follows the cursor, for so many users. Without room it keeps less, or even nothing.
func (w *window) add(now time.Time, s *stretch, users int) {
	w.stretches, w.addedAt, w.cursor, w.lags = append(w.stretches, s), append(w.addedAt, now), s.cursor, s.more
	w.count(s.bytes)
	w.dropWhile(func() bool { return !w.room.fits(w.bytes, users) })
}

func (w *window) expire(now time.Time) {
	w.dropWhile(func() bool { return now.Sub(w.addedAt[0]) > windowTime })
}

func (w *window) dropWhile(must func() bool) {
	for len(w.stretches) > 0 && must() {
		w.count(-w.stretches[0].bytes)
		w.after = w.stretches[0].cursor.Seq()
		w.stretches, w.addedAt = slices.Delete(w.stretches, 0, 1), slices.Delete(w.addedAt, 0, 1)
	}
}

func (w *window) count(bytes int) {
	w.bytes += bytes
	w.room.bytes.Add(int64(bytes))
}

// since returns the stretches with changes after a cursor that the home has given, and whether the window can tell.
func (w *window) since(cursor chain.ID) (newer []*stretch, tells bool) {
	if cursor.Seq() < w.after || cursor.Epoch() != w.cursor.Epoch() {
		return nil, false
	}
	if first := slices.IndexFunc(w.stretches, func(s *stretch) bool { return s.cursor.Seq() > cursor.Seq() }); first >= 0 {
		newer = slices.Clone(w.stretches[first:])
	}
	return newer, true
}
