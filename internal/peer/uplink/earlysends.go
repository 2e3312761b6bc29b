package uplink

import (
	"time"

	"github.com/shardline/shardline/internal/proto/wire"
)

// ForSends is the uplink as the outbox sees it. A member's attempts follow its Hello at once where the bridge has already
// told the time, as a WebSocket's challenge does. Over TLS they wait for the Welcome: only the peer's own clock could
// date them, and one that is ahead would let an attempt of an earlier run pass a later post.
type ForSends struct{ *Uplink }

// Answering is also true while a Welcome is on its way to such a member.
func (s ForSends) Answering() bool { return s.Uplink.Answering() || s.SendsEarly(s.primary.link) }

// RTT is guessed from the dial until one has been measured.
func (s ForSends) RTT() time.Duration {
	if c := &s.primary; s.rtt == 0 && s.SendsEarly(c.link) {
		// TCP, TLS and the upgrade took one each. Much more was a wait in line.
		return min(c.web.challengedAt-c.opened, hedgeTime) / 3
	}
	return s.rtt
}

// SendsEarly reports whether a link takes attempts ahead of its Welcome.
func (u *Uplink) SendsEarly(link wire.LinkID) bool {
	return link == u.primary.link && u.primary.web.told && !u.primary.welcomed
}

// HearsBridge reports whether a send has a link that has not fallen silent. A standby is silent by nature, so it counts
// only if it has answered since the primary stopped.
func (u *Uplink) HearsBridge(now time.Duration) bool {
	if !u.primary.welcomed {
		return u.SendsEarly(u.primary.link) || u.standby.welcomed && now-u.standby.answeredAt < wire.BeatEvery
	}
	silent := min(u.silentAt(), u.doubtAt())
	return now < silent || u.standby.welcomed && u.standby.answeredAt >= silent
}

// takeChallengeTime follows challenged, which may have made the link the primary.
func (u *Uplink) takeChallengeTime(now time.Duration, link wire.LinkID, challenge *wire.Challenge) {
	if c := &u.primary; c.link == link && c.hadPass && !c.welcomed && challenge.TimeMs != 0 {
		c.web.told = true
		u.setClock(now, c, challenge.TimeMs)
	}
}
