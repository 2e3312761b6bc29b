package store

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"maps"
	"slices"

	"github.com/cockroachdb/pebble/v2"

	"github.com/shardline/shardline/internal/home/apply"
	"github.com/shardline/shardline/internal/home/replica/savepb"
	"github.com/shardline/shardline/internal/proto/chain"
	"github.com/shardline/shardline/internal/proto/wire"
)

// maxOwed send keys, 12 MB of them, are looked up at a time in their own order, which reads each block once.
const maxOwed = 1 << 18

// auditChannels are followed at a time, which takes about 30 MB.
const auditChannels = 1 << 17

// audit checks what checksums cannot: that every chain is whole, every deletion carried out and in the set, and every send key
// known. It makes up for the last two from the records. A broken chain is ErrDamaged.
type audit struct {
	*Shard
	wait pace
	// inherited is set for what an earlier release may have stored, where all three seats may have saved a key twice.
	inherited bool
	// since is a stamp through which the posts are left out.
	since chain.Stamp
	owed  []owedKey
	// sums, unless it is nil, takes the keys that it can in place of owed.
	sums *keySums
	// only, unless it is nil, has the periods to check, in order.
	only []period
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
	a := audit{Shard: s, wait: s.store.inBackground(ctx), sums: newKeySums()}
	if urgent {
		a.wait = untilDone(ctx)
	}
	if err := a.run(s.bounds(kindRecord)); err != nil {
		return err
	}
	if err := a.sums.settle(s, a.wait); err != nil || len(a.sums.open) == 0 {
		return unlessRotten(err)
	}
	again := audit{Shard: s, wait: a.wait, only: slices.Sorted(maps.Keys(a.sums.open))}
	return again.run(s.bounds(kindRecord))
}

// covers reports whether any period from first to last is to be checked.
func (a *audit) covers(first, last period) bool {
	at, _ := slices.BinarySearch(a.only, first)
	return a.only == nil || at < len(a.only) && a.only[at] <= last
}

// run checks the stretches that reach into a range of keys. It passes over damaged tables, since mending them checks their range.
func (a *audit) run(lower, upper []byte) (err error) {
	for next, _ := a.bounds(kindChannel); next != nil; {
		some := &course{shard: a.Shard, skips: func(l leg) bool { return !a.covers(l.period, l.period) || !a.reachesInto(l, lower, upper) }}
		err = some.stepNow(func() (err error) {
			next, err = a.addChannels(some, next)
			return err
		})
		for err == nil && !some.done() {
			err = a.checkPage(some)
		}
		if err != nil {
			return err
		}
	}
	return unlessRotten(a.findKeys())
}

func unlessRotten(err error) error {
	if errors.Is(err, ErrRotten) {
		return nil
	}
	return err
}

// addChannels gives a course the next channels from a key, and returns the key at which to go on, or nil.
func (a *audit) addChannels(to *course, from []byte) (next []byte, err error) {
	_, upper := a.bounds(kindChannel)
	err = a.store.scan(to.from, from, upper, func(key, value []byte) (bool, error) {
		if len(to.tracks) == auditChannels {
			next = slices.Clone(key)
			return false, nil
		}
		c, err := decodeChannel(value)
		if err != nil || !a.covers(periodOf(c.gone.ID.Stamp()), periodOf(c.head.ID.Stamp())) {
			return err == nil, err
		}
		name, last := string(key[prefixBytes:]), c.gone
		if since := keptThrough(name, a.since); since > 0 {
			last, err = a.markThrough(to.from, name, c, since)
		}
		return true, cmp.Or(err, to.add(name, c, last.ID.Seq()))
	})
	return next, err
}

func (a *audit) checkPage(of *course) error {
	var runs []apply.ChannelRun
	err := unlessRotten(of.stepNow(func() (err error) {
		runs, err = of.read()
		return err
	}))
	size := 0
	for i := 0; err == nil && i < len(runs); i++ {
		size, err = size+runs[i].Run.Bytes(), unlessRotten(a.checkRecords(runs[i].Channel, runs[i].Run))
	}
	if err == nil && len(a.owed) >= maxOwed {
		err = unlessRotten(a.findKeys())
	}
	return cmp.Or(err, a.wait(size))
}

func (a *audit) checkRecords(name string, run chain.Run) error {
	if err := a.redoDeletions(name, run); err != nil {
		return err
	}
	for seq := run.After() + 1; seq <= run.Through(); seq++ {
		record := run.Record(seq)
		if record.Lost() {
			continue
		}
		if key := (owedKey{hashName(apply.NameOfRecord(name, record)), record.ID(), name}); a.sums != nil && summable(key.hash[:]) {
			a.sums.owe(key)
		} else {
			a.owed = append(a.owed, key)
		}
		delete(a.erased, Post{name, record.Deletes()})
		// A value that has merely been replaced is erased too, and owes no deletion.
		if a.erased != nil && record.Erased() && !wire.IsStateLog(name) {
			a.erased[Post{name, record.ID()}] = apply.NewTombstone(name, record, nil)
		}
	}
	return nil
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
