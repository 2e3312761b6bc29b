package store

import (
	"cmp"
	"encoding/binary"
	"errors"
	"hash/crc32"
	"io"
	"io/fs"

	"github.com/cockroachdb/pebble/v2/vfs"
)

// A write-ahead log that has lost its end looks like a power cut. A seat's other holders show that loss, and a following
// backup has none. So it notes each shard's baton outside the log, once that is synced and before it reports the round.

const (
	savedNoteName = "saved.1"
	// savedSlotBytes divides a sector, so a power cut tears no slot. Each has a baton (8), a CRC-32 and padding.
	savedSlotBytes = 16
)

// savedNote is that of one folder's database.
type savedNote struct{ folder *Folder }

func (n savedNote) dir() string  { return n.folder.fs.PathJoin(n.folder.dir, databaseName) }
func (n savedNote) path() string { return n.folder.fs.PathJoin(n.dir(), savedNoteName) }

func savedSlot(baton uint64) (slot [savedSlotBytes]byte) {
	binary.BigEndian.PutUint64(slot[:], baton)
	binary.BigEndian.PutUint32(slot[8:], crc32.ChecksumIEEE(slot[:8]))
	return slot
}

// begin writes every slot, for a store that has just been opened.
func (n savedNote) begin(parts []part) error {
	var slots []byte
	for i := range parts {
		slot := savedSlot(parts[i].batons[stateWriter])
		slots = append(slots, slot[:]...)
	}
	return cmp.Or(n.writeAt(0, slots), syncDir(n.folder.fs, n.dir()))
}

func (n savedNote) raise(shard uint32, baton uint64) error {
	slot := savedSlot(baton)
	return n.writeAt(int64(shard)*savedSlotBytes, slot[:])
}

func (n savedNote) writeAt(offset int64, slots []byte) error {
	file, err := n.folder.fs.OpenReadWrite(n.path(), vfs.WriteCategoryUnspecified)
	if err != nil {
		return err
	}
	_, err = file.WriteAt(slots, offset)
	return errors.Join(err, file.SyncData(), file.Close())
}

// check fails if a shard's writes end before its slot. It is not whole if any slot is missing or garbled.
func (n savedNote) check(parts []part) (whole bool, _ error) {
	slots := n.read()
	whole = len(slots) >= len(parts)*savedSlotBytes
	for shard := range min(len(parts), len(slots)/savedSlotBytes) {
		slot := [savedSlotBytes]byte(slots[shard*savedSlotBytes:])
		if baton := binary.BigEndian.Uint64(slot[:]); slot != savedSlot(baton) {
			whole = false
		} else if baton > parts[shard].batons[stateWriter] {
			return false, damaged("the backup has lost the last writes of shard %d, which it had reported as saved", shard)
		}
	}
	return whole, nil
}

func (n savedNote) read() []byte {
	file, err := n.folder.fs.Open(n.path())
	if err != nil {
		return nil
	}
	defer file.Close()
	slots, _ := io.ReadAll(file) // The rest counts as missing.
	return slots
}

func (n savedNote) remove() error {
	if err := n.folder.fs.Remove(n.path()); !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	return nil
}

// checkSaved comes once the batons are taken.
func (s *Store) checkSaved() error {
	note := savedNote{s.folder}
	whole, err := note.check(s.parts)
	switch {
	case err != nil:
		return err
	case s.folder.following:
		if err := s.Sync(); err != nil {
			return err
		}
		return note.begin(s.parts)
	case !whole && s.folder.hasNote("", backupMark, followingNote) && !s.folder.HoldsDamaged():
		s.events.logger.Warn("the following backup has no sound note of what it had saved, so nothing shows whether it has lost its last writes")
	}
	return nil
}
