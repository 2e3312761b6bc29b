package admit

import (
	"time"

	"github.com/shardline/shardline/internal/proto/wire"
)

const (
	// GatherTime is the longest that a post waits for others to share its entry.
	GatherTime = 50 * time.Millisecond
	// gatherBytes make an entry whose own cost no longer matters.
	gatherBytes = 256 << 10
)

// Gathering stands before a Desk, and lets posts share an entry if their readers will wait for a round anyway. An entry
// costs three syncs and a dozen wake-ups, whatever it holds (journal/gathered-posts.md). Requests keep their order.
//
// Nothing waits in a shard that has just been quiet. Nor does a user's second post in quick succession, or a program
// that waits for each ack would be slowed. Any request that may not wait takes the others along.
type Gathering struct {
	// MayWait reports whether a channel's readers can wait.
	MayWait func(channel string) bool

	held     []Request
	bytes    int
	passedAt time.Duration
	// posters have asked since turnedAt, and earlier in the turn before that.
	posters, earlier map[string]bool
	turnedAt         time.Duration
}

// Pass takes new requests, and returns those that are to be offered now.
func (g *Gathering) Pass(now time.Duration, requests []Request) []Request {
	due := now >= g.passedAt+GatherTime
	for _, request := range requests {
		g.bytes += request.Bytes()
		due = g.hurries(now, request) || due || g.bytes >= gatherBytes
	}
	if g.held = append(g.held, requests...); !due || len(g.held) == 0 {
		return nil
	}
	g.passedAt = now
	return g.Empty()
}

// Empty returns all that waits.
func (g *Gathering) Empty() (requests []Request) {
	requests, g.held, g.bytes = g.held, nil, 0
	return requests
}

// Deadline returns when Pass is next due without a new request.
func (g *Gathering) Deadline() time.Duration {
	if len(g.held) == 0 {
		return wire.Never
	}
	return g.passedAt + GatherTime
}

func (g *Gathering) hurries(now time.Duration, request Request) bool {
	post := request.Send.Content
	if request.Fence != nil || !g.MayWait(post.Channel) {
		return true
	}
	if g.posters == nil || now-g.turnedAt >= 2*GatherTime {
		g.posters, g.earlier, g.turnedAt = map[string]bool{}, g.posters, now
	}
	again := g.posters[post.User] || g.earlier[post.User]
	g.posters[post.User] = true
	return again
}
