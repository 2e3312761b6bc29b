package store

import (
	"bytes"
	"cmp"
	"slices"

	"github.com/shardline/shardline/internal/home/apply"
	"github.com/shardline/shardline/internal/proto/chain"
	"github.com/shardline/shardline/internal/proto/keyed"
)

// fillWithKeys lists the send keys that are in use, and that no message or current entry has. See journal/moved-keys.md.
func (l *listing) fillWithKeys(from []byte) error {
	s := l.shard
	set, setEnd := s.bounds(kindTombstone)
	if !bytes.HasPrefix(from, set) {
		_, end := s.bounds(kindRecord)
		start := slices.MaxFunc([][]byte{from, s.periodKey(statePeriods, 0)}, bytes.Compare)
		if bytes.Compare(start, end) < 0 {
			if err := l.scanUntilFull(start, end, l.addIfEnded); err != nil || l.next != nil {
				return err
			}
		}
		from = set
	}
	if l.Epoch == 0 && !l.Progress.Import.GetHoldsKeys() {
		return nil
	}
	return l.scanUntilFull(from, setEnd, l.addHeld)
}

func (l *listing) scanUntilFull(lower, upper []byte, add func(key, value []byte) error) error {
	return l.shard.store.scan(l.moment, lower, upper, func(key, value []byte) (bool, error) {
		if l.isFull() {
			l.next = slices.Clone(key)
			return false, nil
		}
		l.rows++
		err := cmp.Or(l.ctx.Err(), add(key, value))
		return err == nil, err
	})
}

func (l *listing) addIfEnded(key, value []byte) error {
	s := l.shard
	_, log, seq, keyErr := parseRecordKey(key)
	record, _, err := decodeRecord(value)
	if err = cmp.Or(keyErr, err); err != nil {
		return s.store.events.check(err)
	}
	if _, isWrite := keyed.SlotOfRecord(record); !isWrite || record.ID().Stamp() < apply.Horizon(l.Progress) {
		return nil
	}
	// What the index has yet to take is later than the listing's start, or only staged.
	if mark, err := l.indexed(log); err != nil || seq > mark.Seq() {
		return err
	}
	if hasValue(record) {
		// The index lists the change of each current value.
		if change, err := s.store.get(l.moment, s.changeKey(log, seq)); err != nil || change != nil {
			return err
		}
	}
	fields := chain.Fields{Kind: record.Kind(), ID: record.ID(), User: string(record.User()), Key: string(record.Key())}
	return l.addWrite(log, chain.AppendErased(nil, chain.AppendRecord(nil, fields)))
}

func (l *listing) addHeld(_, value []byte) error {
	all, err := l.shard.decodeTombstones(value)
	for _, t := range all {
		if trail, is := t.AsTrail(chain.Stamp(l.Progress.Import.GetStamp())); is {
			l.records = chain.AppendNamed(l.records, "", trail.Message)
		} else if alone, err := l.aloneHoldsKey(t); err != nil {
			return err
		} else if alone {
			l.records = chain.AppendNamed(l.records, "", apply.HoldHashedKey(t.KeyHash(), t.Message.ID()).Message)
		}
	}
	return err
}

func (l *listing) aloneHoldsKey(t apply.Tombstone) (bool, error) {
	switch {
	case t.HoldsAKey():
		// After a move it can be a post's, which only retention frees.
		return t.Stamp() >= apply.Horizon(l.Progress) || l.Progress.Import.GetHoldsKeys() && uint64(t.Stamp()) >= l.Progress.Cutoff, nil
	case t.Channel == "" || t.Message.ID().Epoch() == l.Epoch || t.Stamp() < neededFrom(t.Channel, l.Progress):
		return false, nil
	}
	own, err := l.shard.Find(t.Name())
	return own == nil, err
}
