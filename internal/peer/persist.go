package peer

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"time"

	"github.com/shardline/shardline/internal/peer/uplink"
	"github.com/shardline/shardline/internal/proto/access"
	"github.com/shardline/shardline/internal/proto/wire"
)

// persist repeats a request that has one answer, through either bridge, until it succeeds, fails for good or has used up its patience.
func (p *Peer) persist(ctx context.Context, patience time.Duration, right func(*access.Grant, string) bool, ask func(wait *uplink.ReadWait, standby bool) error) error {
	var wait uplink.ReadWait
	var tries uplink.ReadTries
	var firstDeniedAt time.Duration
	for deadline := time.Now().Add(patience); ; {
		err := ask(&wait, tries.Standby)
		problem, _ := errors.AsType[*wire.Problem](err)
		overloaded := problem.GetCode() == wire.Code_CODE_OVERLOADED
		pause := problem.Retry() + rand.N(tries.Failed(overloaded))
		switch late := time.Until(deadline) < pause; {
		case err == nil:
			return nil
		case ctx.Err() != nil:
			return context.Cause(ctx)
		case p.hub.Context().Err() != nil:
			return ErrClosed
		case p.isFinal(problem, right, &firstDeniedAt) || late && overloaded:
			return problem
		case late:
			return fmt.Errorf("%w: %v", ErrUnavailable, err) //nolint:errorlint // The cause is only for people to read.
		}
		select {
		case <-time.After(pause):
		case <-ctx.Done():
		}
	}
}

// isFinal judges the problem of a request that needs a right of no one channel.
func (p *Peer) isFinal(problem *wire.Problem, right func(*access.Grant, string) bool, firstDeniedAt *time.Duration) bool {
	if problem.GetCode() != wire.Code_CODE_DENIED {
		return problem.Permanent()
	}
	now := p.hub.Lock()
	defer p.hub.Unlock()
	*firstDeniedAt = cmp.Or(*firstDeniedAt, now)
	return p.lockedOut(now) != nil || p.judge(now, *firstDeniedAt, need{right: right}, problem).final()
}

func (p *Peer) sendQuestion(preferStandby bool, request func(id uint64) wire.Message) (*read, error) {
	p.hub.Lock()
	defer p.hub.Unlock()
	via := p.core.Uplink.ReadLink(preferStandby)
	if !p.hub.Has(via) {
		return nil, errLinkLost
	}
	r := p.newRead(via)
	p.hub.Send(via, request(r.id))
	return r, nil
}
