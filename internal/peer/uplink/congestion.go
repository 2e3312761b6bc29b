package uplink

import (
	"time"

	"github.com/shardline/shardline/internal/proto/wire"
)

const (
	// fullQueue is how much later than announced a word must come to have waited on the peer's own link.
	fullQueue = 400 * time.Millisecond
	// standingQueue and a round trip are enough if the word before was as late. One lost packet does not explain that.
	standingQueue = fullQueue / 2
	// TCP must repeat what a full queue drops, so a silence there lasts many times the queue's length.
	silenceInQueues = 15
)

// congestion notices that the peer's own link is full, since the last word of any bridge came late. A silence then
// says little of a bridge, while a move repeats what is on its way, and a handshake costs the link as much as several
// posts. One prompt word ends that, such as a standby's answer (journal/patient-dials.md).
type congestion struct {
	// ways are by bridge, with the last one heard also under "".
	ways  map[string]way
	until time.Duration
	// queue is how late the last word was, and stands whether the one before showed a queue too.
	queue  time.Duration
	stands bool
}

type way struct {
	// transit is the least by which the peer's time has exceeded the bridge's.
	transit time.Duration
	late    bool
}

// heard takes a bridge's word of the time. The answer to a ping has a round trip, which corrects a clock that has moved,
// though only to within that time.
func (c *congestion) heard(now, rtt time.Duration, bridge string, beat *wire.Beat) {
	if beat.TimeMs == 0 {
		return
	}
	transit := now - time.Duration(beat.TimeMs)*time.Millisecond
	least := transit
	if c.ways == nil {
		c.ways = map[string]way{}
	} else if known, ok := c.ways[bridge]; ok {
		least = min(least, known.transit)
	} else {
		least = min(least, c.ways[""].transit)
	}
	if beat.Echo != 0 && beat.Echo != wire.SoundingStamp {
		least = max(least, transit-max(now-time.Duration(beat.Echo-1), 0))
	}
	queue := transit - least - time.Duration(beat.SlackMs)*time.Millisecond
	c.queue, c.stands = queue, min(queue, c.queue) >= min(standingQueue+rtt, fullQueue)
	heard := way{least, queue >= fullQueue || c.stands}
	if c.ways[bridge], c.ways[""], c.until = heard, heard, 0; heard.late {
		c.until = now + min(silenceInQueues*queue, deadTime)
	}
}

// congestedUntil returns until when the peer dials no bridge that it can do without.
func (u *Uplink) congestedUntil() time.Duration {
	if u.search.congestion.until == 0 || !u.primary.welcomed || u.primary.hintedAt() || u.primary.stale > 0 || u.postNeedsLink() {
		return 0
	}
	return min(u.search.congestion.until, u.primary.heard+deadTime)
}

// postNeedsLink reports whether a post is reason to dial or move even so. It is not if it has two links and their queue
// stands, since most peers behind such a queue soon have a post that waits (journal/starved-hosts.md).
func (u *Uplink) postNeedsLink() bool {
	return u.Effects.Sending() && (!u.standby.welcomed || !u.search.congestion.stands)
}

// Queues returns the one that stands on the way from the bridges, and the one that the primary has announced.
func (u *Uplink) Queues(now time.Duration) (seen, announced time.Duration) {
	if c := &u.search.congestion; c.stands && now < c.until {
		seen = c.queue
	}
	return seen, u.spokenSlack()
}

// cameLate is about a link's last word.
func (u *Uplink) cameLate(c *conn) bool { return u.search.congestion.ways[c.bridge.Name].late }

// leaveAt returns when a silent primary is left for a standby that answers. It is borne with only if its own last word
// was late too, and if that standby was there to tell of its failure.
func (u *Uplink) leaveAt() time.Duration {
	if u.primary.hadStandby && u.cameLate(&u.primary) {
		return max(u.doubtAt(), u.congestedUntil())
	}
	return u.doubtAt()
}
