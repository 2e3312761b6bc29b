package group

import (
	"context"
	"errors"
	"slices"
	"time"

	"github.com/shardline/shardline/internal/home/apply"
	"github.com/shardline/shardline/internal/home/marks"
	"github.com/shardline/shardline/internal/home/replica"
	"github.com/shardline/shardline/internal/home/store"
	"github.com/shardline/shardline/internal/proto/chain"
)

// settleTime after the last apply, the state is synced. If this seat then has to begin a new
// epoch, it knows those messages to be committed, and they keep their IDs.
const settleTime = 200 * time.Millisecond

// stateJob is entries to apply, a write that rebuilds the state, the check of a survivor's copy, or another seat's spare.
type stateJob struct {
	check   *check
	spare   func()
	apply   replica.Apply
	rebuild *replica.Write
	rebuilt chan struct{}
}

// writeLog performs all writes that wait with one sync.
func (s *seat) writeLog() {
	for {
		select {
		case <-s.ctx.Done():
			return
		case <-s.writes.ready:
		}
		for writes := s.writes.take(); len(writes) > 0 && s.ctx.Err() == nil; {
			plain := slices.IndexFunc(writes, func(w *replica.Write) bool { return w.Rebuild != nil })
			if plain == 0 {
				s.awaitRebuild(writes[0])
				writes = writes[1:]
				continue
			}
			if plain < 0 {
				plain = len(writes)
			}
			began := time.Now()
			if !s.keepReplaced(writes[:plain]...) {
				return
			}
			if err := s.disk.Write(writes[:plain]); err != nil {
				s.host.fail(err)
				return
			}
			s.host.metrics.writeSeconds.Observe(time.Since(began).Seconds())
			writes = writes[plain:]
			s.do(func() {
				for range plain {
					s.core.Written(nil)
				}
			})
		}
	}
}

func (s *seat) awaitRebuild(w *replica.Write) {
	job := stateJob{rebuild: w, rebuilt: make(chan struct{})}
	s.jobs.put(job)
	select {
	case <-job.rebuilt:
	case <-s.ctx.Done():
	}
}

// changeState applies and rebuilds, one at a time.
func (s *seat) changeState() {
	settle := time.NewTimer(settleTime)
	defer settle.Stop()
	for err := error(nil); ; {
		select {
		case <-s.ctx.Done():
			return
		case <-settle.C:
			err = s.store.Sync()
		case <-s.jobs.ready:
			for _, job := range s.jobs.take() {
				if err == nil && s.ctx.Err() == nil {
					err = s.onceMended(s.ctx, func() error { return s.runInItsEpoch(job) })
				}
			}
			settle.Reset(settleTime)
		}
		if errors.Is(err, apply.ErrNotUnderstood) {
			s.logger.Error("the seat stops until this bridge is upgraded", "error", err)
			s.do(func() { s.core.StopForUpgrade(err.Error()) })
			return
		}
		if err != nil && !errors.Is(err, store.ErrRotten) {
			s.host.fail(err)
			return
		}
	}
}

// onceMended repeats a change of the state that meets a damaged table, until ctx ends.
func (s *seat) onceMended(ctx context.Context, change func() error) error {
	err := change()
	if errors.Is(err, store.ErrRotten) {
		s.stuck.Add(1)
		defer s.stuck.Add(-1)
	}
	for errors.Is(err, store.ErrRotten) && rest(ctx, mendInterval) {
		err = change()
	}
	return err
}

// runInItsEpoch has the seat started again if a job that a force has overtaken meets a damaged table. The force's own would wait behind it.
func (s *seat) runInItsEpoch(job stateJob) error {
	err := s.run(job)
	if errors.Is(err, store.ErrRotten) && s.disk.Epoch() < s.host.netmap.Load().Shards[s.shard].Epoch {
		s.outdated.Store(true)
		signal(s.host.newMap)
	}
	return err
}

func (s *seat) run(job stateJob) error {
	if job.check != nil {
		return job.check.run()
	}
	if job.spare != nil {
		job.spare()
		return nil
	}
	if job.rebuild != nil {
		if !s.siftBeforeRebuild(job.rebuild) {
			return nil
		}
		progress, err := s.disk.Rebuild(job.rebuild)
		if err == nil {
			err = s.dropSpare(job.rebuild)
		}
		if err != nil {
			return err
		}
		if job.rebuild.Rebuild.Found {
			s.host.sifter.foundings.Store(s.shard, founding{s, job.rebuild.Hard.Epoch, time.Now()})
		}
		s.logger.Info("rebuilt the state", "epoch", job.rebuild.Hard.Epoch, "index", progress.Index)
		s.host.config.Rebuilt(s.shard)
		s.honoured.Store(store.Place{})
		s.doubting.Lock()
		defer s.doubting.Unlock()
		err = s.showDoubt("")
		s.do(func() {
			s.core.Written(progress)
			s.recall()
		})
		close(job.rebuilt)
		return err
	}
	s.testify(job.apply)
	changes, err := s.disk.Apply(job.apply)
	if err != nil {
		return err
	}
	if s.hideImport(changes); len(changes.Runs) > 0 {
		s.host.config.Applied(s.shard, job.apply.Epoch, changes.Runs)
		if tell := s.host.config.Committed; tell != nil && s.status().leads {
			tell(s.shard, marks.Of(job.apply.Epoch, changes.Progress), chain.Stamp(changes.Progress.Stamp))
		}
	}
	s.do(func() {
		s.core.Applied(changes.Progress)
		s.lateCommit.note(changes.Steps, changes.Progress.Index, s.core.Now(), s.core.NoteLateCommit)
		s.desk.Applied(time.Since(s.host.started), changes)
	})
	return nil
}
