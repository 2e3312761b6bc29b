package peer

import (
	"cmp"
	"context"
	"fmt"
	"slices"
	"time"

	"github.com/shardline/shardline/internal/proto/access"
	"github.com/shardline/shardline/internal/proto/identity"
	"github.com/shardline/shardline/internal/proto/wire"
)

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
	if err != nil {
		return err
	}
	if added = p.grants.record(now, added); slices.Contains(p.grants.added, added) {
		return nil
	}
	limit := min(maxAddedBytes, maxBytes-bytesOf(p.grants.withRenewed(nil)))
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
	p.abandonCall = abandon
	go func() {
		defer abandon()
		renewed, err := p.fetchGrant(wanted, limit)
		now := p.hub.Lock()
		defer p.hub.Unlock()
		if p.grants.dropVoid(p.knownTime(now)); err == nil {
			err = cmp.Or(p.grants.checkKeptUser(renewed), p.grants.checkSize(renewed, maxBytes))
		}
		if err == nil && p.grants.changesUser(renewed) {
			err = p.checkNextUser(now, renewed)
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
		close(p.callEnded)
		p.callEnded = make(chan struct{})
	}()
}

func (p *Peer) takeFailure(now time.Duration, err error) {
	if own := p.grants.renewed; own != nil {
		own.unreplaced = p.renewal.Revoked()
	}
	p.renewal.Failed(now)
	err = fmt.Errorf("getting a grant: %w", err)
	if denial := p.denialIf(now, p.banned(now)); denial != nil {
		err = fmt.Errorf("%w, after %w", err, denial)
	}
	if p.denialIf(now, true) != nil || len(p.grants.tokens()) == 0 {
		p.core.Watches.StallAll(wire.Problemf(wire.Code_CODE_UNAVAILABLE, "%v", err))
	}
	p.setTrouble(err, true)
}

// checkNextUser keeps a grant that bridges would refuse from ending the present user's links and grants.
func (p *Peer) checkNextUser(now time.Duration, renewed *grant) (err error) {
	self := identity.Of(p.config.Key)
	if p.core.Map != nil {
		// The peer's time lags after a sleep, so it cannot show that a grant is early.
		times := []time.Time{p.knownTime(now), renewed.Issued()}
		_, err = access.ParseGrant(renewed.token, p.core.Map, self, slices.MaxFunc(times, time.Time.Compare))
	} else if renewed.Identity != self {
		err = fmt.Errorf("bad grant: it is for identity %s, not %s", renewed.Identity, self)
	}
	if err != nil {
		p.warn(now, wire.Problemf(wire.Code_CODE_DENIED, "%v", err))
	}
	return err
}

func (p *Peer) takeRenewal(now time.Duration, renewed *grant) {
	if p.grants.changesUser(renewed) {
		// Keys are per user, so a send that went over links of both would be saved twice.
		p.core.Outbox.Close(now)
		p.core.Uplink.Redial(now)
		p.core.Outbox.CheckLinks(now)
		p.renewal.ForgetBan()
	}
	renewed = p.grants.record(now, renewed)
	p.renewal.Granted(now, renewed.Issued(), renewed.ExpiresAt.Time, renewed != p.grants.renewed)
	p.grants.renew(renewed)
	p.grants.dropVoid(p.knownTime(now))
	if p.renewal.RevokedIn("") {
		// To show it would only put off the bridges' denial.
		renewed.void = true
	} else {
		p.core.Uplink.SetGrants(p.grants.tokens())
	}
	p.review(now)
	p.hurryToBridge(now)
}

func (p *Peer) fetchGrant(ctx context.Context, limit time.Duration) (*grant, error) {
	ctx, cancel := context.WithTimeout(ctx, limit)
	defer cancel()
	token, err := p.config.Grant(ctx, identity.Of(p.config.Key).String())
	if err != nil {
		return nil, err
	}
	return readGrant(token)
}
