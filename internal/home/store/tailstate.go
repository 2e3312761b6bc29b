package store

import (
	"cmp"
	"context"
	"errors"

	"github.com/shardline/shardline/internal/proto/chain"
	"github.com/shardline/shardline/internal/proto/keyed"
	"github.com/shardline/shardline/internal/proto/wire"
)

// changeIn returns what a tail gets for a record of a state log, or nil. A value that has ended gives nothing,
// since the write or the deletion that ended it comes later in the same tail.
func (v tailView) changeIn(log string, record chain.Record) (chain.Record, error) {
	if !record.Deletes().IsZero() {
		return v.clearingBy(log, record)
	}
	slot, isWrite := keyed.SlotOfRecord(record)
	if !isWrite {
		return nil, nil
	} else if record.Erased() {
		if err := v.checkNoneMissing(log, v.shard.missingKey(log, slot)); !errors.Is(err, errValueEnded) {
			return nil, err
		}
		return nil, nil
	}
	write, garbled := keyed.Parse(string(record.Key()), record.Payload())
	if garbled != nil || !keyed.Chooses(v.filter, write.Name, slot.Owner) {
		return nil, nil //nolint:nilerr // No reader gets a garbled write.
	}
	about, err := v.keptID(log, slot.About)
	if err != nil || about.IsZero() != slot.About.IsZero() {
		return nil, err
	}
	return withAbout(record, slot, about), nil
}

// lostMerged reports whether the shard may have lost a write for which a tail has passed over an earlier value.
func (v tailView) lostMerged(place *wire.TailPlace) bool {
	merged := &wire.TailPlace{Stamp: place.Merged.GetStamp(), Term: place.Merged.GetTerm(), Epoch: place.Epoch, Ends: place.Ends}
	return v.filter != nil && place.IsBehindMerged() && v.sharedWith(merged) < chain.Stamp(merged.Stamp)
}

// keptID returns the present ID of the message that a write names, or zero if readers get no entries about it.
func (v *View) keptID(log string, about chain.ID) (chain.ID, error) {
	about, err := v.presentID(log, about)
	if fate, fateErr := v.fateOf(log, about); fate != messageKept || err != nil || fateErr != nil {
		return chain.ID{}, cmp.Or(err, fateErr)
	}
	return about, nil
}

func withAbout(record chain.Record, slot keyed.Slot, about chain.ID) chain.Record {
	if about == slot.About {
		return record
	}
	return keyed.WithAbout(record, about)
}

// clearingBy turns the deletion of a value into a write that clears its entry. Only the index still has the entry's name,
// and not if it was built after the value's erasure. The tail then gets a deletion with the send key of that value,
// which has the name's hash.
func (v tailView) clearingBy(log string, deletion chain.Record) (chain.Record, error) {
	s, id := v.shard, deletion.ID()
	if err := s.indexThrough(v.ctx, log, id.Seq()); err != nil {
		return nil, err
	}
	change, err := s.store.get(s.store.db, s.changeKey(log, id.Seq()))
	e, known := decodeEntry(log, change)
	if err != nil || known && !keyed.Chooses(v.filter, e.name, e.owner) {
		return nil, err
	}
	value, err := v.recordAt(log, deletion.Deletes())
	slot, isWrite := keyed.SlotOfRecord(value)
	switch {
	case known:
	case isWrite && !keyed.ChoosesOwner(v.filter, slot.Owner):
		return nil, err
	case !isWrite || change == nil:
		// Without a change the entry had another value by then, which stays.
		return deletion, err
	default:
		about, err := v.presentID(log, slot.About)
		return chain.AppendRecord(nil, chain.Fields{
			Kind: deletion.Kind(), ID: id, Sender: deletion.Sender(), Payload: deletion.Payload(),
			User: string(value.User()), Key: string(withAbout(value, slot, about).Key()),
		}), err
	}
	content := keyed.Write{About: e.about, Name: e.name, Shared: e.owner == "", Clears: true}.Content(log, string(deletion.Key()))
	user := cmp.Or(e.owner, string(deletion.User()))
	return chain.AppendRecord(nil, chain.Fields{Kind: content.Kind, ID: id, Sender: deletion.Sender(), User: user, Key: content.Key, Payload: content.Payload}), err
}

// shown returns a walk's record as its tail gets it, or nil.
func (v tailView) shown(name string, record chain.Record, withheld *withholding) (chain.Record, error) {
	if wire.IsStateLog(name) {
		return v.changeIn(name, record)
	}
	record, err := v.unlessErased(name, record)
	if err != nil {
		return nil, err
	}
	return record, withheld.check(name, record)
}

// tailing is what one request has besides its view.
type tailing struct {
	ctx context.Context
	// filter is nil in a tail of messages alone.
	filter *wire.EntryFilter
}
