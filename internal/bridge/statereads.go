package bridge

import (
	"cmp"
	"context"
	"time"

	"github.com/cespare/xxhash/v2"

	"github.com/shardline/shardline/internal/bridge/feed"
	"github.com/shardline/shardline/internal/bridge/turns"
	"github.com/shardline/shardline/internal/proto/wire"
)

const (
	// No page of state is made for a link that has pagesBacklog yet to take. It is looked at again after backlogPoll at the latest.
	pagesBacklog = 2 << 20
	backlogPoll  = 50 * time.Millisecond
)

func (a *asker) fetchState(request *wire.Fetch) {
	ctx, cancel := context.WithTimeout(a.ctx, feed.CallTime)
	defer cancel()
	page, problem := a.bridge.host.ReadState(ctx, request, func(ctx context.Context) (func(rows, bytes int), error) {
		return a.awaitTurn(ctx, request)
	})
	if problem != nil {
		a.link.Send(&wire.ReadEnd{Id: request.Id, Problem: problem})
	} else {
		page.Id = request.Id
		a.link.Send(page)
	}
}

func (a *asker) awaitTurn(ctx context.Context, request *wire.Fetch) (done func(rows, bytes int), err error) {
	ctx, cancel := context.WithTimeout(ctx, turns.LongestWait)
	defer cancel()
	lane := turns.Reads
	if len(request.State.After) > 0 {
		lane = turns.Changes
	}
	// A bridge of an earlier release names no payer.
	payer := cmp.Or(request.Payer, xxhash.Sum64String(request.State.Channel))
	for {
		if done, err = a.bridge.stateTurns.Take(ctx, lane, payer); err != nil || a.link.Backlog() < pagesBacklog {
			return done, err
		}
		done(0, 0)
		for a.link.Backlog() >= pagesBacklog/2 && ctx.Err() == nil {
			select {
			case <-time.After(backlogPoll):
			case <-ctx.Done():
			}
		}
	}
}
