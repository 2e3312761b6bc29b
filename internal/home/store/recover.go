package store

import (
	"cmp"
	"context"
	"encoding/binary"
	"errors"
	"math"

	"github.com/cockroachdb/pebble/v2"
	"go.etcd.io/raft/v3/raftpb"

	"github.com/shardline/shardline/internal/base/abrupt"
	"github.com/shardline/shardline/internal/home/apply"
	"github.com/shardline/shardline/internal/home/replica"
	"github.com/shardline/shardline/internal/home/replica/savepb"
	"github.com/shardline/shardline/internal/proto/chain"
	"github.com/shardline/shardline/internal/proto/expiry"
	"github.com/shardline/shardline/internal/proto/netmap"
)

// Damage in a log, in the heads or in the manifest sets a whole database aside. If that was a shard's only copy, a force recovers it:
// whatever is sound goes into a scratch database, is made consistent there, and becomes the seat's spare. The result may differ
// from what the shard had, so it can only begin a new epoch.

// ErrNoRemains says that no folder of damaged data has anything for the force.
var ErrNoRemains = errors.New("no damaged-N folder has a copy of the shard from before the force")

// Losses are what a recovery has found missing.
type Losses struct {
	Holes []Hole
	// Entries counts those in the midst of the log that had not been applied.
	Entries int
}

func (s *Store) recoveryPath() string { return s.folder.fs.PathJoin(s.folder.dir, recoveryName) }

// Recover writes a spare from the folders of damaged data, which it leaves as they are, and from what some other seats
// have of their holes. The seat must hold nothing.
func (s *Shard) Recover(ctx context.Context, m *netmap.Map, lenders ...Fetch) (Losses, error) {
	paths, _, err := s.store.folder.listAsides(m)
	if err != nil {
		return Losses{}, err
	}
	found, err := s.bestRemains(ctx, m)
	if err != nil || found == nil {
		return Losses{}, cmp.Or(err, ErrNoRemains)
	}
	var losses Losses
	err = s.inScratch(m, func(scratch *Shard) (err error) {
		from := sources{paths: paths, lenders: lenders}
		if losses, err = scratch.assembleFrom(ctx, found, from, s, m.Shards[s.number].Epoch); err != nil {
			return err
		}
		return s.takeAsSpare(ctx, scratch)
	})
	if err != nil {
		return Losses{}, err
	}
	return losses, nil
}

// inScratch runs work on the shard's part of an empty database, which it then deletes.
func (s *Shard) inScratch(m *netmap.Map, work func(scratch *Shard) error) error {
	s.store.recovering.Lock()
	defer s.store.recovering.Unlock()
	files := s.store.folder.fs
	folder := &Folder{Memory: s.store.folder.Memory / 4, Map: func() *netmap.Map { return m }, fs: files, dir: s.store.recoveryPath(), sectors: s.store.folder.sectors}
	if err := cmp.Or(files.RemoveAll(folder.dir), makeDurableDir(files, folder.dir)); err != nil {
		return err
	}
	defer files.RemoveAll(folder.dir) //nolint:errcheck // The next start does too.
	// A scratch database that fills the disk fails only the recovery.
	err := abrupt.Run(func(halt func(error)) error {
		folder.Halt = halt
		scratch, err := folder.Open(m, s.store.events.logger)
		if err != nil {
			return err
		}
		return errors.Join(work(scratch.shard(s.number)), scratch.Close())
	})
	if errors.Is(err, ErrDamaged) {
		// It says nothing about the bridge's own database.
		return errors.New(err.Error())
	}
	return err
}

// assemble fills a scratch shard with a consistent copy from before an epoch. That has no send keys yet.
// The remains have been purged by the live shard's set.
func (s *Shard) assemble(ctx context.Context, found *remains, live *Shard, before uint32) (Losses, error) {
	return s.assembleFrom(ctx, found, sources{paths: found.paths}, live, before)
}

func (s *Shard) assembleFrom(ctx context.Context, found *remains, from sources, live *Shard, before uint32) (Losses, error) {
	if err := s.gather(ctx, found); err != nil {
		return Losses{}, err
	}
	r, err := s.reconcile(ctx, apply.Blanked{})
	if err == nil {
		r, err = s.recoverFromAll(ctx, r, found, from)
	}
	if err != nil {
		return Losses{}, err
	} else if found.reach() == 0 && r.newest.IsZero() {
		return Losses{}, ErrNoRemains
	}
	losses := Losses{Holes: r.holes}
	if losses.Entries, err = s.recoverLog(r.newest, r.blanked, live, before); err != nil {
		return Losses{}, err
	}
	return losses, rechaining{Shard: s}.run(ctx, r.holes, r.rehash)
}

func (s *Shard) takeAsSpare(ctx context.Context, scratch *Shard) error {
	if err := scratch.EachTombstone(func(t apply.Tombstone) error { return Deletions{s}.Add(t) }); err != nil {
		return err
	}
	// The survivor's check makes the send keys again.
	if _, err := scratch.WriteSpare(ctx); err != nil {
		return err
	}
	files, spare := s.store.folder.fs, s.store.sparePath(s.number, "")
	return cmp.Or(s.DropSpare(), files.Rename(scratch.store.sparePath(s.number, ""), spare), syncDir(files, files.PathDir(spare)))
}

// recoverLog makes the progress agree with the newest record, and keeps the entries that follow. It returns how many of those are missing.
func (s *Shard) recoverLog(newest chain.ID, blanked apply.Blanked, live *Shard, before uint32) (missing int, err error) {
	hard, progress := new(savepb.Hard), new(savepb.Progress)
	gaps, err := s.readGaps(s.store.db)
	if err = errors.Join(err, s.read(s.store.db, kindHard, hard), s.read(s.store.db, kindProgress, progress)); err != nil {
		return 0, err
	}
	entries, err := s.unappliedRemains(progress, newest.Stamp(), blanked, live)
	if err != nil {
		return 0, err
	}
	progress.Stamp, progress.Index, progress.Term = max(progress.Stamp, uint64(newest.Stamp())), max(progress.Index, 1), max(progress.Term, 1)
	w := &replica.Write{Hard: &savepb.Hard{
		Epoch: max(hard.Epoch, newest.Epoch()), Term: max(hard.Term, progress.Term), Vote: hard.Vote, Version: max(hard.Version, 1),
	}}
	if w.Hard.Epoch >= before {
		return 0, ErrNoRemains
	}
	if len(entries) > 0 {
		progress.Index = entries[0].GetIndex() - 1
	}
	for _, entry := range entries {
		for index := progress.Index + 1 + uint64(len(w.Entries)); index < entry.GetIndex(); index++ {
			w.Entries = append(w.Entries, &raftpb.Entry{Index: &index, Term: entry.Term})
		}
		w.Entries, w.Hard.Term = append(w.Entries, entry), max(w.Hard.Term, entry.GetTerm())
	}
	w.Hard.BaseIndex, w.Hard.BaseTerm, s.base, s.last = progress.Index, progress.Term, progress.Index, progress.Index
	return len(w.Entries) - len(entries), s.repair(func(batch *pebble.Batch) error {
		s.clear(batch, kindLog)
		s.putWrite(batch, w)
		s.putProgress(batch, progress)
		if last := len(gaps) - 1; gaps.Open() && newest.Stamp() > gaps[last].After {
			s.gaps = gaps
			s.putGaps(batch, gaps[:last])
		}
		return nil
	})
}

// unappliedRemains moves a progress that is lost or old past the entries that a record's stamp shows to be applied, and returns the rest.
func (s *Shard) unappliedRemains(progress *savepb.Progress, newest chain.Stamp, blanked apply.Blanked, live *Shard) (entries []*raftpb.Entry, err error) {
	outdated := progress.Stamp < uint64(newest)
	err = s.store.scan(s.store.db, s.logKey(max(progress.Index, 1)+1), s.logKey(math.MaxUint64), func(key, value []byte) (bool, error) {
		var batch savepb.Batch
		if len(key) != prefixBytes+8 || len(value) < 8 || batch.UnmarshalVTUnsafe(value[8:]) != nil {
			return true, nil //nolint:nilerr // It is one more entry that is lost.
		}
		index, term := binary.BigEndian.Uint64(key[prefixBytes:]), binary.BigEndian.Uint64(value)
		if outdated && batch.Stamp != 0 && batch.Stamp < uint64(newest) {
			progress.Index, progress.Term, entries = index, term, nil
			progress.Cutoff, progress.Level = max(progress.Cutoff, batch.Cutoff, batch.UncountedCutoff), max(progress.Level, batch.Level)
			progress.OwnCutoffs = apply.CutoffOf(progress).Or(expiry.Of(0, batch.OwnCutoffs)).Bytes()
			return true, nil
		}
		if err := blanked.Restore(&batch, live.Tombstones); err != nil {
			return false, err
		}
		batch.SeatRecord = nil
		entries = append(entries, &raftpb.Entry{Index: &index, Term: &term, Data: savepb.Encode(&batch)})
		return true, nil
	})
	return entries, err
}

// blanked reports whether a record looks as a purge leaves one in a folder of damaged data.
func blanked(record chain.Record) bool {
	return !record.Erased() && !record.Lost() && chain.IsBlanked(record.SaltAndPayload())
}
