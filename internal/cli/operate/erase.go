package operate

import (
	"cmp"
	"context"
	"crypto/ed25519"
	"errors"
	"fmt"
	"path/filepath"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/shardline/shardline/internal/base/keyfile"
	"github.com/shardline/shardline/internal/proto/access"
	"github.com/shardline/shardline/internal/proto/chain"
	"github.com/shardline/shardline/internal/proto/netmap"
	"github.com/shardline/shardline/internal/proto/wire"
)

const (
	// erasePatience without progress gives a shard up. It outlasts an election and any retry hint.
	erasePatience = 30 * time.Second
	eraseRetry    = 100 * time.Millisecond
	// erasuresAnOrder fit a frame.
	erasuresAnOrder = 5000
)

// eraser gives bridges orders to erase.
type eraser struct {
	*Network
	guest
	deleted atomic.Uint64
	// covered has, for each shard, the user's posts that are now deleted.
	covered [][]*wire.ErasedPost
}

// Erase has each shard's leader delete all of a user's messages, and returns how many that were. After an
// error it can be run again.
func (n *Network) Erase(ctx context.Context, user string) (deleted uint64, err error) {
	if err := chain.CheckName("user name", user); err != nil {
		return 0, err
	}
	survey, err := n.Survey(ctx, "")
	if err != nil {
		return 0, err
	}
	held := &Network{Dir: n.Dir, Map: survey.InForce(n.Map)}
	deleted, err = held.eraseEverywhere(ctx, user)
	n.Unnoted = held.Unnoted
	return deleted, err
}

// EraseLostValues has each shard's leader clear the entries whose values no bridge has, and returns how many that were.
func (n *Network) EraseLostValues(ctx context.Context) (cleared uint64, _ error) {
	survey, err := n.Survey(ctx, "")
	if err != nil {
		return 0, err
	}
	m := survey.InForce(n.Map)
	e, err := (&Network{Dir: n.Dir, Map: m}).newEraser()
	if err != nil {
		return 0, err
	}
	failures := make([]error, len(m.Shards))
	var shards sync.WaitGroup
	for shard := range uint32(len(m.Shards)) {
		shards.Go(func() { _, failures[shard] = e.eraseIn(ctx, &wire.Erase{Shard: shard, LostValues: true}) })
	}
	shards.Wait()
	return e.deleted.Load(), errors.Join(failures...)
}

func (n *Network) newEraser() (*eraser, error) {
	g, err := n.newGuest(access.Grant{Operator: true, Moderate: access.Everything()}, 24*time.Hour)
	return &eraser{Network: n, guest: g, covered: make([][]*wire.ErasedPost, len(n.Map.Shards))}, err
}

// eraseEverywhere notes in the folder what it has done.
func (n *Network) eraseEverywhere(ctx context.Context, user string) (deleted uint64, err error) {
	e, err := n.newEraser()
	if err != nil {
		return 0, err
	}
	orderedMs := time.Now().UnixMilli()
	failures, done := make([]error, len(n.Map.Shards)), make([][]erasure, len(n.Map.Shards))
	var shards sync.WaitGroup
	for shard := range uint32(len(n.Map.Shards)) {
		shards.Go(func() {
			var last *wire.Erasure
			if last, failures[shard] = e.eraseIn(ctx, &wire.Erase{User: user, Shard: shard, OrderedMs: orderedMs}); last != nil {
				done[shard] = []erasure{{User: user, Shard: shard, Epoch: last.Epoch, ThroughMs: last.ThroughMs}}
			}
		})
	}
	shards.Wait()
	return e.deleted.Load(), errors.Join(append(failures, n.unlessReadOnly(n.noteErasures(slices.Concat(done...))), n.unlessReadOnly(n.notePosts(slices.Concat(e.covered...))))...)
}

// GiveErasures adds the folder's erasures to the shards' sets of deletions, at the bridge that to names for each, unless that is "".
// The map may be the draft of a force.
func (n *Network) GiveErasures(ctx context.Context, m *netmap.Map, to func(shard uint32) string) error {
	all, err := n.readErasures()
	byBridge := map[*netmap.Bridge][]*wire.Erasure{}
	for _, one := range slices.DeleteFunc(all, func(one erasure) bool { return !one.due(m) || one.ThroughMs == 0 }) {
		if bridge := m.Named(to(one.Shard)); bridge != nil {
			byBridge[bridge] = append(byBridge[bridge], one.encode())
		}
	}
	// A damaged entry is reported, and keeps no sound one back.
	if len(byBridge) == 0 {
		return err
	}
	e, failure := n.newEraser()
	if failure != nil {
		return errors.Join(err, failure)
	}
	// A folder without the network's key cannot force, and its grant serves a shard that runs.
	key, noKey := keyfile.Read(filepath.Join(n.Dir, NetworkKeyFile))
	for bridge, erasures := range byBridge {
		for some := range slices.Chunk(erasures, erasuresAnOrder) {
			order := &wire.Erase{Known: some}
			if noKey == nil {
				order.Signature = ed25519.Sign(key, chain.ErasuresStatement(m.Network, some))
			}
			if _, failure := e.ask(ctx, bridge, order); failure != nil {
				err = errors.Join(err, fmt.Errorf("%s: %w", bridge.Name, failure))
			}
		}
	}
	return err
}

// eraseIn stays with a seat for as long as that makes progress.
func (e *eraser) eraseIn(ctx context.Context, order *wire.Erase) (done *wire.Erasure, _ error) {
	shard, seats := order.Shard, e.Map.Seated(order.Shard)
	// Everything before order.From has been deleted as far as done says, and this seat has let no recovery add more.
	var leader int
	// refusal is the leader's latest since the last progress. The other seats say only that they do not lead.
	var refusal error
	for seat, movedAt := 0, time.Now(); ; {
		answer, err := e.ask(ctx, seats[seat], order)
		e.deleted.Add(answer.GetDeleted())
		if err == nil || answer.GetDeleted() > 0 {
			movedAt, refusal = time.Now(), nil
		}
		if err == nil {
			e.covered[shard] = append(e.covered[shard], answer.Posts...)
			if len(order.From) == 0 {
				// The first step's time counts. Releases up to 0.9.0 give each step's own.
				done, leader = answer.Done, seat
			}
			if order.From = answer.Next; answer.Done.GetEpoch() != done.GetEpoch() || seat != leader {
				order.From = nil
			} else if len(answer.Next) == 0 {
				return done, nil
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
	l.Queue(e.hello())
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
