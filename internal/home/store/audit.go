package store

import (
	"bytes"
	"context"
	"errors"
	"slices"

	"github.com/cockroachdb/pebble/v2"

	"github.com/shardline/shardline/internal/home/apply"
	"github.com/shardline/shardline/internal/home/replica/savepb"
	"github.com/shardline/shardline/internal/proto/chain"
	"github.com/shardline/shardline/internal/proto/wire"
)

// maxOwed send keys, 12 MB of them, are looked up at a time in their own order, which reads each block once.
const maxOwed = 1 << 18

// audit checks what checksums cannot: that every chain is whole, every deletion carried out and in the set, and every send key
// known. It makes up for the last two from the records. A broken chain is ErrDamaged.
type audit struct {
	*Shard
	wait pace
	// inherited is set for what an earlier release may have stored, where all three seats may have saved a key twice.
	inherited bool
	owed      []owedKey
	// erased, unless it is nil, collects the erased messages whose deletions have yet to come.
	erased map[Post]apply.Tombstone
}

// owedKey is an ID that the index of send keys must have.
type owedKey struct {
	hash    [nameHashBytes]byte
	id      chain.ID
	channel string
}

// Audit checks all of the shard, slowly unless it is urgent.
func (s *Shard) Audit(ctx context.Context, urgent bool) error {
	a := audit{Shard: s, wait: slowly(ctx)}
	if urgent {
		a.wait = untilDone(ctx)
	}
	return a.run(s.bounds(kindRecord))
}

// run checks the stretches that reach into a range of keys. It passes over damaged tables, since mending them checks their range.
func (a *audit) run(lower, upper []byte) error {
	now, err := a.freeze()
	if err != nil {
		return err
	}
	legs, err := a.allLegs(now)
	if now.close(); err != nil {
		return err
	}
	for _, l := range legs {
		if bytes.Compare(a.recordKey(l.period, l.name, l.through), lower) < 0 || bytes.Compare(a.recordKey(l.period, l.name, l.first), upper) >= 0 {
			continue
		}
		if err := a.follow(l); err != nil && !errors.Is(err, ErrRotten) {
			return err
		}
	}
	if err := a.findKeys(); !errors.Is(err, ErrRotten) {
		return err
	}
	return nil
}

func (a *audit) follow(l leg) error {
	for after := l.first - 1; after < l.through; {
		run, err := a.next(l, after)
		if err != nil || run.Len() == 0 {
			return err
		}
		if err := errors.Join(a.wait(run.Bytes()), a.redoDeletions(l.name, run)); err != nil {
			return err
		}
		for after = run.After(); after < run.Through(); after++ {
			record := run.Record(after + 1)
			if record.Lost() {
				continue
			}
			a.owed = append(a.owed, owedKey{hashName(apply.NameOfRecord(l.name, record)), record.ID(), l.name})
			delete(a.erased, Post{l.name, record.Deletes()})
			// A value that has merely been replaced is erased too, and owes no deletion.
			if a.erased != nil && record.Erased() && !wire.IsStateLog(l.name) {
				a.erased[Post{l.name, record.ID()}] = apply.NewTombstone(l.name, record, nil)
			}
		}
		if len(a.owed) >= maxOwed {
			if err := a.findKeys(); err != nil && !errors.Is(err, ErrRotten) {
				return err
			}
		}
	}
	return nil
}

// next reads the page of a leg that follows a seq, or what retention has left of it.
func (a *audit) next(l leg, after uint64) (chain.Run, error) {
	now, err := a.freeze()
	if err != nil {
		return chain.Run{}, err
	}
	defer now.close()
	c, err := a.channel(now, l.name)
	if after = max(after, c.gone.ID.Seq()); err != nil || after >= l.through {
		return chain.Run{}, err
	}
	run, err := a.page(now, l.name, after, l.through)
	if err == nil && run.Through() == c.head.ID.Seq() && run.Hash() != c.head.Hash {
		err = a.store.events.check(damaged("the chain of channel %q does not lead to its head", l.name))
	}
	return run, err
}

func (a *audit) redoDeletions(name string, run chain.Run) error {
	for _, id := range run.Deleted() {
		record, _, err := a.record(name, id)
		if err == nil && record != nil && !record.Erased() {
			a.store.events.logger.Warn("erasing a deleted message that had its payload", "shard", a.number, "id", id.String())
			err = a.repair(func(batch *pebble.Batch) error { return a.eraseStored(batch, name, id) })
		}
		if err != nil && !errors.Is(err, ErrRotten) {
			return err
		}
	}
	tombstones, err := a.tombstonesIn(name, run)
	if len(tombstones) == 0 {
		return err
	}
	return Deletions{a.Shard}.Add(tombstones...)
}

func hasID(ids []byte, holds func(chain.ID) bool) bool {
	for raw := range slices.Chunk(ids, idBytes) {
		if holds(chain.IDFromBytes(raw)) {
			return true
		}
	}
	return false
}

func (a *audit) findKeys() error {
	owed := a.owed
	a.owed = a.owed[:0]
	slices.SortFunc(owed, func(x, y owedKey) int { return bytes.Compare(x.hash[:], y.hash[:]) })
	// A moment keeps deleted tables on the disk, so each is brief.
	for some := range slices.Chunk(owed, 1024) {
		missing, err := a.missingKeys(some)
		if err = errors.Join(err, a.wait(len(some)*(nameHashBytes+idBytes))); err != nil {
			return err
		}
		for _, key := range missing {
			if err := a.repair(func(batch *pebble.Batch) error { return a.restoreKey(batch, key) }); err != nil {
				return err
			}
		}
	}
	return nil
}

func (a *audit) missingKeys(owed []owedKey) (missing []owedKey, err error) {
	lower, upper := a.bounds(kindName)
	iterator, err := a.store.iterate(a.store.db, lower, &pebble.IterOptions{LowerBound: lower, UpperBound: upper})
	if err != nil {
		return nil, err
	}
	for _, o := range owed {
		key := a.hashKey(o.hash)
		if !iterator.SeekGE(key) || !bytes.Equal(iterator.Key(), key) || !hasID(iterator.Value(), func(id chain.ID) bool { return id == o.id }) {
			if iterator.Error() != nil {
				break
			}
			missing = append(missing, o)
		}
	}
	return missing, a.store.events.check(iterator.Close())
}

// restoreKey looks again, since a sweep or a rebuild may have taken the record meanwhile.
func (a *audit) restoreKey(batch *pebble.Batch, o owedKey) error {
	var progress savepb.Progress
	record, _, recordErr := a.record(o.channel, o.id)
	ids, err := a.store.get(a.store.db, a.hashKey(o.hash))
	if err = errors.Join(err, recordErr, a.read(a.store.db, kindProgress, &progress)); err != nil || record == nil ||
		o.id.Stamp() < neededFrom(o.channel, &progress) || hasID(ids, func(id chain.ID) bool { return id == o.id }) {
		return err
	}
	newest, err := a.Find(apply.NameOfRecord(o.channel, record))
	if err == nil && !a.inherited && newest != nil && newest.ID().Seq() > o.id.Seq() {
		return a.store.events.check(damaged("channel %q lost the send key of seq %d, and saved it again", o.channel, o.id.Seq()))
	}
	_ = batch.Merge(a.hashKey(o.hash), o.id[:], nil)
	return err
}

func unlessRotten(err error) error {
	if errors.Is(err, ErrRotten) {
		return nil
	}
	return err
}
