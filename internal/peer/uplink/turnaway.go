package uplink

import (
	"time"

	"github.com/shardline/shardline/internal/proto/wire"
)

// A WebSocket that waits at a crowded door looks like one that is lost in a cut, and only new dials find a cut's end.
// But a crowd's dials can fill the bridges' hosts, so that nobody gets in. A door therefore hangs up after wire.WebLine,
// which shows that there is no cut. The peer then makes one dial at a time (journal/the-collapse.md).
const (
	// turnTime is longer than a living door keeps a dial.
	turnTime = wire.WebLine + 1500*time.Millisecond
	// A dial that fails after latestTurnaway may have met a dead seat at the end of a cut, since TCP repeats a SYN after 11 s.
	latestTurnaway = 10900 * time.Millisecond
	// longestPause bounds the pause after a dial that was turned away.
	longestPause = 10 * time.Second
)

// turnaway is what a peer without a bridge has learnt from doors that hung up.
type turnaway struct {
	since, pauseEnds, until time.Duration
	// forPost is whether the peer had a post then.
	forPost bool
}

// DialUnconnected precedes the LinkDown of a dial that never had a connection. A resolver gives up after about as long as a door.
func (u *Uplink) DialUnconnected(link wire.LinkID) {
	if c := u.find(link); c != nil {
		c.web.unconnected = true
	}
}

// noteTurnaway takes a link that is about to be dropped.
func (u *Uplink) noteTurnaway(now time.Duration, c *conn) {
	unanswered, waited := !c.welcomed && c.web.challengedAt == 0 && c.end == closed && !c.web.unconnected, now-c.opened
	if !u.searching() || !unanswered || waited < wire.WebLine || waited > latestTurnaway {
		return
	}
	t := &u.turnaway
	if now >= t.until {
		t.since = now
	}
	// The longer a crowd lasts, the larger it is. A pause of up to half its time so far keeps its dials from growing with it.
	t.pauseEnds = now + u.jitter(min((now-t.since)/2+1, longestPause))
	t.until, t.forPost = t.pauseEnds+2*turnTime, u.Effects.Sending()
}

// turnAt returns the earliest for a new dial. A new post has a quicker line, and so starts afresh.
func (u *Uplink) turnAt() time.Duration {
	t := u.turnaway
	if !u.searching() || u.Effects.Sending() && !t.forPost {
		return 0
	}
	at := t.pauseEnds
	for _, c := range []*conn{&u.guest, &u.primary, &u.standby, &u.third} {
		if c.link != 0 && !c.welcomed {
			at = max(at, min(c.opened+turnTime, t.until))
		}
	}
	return at
}
