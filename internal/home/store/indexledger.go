package store

import (
	"cmp"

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
		later, isWrite := keyed.SlotOfRecord(record)
		known = err == nil && (!isWrite && record.Deletes() != last || isWrite && !later.MayBe(slot))
		return known, err
	})
	if err != nil || !known || last.IsZero() {
		return first, known, err
	}
	record, err := v.recordAt(log, last)
	if record == nil {
		return first, false, err
	}
	return record.FirstID(), true, nil
}
