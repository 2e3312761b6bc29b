package peer

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"time"

	"github.com/shardline/shardline/internal/proto/access"
	"github.com/shardline/shardline/internal/proto/netmap"
	"github.com/shardline/shardline/internal/proto/wire"
)

const (
	revokePatience = 12 * time.Second
	// revokeHedge is how long a bridge has before the next is asked beside it.
	revokeHedge = 400 * time.Millisecond
)

// ErrOutdated ends a revocation that its signer is going to replace with a later one.
var ErrOutdated = errors.New("a backend may have issued grants with a later iat")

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
	revoked, err := Revoke(ctx, p.dialer, m, token, func(int64) bool { return false })
	if err != nil {
		return nil, err
	}
	return revoked, nil
}

// Revoke has a revocation saved wherever that is needed to put its user out. See access.Seatings. It stops as soon as
// the time on the fastest backend's clock has outdated the token. Even with an error, it returns what it has learnt.
func Revoke(ctx context.Context, endpoint Dialer, m *netmap.Map, token string, outdated func(issuedMs int64) bool) (*wire.Revoked, error) {
	asking, cancel := context.WithTimeout(ctx, revokePatience)
	defer cancel()
	r := &revocation{
		ctx: asking, endpoint: endpoint, token: token, netmap: m, answers: make(chan revokeAnswer),
		receipts: map[string]*wire.BanReceipt{}, saved: access.Bridges{}, final: access.Bridges{}, open: access.Bridges{}, seatings: access.SeatingsIn(m),
	}
	err := r.handIn()
	if err == nil {
		err = r.complete(outdated)
	}
	if problem, _ := errors.AsType[*wire.Problem](err); problem.Permanent() {
		err = problem
	} else if r.misreadBy != "" {
		err = fmt.Errorf("%w: %s", ErrUnavailable, ignoresPrefixes(r.misreadBy).Detail)
	} else if err != nil && !errors.Is(err, ErrOutdated) {
		err = errors.Join(fmt.Errorf("%w: the revocation may not hold everywhere, so repeat it: %s", ErrUnavailable, err.Error()), ctx.Err())
	}
	revoked := &wire.Revoked{IssuedMs: r.issuedMs}
	for _, bridge := range r.netmap.Bridges {
		if r.saved[bridge.Name] {
			revoked.SavedBy = append(revoked.SavedBy, bridge.Name)
		} else {
			revoked.Missed = append(revoked.Missed, bridge.Name)
		}
	}
	return revoked, err
}

// revocation is one call of Revoke.
type revocation struct {
	ctx      context.Context
	endpoint Dialer
	token    string
	netmap   *netmap.Map
	answers  chan revokeAnswer
	// saved have the pending ban or the final one, and open are being asked for more.
	saved, final, open access.Bridges
	// first is the bridge that has passed it round, and may reach some that the caller does not.
	first string
	// misreadBy is some bridge that goes on serving the user under the revocation's prefix.
	misreadBy string
	receipts  map[string]*wire.BanReceipt
	seatings  access.Seatings
	issuedMs  int64
}

type revokeAnswer struct {
	*wire.Revoked
	from     string
	onlyHere bool
	// netmap is the later of the caller's and the bridge's.
	netmap *netmap.Map
}

// handIn asks bridges in turn, until one has passed the revocation round. One bridge may have an old
// map, so it takes two to turn it down.
func (r *revocation) handIn() error {
	last, denials := errors.New("no bridge has answered"), 0
	next, turn := time.NewTimer(0), rand.IntN(len(r.netmap.Bridges))
	for asked := 1; ; {
		select {
		case <-next.C:
			r.ask(r.netmap.Bridges[(turn+asked)%len(r.netmap.Bridges)], false)
			asked++
			next.Reset(revokeHedge)
		case answer := <-r.answers:
			if r.take(answer); len(r.saved) > 0 {
				r.first = answer.from
				return nil
			}
			if answer.Problem.Permanent() {
				if denials++; denials == 2 {
					return answer.Problem
				}
			}
			if last = errors.New(answer.Problem.GetDetail()); asked <= len(r.netmap.Bridges) {
				next.Reset(0)
			}
		case <-r.ctx.Done():
			return last
		}
	}
}

// complete goes to the shards that the first bridge has not reached, which may be running all the same.
func (r *revocation) complete(outdated func(issuedMs int64) bool) error {
	shownToFirst := len(r.receipts)
	for next := time.NewTimer(0); !outdated(r.issuedMs); {
		unreached := r.seatings.Unreached(r.netmap, r.final)
		if len(unreached) == 0 {
			return nil
		}
		select {
		case <-next.C:
			if bridge := r.netmap.Named(r.first); bridge != nil && len(r.receipts) > shownToFirst {
				shownToFirst = len(r.receipts)
				r.ask(*bridge, false)
			}
			for _, shard := range unreached {
				for _, name := range r.neededFor(shard) {
					if bridge := r.netmap.Named(name); bridge != nil && !r.final[name] && !r.open[name] {
						r.open[name] = true
						r.ask(*bridge, true)
					}
				}
			}
			next.Reset(revokeHedge)
		case answer := <-r.answers:
			r.take(answer)
		case <-r.ctx.Done():
			return r.shortfall(append(r.seatings.Unreached(r.netmap, r.saved), unreached...)[0])
		}
	}
	return ErrOutdated
}

// restsOnOthers reports whether two of a shard's holders have saved it, but are out of touch and may have been replaced.
func (r *revocation) restsOnOthers(shard uint32) bool {
	return r.seatings[shard].MapVersion == 0 && r.saved.Quorum(r.seatings.Certain(r.netmap)[shard])
}

// neededFor names the bridges whose word can confirm the revocation in a shard.
func (r *revocation) neededFor(shard uint32) (names []string) {
	if !r.restsOnOthers(shard) {
		return slices.Concat(r.seatings[shard].Holders, r.netmap.Shards[shard].Seats[:])
	}
	for _, bridge := range r.netmap.Bridges {
		names = append(names, bridge.Name)
	}
	return names
}

func (r *revocation) shortfall(shard uint32) error {
	if r.restsOnOthers(shard) {
		return fmt.Errorf("%d of %d bridges have saved it, and while shard %d is stalled or cut off, all but one must, "+
			"not counting any that has lost its data and not caught up", len(r.saved), len(r.netmap.Bridges), shard)
	}
	return fmt.Errorf("%d bridges have saved it, but not two of shard %d, which may still serve the user", len(r.saved), shard)
}

func (r *revocation) take(answer revokeAnswer) {
	for _, name := range answer.SavedBy {
		r.saved[name] = true
	}
	for _, name := range answer.FinalOn {
		r.final[name] = true
	}
	for _, receipt := range answer.Receipts {
		r.receipts[receipt.Bridge] = receipt
	}
	if len(answer.MisreadBy) > 0 {
		r.misreadBy = answer.MisreadBy[0]
	}
	if answer.onlyHere {
		r.open[answer.from] = false
	}
	r.issuedMs, r.seatings = max(r.issuedMs, answer.IssuedMs), r.seatings.With(answer.Seatings)
	if merged, err := r.netmap.Merge(answer.netmap); err == nil {
		r.netmap = merged
	}
}

func (r *revocation) ask(target netmap.Bridge, onlyHere bool) {
	answer := revokeAnswer{from: target.Name, onlyHere: onlyHere, netmap: r.netmap}
	request := access.RevokeRequest(r.token)
	request.OnlyHere, request.Receipts = onlyHere, slices.Collect(maps.Values(r.receipts))
	go func() {
		if err := askToRevoke(r.ctx, r.endpoint, target, &answer, request); err != nil {
			answer.Revoked = &wire.Revoked{Problem: wire.Problemf(wire.Code_CODE_UNAVAILABLE, "%s: %v", target.Name, err)}
		}
		select {
		case r.answers <- answer:
		case <-r.ctx.Done():
		}
	}()
}

// Deposit has one bridge save some revocations, which it passes on ahead of any message. It needs no quorum. They stay
// pending, unless each comes with a receipt by the network's key.
func Deposit(ctx context.Context, endpoint Dialer, m *netmap.Map, target netmap.Bridge, tokens []string, receipts ...*wire.BanReceipt) error {
	ctx, cancel := context.WithTimeout(ctx, revokePatience)
	defer cancel()
	requests, answer := make([]*wire.Revoke, len(tokens)), &revokeAnswer{netmap: m}
	for i, token := range tokens {
		requests[i] = access.RevokeRequest(token)
		requests[i].OnlyHere = true
	}
	for i := range receipts {
		requests[i].Receipts = receipts[i : i+1]
	}
	if err := askToRevoke(ctx, endpoint, target, answer, requests...); err != nil || len(answer.SavedBy) > 0 {
		return err
	}
	return answer.Problem
}

func ignoresPrefixes(bridge string) *wire.Problem {
	return wire.Problemf(wire.Code_CODE_UNAVAILABLE, "%s cannot revoke under a prefix: upgrade all the bridges, and repeat the revocation", bridge)
}

// askToRevoke gives the last answer, or the first by which nobody has saved a revocation.
func askToRevoke(ctx context.Context, endpoint Dialer, target netmap.Bridge, answer *revokeAnswer, requests ...*wire.Revoke) error {
	l, err := endpoint.Dial(ctx, target.Address, target.Key)
	if err != nil {
		return err
	}
	defer l.Close()
	defer context.AfterFunc(ctx, l.Close)()
	m := answer.netmap
	l.Queue(&wire.Hello{Version: wire.Version, Network: m.Network[:], Role: wire.Role_ROLE_GUEST, MapVersion: m.Version, MapDigest: m.Digest})
	for _, request := range requests {
		l.Queue(request)
	}
	l.Flush()
	for left := len(requests); left > 0 && (answer.Revoked == nil || len(answer.SavedBy) > 0); {
		frame, err := l.Read()
		if err != nil {
			return err
		}
		switch kind := frame.Kind.(type) {
		case *wire.Frame_Revoked:
			if requests[len(requests)-left].PrefixToken != "" && !kind.Revoked.KnowsPrefixes {
				kind.Revoked = &wire.Revoked{Problem: ignoresPrefixes(target.Name), MisreadBy: []string{target.Name}}
			}
			answer.Revoked, left = kind.Revoked, left-1
		case *wire.Frame_Goodbye:
			answer.Revoked = &wire.Revoked{Problem: kind.Goodbye}
		case *wire.Frame_Map:
			if merged, _, err := m.Receive(kind.Map); err == nil {
				answer.netmap = merged
			}
		}
	}
	return nil
}
