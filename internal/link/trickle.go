package link

import (
	"time"

	"github.com/shardline/shardline/internal/proto/wire"
)

// trickle times the frame that is being read, so that neither end takes a slow link for a silent one.
type trickle struct {
	// tell is nil until the link is served.
	tell          func(bytes int, took time.Duration)
	began, toldAt time.Time
	// bytes have come since the frame's first.
	bytes int
}

// got notes bytes from the network.
func (t *trickle) got(count int) {
	switch {
	case t.tell == nil || count == 0:
	case t.began.IsZero():
		t.began = time.Now()
		t.toldAt = t.began
	default:
		t.bytes += count
	}
}

// lacks notes that the frame needs more.
func (t *trickle) lacks() {
	if t.bytes == 0 {
		return
	}
	if now := time.Now(); now.Sub(t.toldAt) >= wire.ProgressEvery {
		t.toldAt = now
		t.tell(t.bytes, now.Sub(t.began))
	}
}

func (t *trickle) whole() { t.began, t.bytes = time.Time{}, 0 }

// WatchSlowFrames has a frame that is slow to arrive reported as its bytes come: to the other end
// as Progress, and to arriving in the goroutine that reads. Call it from that goroutine.
func (l *Link) WatchSlowFrames(arriving func()) {
	l.socket.trickle.tell = func(bytes int, took time.Duration) {
		progress := &wire.Progress{BytesPerSecond: uint32(float64(bytes) / took.Seconds()), Keeps: took >= slowFrameTime}
		if progress.Keeps {
			l.keepPayloads()
		}
		l.Send(progress)
		if arriving(); l.stillArriving != nil {
			l.stillArriving()
		}
	}
}
