package store

import (
	"github.com/cockroachdb/pebble/v2"

	"github.com/shardline/shardline/internal/home/apply"
	"github.com/shardline/shardline/internal/proto/chain"
	"github.com/shardline/shardline/internal/proto/expiry"
)

const (
	// sweepSteps bounds the records that one Sweep visits, since Apply waits while they are deleted.
	sweepSteps  = 256
	pastLastSeq = chain.MaxSeq + 1
)

// expiredRecord is one that a sweep will delete.
type expiredRecord struct {
	channel string
	mark    apply.Mark
	nameKey []byte
	bytes   int
	// last is set if no other follows it in its stretch.
	last bool
}

// Sweep deletes some of the messages from before the logged cutoff, oldest period first. It starts at
// from, and returns where to go on, or "" at the end. It reads the disk before it holds Apply up.
func (s *Shard) Sweep(from string) (next string, err error) {
	v, err := s.View()
	if err != nil {
		return "", err
	}
	defer v.Close()
	expired, next, err := v.findExpired(from)
	for _, e := range expired {
		if err == nil {
			_, err = s.store.get(s.store.db, e.nameKey) // Into the cache.
		}
	}
	if err != nil {
		return "", s.store.events.check(err)
	}
	return next, s.deleteExpired(v, expired, chain.Stamp(v.Progress.Cutoff), next == "")
}

func (v *View) findExpired(from string) (expired []expiredRecord, next string, err error) {
	s, cutoff := v.shard, chain.Stamp(v.Progress.Cutoff)
	iterator, err := v.moment.NewIter(&pebble.IterOptions{LowerBound: s.periodKey(0, 0), UpperBound: s.periodKey(periodOf(cutoff)+1, 0)})
	if err != nil {
		return nil, "", err
	}
	defer iterator.Close()
	for more, steps := iterator.SeekGE([]byte(from)), 0; more; steps++ {
		p, name, _, err := parseRecordKey(iterator.Key())
		if err != nil {
			return nil, "", err
		}
		if n := len(expired); n > 0 && expired[n-1].channel == name && periodOf(expired[n-1].mark.ID.Stamp()) == p {
			expired[n-1].last = false
		}
		if steps == sweepSteps {
			return expired, string(iterator.Key()), nil
		}
		value := iterator.Value()
		record, mark, err := decodeRecord(value)
		if err != nil {
			return nil, "", err
		}
		if mark.ID.Stamp() >= cutoff {
			more = iterator.SeekGE(s.recordKey(p, name, pastLastSeq))
			continue
		}
		expired = append(expired, expiredRecord{name, mark, s.nameKey(apply.NameOfRecord(name, record)), len(value), true})
		more = iterator.Next()
	}
	return expired, "", iterator.Error()
}

func (s *Shard) deleteExpired(v *View, expired []expiredRecord, cutoff chain.Stamp, endsPass bool) error {
	s.changing.Lock()
	defer s.changing.Unlock()
	if s.epoch != v.Epoch || v.Progress.Import.GetClosed() {
		return nil
	}
	batch := s.store.db.NewBatch()
	defer batch.Close()
	channels, periods := map[string]channel{}, map[period]bool{}
	if endsPass {
		// The log may hold the text of attempts that were never saved.
		periods[periodOf(cutoff)] = true
	}
	for _, e := range expired {
		c, known := channels[e.channel]
		var err error
		if !known {
			c, err = s.channel(s.store.db, e.channel)
		}
		if err == nil {
			err = s.forgetName(batch, e.nameKey, cutoff)
		}
		if err != nil {
			return err
		}
		p := periodOf(e.mark.ID.Stamp())
		c.raiseGone(e.mark)
		channels[e.channel], periods[p] = c, true
		_ = batch.DeleteSized(s.keyOf(e.channel, e.mark.ID), uint32(e.bytes), nil)
		// A stretch of the present period may have grown since the View.
		if e.last && (p < periodOf(chain.Stamp(v.Progress.Stamp)) || c.tip() == e.mark) {
			_ = batch.Delete(s.stretchKey(e.channel, p), nil)
		}
	}
	for name, c := range channels {
		s.putChannel(batch, name, c)
	}
	for p := range periods {
		s.noteResidue(batch, p)
	}
	return s.commitState(batch, pebble.NoSync)
}

// forgetName leaves a send key alone if it has been used again since.
func (s *Shard) forgetName(batch *pebble.Batch, key []byte, cutoff chain.Stamp) error {
	ids, err := s.store.get(s.store.db, key)
	if err != nil || !allExpired(ids, cutoff) {
		return err
	}
	return batch.Delete(key, nil)
}

func allExpired(ids []byte, cutoff chain.Stamp) bool {
	return !hasID(ids, func(id chain.ID) bool { return id.Stamp() >= cutoff })
}

// Cutoff says which messages are no longer kept.
func (s *Shard) Cutoff() expiry.Cutoff {
	s.changing.Lock()
	defer s.changing.Unlock()
	return apply.CutoffOf(s.progress)
}
