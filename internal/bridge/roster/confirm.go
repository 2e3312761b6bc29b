package roster

import (
	"slices"
	"time"

	"github.com/shardline/shardline/internal/base/ordered"
	"github.com/shardline/shardline/internal/proto/wire"
)

// A client that returns must learn whether its places are still on their homes' chains, and how far it has to catch up.
// A read tells it, at the price of a search at each home. But a chain hash in a window shows the same, once a quorum
// has said that the feed is whole, and one such word serves all who wait. Whatever is less plain is left to a read.

// confirmTime is how long a join waits for a home's word. A read then says what is wrong with that home.
const confirmTime = 500 * time.Millisecond

// confirmations answers the joins that have asked for that.
type confirmations struct {
	*surroundings
	directory *directory
	rights    *rights
	fanout    *fanout

	byHome ordered.Map[uint32, *awaitedHome]
}

// awaitedHome has the joins that wait for one home's word, oldest first.
type awaitedHome struct {
	shard   uint32
	waiting []*confirmation
	askedAt time.Duration
}

// confirmation is one Join.
type confirmation struct {
	peer   *member
	serial uint64
	wants  []*wire.Want
	at     time.Duration
	// undos is the roster's count of rollbacks at that time.
	undos int
	// homes counts those that it still waits for.
	homes int
}

func (cs *confirmations) begin(now time.Duration, peer *member, join *wire.Join) {
	c := &confirmation{peer: peer, serial: join.Confirm, wants: join.Wants, at: now, undos: cs.fanout.channels.undos}
	if peer.confirming {
		// One at a time bounds what a peer can have the bridge keep.
		cs.Effects.Send(peer.link, &wire.Confirmed{Serial: c.serial})
		return
	}
	peer.confirming = true
	stale := cs.Feeds.Stale(now)
	for _, want := range join.Wants {
		if m := peer.joined.Get(want.Channel); m != nil && want.After != nil && !slices.Contains(stale, m.topic.home) {
			cs.await(now, c, m.topic.home)
		}
	}
	if c.homes == 0 {
		cs.answer(now, c)
	}
}

func (cs *confirmations) await(now time.Duration, c *confirmation, shard uint32) {
	home := cs.byHome.Get(shard)
	if home == nil {
		home = &awaitedHome{shard: shard, askedAt: now}
		cs.byHome.Put(shard, home)
		cs.Feeds.AskWord(shard)
	}
	if n := len(home.waiting); n == 0 || home.waiting[n-1] != c {
		home.waiting, c.homes = append(home.waiting, c), c.homes+1
	}
}

// HomeSpoke follows a seat's word. Without it, the joins that wait for one are answered a moment later.
func (r *Roster) HomeSpoke(now time.Duration, shard uint32) {
	if home := r.confirmations.byHome.Get(shard); home != nil {
		r.confirmations.settle(now, home)
	}
}

// review asks each home at most once a slot, so that a crowd shares its quorum checks.
func (cs *confirmations) review(now time.Duration) {
	for home := range cs.byHome.All {
		if cs.settle(now, home); len(home.waiting) == 0 {
			cs.byHome.Delete(home.shard)
		} else if home.waiting[len(home.waiting)-1].at >= home.askedAt {
			home.askedAt = now
			cs.Feeds.AskWord(home.shard)
		}
	}
}

func (cs *confirmations) settle(now time.Duration, home *awaitedHome) {
	done := 0
	for ; done < len(home.waiting); done++ {
		c := home.waiting[done]
		if !cs.Feeds.Covers(home.shard, c.at) && now-c.at < confirmTime {
			break
		}
		if c.homes--; c.homes == 0 {
			cs.answer(now, c)
		}
	}
	home.waiting = slices.Delete(home.waiting, 0, done)
}

func (cs *confirmations) answer(now time.Duration, c *confirmation) {
	peer := c.peer
	if peer.confirming = false; cs.directory.byLink[peer.link] != peer {
		return
	}
	answer, networkMs, budget := &wire.Confirmed{Serial: c.serial}, cs.Feeds.NetworkMs(now), answerBytes
	for i, want := range c.wants {
		if m := peer.joined.Get(want.Channel); m != nil && cs.rights.stillAllowed(m, networkMs) && cs.holds(c, m.topic, want) {
			cs.Counters.Pushed += cs.fanout.serve(m, &budget) + cs.fanout.serveUnsealed(m, &budget)
			answer.Places = append(answer.Places, &wire.Place{Want: uint32(i), Epoch: m.topic.epoch, Through: m.topic.newest()})
		}
	}
	if cs.Effects.Send(peer.link, answer); peer.Confirmed != nil {
		peer.Confirmed()
	}
}

// holds reports whether a want's place is on the chain that the home had after the join came.
func (cs *confirmations) holds(c *confirmation, t *topic, want *wire.Want) bool {
	if want.After == nil || c.undos != cs.fanout.channels.undos || !cs.Feeds.Covers(t.home, c.at) {
		return false
	}
	hash, held := t.hashAt(*want.After)
	return held && hash.Short() == want.Hash
}
