package store

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/shardline/shardline/internal/home/apply"
	"github.com/shardline/shardline/internal/home/replica"
	"github.com/shardline/shardline/internal/home/replica/savepb"
	"github.com/shardline/shardline/internal/proto/expiry"
	"github.com/shardline/shardline/internal/proto/wire"
)

// followingNote is the text of a following backup's mark. That of a backup from one moment is empty.
const followingNote = "follows\n"

// LockFollowing is Lock for a backup that follows its shards. The folder keeps its mark when it is opened, so at every
// moment it restores as any backup does. One that holds anything else is refused.
func LockFollowing(files vfs.FS, dir string) (*Folder, error) {
	// Before the lock, whose file would be left in a folder that is refused.
	if _, err := folderAt(files, dir).checkFollowing(); err != nil {
		return nil, err
	}
	f, err := Lock(files, dir)
	if err != nil {
		return nil, err
	}
	marked, err := f.checkFollowing()
	if err == nil && !marked {
		err = errors.Join(f.writeNote(dir, backupMark, followingNote), syncDir(files, dir))
	}
	if err != nil {
		return nil, errors.Join(err, f.Close())
	}
	f.following = true
	return f, nil
}

func (f *Folder) checkFollowing() (marked bool, err error) {
	note, noteErr := f.readNote("", backupMark)
	names, err := f.listIfThere(f.dir)
	if err = errors.Join(noteErr, err); err != nil || note == followingNote {
		return err == nil, err
	}
	if slices.ContainsFunc(names, func(name string) bool { return name != backupMark && name != "LOCK" && name != "lost+found" }) {
		return false, fmt.Errorf("backup folder %s is not empty, and is no following backup, or a bridge has run on it since", f.dir)
	}
	return false, nil
}

// Advance installs a snapshot in a copy that has no log. A Rebuild would have the newest period purged each time.
func (s *Shard) Advance(manifest *replica.Manifest, hard *savepb.Hard) error {
	s.changing.Lock()
	defer s.changing.Unlock()
	batch := s.store.db.NewBatch()
	defer batch.Close()
	if err := s.putMarks(batch, manifest); err != nil {
		return err
	}
	s.putProgress(batch, manifest.Progress)
	s.base, s.last = hard.BaseIndex, hard.BaseIndex
	s.putWrite(batch, &replica.Write{Hard: hard})
	if err := s.commitState(batch, pebble.Sync); err != nil {
		return err
	}
	return savedNote{s.store.folder}.raise(s.number, s.batons[stateWriter])
}

// EraseInHeldCopy does for a backup's copy that cannot advance what EraseInFormerSeat does. After a rollback,
// even an erasure of the copy's own epoch has missed some of its posts.
func (s *Shard) EraseInHeldCopy(ctx context.Context, cutoff expiry.Cutoff) error {
	erasures := func(_ uint32, all []apply.Tombstone) []apply.Tombstone {
		return slices.DeleteFunc(slices.Clone(all), func(t apply.Tombstone) bool { return !t.IsErasure() })
	}
	return cmp.Or(s.eraseCovered(ctx, s.repair, cutoff, erasures), s.eraseExpired(s.repair, cutoff), s.endedValues(cutoff).erase(ctx, s.repair))
}

// ToOutsider says that the receiver is no seat, so that its word cannot put this one's data in doubt.
func (r *Refill) ToOutsider() { r.toOutsider = true }

func (r *Refill) dispute(name string, seq uint64) error {
	if r.toOutsider {
		return fmt.Errorf("the copy has seq %d of channel %.80q, which the shard lacks: its hosts may have been rolled back", seq, wire.ShownName(name))
	}
	return r.shard.dispute(name, seq)
}
