package group

import "time"

const (
	// queueTarget is how long a transfer may make a link's or a disk's queue. Live traffic waits in the same queues.
	queueTarget    = 50 * time.Millisecond
	maxWindowBytes = 64 << 20
)

// window paces a transfer by delay, so that it takes only what live traffic leaves. TCP alone
// fills every queue on the way. At its least, one piece is under way.
type window struct {
	limit, bytes int
	pieces       []piece
	quickest     time.Duration
}

type piece struct {
	sentAt time.Duration
	bytes  int
}

func (w *window) sent(now time.Duration, bytes int) {
	w.pieces, w.bytes = append(w.pieces, piece{now, bytes}), w.bytes+bytes
}

func (w *window) full() bool { return w.bytes > w.limit }

// stored takes the receiver's word on the oldest piece. In a round trip the window grows by a quarter, or halves.
func (w *window) stored(now time.Duration) {
	p := w.pieces[0]
	w.pieces, w.bytes = w.pieces[1:], w.bytes-p.bytes
	took := now - p.sentAt
	if w.quickest == 0 || took < w.quickest {
		w.quickest = took
	}
	if took <= w.quickest+queueTarget {
		w.limit = min(w.limit+p.bytes/4, maxWindowBytes)
	} else {
		w.limit = max(w.limit-p.bytes/2, 0)
	}
}
