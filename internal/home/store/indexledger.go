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

// IsLatest implements apply.StateLedger.
func (s *Shard) IsLatest(log string, slot keyed.Slot, id chain.ID) (latest bool, err error) {
	v, err := s.View()
	if err != nil {
		return false, err
	}
	defer v.Close()
	c, err := s.channel(v.moment, log)
	mark, markErr := v.indexed(log)
	last, _, lastErr := s.latestIn(v.moment, log, slot)
	if err = cmp.Or(err, markErr, lastErr); err != nil || last != id || mark.Seq() < id.Seq() || c.head.ID.Seq() > mark.Seq()+pageRows {
		return false, err
	}
	latest = true
	err = s.scanRecords(v.moment, log, mark.Seq()+1, c.head.ID.Seq(), func(value []byte) (bool, error) {
		record, _, err := decodeRecord(value)
		later, _ := keyed.SlotOfRecord(record)
		latest = err == nil && !later.Same(slot) && record.Deletes() != id
		return latest, err
	})
	return latest && err == nil, err
}
