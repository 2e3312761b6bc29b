package roster

import (
	"sync/atomic"
	"time"
	"unsafe"

	"golang.org/x/time/rate"

	"github.com/shardline/shardline/internal/base/ordered"
	"github.com/shardline/shardline/internal/base/prefetch"
	"github.com/shardline/shardline/internal/proto/access"
	"github.com/shardline/shardline/internal/proto/follow"
	"github.com/shardline/shardline/internal/proto/identity"
	"github.com/shardline/shardline/internal/proto/tags"
	"github.com/shardline/shardline/internal/proto/wire"
)

// member is a peer's link to this bridge.
type member struct {
	// What a round and a beat touch comes first, and so shares few cache lines.
	link wire.LinkID
	// writtenIn is the last round that wrote to it, if it is meshless.
	writtenIn int
	// spacedUntil is when a tick may write to it again, while the bridge has many phones.
	spacedUntil time.Duration
	section     *section
	routine     routine
	// allowedMs is a time until which it may read all its channels.
	allowedMs int64
	primary   bool
	heard     time.Duration
	// silent is whether it is left out of its shard's count.
	silent bool
	// slot and index are its place on the wheel, where it is passed over until the wheel's turns reach dueTurn.
	slot, index, dueTurn int
	// held is whether its last beat put off the handshakes that can wait.
	held      bool
	quiet     quiet
	watchlist watchlist
	// listenings is nil until it has asked for signals.
	listenings *listenings
	Arrival

	// urgings paces its beats out of turn, once it has had one.
	urgings *rate.Limiter
	train   follow.Train
	joined  ordered.Map[string, *membership]
	// tagKey is nil until it has been offered a parent.
	tagKey *tags.Key
	// borrows is set on a standby from its first join.
	borrows bool
	// confirming is set while a join of its waits to be confirmed.
	confirming bool

	// reachable is whether a call back has succeeded, and calling whether one is under way.
	reachable, calling bool
	calls              int
	callAt             time.Duration
	toldReach          wire.Reach_Finding
	// toldBans counts the roster's recent bans that it has been sent, and untold is whether it waits for more.
	toldBans int
	untold   bool
	// asked is the seat that it was last asked to move to.
	asked lighter
	// published, if set, gets each new value of its rights.
	published *atomic.Pointer[access.Rights]
	// recallAt is when a standby may next be called away from a slow primary.
	recallAt time.Duration
	// passed is the highest of its attempts that may have gone to a home.
	passed uint64
}

// lookAhead is how far ahead of itself a loop over many members asks for their memory.
const lookAhead = 6

// prefetch asks for what a round and a beat touch.
func (peer *member) prefetch() {
	prefetch.Start(peer, unsafe.Offsetof(peer.Arrival)+unsafe.Offsetof(Arrival{}.Rights))
}

// answerTime is the longest that a peer in good health goes without a ping.
const answerTime = wire.PingEvery + 2*wire.BeatEvery

func (peer *member) answering(now time.Duration) bool { return now-peer.heard < answerTime }

// directory is the peers that are attached.
type directory struct {
	byLink   map[wire.LinkID]*member
	byKey    map[identity.Key]*member
	standbys ordered.Map[*member, *member]
	// borrowers counts each user's standbys that have joined channels.
	borrowers map[userInShard]int
	// draining is set once they are all to leave.
	draining bool
	// cutOff is set while a gateway hears no bridge.
	cutOff bool
	// spareLinks is how many it may have before it turns standbys away, or 0 until one has come.
	spareLinks int
}

func (d *directory) full() bool {
	return d.spareLinks > 0 && len(d.byLink) >= d.spareLinks-d.spareLinks/100
}
