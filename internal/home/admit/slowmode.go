package admit

import (
	"fmt"
	"hash/maphash"
	"maps"
	"slices"
	"strings"
	"time"

	"github.com/hashicorp/golang-lru/v2/simplelru"

	"github.com/shardline/shardline/internal/proto/chain"
	"github.com/shardline/shardline/internal/proto/feature"
	"github.com/shardline/shardline/internal/proto/wire"
)

const (
	// A post waits for recallPages of its channel to be read. More would hold up the seat's other work, so it is refused with recallHint.
	recallPages = 16
	recallHint  = time.Second
	// fewPosters are not worth pruning.
	fewPosters = 1024
)

// Archive returns the first page of a channel's records that are after a seq and not before a stamp. At the end it is empty.
type Archive func(channel string, after uint64, from chain.Stamp) (chain.Run, error)

// past is the posts of which only the seat's store can say when they were made: those from before a start or a refill, and
// those of a channel that has been forgotten.
type past struct {
	archive   Archive
	groupTime func() chain.Stamp
	// endedAt counts only if hasPosts.
	endedAt  time.Duration
	hasPosts bool
	// unfinished are the channels that have more to read.
	unfinished []*slowChannel
}

// slowChannel knows every user who has to wait. Whole channels are forgotten, and never single users, since a channel can be read again.
type slowChannel struct {
	// posters has when each last posted, by a hash of the name. It had kept of them when it was last pruned.
	posters  map[uint64]time.Duration
	kept     int
	postedAt time.Duration
	recall
}

// recall is how far the posts that a channel's account lacks have been read. The last may be as late as lacksUntil.
type recall struct {
	lacks      bool
	lacksUntil time.Duration
	channel    string
	from       chain.Stamp
	after      uint64
}

var posterSeed = maphash.MakeSeed()

func newSlowChannels(p *past) accounts[slowChannel] {
	// NewLRU fails only for a size below 1.
	all, _ := simplelru.NewLRU(maxAccounts, func(_ string, c *slowChannel) {
		if len(c.posters) > 0 {
			p.endedAt, p.hasPosts = max(p.endedAt, c.postedAt), true
		}
	})
	return accounts[slowChannel]{all}
}

func (r *rates) slowChannel(name string) *slowChannel {
	c := r.slow.open(name)
	if c.posters == nil {
		c.posters, c.recall = map[uint64]time.Duration{}, recall{lacks: r.past.hasPosts, lacksUntil: r.past.endedAt}
	}
	return c
}

// Recall says that the archive has posts that the Desk has not seen applied. It is due at a start and after a refill.
func (d *Desk) Recall(now time.Duration, archive Archive) {
	p := past{archive: archive, groupTime: d.log.Now, endedAt: now, hasPosts: d.log.Progress().Stamp != 0}
	for _, c := range d.rates.slow.Values() {
		c.recall = recall{lacks: p.hasPosts, lacksUntil: now}
	}
	d.rates.past = p
}

// ReadOn reads a page of a channel whose posts are refused until it has been read, and reports whether there are more.
func (d *Desk) ReadOn(now time.Duration) (more bool) {
	if unfinished := d.rates.past.unfinished; len(unfinished) > 0 {
		d.rates.readPage(now, unfinished[0])
	}
	return len(d.rates.past.unfinished) > 0
}

// slowGap returns how long a user must wait between records of a kind in a channel, or 0.
func (r *rates) slowGap(name string, c *channel, kind wire.Kind) time.Duration {
	if seconds := r.limitsOf(name, c).SlowSeconds; slowed(kind) {
		return time.Duration(seconds) * time.Second
	}
	return 0
}

func slowed(kind wire.Kind) bool { return feature.Of(kind).Cost == feature.RatesAndSlowMode }

// notePost takes the channel's gap, or 0 to prune nothing.
func (c *slowChannel) notePost(at time.Duration, user string, gap time.Duration) {
	name := maphash.String(posterSeed, user)
	if before, posted := c.posters[name]; !posted || at > before {
		c.posters[name], c.postedAt = at, max(c.postedAt, at)
	}
	if gap > 0 && len(c.posters) > max(2*c.kept, fewPosters) {
		maps.DeleteFunc(c.posters, func(_ uint64, before time.Duration) bool { return at-before >= gap })
		if c.kept = len(c.posters); !c.lacks || c.lacksUntil < at-gap {
			// A longer gap would need them again.
			c.lacks, c.lacksUntil = true, at-gap
		}
	}
}

// checkGap refuses a post that follows its user's last too soon.
func (r *rates) checkGap(now time.Duration, send *wire.Content, gap time.Duration) *wire.Problem {
	if gap == 0 {
		return nil
	}
	c := r.slowChannel(send.Channel)
	if r.past.archive != nil && c.lacks && now-c.lacksUntil < gap && !r.recalled(now, send.Channel, c, gap) {
		return overloaded("the channel is in slow mode, and its shard is still reading who has posted lately", recallHint)
	}
	if postedAt, posted := c.posters[maphash.String(posterSeed, send.User)]; posted && now-postedAt < gap {
		return overloaded(fmt.Sprintf("the channel is in slow mode: each user may post once in %v", gap), gap-(now-postedAt))
	}
	return nil
}

// recalled reads some of a channel's recent posts, and reports whether all have been read.
func (r *rates) recalled(now time.Duration, name string, c *slowChannel, gap time.Duration) bool {
	if c.channel == "" {
		c.from, _ = chain.StampsIn(max(r.past.groupTime().UnixMilli()-gap.Milliseconds(), 0))
		c.channel, r.past.unfinished = strings.Clone(name), append(r.past.unfinished, c)
	}
	for page := 0; page < recallPages && c.lacks; page++ {
		r.readPage(now, c)
	}
	return !c.lacks
}

func (r *rates) readPage(now time.Duration, c *slowChannel) {
	page, err := r.past.archive(c.channel, c.after, c.from)
	// The store reports its own damage, which must not close the channel.
	if err != nil || page.Through() == page.After() {
		c.recall = recall{}
		r.past.unfinished = slices.DeleteFunc(r.past.unfinished, func(other *slowChannel) bool { return other == c })
		return
	}
	c.after = page.Through()
	nowMs := r.past.groupTime().UnixMilli()
	for seq := page.After() + 1; seq <= page.Through(); seq++ {
		if record := page.Record(seq); slowed(record.Kind()) {
			age := time.Duration(max(nowMs-record.ID().Stamp().UnixMilli(), 0)) * time.Millisecond
			c.notePost(now-age, string(record.User()), 0)
		}
	}
}
