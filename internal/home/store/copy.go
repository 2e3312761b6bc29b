package store

import (
	"cmp"
	"encoding/binary"

	"github.com/cockroachdb/pebble/v2"

	"github.com/shardline/shardline/internal/home/replica"
	"github.com/shardline/shardline/internal/home/replica/savepb"
)

// Copy says how far the store's log of a shard goes, whether or not its seat runs. Without a log, a spare's counts.
func (s *Store) Copy(number uint32) (replica.Copy, error) {
	own, err := (&Shard{store: s, number: number}).copyIn(s.db)
	if err == nil && own.Index == 0 && own.Epoch > 0 {
		note, err := s.spareNote(number)
		return cmp.Or(note.Copy, own), s.events.check(err)
	}
	return own, err
}

func (s *Shard) copyIn(from reader) (replica.Copy, error) {
	var hard savepb.Hard
	if err := s.read(from, kindHard, &hard); err != nil || hard.Version == 0 {
		return replica.Copy{}, err
	}
	last := replica.Position{Term: hard.BaseTerm, Index: hard.BaseIndex}
	_, upper := s.bounds(kindLog)
	entries, err := from.NewIter(&pebble.IterOptions{LowerBound: s.logKey(last.Index + 1), UpperBound: upper})
	if err != nil {
		return replica.Copy{}, s.store.events.check(err)
	}
	if entries.Last() {
		var value []byte
		if value, err = entries.ValueAndErr(); len(value) >= 8 {
			key := entries.Key()
			last = replica.Position{Term: binary.BigEndian.Uint64(value), Index: binary.BigEndian.Uint64(key[len(key)-8:])}
		}
	}
	return replica.CopyOf(&hard, last), s.store.events.check(cmp.Or(err, entries.Close()))
}

// SeenVersion returns the highest version of a map under which one of the store's seats has run.
func (s *Store) SeenVersion() (version uint64, err error) {
	for number := range uint32(len(s.parts)) {
		var hard savepb.Hard
		if err := (&Shard{store: s, number: number}).read(s.db, kindHard, &hard); err != nil {
			return 0, err
		}
		version = max(version, hard.Version)
	}
	return version, nil
}
