package uplink

import (
	"time"

	"github.com/shardline/shardline/internal/proto/wire"
)

// A crowded bridge cannot tell a WebSocket that it waits in line, so it looks like a frozen one. A peer without a
// bridge therefore keeps its first dial, and tries the other seats beside it. Whichever answers first is its primary.
const (
	// A dial has so long before the next begins beside it, if the peer has a post, or has been away.
	postStagger, returnStagger = 500 * time.Millisecond, 1400 * time.Millisecond
	// A younger dial is replaced after so long, since TCP repeats a lost SYN ever more rarely.
	postRenewal, patientRenewal = 2 * time.Second, 4600 * time.Millisecond
)

// webDial is a WebSocket's way to its Hello.
type webDial struct {
	// challengedAt is when the bridge answered, or 0.
	challengedAt time.Duration
	// unconnected is whether it has failed before it reached any door.
	unconnected bool
	// told is whether that has told a member the time.
	told bool
	// hello waits until then, when its role is known.
	hello *wire.Hello
	// forPost is whether the driver could take it to the senders' port.
	forPost bool
	// sendersPort is the one that a gateway has named.
	sendersPort uint32
}

// searching reports whether a peer on WebSockets has no bridge.
func (u *Uplink) searching() bool { return u.Web && !u.primary.welcomed }

// Stranded reports whether a post waits for the next dial.
func (u *Uplink) Stranded() bool {
	return u.Effects.Sending() && (!u.Answering() || u.standby.urgent && !u.standby.welcomed || u.third.urgent)
}

// lacksShortcut reports whether a post has come since a dial began, for which another would be let in sooner.
func (u *Uplink) lacksShortcut(c *conn) bool {
	return u.Effects.Sending() && !c.web.forPost && c.web.challengedAt == 0 && u.knowsShortcut()
}

// stagger is answerTime for a peer that is searching.
func (u *Uplink) stagger() time.Duration {
	switch {
	case u.standby.link == 0 && u.lacksShortcut(&u.primary):
		return 0
	case u.Effects.Sending():
		return postStagger
	case u.primary.urgent:
		return hedgeTime
	}
	return returnStagger
}

// renewalAt returns when the second dial of a search is given up.
func (u *Uplink) renewalAt() time.Duration {
	switch c := &u.standby; {
	case u.lacksShortcut(c):
		return 0
	case c.opened < u.turnaway.until:
		return c.opened + turnTime
	case u.Effects.Sending():
		return c.opened + postRenewal
	default:
		return c.opened + patientRenewal
	}
}

// renew gives it up. The third goes on in its place.
func (u *Uplink) renew(now time.Duration) {
	third := u.third
	u.third = conn{}
	if u.drop(now, &u.standby, 0); third.link != 0 {
		u.standby = third
	}
}

// greet sends a new dial's Hello, unless that dial may yet become the primary.
func (u *Uplink) greet(c *conn, hello *wire.Hello) {
	if c.web.forPost = u.Web && u.Effects.Sending(); u.searching() && c != &u.primary {
		c.web.hello = hello
	} else {
		u.Effects.Send(c.link, hello)
	}
}

// challenged takes a bridge's answer to a WebSocket's dial.
func (u *Uplink) challenged(now time.Duration, c *conn) {
	hello := c.web.hello
	if u.searching() {
		u.third.dialAt = now + u.stagger()
	}
	if c.web.challengedAt, c.web.hello = now, nil; hello == nil {
		return
	}
	hello.Grants, hello.Primary, c.kept = u.grants, u.primary.signer(), u.grants
	if u.primary.web.challengedAt != 0 {
		u.Effects.Send(c.link, hello)
		return
	}
	first := *c
	first.urgent, first.idle = first.hadPass && (u.primary.urgent || u.Effects.Sending()), false
	first.failures++
	*c = conn{dialAt: c.dialAt}
	u.failedAt[u.primary.bridge.Name] = now
	u.hangUp(&u.primary)
	u.primary = first
	hello.Role, hello.Primary, hello.DrawnBy = wire.Role_ROLE_PRIMARY, 0, u.drawnBy(hello.Shard)
	hello.Urgent, hello.Idle = first.urgent, false
	u.Effects.Send(first.link, hello)
	u.Effects.PrimaryChanged(now, first.link, hello.Shard)
}

// leaveLines gives up the dials that a welcome has made needless. Each would cost a crowded bridge a handshake.
func (u *Uplink) leaveLines() {
	if u.Web && u.standby.web.challengedAt == 0 || !u.Web && u.standby.inLineUntil != 0 {
		u.hangUp(&u.standby)
	}
	if u.Web {
		u.hangUp(&u.third)
	}
}

// dialRoundTrip returns what a link that has just been welcomed says of the round trip. TCP, TLS and Hello took one each,
// and only the last is free of a WebSocket's wait in line.
func (c *conn) dialRoundTrip(now time.Duration) time.Duration {
	if c.web.challengedAt != 0 {
		// The bridge may have kept the Welcome for the answer to a read.
		return max(min(now-c.web.challengedAt, c.web.challengedAt-c.opened), 1)
	}
	return (now - c.opened) / 3
}
