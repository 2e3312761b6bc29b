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

func (u *Uplink) noteSlowFrame(now time.Duration, c *conn, upload *wire.Progress) {
	c.flowed = now
	if upload == nil {
		u.slow.downUntil = now + flowGap
	} else {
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
