package peer

import (
	"context"
	"fmt"
	"math/rand/v2"
	"slices"
	"time"

	"github.com/shardline/shardline/internal/access"
	"github.com/shardline/shardline/internal/identity"
)

const (
	grantRetry    = time.Second
	maxGrantRetry = 30 * time.Second
	grantTimeout  = 30 * time.Second
	// grantCheck bounds a sleep, during which the device itself may have slept.
	grantCheck = time.Minute
	// maxAdded leaves room on a link for the callback's grants, whose lives overlap.
	maxAdded = access.MaxGrants - 4
)

// grants are the tokens that the peer shows: the callback's latest, and those added by hand.
type grants struct {
	renewed string
	added   []addedGrant
	// wanted cuts the wait for the next callback short, once each time that bridges begin to refuse.
	wanted  chan struct{}
	refused bool
}

func (g *grants) noteRefusal(refused bool) {
	if refused && !g.refused {
		select {
		case g.wanted <- struct{}{}:
		default:
		}
	}
	g.refused = refused
}

type addedGrant struct {
	token   string
	expires time.Time
}

// checkUser keeps the peer one user: a new link belongs to whomever its first grant names.
func (g *grants) checkUser(token string) error {
	if user, own := access.UserOf(token), access.UserOf(g.renewed); own != "" && user != own {
		return fmt.Errorf("bad grant: it is for user %q, and the peer is %q's", user, own)
	}
	return nil
}

// AddGrant presents one more grant, now and on later links, until it expires.
func (p *Peer) AddGrant(token string) error {
	now := p.hub.Lock()
	defer p.hub.Unlock()
	expires, err := access.Expiry(token)
	if err == nil && p.core.Map != nil && p.core.Uplink.KnowsTime() {
		_, err = access.ParseGrant(token, p.core.Map, identity.Of(p.config.Key), p.networkTime(now))
	}
	if err == nil {
		err = p.grants.checkUser(token)
	}
	p.dropVoidGrants(now)
	switch {
	case err != nil || slices.ContainsFunc(p.grants.added, func(g addedGrant) bool { return g.token == token }):
		return err
	case len(p.grants.added) >= maxAdded:
		return fmt.Errorf("a peer holds %d added grants at most: issue one for several channels", maxAdded)
	}
	p.grants.added = append(p.grants.added, addedGrant{token, expires})
	p.presentGrants(now)
	return nil
}

func (p *Peer) networkTime(now time.Duration) time.Time {
	if !p.core.Uplink.KnowsTime() {
		return time.Now()
	}
	return time.UnixMilli(p.core.Uplink.NetworkMs(now))
}

func (p *Peer) dropVoidGrants(now time.Duration) {
	p.grants.added = slices.DeleteFunc(p.grants.added, func(g addedGrant) bool {
		return g.expires.Before(p.networkTime(now)) || p.grants.checkUser(g.token) != nil
	})
}

func (p *Peer) presentGrants(now time.Duration) {
	p.dropVoidGrants(now)
	var tokens []string
	for _, grant := range p.grants.added {
		tokens = append(tokens, grant.token)
	}
	if p.grants.renewed != "" {
		tokens = append(tokens, p.grants.renewed)
	}
	p.core.Uplink.SetGrants(tokens)
}

// renewGrants calls back for a grant at the start, about two thirds into each one's life, and
// when a bridge turns the present one away.
func (p *Peer) renewGrants() {
	for retry := grantRetry; ; {
		renewAt, fresh := p.fetchGrant()
		if fresh {
			retry = grantRetry
		}
		wait := retry
		for retry = min(2*retry, maxGrantRetry); wait > 0; wait = p.untilRenewal(renewAt) {
			select {
			case <-time.After(min(wait, grantCheck)):
			case <-p.grants.wanted:
				// A bridge is in reach again, so the backend's earlier failures say little.
				retry = grantRetry
			case <-p.Done():
				return
			}
		}
	}
}

func (p *Peer) untilRenewal(renewAt time.Time) time.Duration {
	now := p.hub.Lock()
	defer p.hub.Unlock()
	if p.core.Uplink.Refusal.Permanent() {
		return 0
	}
	return renewAt.Sub(p.networkTime(now))
}

func (p *Peer) fetchGrant() (renewAt time.Time, fresh bool) {
	ctx, cancel := context.WithTimeout(p.hub.Context(), grantTimeout)
	defer cancel()
	var expires time.Time
	token, err := p.config.Grant(ctx, identity.Of(p.config.Key).String())
	if err == nil {
		expires, err = access.Expiry(token)
	}
	now := p.hub.Lock()
	defer p.hub.Unlock()
	if err != nil {
		p.setTrouble(fmt.Errorf("getting a grant: %w", err), true)
		return time.Time{}, false
	}
	fresh, p.grants.renewed = token != p.grants.renewed, token
	p.presentGrants(now)
	left := max(expires.Sub(p.networkTime(now)), time.Second)
	return expires.Add(-left/4 - rand.N(left/8)), fresh
}
