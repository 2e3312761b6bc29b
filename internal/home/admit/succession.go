package admit

import (
	"time"

	"github.com/shardline/shardline/internal/proto/wire"
)

// successionTime is as long as a Go sender repeats an attempt that was lost with a leader.
const successionTime = 12 * time.Second

// succession is what a new leader excuses from the network's budget. The last one may have saved a whole log of sends
// without an answer. No refusal can settle those, so holding them back would only make them late or unknown.
type succession struct {
	until time.Duration
	bytes int
}

// follow is for a seat that applies another leader's post.
func (s *succession) follow(now time.Duration) { *s = succession{now + successionTime, wire.MaxWindow} }

// excuse reports whether a send may pass the budget, and counts it if so.
func (s *succession) excuse(now time.Duration, send *wire.Send) bool {
	if !send.PastRefusing() || now >= s.until || send.HeldBytes() > s.bytes {
		return false
	}
	s.bytes -= send.HeldBytes()
	return true
}
