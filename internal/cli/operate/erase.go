package operate

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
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
	// Each order looks through the whole shard, so it names as many users as fit a frame.
	usersAnOrder = 10_000
)

// ErrOlderLeader means that erasures cannot be repeated yet.
var ErrOlderLeader = errors.New("this leader runs a release before 0.5.0, and must be upgraded first")

// eraser deletes users' messages, and notes in the folder what it has done.
type eraser struct {
	*Network
	grant    string
	endpoint *link.Endpoint
	deleted  atomic.Uint64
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
	orders := make([][]*wire.Erase, len(n.Map.Shards))
	for shard := range orders {
		orders[shard] = []*wire.Erase{{User: user, Shard: uint32(shard)}}
	}
	if deleted, err = n.carryOut(ctx, orders); err != nil {
		return deleted, err
	}
	// A force that came meanwhile found no note of this order. Any later one does.
	if _, err := n.Survey(ctx, ""); err != nil {
		return deleted, err
	}
	again, err := n.repeat(ctx, func(e erasure) bool { return e.User == user })
	return deleted + again, err
}

// RepeatErasures deletes again what a force has brought back of the users who were erased from this folder.
// Given a survey, it leaves out the shards that have no leader.
func (n *Network) RepeatErasures(ctx context.Context, survey Survey) (deleted uint64, err error) {
	return n.repeat(ctx, func(e erasure) bool { return survey == nil || survey.Leader(n.Map, e.Shard) != "" })
}

func (n *Network) repeat(ctx context.Context, chosen func(erasure) bool) (deleted uint64, err error) {
	erasures, err := n.readErasures()
	due := map[uint32][]*wire.Erasure{}
	for _, e := range erasures {
		if e.due(n.Map) && chosen(e) {
			due[e.Shard] = append(due[e.Shard], &wire.Erasure{User: e.User, ThroughMs: e.ThroughMs})
		}
	}
	if err != nil || len(due) == 0 {
		return 0, err
	}
	orders := make([][]*wire.Erase, len(n.Map.Shards))
	for shard, all := range due {
		for some := range slices.Chunk(all, usersAnOrder) {
			orders[shard] = append(orders[shard], &wire.Erase{Shard: shard, Again: some})
		}
	}
	return n.carryOut(ctx, orders)
}

// carryOut takes each shard's orders.
func (n *Network) carryOut(ctx context.Context, orders [][]*wire.Erase) (deleted uint64, err error) {
	guest, e := identity.Generate(), &eraser{Network: n}
	rights := access.Grant{Identity: identity.Of(guest), Operator: true, Moderate: access.Everything()}
	if e.grant, err = n.Grant("operator", rights, 24*time.Hour); err != nil {
		return 0, err
	}
	if e.endpoint, err = link.NewEndpoint(guest, nil); err != nil {
		return 0, err
	}
	failures, done := make([]error, len(orders)), make([][]erasure, len(orders))
	var shards sync.WaitGroup
	for shard, own := range orders {
		shards.Go(func() {
			for _, order := range own {
				var last *wire.Erasure
				if last, failures[shard] = e.eraseIn(ctx, order); failures[shard] != nil {
					return
				}
				if last == nil {
					// A bridge of release 0.4.0 does not say.
					last = &wire.Erasure{User: order.User, Epoch: n.Map.Shards[shard].Epoch, ThroughMs: time.Now().UnixMilli()}
				}
				users := order.Again
				if users == nil {
					users = []*wire.Erasure{last}
				}
				for _, one := range users {
					done[shard] = append(done[shard], erasure{User: one.User, Shard: order.Shard, Epoch: last.Epoch, ThroughMs: one.ThroughMs})
				}
			}
		})
	}
	shards.Wait()
	return e.deleted.Load(), joinFailures(append(failures, n.noteErasures(slices.Concat(done...))))
}

// joinFailures is ErrOlderLeader only if all of them are, since that one is excused.
func joinFailures(failures []error) error {
	all := errors.Join(failures...)
	if errors.Is(all, ErrOlderLeader) && slices.ContainsFunc(failures, func(err error) bool { return err != nil && !errors.Is(err, ErrOlderLeader) }) {
		return errors.New(all.Error())
	}
	return all
}

// eraseIn stays with a seat for as long as that makes progress.
func (e *eraser) eraseIn(ctx context.Context, order *wire.Erase) (done *wire.Erasure, _ error) {
	shard, seats := order.Shard, e.Map.Seated(order.Shard)
	// epoch is the one in which everything before order.From has been deleted.
	var epoch uint32
	// refusal is the leader's latest since the last progress. The other seats say only that they do not lead.
	var refusal error
	for seat, movedAt := 0, time.Now(); ; {
		answer, err := e.ask(ctx, seats[seat], order)
		e.deleted.Add(answer.GetDeleted())
		switch {
		case err != nil || order.Again == nil:
		case answer.Done == nil:
			return nil, fmt.Errorf("shard %d: %s: %w", shard, seats[seat].Name, ErrOlderLeader)
		case answer.Done.Epoch < e.Map.Shards[shard].Epoch:
			err = errors.New("it is in an older epoch")
		}
		if err == nil || answer.GetDeleted() > 0 {
			movedAt, refusal = time.Now(), nil
		}
		if err == nil {
			forced := len(order.From) > 0 && answer.Done.GetEpoch() != epoch
			if order.From, epoch = answer.Next, answer.Done.GetEpoch(); forced {
				order.From = nil
			} else if len(answer.Next) == 0 {
				return answer.Done, nil
			}
			continue
		}
		err = fmt.Errorf("shard %d may still have some: %s: %w", shard, seats[seat].Name, err)
		if problem := answer.GetProblem(); problem != nil && problem.Code != wire.Code_CODE_UNAVAILABLE {
			refusal = err
		}
		if ctx.Err() != nil || time.Since(movedAt) > erasePatience {
			return nil, cmp.Or(refusal, err)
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
	l.Queue(&wire.Hello{Version: wire.Version, Network: e.Map.Network[:], Role: wire.Role_ROLE_GUEST, Grants: []string{e.grant}})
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
