package group

import "time"

const (
	// queueTarget is how long a transfer may make a link's or a disk's queue. Live traffic waits in the same queues.
	queueTarget    = 50 * time.Millisecond
	maxWindowBytes = 64 << 20
	// leastWindowBytes let small pieces share a round trip. Each channel is a piece, and each user's read markers are a channel.
	leastWindowBytes = 64 << 10
	// A window under coarseBytes is too few pieces to keep a queue short, so it rests for a part of each period.
	coarseBytes          = 1 << 20
	restTime, restPeriod = 200 * time.Millisecond, 1500 * time.Millisecond
)

// window paces a transfer by delay, so that it takes only what live traffic leaves. TCP alone
// fills every queue on the way. At its least, one large piece or some small ones are under way, but for its rests.
type window struct {
	limit, bytes int
	pieces       []piece
	// quickest and latest are the times that pieces took.
	quickest, latest time.Duration
	foundQueue       bool
}

type piece struct {
	sentAt time.Time
	bytes  int
}

func (w *window) sent(now time.Time, bytes int) {
	w.pieces, w.bytes = append(w.pieces, piece{now, bytes}), w.bytes+bytes
}

// full reports whether an answer must come first. Before a rest all must, since one that was read after it would seem late.
func (w *window) full(now time.Time) bool {
	return w.bytes > max(w.limit, leastWindowBytes) || w.bytes > 0 && w.rest(now) > 0
}

// stored takes the receiver's word on the oldest piece. In a round trip the window grows by a quarter, or halves.
func (w *window) stored(now time.Time) {
	p := w.pieces[0]
	w.pieces, w.bytes = w.pieces[1:], w.bytes-p.bytes
	took := now.Sub(p.sentAt)
	if w.latest = took; w.quickest == 0 || took < w.quickest {
		w.quickest = took
	}
	if took <= w.quickest+queueTarget {
		w.limit = min(w.limit+p.bytes/4, maxWindowBytes)
	} else {
		w.limit, w.foundQueue = max(w.limit-p.bytes/2, 0), true
	}
}

// rest returns how long no piece may be sent. A queue that never empties starves the connections that start
// behind it. All transfers must rest at once to empty it, so this goes by the time of day.
func (w *window) rest(now time.Time) time.Duration {
	if !w.foundQueue || w.limit >= coarseBytes {
		return 0
	}
	// The queue takes about as long to empty as the latest piece took.
	return max(min(w.latest+restTime, restPeriod/2)-now.Sub(now.Truncate(restPeriod)), 0)
}
