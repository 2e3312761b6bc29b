package operate

import (
	"context"
	"errors"
	"fmt"
	"sync"
	"sync/atomic"
	"time"

	"github.com/shardline/shardline/internal/link"
	"github.com/shardline/shardline/internal/proto/access"
	"github.com/shardline/shardline/internal/proto/chain"
	"github.com/shardline/shardline/internal/proto/identity"
	"github.com/shardline/shardline/internal/proto/netmap"
	"github.com/shardline/shardline/internal/proto/wire"
)

const (
	// erasePatience without progress gives a shard up. It outlasts an election and any retry hint.
	erasePatience = 30 * time.Second
	eraseRetry    = 100 * time.Millisecond
)

// eraser deletes one user's messages.
type eraser struct {
	user, grant string
	netmap      *netmap.Map
	endpoint    *link.Endpoint
	deleted     atomic.Uint64
}

// Erase has each shard's leader delete all of a user's messages, and returns how many that were. After an
// error it can be run again.
func (n *Network) Erase(ctx context.Context, user string) (deleted uint64, err error) {
	if err := chain.CheckName("user name", user); err != nil {
		return 0, err
	}
	// The bridges may know of a newer map, with other seats.
	if _, err := n.Survey(ctx, ""); err != nil {
		return 0, err
	}
	guest, e := identity.Generate(), &eraser{user: user, netmap: n.Map}
	rights := access.Grant{Identity: identity.Of(guest), Operator: true, Moderate: access.Everything()}
	if e.grant, err = n.Grant("operator", rights, 24*time.Hour); err != nil {
		return 0, err
	}
	if e.endpoint, err = link.NewEndpoint(guest, nil); err != nil {
		return 0, err
	}
	failures := make([]error, len(n.Map.Shards))
	var shards sync.WaitGroup
	for shard := range failures {
		shards.Go(func() { failures[shard] = e.eraseIn(ctx, uint32(shard)) })
	}
	shards.Wait()
	return e.deleted.Load(), errors.Join(failures...)
}

// eraseIn stays with a seat for as long as that makes progress.
func (e *eraser) eraseIn(ctx context.Context, shard uint32) error {
	order, seats := &wire.Erase{User: e.user, Shard: shard}, e.netmap.Seated(shard)
	for seat, movedAt := 0, time.Now(); ; {
		answer, err := e.ask(ctx, seats[seat], order)
		e.deleted.Add(answer.GetDeleted())
		if err == nil && len(answer.Next) == 0 {
			return nil
		}
		if err == nil || answer.GetDeleted() > 0 {
			movedAt = time.Now()
		}
		if err == nil {
			order.From = answer.Next
			continue
		}
		if ctx.Err() != nil || time.Since(movedAt) > erasePatience {
			return fmt.Errorf("shard %d may still have some: %s: %w", shard, seats[seat].Name, err)
		}
		seat = (seat + 1) % netmap.Seats
		select {
		case <-ctx.Done():
		case <-time.After(max(answer.GetProblem().Retry(), eraseRetry)):
		}
	}
}

func (e *eraser) ask(ctx context.Context, seat *netmap.Bridge, order *wire.Erase) (*wire.Erased, error) {
	dialling, cancel := context.WithTimeout(ctx, visitTime)
	defer cancel()
	l, err := e.endpoint.Dial(dialling, seat.Address, seat.Key)
	if err != nil {
		return nil, err
	}
	defer l.Close()
	defer context.AfterFunc(ctx, l.Close)()
	l.Queue(&wire.Hello{Version: wire.Version, Network: e.netmap.Network[:], Role: wire.Role_ROLE_GUEST, Grants: []string{e.grant}})
	l.Send(order)
	for {
		frame, err := l.ReadWithin(erasePatience / 2)
		switch answer := frame.GetErased(); {
		case err != nil:
			return nil, err
		case frame.GetGoodbye() != nil:
			return nil, frame.GetGoodbye()
		case answer.GetProblem() != nil:
			return answer, answer.Problem
		case answer != nil:
			return answer, nil
		}
	}
}
