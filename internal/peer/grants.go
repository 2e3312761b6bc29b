package peer

import (
	"context"
	"fmt"
	"slices"
	"time"

	"github.com/shardline/shardline/internal/proto/access"
	"github.com/shardline/shardline/internal/proto/identity"
	"github.com/shardline/shardline/internal/proto/wire"
)

const (
	// maxAdded leaves room on a link for the callback's grants, whose lives overlap.
	maxAdded = access.MaxGrants - 4
	// maxBytes is what a Hello has room for. Added grants get half, so that the callback's can grow.
	maxBytes      = wire.MaxFrameBytes - 4<<10
	maxAddedBytes = maxBytes / 2
)

// grants are the tokens that the peer shows: the callback's latest, and those added by hand.
type grants struct {
	renewed grant
	added   []grant
	// earlier is the callback's last grant before that one which no bridge turned down. It is shown too
	// while standsIn, which is from when a bridge refuses a renewal until this one ends.
	earlier  grant
	standsIn bool
	// abandon cancels the callback's latest call.
	abandon context.CancelFunc
}

// grant is a token and what it says, unchecked.
type grant struct {
	token string
	*access.Grant
	// void is whether a bridge has turned all of it down. It is still shown, until its place is needed.
	void bool
	// rejected is whether a bridge has turned any of it down.
	rejected bool
	// unreplaced is whether the backend has failed since it was revoked.
	unreplaced bool
}

func readGrant(token string) (grant, error) {
	claims, err := access.Peek(token)
	return grant{token: token, Grant: claims}, err
}

// checkUser keeps the peer one user: a new link belongs to whomever its first grant names.
func (g *grants) checkUser(other grant) error {
	if own := g.renewed; own.Grant != nil && other.Subject != own.Subject {
		return fmt.Errorf("bad grant: it is for user %q, and the peer is %q's", other.Subject, own.Subject)
	}
	return nil
}

// checkSize refuses a grant that, with the added ones, would be over a limit.
func (g *grants) checkSize(other grant, limit int) error {
	bytes := len(other.token)
	for _, added := range g.added {
		bytes += len(added.token)
	}
	if bytes > limit {
		return fmt.Errorf("with this grant the peer's would take %d bytes, and a link has room for %d: name channels by prefixes or members", bytes, limit)
	}
	return nil
}

func (g *grants) dropVoid(at time.Time) {
	useless := func(one grant) bool { return one.ExpiresAt.Before(at) || g.checkUser(one) != nil }
	g.added = slices.DeleteFunc(g.added, useless)
	if g.earlier.Grant != nil && useless(g.earlier) {
		g.earlier = grant{}
	}
}

// renew takes the callback's latest grant.
func (g *grants) renew(renewed grant) {
	if renewed.token == g.renewed.token {
		g.renewed.unreplaced = false
		return
	}
	if standing := g.standsIn && g.earlier.Grant != nil; !standing && !g.renewed.void {
		g.earlier, g.standsIn = g.renewed, false
	}
	g.renewed = renewed
}

// anyAddedHolds reports whether an added grant is unexpired, and no bridge has turned all of it down.
func (g *grants) anyAddedHolds(at time.Time) bool {
	return slices.ContainsFunc(g.added, func(added grant) bool { return !added.void && added.ExpiresAt.After(at) })
}

// makeRoom drops void grants while there is no room for another.
func (g *grants) makeRoom(other grant, limit int) {
	for len(g.added) >= maxAdded || g.checkSize(other, limit) != nil {
		i := slices.IndexFunc(g.added, func(added grant) bool { return added.void })
		if i < 0 {
			return
		}
		g.added = slices.Delete(g.added, i, i+1)
	}
}

// find returns the callback's grant if it matches, or else an added one, or the zero value.
func (g *grants) find(matches func(grant) bool) grant {
	if g.renewed.Grant != nil && matches(g.renewed) {
		return g.renewed
	}
	if i := slices.IndexFunc(g.added, matches); i >= 0 {
		return g.added[i]
	}
	return grant{}
}

// tagged returns the grant that a bridge has named, or nil.
func (g *grants) tagged(tag string) *grant {
	if g.renewed.Grant != nil && g.renewed.Tag() == tag {
		return &g.renewed
	}
	if i := slices.IndexFunc(g.added, func(added grant) bool { return added.Tag() == tag }); i >= 0 {
		return &g.added[i]
	}
	return nil
}

// allow reports whether an unexpired grant names a channel for a right.
func (g *grants) allow(right func(*access.Grant, string) bool, channel string, at time.Time) bool {
	return g.find(func(one grant) bool { return one.ExpiresAt.After(at) && right(one.Grant, channel) }).Grant != nil
}

// promise is allow without the added grants that a bridge has turned down.
func (g *grants) promise(right func(*access.Grant, string) bool, channel string, at time.Time) bool {
	sound := grants{renewed: g.renewed, added: slices.DeleteFunc(slices.Clone(g.added), func(added grant) bool { return added.rejected })}
	return sound.allow(right, channel, at)
}

func (g *grants) tokens() (tokens []string) {
	if g.standsIn && g.earlier.Grant != nil && g.checkSize(g.earlier, maxBytes-len(g.renewed.token)) == nil {
		tokens = append(tokens, g.earlier.token)
	}
	for _, added := range g.added {
		tokens = append(tokens, added.token)
	}
	if g.renewed.token != "" {
		tokens = append(tokens, g.renewed.token)
	}
	return tokens
}

// AddGrant presents one more grant, now and on later links, until it expires.
func (p *Peer) AddGrant(token string) error {
	added, err := readGrant(token)
	now := p.hub.Lock()
	defer p.hub.Unlock()
	if err == nil && p.core.Map != nil && p.core.Uplink.KnowsTime() {
		_, err = access.ParseGrant(token, p.core.Map, identity.Of(p.config.Key), p.networkTime(now))
	}
	if err == nil {
		err = p.grants.checkUser(added)
	}
	p.grants.dropVoid(p.knownTime(now))
	if err != nil || slices.ContainsFunc(p.grants.added, func(g grant) bool { return g.token == token }) {
		return err
	}
	limit := min(maxAddedBytes, maxBytes-len(p.grants.renewed.token))
	if p.grants.makeRoom(added, limit); len(p.grants.added) >= maxAdded {
		return fmt.Errorf("a peer holds %d added grants at most: issue one for several channels", maxAdded)
	}
	if err := p.grants.checkSize(added, limit); err != nil {
		return err
	}
	p.grants.added = append(p.grants.added, added)
	p.core.Uplink.SetGrants(p.grants.tokens())
	p.renewal.Rejoin(now)
	return nil
}

func (p *Peer) networkTime(now time.Duration) time.Time {
	if !p.core.Uplink.KnowsTime() {
		return p.started.Add(now)
	}
	return time.UnixMilli(p.core.Uplink.NetworkMs(now))
}

// knownTime is network time, or the zero time until a bridge has told that. No grant is given up by the device's own clock.
func (p *Peer) knownTime(now time.Duration) time.Time {
	if !p.core.Uplink.KnowsTime() {
		return time.Time{}
	}
	return p.networkTime(now)
}

// callBackend runs the callback beside any earlier call that has yet to notice its cancellation.
// Close does not wait for it, since the callback may be what calls Close.
func (p *Peer) callBackend(limit time.Duration) {
	wanted, abandon := context.WithCancel(p.hub.Context())
	p.grants.abandon = abandon
	go func() {
		defer abandon()
		renewed, err := p.fetchGrant(wanted, limit)
		now := p.hub.Lock()
		defer p.hub.Unlock()
		if p.grants.dropVoid(p.knownTime(now)); err == nil {
			err = p.grants.checkSize(renewed, maxBytes)
		}
		if p.core.Map != nil {
			p.renewal.Trust(p.core.Map.Issuers)
		}
		switch {
		case wanted.Err() != nil:
		case err != nil:
			p.takeFailure(now, err)
		default:
			p.takeRenewal(now, renewed)
		}
		p.denyWaiting(now)
	}()
}

func (p *Peer) takeFailure(now time.Duration, err error) {
	p.grants.renewed.unreplaced = p.renewal.Revoked()
	p.renewal.Failed(now)
	err = fmt.Errorf("getting a grant: %w", err)
	if denial := p.denialIf(now, p.banned(now)); denial != nil {
		err = fmt.Errorf("%w, after %w", err, denial)
	}
	p.setTrouble(err, true)
}

func (p *Peer) takeRenewal(now time.Duration, renewed grant) {
	p.renewal.Granted(now, renewed.Issued(), renewed.ExpiresAt.Time, renewed.token != p.grants.renewed.token)
	if p.grants.checkUser(renewed) != nil {
		// The next link will be the new user's, and would save the open sends in that name.
		p.core.Outbox.Close(now)
	}
	p.grants.renew(renewed)
	p.grants.dropVoid(p.knownTime(now))
	// To show one that is known to be void would only put off the bridges' denial.
	if !p.renewal.RevokedIn("") {
		p.core.Uplink.SetGrants(p.grants.tokens())
	}
	p.review(now)
}

func (p *Peer) fetchGrant(ctx context.Context, limit time.Duration) (grant, error) {
	ctx, cancel := context.WithTimeout(ctx, limit)
	defer cancel()
	token, err := p.config.Grant(ctx, identity.Of(p.config.Key).String())
	if err != nil {
		return grant{}, err
	}
	return readGrant(token)
}
