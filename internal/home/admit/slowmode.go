package admit

import (
	"fmt"
	"slices"
	"strings"
	"time"

	"github.com/shardline/shardline/internal/proto/chain"
	"github.com/shardline/shardline/internal/proto/feature"
	"github.com/shardline/shardline/internal/proto/wire"
)

const (
	// A post waits for recallPages of its channel to be read. More would hold up the seat's other work, so it is refused with recallHint.
	recallPages = 16
	recallHint  = time.Second
)

// Archive returns the first page of a channel's records that are after a seq and not before a stamp. At the end it is empty.
type Archive func(channel string, after uint64, from chain.Stamp) (chain.Run, error)

// past is the posts from before a seat's start or refill, of which only its store can say when they were made.
type past struct {
	archive   Archive
	groupTime func() chain.Stamp
	endedAt   time.Duration
	// through is the stamp of the last of them.
	through chain.Stamp
	recalls accounts[recall]
	// unfinished are the recalls that have more to read.
	unfinished []*recall
}

// recall is how far a slow channel's recent posts have been read.
type recall struct {
	channel string
	from    chain.Stamp
	after   uint64
	done    bool
}

// Recall says that the archive has posts that the Desk has not seen applied. It is due at a start and after a refill.
func (d *Desk) Recall(now time.Duration, archive Archive) {
	if through := chain.Stamp(d.log.Progress().Stamp); through != 0 {
		d.rates.past = past{archive: archive, groupTime: d.log.Now, endedAt: now, through: through, recalls: newAccounts[recall]()}
	}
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

func (r *rates) notePost(at time.Duration, user, channel string) {
	*r.posters.open(userIn(user, channel)) = at
}

// checkGap refuses a post that follows its user's last too soon.
func (r *rates) checkGap(now time.Duration, send *wire.Content, gap time.Duration) *wire.Problem {
	if gap == 0 {
		return nil
	}
	if r.past.archive != nil && now-r.past.endedAt < gap && !r.recalled(now, send.Channel, gap) {
		return overloaded("the channel is in slow mode, and its shard is still reading who has posted lately", recallHint)
	}
	if postedAt, posted := r.posters.Get(userIn(send.User, send.Channel)); posted && now-*postedAt < gap {
		return overloaded(fmt.Sprintf("the channel is in slow mode: each user may post once in %v", gap), gap-(now-*postedAt))
	}
	return nil
}

// recalled reads some of a channel's recent posts, and reports whether all have been read.
func (r *rates) recalled(now time.Duration, channel string, gap time.Duration) bool {
	reading := r.past.recalls.open(channel)
	if reading.channel == "" {
		reading.from, _ = chain.StampsIn(max(r.past.groupTime().UnixMilli()-gap.Milliseconds(), 0))
		reading.channel, r.past.unfinished = strings.Clone(channel), append(r.past.unfinished, reading)
	}
	for page := 0; page < recallPages && !reading.done; page++ {
		r.readPage(now, reading)
	}
	return reading.done
}

func (r *rates) readPage(now time.Duration, reading *recall) {
	page, err := r.past.archive(reading.channel, reading.after, reading.from)
	// The store reports its own damage, which must not close the channel.
	if err != nil || page.Through() == page.After() {
		reading.done = true
		r.past.unfinished = slices.DeleteFunc(r.past.unfinished, func(other *recall) bool { return other == reading })
		return
	}
	reading.after = page.Through()
	nowMs := r.past.groupTime().UnixMilli()
	for seq := page.After() + 1; seq <= page.Through(); seq++ {
		if record := page.Record(seq); slowed(record.Kind()) && record.ID().Stamp() <= r.past.through {
			age := time.Duration(max(nowMs-record.ID().Stamp().UnixMilli(), 0)) * time.Millisecond
			r.notePost(now-age, string(record.User()), reading.channel)
		}
	}
}
