package uplink

import (
	"slices"
	"time"

	"github.com/shardline/shardline/internal/proto/access"
	"github.com/shardline/shardline/internal/proto/wire"
)

// SetGrants replaces the grants that a Hello shows, and presents the new ones on the open links.
func (u *Uplink) SetGrants(grants []string) {
	grants = grants[max(len(grants)-access.MaxGrants, 0):]
	for _, grant := range grants {
		if slices.Contains(u.grants, grant) {
			continue
		}
		u.denial = denial{}
		u.shown = append(u.shown[max(len(u.shown)+1-2*access.MaxGrants, 0):], grant)
		for _, c := range []*conn{&u.primary, &u.standby, &u.third} {
			if c.link != 0 {
				u.show(c, grant, grants)
				c.grantFollowed = true
			} else if u.Refusal.Permanent() {
				// Its failures were the old grant's.
				c.dialAt, c.failures = 0, 0
			}
		}
	}
	u.grants = grants
}

// mayHaveMissedGrant reports whether a link's goodbye may have left before a grant that still holds arrived.
// Only the answer to a new Hello can then say whether bridges turn that grant down.
func (u *Uplink) mayHaveMissedGrant(now time.Duration, c *conn) bool {
	return c.grantFollowed && (!c.welcomed || slices.ContainsFunc(u.grants, func(token string) bool {
		grant, err := access.Peek(token)
		return err == nil && grant.ExpiresAt.UnixMilli() > u.NetworkMs(now)
	}))
}

// show presents a grant on a link. First it repeats each wanted one that a full link would drop for it.
func (u *Uplink) show(c *conn, grant string, wanted []string) {
	if c.web.hello != nil {
		// Its Hello will have them.
		return
	}
	send := func(grant string) {
		u.Effects.Send(c.link, wire.Grant(grant))
		c.kept = append(slices.Clip(c.kept[max(len(c.kept)+1-access.MaxGrants, 0):]), grant)
	}
	for len(c.kept) == access.MaxGrants && c.kept[0] != grant && slices.Contains(wanted, c.kept[0]) && !slices.Contains(c.kept[1:], c.kept[0]) {
		send(c.kept[0])
	}
	send(grant)
}

// Redial ends the links to seats, each of which is one user's for as long as it lasts.
func (u *Uplink) Redial(now time.Duration) {
	u.hangUp(&u.third)
	u.hangUp(&u.standby)
	if u.primary.link != 0 {
		u.drop(now, &u.primary, 0)
	}
}

// MayHavePosted reports whether any grant that a bridge might hold names the channel for posting.
func (u *Uplink) MayHavePosted(channel string) bool {
	return u.mayHave((*access.Grant).MayPost, channel)
}

// MayHaveModerated is the same for deleting others' messages.
func (u *Uplink) MayHaveModerated(channel string) bool {
	return u.mayHave((*access.Grant).MayModerate, channel)
}

func (u *Uplink) mayHave(right func(*access.Grant, string) bool, channel string) bool {
	return slices.ContainsFunc(slices.Concat(u.grants, u.shown), func(token string) bool {
		grant, err := access.Peek(token)
		return err == nil && right(grant, channel)
	})
}
