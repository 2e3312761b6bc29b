package outbox

import (
	"cmp"
	"slices"
	"time"

	"github.com/shardline/shardline/internal/proto/wire"
)

// maxScouts is how many lanes of a silent home go on trying.
const maxScouts = 4

// Home is where a channel is saved.
type Home struct{ Shard, Epoch uint32 }

// homeNews is what a home's answers have shown. Attempts reach a home in about the order in which
// they were made, so until it has answered a later one, a stalled lane may only be in a queue, and
// a new round would lengthen that. A few scouts try for all the lanes.
type homeNews struct {
	// term is that of the leader that last answered, and reached the latest attempt that any has.
	term, reached uint64
	// electedBy is the attempt whose answer told of the last change of leader.
	electedBy uint64
	// vacant is set from a sign that the leader is gone until a leader answers.
	vacant bool
	// link brought the last answer.
	link   wire.LinkID
	scouts []*lane
	// scoutAt is when one more lane may try, in case the scouts' attempts are lost too.
	scoutAt time.Duration
	// held are the lanes that wait for the scouts, and some that no longer do.
	held []*lane
	silence
}

func (o *Outbox) newsOf(l *lane) *homeNews {
	news := o.homes[l.Home]
	if news == nil {
		news = new(homeNews)
		o.homes[l.Home] = news
	}
	return news
}

// retryOrHold starts a stalled lane's next round, unless it should wait for the scouts.
func (o *Outbox) retryOrHold(now time.Duration, l *lane) {
	news, latest := o.newsOf(l), l.latest()
	primary, standby := o.uplink.Links()
	if standby == 0 {
		o.uplink.Stalled(now)
	}
	// A send in doubt cannot be refused. If it is in no queue either, it waits for the scouts only briefly.
	_, unanswered := o.attempts[latest]
	waits := latest > news.reached && (unanswered || len(l.queue[0].open) == 0 || l.heldFor == 0)
	switch {
	case news.enlist(l) || waits && now >= news.scoutAt:
		// Taking the links in turn would spend every other round on the one that is broken.
		o.retry(now, l, primary, true)
		news.scoutAt = now + hedgeAfter + ackRoundTrips*o.uplink.RTT()
	case waits:
		if l.heldFor == 0 {
			news.held = append(news.held, l)
		}
		l.heldFor, l.retryAt = latest, news.scoutAt
		o.noteSilence(news)
		o.release(now, news)
	case news.link == standby:
		o.retry(now, l, standby, false)
	default:
		o.retry(now, l, primary, false)
	}
}

func (n *homeNews) enlist(l *lane) bool {
	n.scouts = slices.DeleteFunc(n.scouts, func(scout *lane) bool { return scout == l || scout.rounds == 0 || len(scout.queue) == 0 })
	if len(n.scouts) == maxScouts {
		return false
	}
	n.scouts = append(n.scouts, l)
	return true
}

func fromLeader(ack *wire.Ack) bool { return ack.Term != 0 || ack.Problem == nil }

// hear takes what an answer shows of the home's leader.
func (o *Outbox) hear(now time.Duration, l *lane, link wire.LinkID, ack *wire.Ack) {
	news := o.newsOf(l)
	if code := ack.Problem.GetCode(); !fromLeader(ack) {
		news.vacant = news.vacant || code == wire.Code_CODE_UNKNOWN || code == wire.Code_CODE_UNAVAILABLE
		return
	}
	news.vacant = false
	elected := news.term != 0 && ack.Term > news.term
	news.term, news.reached, news.link = cmp.Or(ack.Term, news.term), max(news.reached, ack.Attempt), link
	if elected {
		// Earlier attempts were taken for queued, and have probably died with the last leader.
		news.electedBy = ack.Attempt
		for other := range o.lanes.All {
			if other.Home == l.Home && other.sent > 0 && other.latest() < ack.Attempt {
				other.retryAt = now
				o.file(other)
			}
		}
	}
}

func (o *Outbox) release(now time.Duration, news *homeNews) {
	for ; len(news.held) > 0; news.held[0], news.held = nil, news.held[1:] {
		switch l := news.held[0]; {
		case l.heldFor == 0:
		case l.heldFor > news.reached:
			return
		default:
			l.heldFor, l.retryAt = 0, now
			o.file(l)
		}
	}
}

// homeCanVouch reports whether the leader that last answered can speak for an attempt. Another
// epoch may have saved it, and an earlier leader's log may live on in a backup.
func (o *Outbox) homeCanVouch(l *lane, a attempt) bool {
	return a.epoch == l.Epoch && a.term >= o.newsOf(l).term
}
