package peer

import (
	"context"
	"errors"
	"io"
	"math/rand/v2"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/shardline/shardline/internal/peer/renewal"
	"github.com/shardline/shardline/internal/peer/uplink"
	"github.com/shardline/shardline/internal/proto/keyed"
	"github.com/shardline/shardline/internal/proto/wire"
)

// heldCheck is how often a request that a bridge holds looks whether the peer has left that bridge.
const heldCheck = 500 * time.Millisecond

// StateReader asks for the pages of one read of state, or for the changes that one follower gets.
type StateReader struct {
	peer  *Peer
	tries uplink.ReadTries
	// settled is the link whose last page left no more changes, so that the next request there may be held.
	settled wire.LinkID
}

// ReadState returns a reader for one goroutine.
func (p *Peer) ReadState() *StateReader { return &StateReader{peer: p} }

// Page answers a query through any links and bridges. A patience of zero is for ever.
func (sr *StateReader) Page(ctx context.Context, query *wire.StateQuery, patience time.Duration) (*wire.StatePage, error) {
	p, began := sr.peer, time.Now()
	ctx, cancel := context.WithCancelCause(ctx)
	defer cancel(nil)
	defer context.AfterFunc(p.hub.Context(), func() { cancel(ErrClosed) })()
	madeAt, firstDeniedAt := p.Moment(), time.Duration(0)
	lockedOut := func() *wire.Problem { return p.denialOfReads(madeAt, false) }
	follows, denials := patience == 0, renewal.Streak{}
	if follows {
		patience, lockedOut = wire.Never/2, func() *wire.Problem { return p.denialOfFollower(madeAt) }
	}
	for wait := (uplink.ReadWait{}); ; {
		if denial := lockedOut(); denial != nil {
			return nil, denial
		}
		page, err := sr.attempt(ctx, proto.CloneOf(query), &wait, patience-time.Since(began))
		if err == nil {
			sr.tries.Progressed()
			return page, nil
		}
		problem, _ := errors.AsType[*wire.Problem](err)
		overloaded := problem.GetCode() == wire.Code_CODE_OVERLOADED
		pause := problem.Retry() + rand.N(sr.tries.Failed(overloaded))
		if follows && problem.GetCode() == wire.Code_CODE_DENIED {
			if pause = renewal.AskAgain; p.countDenial(&denials) {
				return nil, problem
			}
		}
		switch tooLate := time.Since(began)+pause > patience; {
		case ctx.Err() != nil:
			return nil, context.Cause(ctx)
		case problem.Permanent() && (problem.Code != wire.Code_CODE_DENIED || p.denialIsFinal(ctx, &firstDeniedAt, toRead(query.Channel), problem)), tooLate && overloaded:
			return nil, problem
		case tooLate:
			return nil, p.whyUnavailable(err)
		}
		select {
		case <-time.After(pause):
		case <-ctx.Done():
		}
	}
}

func (sr *StateReader) attempt(ctx context.Context, query *wire.StateQuery, wait *uplink.ReadWait, left time.Duration) (page *wire.StatePage, err error) {
	p := sr.peer
	r, err := sr.send(query)
	if err != nil {
		return nil, err
	}
	defer p.stopRead(r, context.Canceled)
	take := func() bool { page = r.state; return page != nil }
	if query.Wait {
		err = sr.awaitHeld(ctx, r, take)
	} else {
		err = p.await(ctx, r, wait, uplink.SpansTime, left, take)
	}
	switch {
	case errors.Is(err, io.EOF):
		return nil, keyed.ErrNoState
	case err == nil && query.Author && !page.Lost && !page.KnowsAuthors:
		return nil, keyed.ErrNoAuthors
	case err == nil && !page.More:
		sr.settled = r.link
	}
	return page, err
}

func (sr *StateReader) send(query *wire.StateQuery) (*read, error) {
	p := sr.peer
	p.hub.Lock()
	defer p.hub.Unlock()
	via := p.core.Uplink.ReadLink(sr.tries.Standby)
	query.Wait, sr.settled = len(query.After) > 0 && via == sr.settled, 0
	if !p.hub.Has(via) {
		return nil, errLinkLost
	}
	r := p.newRead(via)
	r.queries = []*wire.Query{{Channel: query.Channel}}
	p.hub.Send(via, &wire.Read{Id: r.id, State: query})
	return r, nil
}

// awaitHeld is await for a request whose silence is no sign of a fault.
func (sr *StateReader) awaitHeld(ctx context.Context, r *read, take func() bool) error {
	p := sr.peer
	for began := time.Now(); time.Since(began) < wire.StateWait+uplink.PageTime; {
		p.hub.Lock()
		atStandby := sr.tries.Standby && time.Since(began) < uplink.StandbyHold
		taken, ended, left := take(), r.ended, r.link != p.core.Uplink.ReadLink(false) && r.link != p.core.Uplink.ReadLink(atStandby)
		p.hub.Unlock()
		switch {
		case taken:
			return nil
		case ended != nil:
			return ended
		case left:
			return errLinkLost
		}
		select {
		case <-r.arrived:
		case <-time.After(heldCheck):
		case <-ctx.Done():
			return context.Cause(ctx)
		}
	}
	return errStalled
}
