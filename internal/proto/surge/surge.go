// Package surge holds all channels together to what the network can deliver. It does no IO.
//
// Each home meters what its messages cost the mean peer, and tells every bridge. Each bridge adds that up
// against the map's budget, and so all find the same pressure. Under pressure a leader holds each channel
// near its own habit. Only what is saved counts, and no lateness, so a fault or a slow bridge adds nothing.
package surge

import (
	"math"
	"time"
)

// PacketBytes cost a peer as much processor time as one more packet does.
const PacketBytes = 32 << 10

// Cost is what some messages cost each member of a channel, a gap after its last. Those of one tick share a packet.
func Cost(bytes int, gap, tick time.Duration) float64 {
	return float64(bytes) + PacketBytes*min(float64(gap)/float64(tick), 1)
}

// kept is the part of a fading sum that is left after a span.
func kept(span, life time.Duration) float64 { return math.Exp(-float64(span) / float64(life)) }
