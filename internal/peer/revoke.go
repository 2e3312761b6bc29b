package peer

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"time"

	"github.com/shardline/shardline/internal/link"
	"github.com/shardline/shardline/internal/proto/netmap"
	"github.com/shardline/shardline/internal/proto/wire"
)

const (
	revokePatience = 12 * time.Second
	// revokeHedge is how long a bridge has before the next is asked beside it.
	revokeHedge = 400 * time.Millisecond
)

// Revoke hands a revocation to the network.
func (p *Peer) Revoke(ctx context.Context, token string) (*wire.Revoked, error) {
	p.hub.Lock()
	m := p.core.Map
	p.hub.Unlock()
	switch {
	case p.hub.Context().Err() != nil:
		return nil, ErrClosed
	case m == nil:
		return nil, fmt.Errorf("%w: the peer has no map yet", ErrUnavailable)
	}
	return Revoke(ctx, p.endpoint, m, token)
}

// Revoke asks a map's bridges in turn, until one has had the revocation saved. One bridge may have an old
// map, so it takes two to turn it down.
func Revoke(ctx context.Context, endpoint *link.Endpoint, m *netmap.Map, token string) (*wire.Revoked, error) {
	asking, cancel := context.WithTimeout(ctx, revokePatience)
	defer cancel()
	answers, last, denials := make(chan *wire.Revoked), errors.New("no bridge has answered"), 0
	next, turn := time.NewTimer(0), rand.IntN(len(m.Bridges))
	for asked := 1; ; {
		select {
		case <-next.C:
			target := m.Bridges[(turn+asked)%len(m.Bridges)]
			go func() {
				select {
				case answers <- askToRevoke(asking, endpoint, m, target, token):
				case <-asking.Done():
				}
			}()
			asked++
			next.Reset(revokeHedge)
		case answer := <-answers:
			if answer.Problem == nil {
				return answer, nil
			}
			if last = answer.Problem; answer.Problem.Permanent() {
				if denials++; denials == 2 {
					return nil, answer.Problem
				}
			}
			if asked <= len(m.Bridges) {
				next.Reset(0)
			}
		case <-asking.Done():
			return nil, errors.Join(fmt.Errorf("%w: the revocation may not hold everywhere, so repeat it: %s", ErrUnavailable, last.Error()), ctx.Err())
		}
	}
}

func askToRevoke(ctx context.Context, endpoint *link.Endpoint, m *netmap.Map, target netmap.Bridge, token string) *wire.Revoked {
	l, err := endpoint.Dial(ctx, target.Address, target.Key)
	if err == nil {
		defer l.Close()
		defer context.AfterFunc(ctx, l.Close)()
		l.Queue(&wire.Hello{Version: wire.Version, Network: m.Network[:], Role: wire.Role_ROLE_GUEST, MapVersion: m.Version})
		l.Send(&wire.Revoke{Token: token})
	}
	for err == nil {
		var frame *wire.Frame
		if frame, err = l.Read(); frame.GetRevoked() != nil {
			return frame.GetRevoked()
		} else if frame.GetGoodbye() != nil {
			return &wire.Revoked{Problem: frame.GetGoodbye()}
		}
	}
	return &wire.Revoked{Problem: wire.Problemf(wire.Code_CODE_UNAVAILABLE, "%s: %v", target.Name, err)}
}
