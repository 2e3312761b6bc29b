package wire

import (
	"math"
	"time"

	"github.com/shardline/shardline/internal/proto/timing"
)

// LinkID is a driver's name for one connection, by which a core addresses it. It is never
// reused, and zero means no link.
type LinkID uint64

// Links is how a core acts on connections. No call blocks or calls back into the core.
type Links interface {
	// Send queues a frame, also on a link that is still being dialled.
	Send(link LinkID, message Message)
	// Close ends a link, after a goodbye if one is given. The core hears no more of it.
	Close(link LinkID, goodbye *Problem)
}

// Never is the deadline of a core that waits for nothing. Cores tell time as the duration since
// their driver started.
const Never = time.Duration(math.MaxInt64)

// The rhythm of a link between a peer and a bridge.
const (
	// BeatEvery is the usual time between two beats. It sets how long a broken path or a silent parent goes unnoticed.
	BeatEvery = timing.Beat
	// LongestQuiet is the most that a peer may ask for in place of that, for beats with no news.
	LongestQuiet = 3800 * time.Millisecond
	PingEvery    = 9 * time.Second
	// PeerSilence is how long a bridge keeps a peer that it does not hear.
	PeerSilence = 35 * time.Second
)

// The shape of a mesh.
const (
	// MaxDepth is the most hops from a bridge to a peer.
	MaxDepth = 6
	// FanOut is the most children of a relay in one channel.
	FanOut = 24
)
