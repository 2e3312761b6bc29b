package uplink

import (
	"time"

	"github.com/shardline/shardline/internal/proto/wire"
)

const (
	// flowGap is the longest pause between two signs of a frame that is still on its way.
	flowGap = time.Second
	// uploadMemory is how long a measured upload speaks for the next.
	uploadMemory = time.Minute
	// slowestUpload, in bytes a second, keeps one stall from making every send look slow.
	slowestUpload = 8 << 10
)

// slowFrames is what the bridges' links have shown of frames that take long to cross. Their bytes
// keep a link open, and a copy sent meanwhile would only queue behind them.
type slowFrames struct {
	upUntil, downUntil time.Duration
	upBytesPerSecond   uint32
}

// queueAhead is how much of a ping's wait a link has spent on slow frames. Those excuse only their own time, since a
// bridge that hears nothing still pushes live messages.
type queueAhead struct {
	// until is the start of the wait, plus that time.
	until time.Duration
	// lead is the silence before a slow frame's first sign. All of it counts until the next sign shows the link's pace.
	lead     time.Duration
	midFrame bool
}

// heard takes a whole frame, or a sign of a slow one, that has come after a gap.
func (q *queueAhead) heard(gap time.Duration, midFrame bool) {
	if q.midFrame {
		// The first sign needs the frame's first bytes, and then more.
		q.until, q.lead = q.until+gap+min(q.lead, 2*max(gap, wire.ProgressEvery)), 0
	} else if midFrame {
		q.lead = gap
	}
	q.midFrame = midFrame
}

func (q *queueAhead) excusedUntil() time.Duration { return q.until + q.lead }

// noteServed takes a frame that shows that the bridge hears the peer, and so begins a ping's wait anew.
func (c *conn) noteServed(now time.Duration) { c.flowed, c.queue.until = now, now }

func (u *Uplink) noteSlowFrame(now time.Duration, c *conn, upload *wire.Progress) {
	if upload == nil {
		c.flowed, u.slow.downUntil = now, now+flowGap
	} else {
		c.noteServed(now)
		u.slow.upUntil, u.slow.upBytesPerSecond = now+flowGap, upload.BytesPerSecond
	}
}

// UploadingUntil returns until when a large frame counts as still on its way to a bridge.
func (u *Uplink) UploadingUntil() time.Duration { return u.slow.upUntil }

// DownloadingUntil returns until when a large frame counts as still on its way from a bridge.
func (u *Uplink) DownloadingUntil() time.Duration { return u.slow.downUntil }

// UploadTime returns how long bytes take to reach a bridge, or zero if no upload has lately been slow.
func (u *Uplink) UploadTime(now time.Duration, bytes int) time.Duration {
	if u.slow.upUntil == 0 || now > u.slow.upUntil+uploadMemory {
		return 0
	}
	return time.Duration(bytes) * time.Second / time.Duration(max(u.slow.upBytesPerSecond, slowestUpload))
}
