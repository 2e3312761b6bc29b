package peer

import (
	"context"
	"fmt"
	"slices"
	"time"

	"github.com/shardline/shardline/internal/proto/access"
	"github.com/shardline/shardline/internal/proto/identity"
)

// maxAdded leaves room on a link for the callback's grants, whose lives overlap.
const maxAdded = access.MaxGrants - 4

// grants are the tokens that the peer shows: the callback's latest, and those added by hand.
type grants struct {
	renewed grant
	added   []grant
	// abandon cancels the callback's latest call.
	abandon context.CancelFunc
}

// grant is a token and what it says, unchecked.
type grant struct {
	token, user string
	expires     time.Time
	read        access.Scope
}

func readGrant(token string) (grant, error) {
	claims, err := access.Peek(token)
	if err != nil {
		return grant{}, err
	}
	return grant{token, claims.Subject, claims.ExpiresAt.Time, claims.Read}, nil
}

// checkUser keeps the peer one user: a new link belongs to whomever its first grant names.
func (g *grants) checkUser(other grant) error {
	if own := g.renewed.user; own != "" && other.user != own {
		return fmt.Errorf("bad grant: it is for user %q, and the peer is %q's", other.user, own)
	}
	return nil
}

func (g *grants) dropVoid(at time.Time) {
	g.added = slices.DeleteFunc(g.added, func(added grant) bool { return added.expires.Before(at) || g.checkUser(added) != nil })
}

func (g *grants) mayRead(channel string, at time.Time) bool {
	allows := func(one grant) bool { return one.expires.After(at) && one.read.Covers(channel) }
	return allows(g.renewed) || slices.ContainsFunc(g.added, allows)
}

func (g *grants) tokens() (tokens []string) {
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
	p.grants.dropVoid(p.networkTime(now))
	switch {
	case err != nil || slices.ContainsFunc(p.grants.added, func(g grant) bool { return g.token == token }):
		return err
	case len(p.grants.added) >= maxAdded:
		return fmt.Errorf("a peer holds %d added grants at most: issue one for several channels", maxAdded)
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

// callBackend runs the callback beside any earlier call that has yet to notice its cancellation.
func (p *Peer) callBackend(limit time.Duration) {
	wanted, abandon := context.WithCancel(p.hub.Context())
	p.grants.abandon = abandon
	p.hub.Go(func() {
		defer abandon()
		renewed, err := p.fetchGrant(wanted, limit)
		now := p.hub.Lock()
		defer p.hub.Unlock()
		switch {
		case wanted.Err() != nil:
		case err != nil:
			p.setTrouble(fmt.Errorf("getting a grant: %w", err), true)
			p.renewal.Failed(now)
		default:
			p.renewal.Granted(now, renewed.expires, renewed.token != p.grants.renewed.token)
			p.grants.renewed = renewed
			p.grants.dropVoid(p.networkTime(now))
			p.core.Uplink.SetGrants(p.grants.tokens())
			p.review(now)
		}
	})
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
