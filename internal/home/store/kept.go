package store

import (
	"bytes"
	"cmp"
	"crypto/sha256"
	"encoding/binary"
	"errors"
	"slices"
	"time"

	"github.com/cockroachdb/pebble/v2"

	"github.com/shardline/shardline/internal/home/apply"
	"github.com/shardline/shardline/internal/home/replica/savepb"
	"github.com/shardline/shardline/internal/proto/chain"
	"github.com/shardline/shardline/internal/proto/wire"
)

// After a force a seat keeps the records that it shares with the survivor: all up to a stamp at which both had the same
// heads. They become staged, as if a snapshot had brought them and been cut short, so they count only once one has
// ended. The seat's spare is then thin. It lacks those records, which stay pinned in the database for as long as it exists.
// See journal/forced-copies.md.

// ErrPinned says that a seat must take its spare back before it can go on.
var ErrPinned = errors.New("the records that were kept through the force do not fit, and the spare needs them")

var (
	// keptCursor has the Digest of what was kept. It means nothing once the seat has a log.
	keptCursor = []byte("kept")
	// mendedCursor says that a table has been replaced since the last Prove. That can drop send keys,
	// and bring erased records whose deletions the copy lacks.
	mendedCursor = []byte("mended")
)

// keptThrough leaves state logs out, since each seat trims those when it likes.
func keptThrough(name string, shared chain.Stamp) chain.Stamp {
	if wire.IsStateLog(name) {
		return 0
	}
	return shared
}

// Digest describes the copy as it was at a stamp, or where its messages of an epoch end before that.
func (s *Shard) Digest(epoch uint32, at chain.Stamp) (*savepb.Digest, error) {
	v, err := s.View()
	if err != nil {
		return nil, err
	}
	defer v.Close()
	end, _ := v.endOf(epoch)
	at = min(at, end, chain.Stamp(v.Progress.Stamp))
	heads := sha256.New()
	err = s.eachChannel(v.moment, func(name string, c channel) error {
		if keptThrough(name, at) == 0 {
			return nil
		}
		head, err := s.markThrough(v.moment, name, c, at)
		if !head.ID.IsZero() {
			heads.Write(appendName(encodeMark(head), name))
		}
		return err
	})
	intact, intactErr := s.intact()
	return &savepb.Digest{Stamp: uint64(at), Heads: heads.Sum(nil), Keeps: intact}, cmp.Or(err, intactErr)
}

// intact reports whether the copy is just what its log has made it, as far as is known.
func (s *Shard) intact() (bool, error) {
	rots, err := s.Rots()
	unproven, unprovenErr := s.Unproven()
	intact := len(rots) == 0 && !unproven
	lower, upper := s.bounds(kindCursor)
	scanErr := s.store.scan(s.store.db, lower, upper, func(key, _ []byte) (bool, error) {
		for _, name := range [][]byte{purgedCursor, expiredCursor, fromSpareCursor, mendedCursor} {
			intact = intact && !bytes.Equal(key[prefixBytes:], name)
		}
		return intact, nil
	})
	return intact, cmp.Or(err, unprovenErr, scanErr)
}

func (s *Shard) noteMended(batch *pebble.Batch) error {
	key := s.setKey(kindCursor, mendedCursor)
	if noted, err := s.store.get(s.store.db, key); err != nil || noted != nil {
		return err
	}
	return batch.Set(key, []byte{1}, nil)
}

// surplus is what a channel has stored after a stamp, whether or not that counts.
type surplus struct {
	legs []leg
	// stretches are the keys of those that have nothing else.
	stretches [][]byte
	// deleted are the earlier messages that it deletes, in order.
	deleted []chain.ID
}

// surplusOf looks only after a seq.
func (s *Shard) surplusOf(from reader, name string, shared chain.Stamp, after uint64) (found surplus, err error) {
	at := keptThrough(name, shared)
	err = s.store.scan(from, s.stretchKey(name, periodOf(at)), s.stretchKey(name, everyPeriod), func(key, first []byte) (bool, error) {
		l := leg{name: name, period: period(binary.BigEndian.Uint32(key[len(key)-periodBytes:]))}
		err := s.store.scan(from, s.recordKey(l.period, name, after+1), s.recordKey(l.period, name, pastLastSeq), func(_, value []byte) (bool, error) {
			record, mark, err := decodeRecord(value)
			if err == nil && mark.ID.Stamp() > at {
				l.first, l.through = cmp.Or(l.first, mark.ID.Seq()), mark.ID.Seq()
				if target := record.Deletes(); !target.IsZero() && target.Stamp() <= at {
					found.deleted = append(found.deleted, target)
				}
			}
			return true, err
		})
		if l.first > 0 {
			found.legs = append(found.legs, l)
		}
		if l.period > periodOf(at) || l.first > 0 && len(first) == 8 && binary.BigEndian.Uint64(first) >= l.first {
			found.stretches = append(found.stretches, slices.Clone(key))
		}
		return true, err
	})
	slices.SortFunc(found.deleted, chain.ID.Compare)
	found.deleted = slices.Compact(found.deleted)
	return found, err
}

func (s *Shard) dropSurplus(batch *pebble.Batch, found surplus) {
	for _, key := range found.stretches {
		_ = batch.Delete(key, nil)
	}
	for _, l := range found.legs {
		_ = batch.DeleteRange(s.recordKey(l.period, l.name, l.first), s.recordKey(l.period, l.name, l.through+1), nil)
		s.noteResidue(batch, l.period.in(l.name))
	}
}

// eachShared visits every channel with the last of its records that is kept, or else its last removed one, and with the rest.
func (s *Shard) eachShared(now moment, shared chain.Stamp, visit func(name string, c channel, last apply.Mark, rest surplus) error) error {
	return s.eachChannel(now, func(name string, c channel) error {
		at := keptThrough(name, shared)
		last, err := s.markThrough(now, name, c, at)
		after := last.ID.Seq()
		if last.ID.Stamp() > at {
			after = 0
		}
		rest, restErr := s.surplusOf(now, name, shared, after)
		if err = cmp.Or(err, restErr); err != nil {
			return err
		}
		return visit(name, c, last, rest)
	})
}

// discardCopy gives up the state of an earlier epoch, but for what the survivor shares. That may be nil.
func (s *Shard) discardCopy(batch *pebble.Batch, shared *savepb.Digest) error {
	if pinned := s.pinned.Load(); pinned != nil && s.progress.Index == 0 {
		// Another force has overtaken the refill. Without the cursor, the seat takes its spare back.
		return batch.Delete(s.setKey(kindCursor, keptCursor), nil)
	} else if shared = cmp.Or(pinned, shared); shared == nil {
		s.clearMessages(batch)
		return nil
	}
	now, err := s.freeze()
	if err != nil {
		return err
	}
	defer now.close()
	s.movedAt.Store(new(time.Now()))
	s.clearHeads(batch)
	_ = batch.Set(s.setKey(kindCursor, keptCursor), savepb.Encode(shared), nil)
	err = s.eachShared(now, chain.Stamp(shared.Stamp), func(name string, c channel, last apply.Mark, rest surplus) (err error) {
		s.dropSurplus(batch, rest)
		if len(rest.deleted) > 0 && rest.deleted[0].Seq() <= last.ID.Seq() {
			// The survivor may lack that deletion, and its message must be as the survivor has it.
			last, err = s.markAt(name, max(rest.deleted[0].Seq()-1, c.gone.ID.Seq()))
		}
		if last != c.gone {
			s.putChannel(batch, name, channel{staged: last, stagedAfter: c.gone.ID.Seq()})
		}
		return err
	})
	if errors.Is(err, ErrRotten) && !s.Pinned() {
		s.clearMessages(batch)
		return nil
	}
	return err
}

// clearUnpinned makes room for a spare's tables. Without a Digest, that is a whole one.
// It reads no record of the database, since a damaged one cannot be mended before the seat has started.
func (s *Shard) clearUnpinned(batch *pebble.Batch, pinned *savepb.Digest, tables []string) error {
	if pinned == nil {
		s.clearMessages(batch)
		return nil
	}
	lastSeqs, err := s.lastPinned(chain.Stamp(pinned.Stamp), tables)
	if err != nil {
		return err
	}
	s.clearHeads(batch)
	return s.eachChannel(s.store.db, func(name string, _ channel) error {
		var rest surplus
		from, next := periodOf(keptThrough(name, chain.Stamp(pinned.Stamp))), lastSeqs[name]+1
		err := s.store.scan(s.store.db, s.stretchKey(name, from), s.stretchKey(name, everyPeriod), func(key, first []byte) (bool, error) {
			rest.legs = append(rest.legs, leg{name, period(binary.BigEndian.Uint32(key[len(key)-periodBytes:])), next, chain.MaxSeq})
			if len(first) == 8 && binary.BigEndian.Uint64(first) >= next {
				rest.stretches = append(rest.stretches, slices.Clone(key))
			}
			return true, nil
		})
		s.dropSurplus(batch, rest)
		return err
	})
}

// lastPinned reads from a thin spare the last seq that it pins of each channel. It leaves out those that end before the stamp's period.
func (s *Shard) lastPinned(shared chain.Stamp, tables []string) (seqs map[string]uint64, err error) {
	seqs = map[string]uint64{}
	lower := func(name string, seq uint64) {
		if known, has := seqs[name]; keptThrough(name, shared) > 0 && (!has || seq < known) {
			seqs[name] = seq
		}
	}
	for i := 0; err == nil && i < len(tables); i++ {
		err = s.scanSpareTable(tables[i], nil, nil, func(key, value []byte) error {
			switch key[0] {
			case kindChannel:
				c, err := decodeChannel(value)
				if periodOf(c.head.ID.Stamp()) >= periodOf(shared) {
					lower(string(key[prefixBytes:]), c.head.ID.Seq())
				}
				return err
			case kindRecord:
				_, name, seq, keyErr := parseRecordKey(key)
				_, mark, err := decodeRecord(value)
				if mark.ID.Stamp() > shared {
					lower(name, seq-1)
				}
				return cmp.Or(keyErr, err)
			}
			return nil
		})
	}
	return seqs, err
}

// Pinned reports whether the shard has a thin spare.
func (s *Shard) Pinned() bool { return s.pinned.Load() != nil }

// pins reports whether a thin spare needs a channel's stored record.
func (s *Shard) pins(name string, value []byte) bool {
	_, mark, err := decodeRecord(value)
	return err == nil && mark.ID.Stamp() <= keptThrough(name, chain.Stamp(s.pinned.Load().GetStamp()))
}

// Refilling reports whether the shard has nothing but what is staged.
func (s *Shard) Refilling() bool {
	s.changing.Lock()
	defer s.changing.Unlock()
	return s.progress.Index == 0
}

// PinnedStill returns for how long the refill beside a thin spare has stood still.
func (s *Shard) PinnedStill() time.Duration {
	if movedAt := s.movedAt.Load(); movedAt != nil && s.Pinned() {
		return time.Since(*movedAt)
	}
	return 0
}

// Kept returns the Digest that a snapshot's sender must have too, or nil if nothing was kept.
func (s *Shard) Kept() (*savepb.Digest, error) {
	s.changing.Lock()
	defer s.changing.Unlock()
	value, err := s.store.get(s.store.db, s.setKey(kindCursor, keptCursor))
	switch {
	case err != nil || s.progress.Index > 0:
		return nil, err
	case value == nil:
		return nil, s.checkUnpinned()
	}
	kept := new(savepb.Digest)
	return kept, kept.UnmarshalVTUnsafe(value)
}

// checkUnpinned fails if a spare needs what is staged. It needs changing.
func (s *Shard) checkUnpinned() error {
	if s.Pinned() && s.progress.GetIndex() == 0 {
		return ErrPinned
	}
	return nil
}

// DropKept has the refill of an epoch begin from nothing.
func (s *Shard) DropKept(epoch uint32) error {
	return s.repair(func(batch *pebble.Batch) error {
		if s.epoch != epoch || s.progress.Index > 0 {
			return errEpochChanged
		}
		clear(s.grown)
		s.clearMessages(batch)
		return s.checkUnpinned()
	})
}
