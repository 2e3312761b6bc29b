package group

import (
	"cmp"
	"context"
	"errors"
	"time"

	"github.com/shardline/shardline/internal/home/store"
	"github.com/shardline/shardline/internal/proto/chain"
	"github.com/shardline/shardline/internal/proto/feature"
	"github.com/shardline/shardline/internal/proto/keyed"
	"github.com/shardline/shardline/internal/proto/wire"
)

const (
	// indexRest only bounds what a read finds left to index, and how long an old value waits for its purge.
	indexRest = 250 * time.Millisecond
	// A seat that finds manyLogs changed rests for longer, since a log costs less the more share its step.
	manyLogs, busyIndexRest = 8, 4 * time.Second
	trimRest                = 10 * time.Minute
	// renewRest follows each value that is saved again, so that those leave the log to posts.
	renewRest = time.Millisecond
)

// ReadState reads a channel's state, with every write that was acknowledged before the call. A turn may be refused with a problem.
func (h *Host) ReadState(ctx context.Context, request *wire.Fetch, turn store.Turn) (page *wire.StatePage, problem *wire.Problem) {
	query := request.State
	if err := keyed.CheckQuery(query); err != nil {
		return nil, wire.Problemf(wire.Code_CODE_INVALID, "%v", err)
	}
	shard := h.netmap.Load().Home(query.Channel)
	s := h.seat(shard)
	if s == nil {
		return nil, notSeated(shard)
	}
	now, problem := s.confirmRead(ctx, query.Patient)
	if problem != nil {
		return nil, problem
	}
	var refusal *wire.Problem
	problem = s.readForClient(now.Epoch, func() (err error) {
		if s.disk.Level() < feature.Of(wire.Kind_KIND_STATE).Level {
			return keyed.ErrNoState
		}
		page, err = s.disk.ReadState(ctx, request, turn)
		refusal, _ = errors.AsType[*wire.Problem](err)
		return err
	})
	return page, cmp.Or(refusal, problem)
}

// inItsLog returns the attempt as a shard takes it. Up to here, a write to a channel's state names the channel, whose rights it needs.
func inItsLog(send *wire.Send) *wire.Send {
	if send.Content.Kind == wire.Kind_KIND_STATE {
		send.Content.Channel = wire.StateLog(wire.ChannelOf(send.Content.Channel))
	}
	return send
}

func (s *seat) keepIndexing() {
	for pause := indexRest; rest(s.ctx, pause); {
		if pause = indexRest; s.disk.UnindexedLogs() >= manyLogs {
			pause = busyIndexRest
		}
		if err := s.disk.TendIndex(s.ctx); err != nil && s.ctx.Err() == nil {
			s.logger.Warn("old values of the state stay on the disk for now", "error", err)
			pause = leastPurgeRest
		}
	}
}

func (s *seat) keepTrimming() {
	for rest(s.ctx, trimRest) {
		if err := s.trimState(); err != nil && s.ctx.Err() == nil {
			s.logger.Warn("trimming the state logs failed", "error", err)
		}
	}
}

func (s *seat) trimState() error {
	for from := []byte(nil); s.ctx.Err() == nil && s.status().Cleared; {
		old, next, err := s.disk.TrimState(from)
		if len(old) > 0 && s.status().leads {
			s.saveAgain(old, true)
			rest(s.ctx, time.Duration(len(old))*renewRest)
		}
		if from = next; err != nil || next == nil {
			return err
		}
	}
	return nil
}

// tendState does for a backup's copies what their seats do.
func (f *Follower) tendState(ctx context.Context) (err error) {
	for _, c := range f.copies {
		err = cmp.Or(err, c.disk.TendIndex(ctx))
		for from, more := []byte(nil), true; more && err == nil; more = from != nil && ctx.Err() == nil {
			_, from, err = c.disk.TrimState(from)
		}
	}
	return err
}

func (s *seat) outdates(log string, write chain.Record, clears bool) (bool, error) {
	return s.disk.Outdates(s.ctx, log, write, clears)
}
