package store

import (
	"bytes"
	"cmp"
	"context"
	"encoding/binary"
	"errors"
	"math"
	"slices"

	"github.com/cockroachdb/pebble/v2/objstorage"
	"github.com/cockroachdb/pebble/v2/sstable"

	"github.com/shardline/shardline/internal/home/apply"
	"github.com/shardline/shardline/internal/home/replica/savepb"
	"github.com/shardline/shardline/internal/proto/chain"
	"github.com/shardline/shardline/internal/proto/expiry"
	"github.com/shardline/shardline/internal/proto/wire"
)

// A refill can take hours, or stall. So a spare's deleted and expired messages are erased where they lie, as a former
// seat's are, and it can still be taken back.

// expiredTableName is a spare's table with only its expiredCursor.
const expiredTableName = "expired.sst"

// sparePurge is what the purges so far have learnt of one spare.
type sparePurge struct {
	*Shard
	copyEpoch    uint32
	copyProgress savepb.Progress
	postponed    postponements
	// heads has each channel's last seq.
	heads map[string]uint64
	// clean has the stamps of the text in each table that needs no reading yet, as of the place seen in the set.
	clean map[string]stampRange
	seen  Place
	// expired is what the spare's cursors say, and purgedBy the cutoff of the last purge.
	expired, purgedBy expiry.Cutoff
	traces            unexpiredTraces
	// redundantIn has, for some tables, the epoch that has been found to have all their posts.
	redundantIn map[string]uint32
}

type stampRange struct{ first, last chain.Stamp }

func (r *stampRange) include(first, last chain.Stamp) {
	r.first, r.last = min(r.first, first), max(r.last, last)
}

// PurgeSpare erases in a shard's spare, if it has one, what its set covers and what lies before a cutoff. It is for a single goroutine.
// An error that is ErrSpareSetAside calls for a new start of the seat.
func (s *Store) PurgeSpare(ctx context.Context, number uint32, cutoff expiry.Cutoff) error {
	shard := s.shard(number)
	return shard.setSpareAsideFor(shard.purgeSpare(ctx, cutoff), cutoff)
}

func (s *Shard) purgeSpare(ctx context.Context, cutoff expiry.Cutoff) (failures error) {
	p, names, failures := s.beginSparePurge()
	if p == nil {
		return failures
	}
	if err := cmp.Or(p.forgetReached(cutoff), p.traces.catchUp(Deletions{s}, cutoff.All)); err != nil {
		return err
	}
	p.purgedBy = cutoff
	for _, name := range names {
		if !p.isClean(name) && ctx.Err() == nil {
			failures = cmp.Or(failures, p.purgeTable(name, cutoff))
		}
	}
	return cmp.Or(failures, ctx.Err())
}

func (p *sparePurge) isClean(name string) bool {
	_, clean := p.clean[name]
	return clean
}

// beginSparePurge also returns the names of the spare's tables. Those can be purged even if others are missing.
func (s *Shard) beginSparePurge() (*sparePurge, []string, error) {
	s.sparing.Lock()
	defer s.sparing.Unlock()
	note, names, err := s.inspectSpare()
	if note.Copy.Index == 0 {
		return nil, nil, err
	}
	if s.sparePurge == nil {
		s.sparePurge = &sparePurge{
			Shard: s, copyEpoch: note.Copy.Epoch, heads: map[string]uint64{}, clean: map[string]stampRange{}, redundantIn: map[string]uint32{},
		}
		for _, name := range names {
			_ = s.sparePurge.readTimes(name) // The table's purge reports any damage.
		}
	}
	return s.sparePurge, names, err
}

// readTimes takes from a table those of the copy's few keys on which the fate of a message depends.
func (p *sparePurge) readTimes(name string) error {
	read := func(key []byte, take func(value []byte) error) error {
		return p.scanTable(name, key, append(slices.Clip(key), 0), func(_, value []byte) error { return take(slices.Clone(value)) })
	}
	return cmp.Or(
		read(prefix(kindProgress, p.number, 0), p.copyProgress.UnmarshalVTUnsafe),
		read(prefix(kindPostponed, p.number, 0), func(value []byte) (err error) {
			p.postponed, err = decodePostponements(value)
			return err
		}),
		read(p.setKey(kindCursor, expiredCursor), func(value []byte) error {
			p.expired.All = chain.Stamp(binary.BigEndian.Uint64(value))
			return nil
		}),
		read(p.setKey(kindCursor, ownBegunCursor), func(value []byte) error {
			p.expired.Own = expiry.Own(value)
			return nil
		}),
	)
}

// forgetReached has the tables read again that may have text which must go by now.
func (p *sparePurge) forgetReached(cutoff expiry.Cutoff) error {
	for {
		page, through, err := Deletions{p.Shard}.After(p.seen)
		for name, text := range p.clean {
			reaches := func(t apply.Tombstone) bool {
				// A retry is later than its message, and a post that the force has postponed was earlier.
				id := t.Message.ID()
				return t.IsErasure() || t.IsClearing() && text.last == math.MaxUint64 || t.TracesAMessageFrom(cutoff.All) ||
					!t.IsTrace() && (id.Stamp() <= text.last || id.Epoch() > p.copyEpoch && id.Seq() <= p.heads[t.Channel])
			}
			if text.first < cutoff.All || cutoff.Passes(p.purgedBy, text.first, text.last) || text.last > 0 && slices.ContainsFunc(page, reaches) {
				delete(p.clean, name)
			}
		}
		if err != nil || through == (Place{}) {
			return err
		}
		p.seen = through
	}
}

// purgeTable replaces the file in one step, so the spare is whole at every moment.
func (p *sparePurge) purgeTable(name string, cutoff expiry.Cutoff) error {
	p.sparing.Lock()
	defer p.sparing.Unlock()
	if p.sparePurge != p {
		return nil
	}
	var pairs [][2][]byte
	left, changed := stampRange{first: math.MaxUint64}, false
	err := p.scanTable(name, nil, nil, func(key, value []byte) (err error) {
		var erased []byte
		switch key[0] {
		case kindRecord:
			erased, err = p.eraseRecord(key, value, cutoff, &left)
		case kindLog:
			erased, err = p.eraseEntry(value, cutoff, &left)
		}
		if erased != nil {
			value, changed = erased, true
		}
		pairs = append(pairs, [2][]byte{bytes.Clone(key), bytes.Clone(value)})
		return err
	})
	// The cursor goes first, so that no message which has only expired is ever taken for a deleted one.
	if either := p.expired.Or(cutoff); err == nil && changed && either != p.expired {
		err = p.noteExpired(either)
	}
	if err == nil && changed {
		err = p.replaceTable(name, pairs...)
	}
	if err == nil {
		p.clean[name] = left
	}
	return err
}

func (p *sparePurge) noteExpired(cutoff expiry.Cutoff) error {
	cursors := [][2][]byte{{p.setKey(kindCursor, expiredCursor), expiredCursorAt(cutoff.All)}}
	if cutoff.Own != "" {
		cursors = append(cursors, [2][]byte{p.setKey(kindCursor, ownBegunCursor), cutoff.Bytes()})
	}
	err := p.replaceTable(expiredTableName, cursors...)
	if err == nil {
		p.expired = cutoff
	}
	return err
}

// eraseRecord returns the value without its text, or nil if that stays.
func (p *sparePurge) eraseRecord(key, value []byte, cutoff expiry.Cutoff, left *stampRange) ([]byte, error) {
	_, channel, seq, keyErr := parseRecordKey(key)
	record, mark, err := decodeRecord(value)
	if err = cmp.Or(keyErr, err); err != nil || !hasText(record) || record.Lost() {
		return nil, err
	}
	if wire.IsStateLog(channel) {
		if ended, err := p.endedValues(cutoff).hasRecord(channel, record); !ended {
			left.include(expiryOf(record.Kind(), string(record.Key()), 0), math.MaxUint64)
			return nil, err
		}
		return chain.AppendErased(mark.Hash[:], record), nil
	}
	p.heads[channel] = max(p.heads[channel], seq)
	if stamp := mark.ID.Stamp(); stamp >= cutoff.In(channel) {
		if deleted, err := p.checkDeleted(channel, record); err != nil || !deleted {
			left.include(stamp, stamp)
			return nil, err
		}
	}
	return chain.AppendErased(mark.Hash[:], record), nil
}

// checkDeleted also adds a tombstone for a post that only an erasure or a trace covers.
func (p *sparePurge) checkDeleted(channel string, record chain.Record) (bool, error) {
	own, err := p.Tombstones(apply.NameOfRecord(channel, record))
	// Once retention has freed the key, the same text under it is a new post.
	own = slices.DeleteFunc(own, func(t apply.Tombstone) bool { return t.Stamp() < apply.CutoffOf(&p.copyProgress).In(channel) })
	erasures, erasuresErr := p.erasuresOf(string(record.User()))
	if err = cmp.Or(err, erasuresErr); err != nil || covered(own, record) {
		return err == nil, err
	}
	logged := asLogged(record.FirstID(), p.copyProgress.Ends, p.postponed)
	erased := slices.ContainsFunc(erasures, func(t apply.Tombstone) bool { return t.Reaches(logged) || t.Reaches(record.ID()) })
	if !erased && !p.traces.Covers(channel, record, logged.Stamp()) {
		return false, nil
	}
	return true, Deletions{p.Shard}.Add(apply.NewTombstone(channel, record, nil))
}

func (p *sparePurge) erasuresOf(user string) ([]apply.Tombstone, error) {
	all, err := p.Tombstones(apply.Name{User: user})
	if err != nil {
		return nil, err
	}
	return p.asCarriedOutIn(&lifetime{View: View{Epoch: p.copyEpoch, Progress: &p.copyProgress}}, user, all)
}

func (p *sparePurge) erasureReaches(user string, id chain.ID) (bool, error) {
	erasures, err := p.erasuresOf(user)
	return slices.ContainsFunc(erasures, func(erasure apply.Tombstone) bool { return erasure.Reaches(id) }), err
}

// eraseEntry returns the value without the text that must go, or nil if all stays.
func (p *sparePurge) eraseEntry(value []byte, cutoff expiry.Cutoff, left *stampRange) ([]byte, error) {
	var batch savepb.Batch
	if err := batch.UnmarshalVTUnsafe(value[8:]); err != nil {
		return nil, err
	}
	latest := chain.NewID(chain.Stamp(batch.Stamp+uint64(len(batch.Sends))), p.number, p.copyEpoch, 0)
	erased, err := apply.EraseSends(value[8:], func(post *wire.Content) (bool, error) {
		doomed, err := p.doomed(post, chain.Stamp(batch.Stamp), cutoff)
		if err == nil && !doomed && post.Kind == wire.Kind_KIND_POST {
			doomed, err = p.erasureReaches(post.User, latest)
		}
		doomed = doomed || p.traces.CoversSend(post)
		if lapses, _ := chain.StampsIn(post.ExpiresMs); !doomed {
			left.include(expiryOf(post.Kind, post.Key, lapses), math.MaxUint64)
		}
		return doomed, err
	})
	if erased == nil {
		return nil, err
	}
	return slices.Concat(value[:8], erased), err
}

func (p *sparePurge) scanTable(name string, lower, upper []byte, visit func(key, value []byte) error) error {
	return p.store.scanTable(p.store.sparePath(p.number, name), lower, upper, visit)
}

// scanTable fails at any damage, so that no rewriting hides it.
func (s *Store) scanTable(path string, lower, upper []byte, visit func(key, value []byte) error) error {
	file, err := s.folder.fs.Open(path)
	if err != nil {
		return err
	}
	readable, err := sstable.NewSimpleReadable(file)
	if err != nil {
		return errors.Join(err, file.Close())
	}
	table, err := sstable.NewReader(context.Background(), readable, s.tables.MakeReaderOptions())
	if err != nil {
		return errors.Join(err, readable.Close())
	}
	defer table.Close()
	rows, err := table.NewIter(sstable.NoTransforms, lower, upper, sstable.AssertNoBlobHandles)
	if err != nil {
		return err
	}
	for row := rows.SeekGE(lower, 0); row != nil && err == nil; row = rows.Next() {
		err = visit(row.K.UserKey, row.InPlaceValue())
	}
	return cmp.Or(err, rows.Error(), rows.Close())
}

func (p *sparePurge) replaceTable(name string, pairs ...[2][]byte) (err error) {
	var content objstorage.MemObj
	table := sstable.NewWriter(&content, p.store.tables.MakeWriterOptions(0, p.store.db.TableFormat()))
	for _, pair := range pairs {
		err = cmp.Or(err, table.Set(pair[0], pair[1]))
	}
	if err = cmp.Or(err, table.Close()); err != nil {
		return err
	}
	return p.store.folder.replaceFile(p.store.sparePath(p.number, name), reading{data: content.Data()})
}
