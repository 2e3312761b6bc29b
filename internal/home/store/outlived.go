package store

import (
	"cmp"
	"slices"

	"github.com/cockroachdb/pebble/v2"

	"github.com/shardline/shardline/internal/home/apply"
	"github.com/shardline/shardline/internal/proto/chain"
	"github.com/shardline/shardline/internal/proto/keyed"
	"github.com/shardline/shardline/internal/proto/wire"
)

// A recovered message outlives its first ID. A restored copy that has it only under that ID takes it for expired, erases the values
// about it, and drops them from its index. Their records stay, so only the log can say which was the last of each entry.

// KeyToRecover returns the send key under which a stranded write is saved, or "" if a later write may have changed its entry.
// It is for a write that the shard neither has nor outdates. If the copy has that write's own record, the key is a new one.
func (s *Shard) KeyToRecover(log string, write chain.Record) (string, error) {
	key, first := string(write.Key()), write.FirstID()
	if !keyed.NamesExpired(log, write, s.Cutoff()) {
		return key, nil
	}
	own, err := s.Find(apply.NameOfRecord(log, write))
	if err != nil {
		return "", err
	}
	since, ended := first.Stamp(), own != nil && own.FirstID().Stamp() == first.Stamp()
	if ended {
		since = own.ID().Stamp()
	}
	v, err := s.View()
	if err != nil {
		return "", err
	}
	defer v.Close()
	slot, _ := keyed.SlotOfRecord(write)
	w, err := endedValues{set: s}.judge(log, slot, first)
	if err != nil {
		return "", err
	}
	if replaced, err := v.mayHaveReplaced(w, first.Stamp(), since); replaced || err != nil {
		return "", err
	} else if !ended {
		return key, nil
	}
	about, err := v.presentID(log, slot.About)
	return keyed.StoredKey(slot.Owner == "", about, slot.NameHash, keyed.HashName(key+about.String())), err
}

// mayHaveReplaced reads the log after a stamp, for a write to the same entry that was first made after another.
func (v *View) mayHaveReplaced(w judged, first, since chain.Stamp) (replaced bool, _ error) {
	s := v.shard
	c, err := s.channel(v.moment, w.log)
	if err != nil {
		return false, err
	} else if c.gone.ID.Stamp() > since {
		return true, nil
	}
	lower, upper := s.bounds(kindRecord)
	iterator, err := v.moment.NewIter(&pebble.IterOptions{LowerBound: lower, UpperBound: upper})
	if err != nil {
		return false, err
	}
	defer iterator.Close()
	f := &finder{channel: c, name: w.log, view: v, iterator: iterator}
	after := f.lastBefore(since + 1).Seq()
	err = s.scanRecords(v.moment, w.log, after+1, c.head.ID.Seq(), func(value []byte) (bool, error) {
		record, _, err := decodeRecord(value)
		if err != nil {
			return false, err
		}
		replaced = record.Lost() || record.Kind() == wire.Kind_KIND_STATE && record.FirstID().Stamp() > first && w.hasEntryOf(record)
		return !replaced, nil
	})
	return replaced, s.store.events.check(cmp.Or(f.err, err))
}

// hasEntryOf reports whether a record writes the same entry, under any ID of its message.
func (w judged) hasEntryOf(record chain.Record) bool {
	slot, isWrite := keyed.SlotOfRecord(record)
	return isWrite && slot.Owner == w.slot.Owner && slot.NameHash == w.slot.NameHash &&
		slices.ContainsFunc(w.about, func(id chain.ID) bool { return id.Stamp() == slot.About.Stamp() })
}

// fateOfStranded is fateOf for a write of another copy, whose message may still be stranded under an ID that has not expired.
func (v *View) fateOfStranded(log string, slot keyed.Slot, first chain.ID) (fate, error) {
	if !v.hasExpired(log, slot.About) {
		return v.fateOf(log, slot.About)
	}
	values := v.shard.endedValues(apply.CutoffOf(v.Progress))
	w, err := values.judge(log, slot, first)
	if err != nil {
		return messageUnknown, err
	}
	if gone, err := values.hasLostMessage(w); !gone || err != nil {
		return messageUnknown, err
	}
	return messageGone, nil
}
