package group

import (
	"cmp"

	"github.com/shardline/shardline/internal/home/apply"
	"github.com/shardline/shardline/internal/home/store"
	"github.com/shardline/shardline/internal/proto/chain"
	"github.com/shardline/shardline/internal/proto/wire"
)

// A bridge that missed a force can bring tombstones of messages that the new epoch serves. So each seat follows its set, and
// the leader saves the deletions that its copy owes. A follower gets past one only once the leader has saved it.

// noteSetEnd wakes the seat's pass, if it has yet to reach the set's last place.
func (s *seat) noteSetEnd(end store.Place) {
	if honoured, _ := s.honoured.Load().(store.Place); honoured != end {
		signal(s.setGrew)
	}
}

func (s *seat) keepHonouring() {
	recovered := s.disk.RecoveredPosts()
	for {
		select {
		case <-s.ctx.Done():
			return
		case <-s.setGrew:
		}
		if !s.status().Cleared {
			continue
		}
		if err := s.honour(recovered); err != nil {
			s.logger.Debug("some deletions have yet to be saved again", "error", err)
			rest(s.ctx, mergeRest)
		}
	}
}

// honour goes from where the last pass ended to the end of the set.
func (s *seat) honour(recovered *store.RecoveredPosts) error {
	set, epoch := s.store.Deletions(s.shard), s.disk.Epoch()
	repays := s.mayOweSinceImport(epoch) && !s.disk.Import().GetClosed()
	place, err := set.Honoured()
	// Erasures and traces wait for the end, where one pass through the messages serves them all.
	var erasures []apply.Tombstone
	mayEndValues, mayTraceRecovered := false, false
	for err == nil {
		page, through, err := set.After(place)
		if err != nil {
			return err
		} else if through == (store.Place{}) {
			break
		}
		if err := s.redelete(epoch, page); err != nil {
			return err
		}
		erasures, place = append(erasures, apply.ErasuresOutside(epoch, page)...), through
		for _, t := range page {
			switch {
			case t.Message.ID().Epoch() == epoch:
			case t.TracesAMessageFrom(s.disk.Cutoff().All):
				erasures = append(erasures, t)
			case t.TracesAMessage():
				mayTraceRecovered = mayTraceRecovered || recovered.MayHave(t.Message.ID())
			case t.IsClearing() || t.IsErasure() || t.IsAlias():
				mayEndValues = true
			}
		}
	}
	if err == nil && mayTraceRecovered {
		err = recovered.AddTraced(s.ctx)
	}
	if err == nil && mayEndValues {
		err = s.disk.AddWithdrawn(s.ctx)
	}
	if err = cmp.Or(err, s.disk.AddErased(s.ctx, erasures)); err != nil {
		return err
	}
	if err := s.disk.NoteHonoured(epoch, place); err != nil {
		return err
	}
	s.honoured.Store(place)
	if repays && (mayEndValues || len(erasures) > 0) {
		// Those may have added to the set.
		signal(s.setGrew)
	} else if repays {
		s.repaidIn.Store(epoch)
		s.host.config.Rebuilt(s.shard)
	}
	return nil
}

// redelete judges some tombstones by a copy that is current, with no retry of their messages left in the leader's log.
func (s *seat) redelete(epoch uint32, page []apply.Tombstone) error {
	if s.status().leads && !s.settle(s.ctx) {
		return unavailable("shard %d is still saving earlier posts", s.shard)
	}
	now, problem := s.await(s.ctx, 0, confirmTime)
	if problem != nil {
		return problem
	}
	var owed []*wire.Content
	judge := apply.Judge{Find: s.disk.Find, Tombstones: s.disk.Tombstones, Cutoff: s.disk.Cutoff(), Epoch: epoch}
	problem = s.read(epoch, func() error {
		for _, t := range page {
			if deletion, err := judge.Owed(t); err != nil {
				return err
			} else if deletion != nil {
				owed = append(owed, deletion)
			}
		}
		return nil
	})
	if problem == nil && len(owed) > 0 {
		var saved uint64
		if saved, problem = s.saveDeletions(now, owed); saved > 0 {
			s.logger.Info("deleted messages again that a force had brought back", "count", saved)
		}
	}
	if problem != nil {
		return problem
	}
	return nil
}

// saveDeletions makes one attempt at each, and waits for their answers.
func (s *seat) saveDeletions(now Confirmation, deletions []*wire.Content) (saved uint64, failure *wire.Problem) {
	type result struct {
		log     string
		target  chain.ID
		problem *wire.Problem
	}
	results := make(chan result, len(deletions))
	for _, deletion := range deletions {
		log, target := deletion.Channel, chain.IDFromBytes(deletion.Payload)
		deletion.ExpiresMs = now.groupMs + eraseLife.Milliseconds()
		s.host.Save(s.shard, &wire.Send{Content: deletion, Epoch: now.Epoch}, func(ack *wire.Ack) {
			if !ack.Held {
				results <- result{log, target, ack.Problem}
			}
		})
	}
	for range deletions {
		switch r := <-results; {
		case r.problem == nil:
			saved++
		case r.target.Stamp() >= s.disk.Cutoff().In(r.log): // Or else retention has taken it meanwhile.
			failure = r.problem
		}
	}
	return saved, failure
}
