package outbox

import (
	"cmp"
	"time"

	"github.com/shardline/shardline/internal/base/ordered"
	"github.com/shardline/shardline/internal/proto/wire"
)

// silenceTime is how long a home stays silent if its held lanes end without a word from its leader.
const silenceTime = time.Second

var homeSilent = &wire.Problem{Code: wire.Code_CODE_UNAVAILABLE, Detail: "the channel's shard does not answer"}

// silence is a home's state while lanes wait for its scouts. A new send waits too: its attempt would
// join a queue or be lost, and until that is made the send can still be refused.
type silence struct {
	silentUntil time.Duration
	// parked are the lanes whose new sends wait.
	parked ordered.Map[*lane, *lane]
}

func (o *Outbox) noteSilence(news *homeNews) {
	news.silentUntil = news.scoutAt + silenceTime
	// A standby that the scouts could not try may well be better.
	if o.seen.standby != 0 {
		o.standbySilentUntil = news.silentUntil
	}
}

// breakSilence wakes the lanes that waited for a leader's answer, which has come over a link.
func (o *Outbox) breakSilence(now time.Duration, news *homeNews, link wire.LinkID) {
	if link == o.seen.standby {
		o.standbySilentUntil = 0
	}
	if o.release(now, news); len(news.held) > 0 || news.silentUntil == 0 {
		return
	}
	news.silentUntil = 0
	for l := range news.parked.All {
		l.parkedUntil = now
		o.file(l)
	}
}

// park reports whether a lane's new sends must wait, and if so books it to be woken.
func (o *Outbox) park(now time.Duration, l *lane) bool {
	news := o.newsOf(l)
	if now >= news.silentUntil {
		return false
	}
	l.parkedUntil, l.stall = news.silentUntil, cmp.Or(l.stall, homeSilent)
	news.parked.Put(l, l)
	return true
}

func (o *Outbox) unpark(l *lane) {
	if l.parkedUntil != wire.Never {
		l.parkedUntil = wire.Never
		o.newsOf(l).parked.Delete(l)
	}
}

// StandbySilentUntil returns until when the standby counts as no better than the primary, because
// scouts have tried both in vain.
func (o *Outbox) StandbySilentUntil() time.Duration { return o.standbySilentUntil }
