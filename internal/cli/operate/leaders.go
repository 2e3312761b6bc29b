package operate

import (
	"cmp"
	"context"
	"fmt"
	"strings"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/shardline/shardline/internal/link"
	"github.com/shardline/shardline/internal/proto/access"
	"github.com/shardline/shardline/internal/proto/netmap"
	"github.com/shardline/shardline/internal/proto/wire"
)

const (
	// leaderPatience without an answer gives a shard up. It outlasts a cold start.
	leaderPatience = time.Minute
	// stepTime is longer than a leader waits for a step.
	stepTime = 15 * time.Second
)

// Leaders takes an import's steps to the shards' leaders, over a link for each shard.
type Leaders struct {
	guest
	netmap *netmap.Map
	shards []leaderLink
}

type leaderLink struct {
	*link.Link
	seat int
}

// Leaders needs the network's key.
func (n *Network) Leaders(ctx context.Context) (*Leaders, error) {
	if _, err := n.networkKey(); err != nil {
		return nil, err
	}
	survey, err := n.Survey(ctx, "")
	if err != nil {
		return nil, err
	}
	g, err := n.newGuest(access.Grant{Operator: true}, time.Hour)
	return &Leaders{guest: g, netmap: survey.InForce(n.Map), shards: make([]leaderLink, len(n.Map.Shards))}, err
}

// Close ends the links.
func (l *Leaders) Close() {
	for i := range l.shards {
		l.shards[i].drop()
	}
}

func (l *leaderLink) drop() {
	if l.Link != nil {
		l.Close()
		l.Link = nil
	}
}

// Ask tries a shard's seats in turn, until its leader answers.
func (l *Leaders) Ask(ctx context.Context, order *wire.Import) (*wire.Imported, error) {
	to, seats := &l.shards[order.Shard], l.netmap.Seated(order.Shard)
	failures := make([]string, len(seats))
	for began := time.Now(); ; to.seat = (to.seat + 1) % len(seats) {
		answer, err := l.askOver(ctx, to, seats[to.seat], order)
		if err == nil {
			return answer, nil
		}
		to.drop()
		failures[to.seat] = fmt.Sprintf("%s: %v", seats[to.seat].Name, err)
		if answer.GetProblem().Permanent() || time.Since(began) > leaderPatience {
			return nil, fmt.Errorf("shard %d: %s", order.Shard, strings.Trim(strings.Join(failures, "; "), "; "))
		}
		select {
		case <-ctx.Done():
			return nil, context.Cause(ctx)
		case <-time.After(eraseRetry):
		}
	}
}

func (l *Leaders) askOver(ctx context.Context, to *leaderLink, seat *netmap.Bridge, order *wire.Import) (_ *wire.Imported, err error) {
	if to.Link == nil {
		dialling, cancel := context.WithTimeout(ctx, visitTime)
		defer cancel()
		if to.Link, err = l.endpoint.Dial(dialling, seat.Address, seat.Key); err != nil {
			return nil, err
		}
		to.Queue(l.hello())
	}
	defer context.AfterFunc(ctx, to.Close)()
	to.Send(order)
	for {
		frame, err := to.ReadWithin(stepTime)
		if err != nil {
			return nil, err
		}
		answer := frame.GetImported()
		if problem := cmp.Or(frame.GetGoodbye(), answer.GetProblem()); problem != nil {
			return &wire.Imported{Problem: problem}, problem
		} else if answer != nil {
			return proto.CloneOf(answer), nil
		}
	}
}
