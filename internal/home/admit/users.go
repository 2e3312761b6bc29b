package admit

import (
	"math"
	"strings"
	"time"

	"github.com/hashicorp/golang-lru/v2/simplelru"

	"github.com/shardline/shardline/internal/proto/netmap"
	"github.com/shardline/shardline/internal/proto/surge"
)

const (
	// maxAccounts bounds the users, and the channels, that are remembered. The idlest goes first.
	maxAccounts = 1 << 16
	// useLife is the time constant with which use is forgotten.
	useLife = 10 * time.Second
	// ordinaryUse is more than 20 posts of 2 KB a second come to.
	ordinaryUse  = 512 << 10
	ordinaryPost = 2 << 10
	// attemptBytes is the use that judging an attempt counts as. It is that of an empty post.
	attemptBytes = 512
	// levelBytes is how many saved bytes the level is a mean of.
	levelBytes = 1 << 20
)

// fading is a sum that is forgotten over useLife.
type fading struct {
	sum float64
	at  time.Duration
}

func (f *fading) value(now time.Duration) float64 {
	return f.sum * math.Exp(-float64(now-f.at)/float64(useLife))
}

func (f *fading) add(now time.Duration, amount int) { f.sum, f.at = f.value(now)+float64(amount), now }

// account is what a user, with all its devices, or a channel has lately had of a shard.
type account struct {
	// use is in bytes.
	use, refusals   fading
	messages, bytes bucket
}

type user struct {
	account
	line
	excuses bucket
	// deletions are those that it makes as a moderator.
	deletions bucket
	// asked has the bytes of refused posts too, since under pressure a flood gets no more saved than its neighbours.
	asked fading
	// wasted has attemptBytes for each attempt that was judged and added nothing to the log.
	wasted fading
}

func (u *user) ask(now time.Duration, bytes int) { u.asked.add(now, max(bytes, ordinaryPost)) }

func (u *user) floods(now time.Duration) bool { return u != nil && u.asked.value(now) > ordinaryUse }

type channel struct {
	account
	deliveries, surges bucket
	habit              surge.Habit
	audience           int
	limits             netmap.ChannelLimits
	limitsFrom         int
	// withFloods counts the posts of flooders too, which surges leaves out.
	withFloods bucket
	// repeater is the last who asked twice with nobody between.
	lastAsker, repeater *user
	line                turnLine
}

// accounts holds those that were last seen.
type accounts[T any] struct{ *simplelru.LRU[string, *T] }

func newAccounts[T any]() accounts[T] {
	// NewLRU fails only for a size below 1.
	all, _ := simplelru.NewLRU[string, *T](maxAccounts, nil)
	return accounts[T]{all}
}

func (a accounts[T]) open(name string) *T {
	found, ok := a.Get(name)
	if !ok {
		found = new(T)
		a.Add(strings.Clone(name), found)
	}
	return found
}

// level is the use of those who fill the log: the mean, over the last bytes saved, of their users' use.
type level float64

func (l *level) charge(now time.Duration, u *user, bytes int) {
	u.use.add(now, bytes)
	*l += level((u.use.sum - float64(*l)) * min(float64(bytes)/levelBytes, 1))
}

// favour is 1 for a user who has posted nothing, and falls to 0 for one whose use is heavy. Whatever
// is scarce has a reserve, of which a user may take that part. So the busiest are refused first.
func favour(use, heavy float64) float64 { return max(1-use/max(heavy, 1), 0) }

// favour takes no ordinary use for heavy, whatever the level.
func (l level) favour(use float64) float64 { return favour(use, max(float64(l), ordinaryUse)) }

// standing is the use by which an attempt is treated. A refusal cannot settle a send in doubt, and only
// makes it late, so it goes before those who fill the log. A false claim never gets ahead of a light user.
func (l level) standing(now time.Duration, u *user, inDoubt bool) float64 {
	if inDoubt {
		return min(u.use.value(now), float64(l)/2)
	}
	return u.use.value(now)
}
