package store

import (
	"cmp"
	"context"
	"errors"

	"github.com/shardline/shardline/internal/home/apply"
	"github.com/shardline/shardline/internal/proto/chain"
	"github.com/shardline/shardline/internal/proto/keyed"
)

// Holding implements apply.StateLedger.
func (s *Shard) Holding(log string, of keyed.Slot, nameHashes []string) (h apply.Holding, err error) {
	now, err := s.freeze()
	if err != nil {
		return h, err
	}
	defer now.close()
	mark, err := s.indexedThrough(now, log)
	count, countErr := s.countAt(now, s.ownerKey(log, of))
	h, err = apply.Holding{Through: mark.Seq(), Count: int(count), Has: map[string]bool{}}, cmp.Or(err, countErr)
	for i := 0; err == nil && i < len(nameHashes); i++ {
		var id chain.ID
		of.NameHash = nameHashes[i]
		id, _, err = s.latestIn(now, log, of)
		h.Has[of.NameHash] = !id.IsZero()
	}
	return h, err
}

// LatestWrite implements apply.StateLedger.
func (s *Shard) LatestWrite(log string, slot keyed.Slot) (first chain.ID, known bool, err error) {
	v, err := s.View()
	if err != nil {
		return first, false, err
	}
	defer v.Close()
	c, err := s.channel(v.moment, log)
	mark, markErr := v.indexed(log)
	last, _, lastErr := s.latestIn(v.moment, log, slot)
	indexed := max(mark.Seq(), c.gone.ID.Seq())
	if err = cmp.Or(err, markErr, lastErr); err != nil || c.head.ID.Seq() > indexed+pageRows {
		return first, false, err
	}
	known = true
	err = s.scanRecords(v.moment, log, indexed+1, c.head.ID.Seq(), func(value []byte) (bool, error) {
		record, _, err := decodeRecord(value)
		later, isWrite, slotErr := v.slotOf(log, record)
		err = cmp.Or(err, slotErr)
		known = err == nil && (!isWrite && record.Deletes() != last || isWrite && !later.Same(slot))
		return known, err
	})
	if known && err == nil {
		first, err = v.firstOfValue(log, slot)
	}
	if errors.Is(err, errIndexDropped) {
		return first, false, nil
	}
	return first, known, err
}

// Outdates reports whether the shard has no use for a write of another copy: a later one has changed its entry, or its message has gone.
// It notes a clearing under the last ID that it knows of its message. All the others lead there.
func (s *Shard) Outdates(ctx context.Context, log string, write chain.Record, clears bool) (bool, error) {
	if _, err := s.indexToHead(ctx, log); err != nil {
		return false, err
	}
	v, err := s.View()
	if err != nil {
		return false, err
	}
	defer v.Close()
	slot, isWrite, err := v.slotOf(log, write)
	if !isWrite || err != nil {
		return false, err
	}
	if fate, err := v.fateOfStranded(log, slot, write.FirstID()); fate == messageGone || err != nil {
		return err == nil, err
	} else if named, _ := keyed.SlotOfRecord(write); clears && (fate == messageUnknown || named.About.Stamp() != slot.About.Stamp()) {
		if err := (Deletions{s}).Add(apply.NewClearing(log, slot, write.FirstID())); err != nil {
			return false, err
		}
	}
	var latest chain.ID
	// The index may have yet to drop the entries about an ID that has expired.
	if !v.hasExpired(log, slot.About) {
		latest, err = v.firstOfValue(log, slot)
	}
	if latest.IsZero() && !clears && err == nil {
		return endedValues{set: s}.withdrawn(log, slot, write.FirstID())
	}
	return err == nil && (latest.IsZero() || latest.Stamp() >= write.FirstID().Stamp()), err
}

// firstOfValue returns the first ID of the write whose value the index has for a slot, or zero.
func (v *View) firstOfValue(log string, slot keyed.Slot) (chain.ID, error) {
	id, _, err := v.shard.latestIn(v.moment, log, slot)
	if id.IsZero() {
		return id, err
	}
	record, err := v.recordAt(log, id)
	if record == nil {
		return chain.ID{}, cmp.Or(err, errIndexDropped)
	}
	return record.FirstID(), nil
}
