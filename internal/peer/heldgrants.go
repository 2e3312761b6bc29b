package peer

import (
	"fmt"
	"slices"
	"strings"
	"time"

	"github.com/shardline/shardline/internal/proto/access"
	"github.com/shardline/shardline/internal/proto/wire"
)

const (
	// maxEarlier is how many of the callback's grants are kept beside its latest.
	maxEarlier = 3
	// maxAdded leaves room on a link for those.
	maxAdded = access.MaxGrants - maxEarlier - 1
	// maxBytes is what a Hello has room for. Added grants get half, so that the callback's can grow.
	maxBytes      = wire.MaxFrameBytes - 4<<10
	maxAddedBytes = maxBytes / 2
)

// grants are the tokens that the peer holds. All name one user, and each has one record, however it came.
type grants struct {
	// renewed is the callback's latest, or nil.
	renewed *grant
	added   []*grant
	// earlier are the callback's grants before that one, oldest first, which no bridge has turned down. They are
	// shown too while standIn, which is from when a bridge refuses a renewal until one accepts a renewal.
	earlier []*grant
	standIn bool
	// keptUser, if set, is the only one for whom the callback may return a grant.
	keptUser string
}

// grant is a token, what it says unchecked, and what bridges have said of it.
type grant struct {
	token string
	*access.Grant
	heldAt time.Duration
	// accepted is whether a bridge has read it and not turned it down.
	accepted bool
	// void is whether a bridge has turned all of it down. It is still shown, until its place is needed.
	void bool
	// rejected is whether a bridge has turned any of it down.
	rejected bool
	// unreplaced is whether the backend has failed since it was revoked.
	unreplaced bool
}

func readGrant(token string) (*grant, error) {
	claims, err := access.Peek(token)
	return &grant{token: token, Grant: claims}, err
}

// checkUser keeps the peer one user: a new link belongs to whomever its first grant names.
func (g *grants) checkUser(other *grant) error {
	if own := g.renewed; own != nil && other.Subject != own.Subject {
		return fmt.Errorf("bad grant: it is for user %q, and the peer is %q's", other.Subject, own.Subject)
	}
	return nil
}

// changesUser reports whether a renewal names another user than the grants that are held.
func (g *grants) changesUser(renewed *grant) bool {
	return slices.ContainsFunc(g.current(), func(held *grant) bool { return held.Subject != renewed.Subject })
}

// checkSize refuses a grant that, with the added ones, would be over a limit.
func (g *grants) checkSize(other *grant, limit int) error {
	if bytes := len(other.token) + bytesOf(g.added); bytes > limit {
		return fmt.Errorf("with this grant the peer's would take %d bytes, and a link has room for %d: name channels by prefixes or members", bytes, limit)
	}
	return nil
}

func bytesOf(grants []*grant) (bytes int) {
	for _, one := range grants {
		bytes += len(one.token)
	}
	return bytes
}

func (g *grants) dropVoid(at time.Time) {
	useless := func(one *grant) bool { return one.ExpiresAt.Before(at) || g.checkUser(one) != nil }
	g.added = slices.DeleteFunc(g.added, useless)
	g.earlier = slices.DeleteFunc(g.earlier, func(one *grant) bool { return one.void || useless(one) })
}

// record returns the record that a token has already, or else makes this one that.
func (g *grants) record(now time.Duration, one *grant) *grant {
	if held := g.tagged(one.Tag()); held != nil && strings.TrimSpace(held.token) == strings.TrimSpace(one.token) {
		return held
	}
	one.heldAt = now
	return one
}

// renew takes the record of the callback's latest grant. The last one that a bridge has accepted stays, whatever follows it.
func (g *grants) renew(renewed *grant) {
	if g.renewed != nil && !g.renewed.void {
		g.earlier = append(g.earlier, g.renewed)
	}
	g.earlier = slices.DeleteFunc(g.earlier, func(one *grant) bool { return one == renewed })
	g.renewed, renewed.unreplaced = renewed, false
	switch {
	case len(g.earlier) <= maxEarlier:
	case slices.ContainsFunc(g.earlier[1:], func(one *grant) bool { return one.accepted }):
		g.earlier = slices.Delete(g.earlier, 0, 1)
	default:
		g.earlier = slices.Delete(g.earlier, 1, 2)
	}
}

// readThrough notes that a bridge has read all that it was sent before a moment. It would have turned a grant down by now.
func (g *grants) readThrough(at time.Duration) {
	if own := g.renewed; own != nil && !own.void && own.heldAt < at {
		own.accepted, g.standIn = true, false
	}
}

// anyOtherHolds reports whether a grant that is shown beside the callback's latest is unexpired, and not void.
func (g *grants) anyOtherHolds(at time.Time) bool {
	return slices.ContainsFunc(g.others(), func(one *grant) bool { return !one.void && one.ExpiresAt.After(at) })
}

// makeRoom drops void grants while there is no room for another.
func (g *grants) makeRoom(other *grant, limit int) {
	for len(g.added) >= maxAdded || g.checkSize(other, limit) != nil {
		i := slices.IndexFunc(g.added, func(added *grant) bool { return added.void })
		if i < 0 {
			return
		}
		g.added = slices.Delete(g.added, i, i+1)
	}
}

// tagged returns the grant that a bridge has named, or nil.
func (g *grants) tagged(tag string) *grant {
	for _, held := range slices.Concat(g.current(), g.earlier) {
		if held.Tag() == tag {
			return held
		}
	}
	return nil
}

// current returns the added grants and the callback's latest.
func (g *grants) current() []*grant { return g.withRenewed(g.added) }

// shown returns the grants of a Hello.
func (g *grants) shown() []*grant { return g.withRenewed(g.others()) }

func (g *grants) withRenewed(others []*grant) []*grant {
	if g.renewed == nil || slices.Contains(others, g.renewed) {
		return others
	}
	return append(slices.Clip(others), g.renewed)
}

// others returns the stand-ins for which a Hello has room, and the added grants.
func (g *grants) others() []*grant {
	if !g.standIn {
		return g.added
	}
	var standIns []*grant
	room := maxBytes - bytesOf(g.current())
	for _, one := range g.earlier {
		if len(one.token) <= room && !slices.Contains(g.added, one) {
			standIns, room = append(standIns, one), room-len(one.token)
		}
	}
	return append(standIns, g.added...)
}

// allows reports whether an unexpired one of some grants names a channel for a right.
func allows(grants []*grant, right func(*access.Grant, string) bool, channel string, at time.Time) bool {
	return slices.ContainsFunc(grants, func(one *grant) bool { return one.ExpiresAt.After(at) && right(one.Grant, channel) })
}

// promise reports whether a current grant should allow what a bridge has denied. The bridge's word goes before the
// claims, for the grant of which it speaks. An added grant that has been turned down promises nothing.
func (g *grants) promise(denial *wire.Problem, right func(*access.Grant, string) bool, channel string, at time.Time) bool {
	if own := g.renewed; own != nil && denial.Lack == wire.Lack_LACK_GRANT && own.ExpiresAt.After(at) {
		return true
	}
	sound := g.withRenewed(slices.DeleteFunc(slices.Clone(g.added), func(added *grant) bool { return added.rejected }))
	return allows(slices.DeleteFunc(sound, func(one *grant) bool { return one.Tag() == denial.JudgedGrant }), right, channel, at)
}

func (g *grants) tokens() (tokens []string) {
	for _, one := range g.shown() {
		tokens = append(tokens, one.token)
	}
	return tokens
}
