package group

import (
	"context"
	"errors"
	"slices"
	"time"

	"github.com/shardline/shardline/internal/home/apply"
	"github.com/shardline/shardline/internal/home/replica/savepb"
	"github.com/shardline/shardline/internal/home/store"
	"github.com/shardline/shardline/internal/proto/feature"
	"github.com/shardline/shardline/internal/proto/wire"
)

const (
	// importTime bounds the wait for a step. The command then asks how far the shard has come.
	importTime = 10 * time.Second
	importPoll = 2 * time.Millisecond
)

var errOwesDeletions = errors.New("the shard is deleting again what had been deleted before its import was repeated")

// Import carries out one step of an import in a shard that this bridge leads, and says how far that has come.
func (h *Host) Import(ctx context.Context, order *wire.Import) *wire.Imported {
	s := h.seat(order.Shard)
	if s == nil || !s.status().leads {
		return &wire.Imported{Problem: unavailable("this bridge does not lead shard %d", order.Shard)}
	}
	ctx, cancel := context.WithTimeout(ctx, importTime)
	defer cancel()
	now, problem := s.await(ctx, 0, confirmTime)
	if problem == nil && order.Step != wire.ImportStep_IMPORT_STEP_ASK {
		problem = s.logImportStep(ctx, order)
	}
	if problem != nil {
		return &wire.Imported{Problem: problem}
	}
	if _, ok := s.enter(); !ok {
		return &wire.Imported{Problem: notSeated(s.shard)}
	}
	defer s.users.Done()
	answer := &wire.Imported{Epoch: now.Epoch, TimeMs: now.groupMs}
	err := s.inView(now.Epoch, func(view *store.View) (err error) {
		state := view.Progress.Import
		answer.File, answer.Records, answer.Closed = state.GetFile(), state.GetRecords(), state.GetClosed()
		answer.Cutoff, answer.OwnCutoffs = view.Progress.Cutoff, view.Progress.OwnCutoffs
		answer.HasSaved, err = view.HasSaved()
		return err
	})
	if err != nil {
		return &wire.Imported{Problem: unavailable("%v", err)}
	}
	return answer
}

// logImportStep returns once the place of the step's entry has been applied. A later leader may have put another there.
func (s *seat) logImportStep(ctx context.Context, order *wire.Import) *wire.Problem {
	batch, err := apply.ImportBatch(order, s.host.netmap.Load().Home)
	if err != nil {
		return wire.Problemf(wire.Code_CODE_INVALID, "%v", err)
	}
	var index uint64
	proposed := make(chan *wire.Problem, 1)
	if !s.do(func() {
		var problem *wire.Problem
		index, problem = s.proposeImport(batch)
		proposed <- problem
	}) {
		return notSeated(s.shard)
	}
	if problem := <-proposed; problem != nil {
		return problem
	}
	for s.status().Applied < index {
		if !rest(ctx, importPoll) || !s.status().leads {
			return unavailable("shard %d has yet to save a step of the import", s.shard)
		}
	}
	return nil
}

func (s *seat) proposeImport(batch *savepb.Batch) (uint64, *wire.Problem) {
	switch status := s.core.Status(); {
	case !status.Open:
		return 0, unavailable("this bridge does not lead shard %d", s.shard)
	case s.core.Progress().Level < feature.Import:
		return 0, unavailable("shard %d can import once all three of its bridges run this release", s.shard)
	case status.Space != savepb.Space_SPACE_AMPLE && len(batch.Sends) > 0:
		return 0, unavailable("the disk of shard %d's leader is nearly full", s.shard)
	}
	index, err := s.core.ProposeBatch(batch)
	if err != nil {
		return 0, unavailable("%v", err)
	}
	return index, nil
}

// hideImport keeps imported messages from passing for news, and from counting against their users' limits.
// The feeds catch up once the shard has opened.
func (s *seat) hideImport(changes *apply.Changes) {
	if !changes.Importing {
		return
	}
	if changes.Runs = nil; !changes.Progress.Import.GetClosed() {
		s.host.config.Rebuilt(s.shard)
		// A force during the import has left its deletions for now.
		signal(s.setGrew)
	}
}

// mayOweSinceImport reports whether the copy may have deleted text, since a force saves no deletion while a shard is closed.
func (s *seat) mayOweSinceImport(epoch uint32) bool {
	return s.disk.ImportedSinceForce() && s.repaidIn.Load() != epoch
}

// readForClient is read, once the copy has no text that a repeated import has brought back.
func (s *seat) readForClient(epoch uint32, read func() error) *wire.Problem {
	return s.read(epoch, func() error {
		if s.mayOweSinceImport(epoch) {
			signal(s.setGrew)
			return errOwesDeletions
		}
		return read()
	})
}

// Importing lists the shards that this bridge leads, and that are closed for an import. A follower may have yet to hear of its end.
func (h *Host) Importing() (shards []uint32) {
	for shard, s := range *h.seats.Load() {
		if s.status().leads && s.disk.Import().GetClosed() {
			shards = append(shards, shard)
		}
	}
	slices.Sort(shards)
	return shards
}
