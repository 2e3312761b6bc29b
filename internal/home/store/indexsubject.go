package store

import (
	"errors"
	"slices"

	"github.com/shardline/shardline/internal/home/apply"
	"github.com/shardline/shardline/internal/proto/chain"
	"github.com/shardline/shardline/internal/proto/expiry"
	"github.com/shardline/shardline/internal/proto/keyed"
	"github.com/shardline/shardline/internal/proto/wire"
)

// fate is what has become of the message that some entries are about.
type fate int

const (
	// messageKept is also the fate of no message.
	messageKept fate = iota
	messageUnknown
	// messageGone has been deleted, or has expired.
	messageGone
)

func (v *View) fateOf(log string, about chain.ID) (fate, error) {
	channel, cutoff := wire.ChannelOf(log), apply.CutoffOf(v.Progress)
	if about.IsZero() {
		return messageKept, nil
	} else if about.Stamp() < cutoff.In(channel) {
		return messageGone, nil
	}
	message, err := v.recordAt(channel, about)
	if message == nil {
		return messageUnknown, err
	} else if message.Erased() || message.Lost() {
		return messageGone, nil
	}
	// The index may have passed a tombstone that came ahead of its deletion.
	known, err := v.shard.Tombstones(apply.NameOfRecord(channel, message))
	if slices.ContainsFunc(known, func(t apply.Tombstone) bool { return t.Stamp() == about.Stamp() }) {
		return messageGone, nil
	} else if errors.Is(err, ErrRotten) {
		return messageKept, nil // The table's tombstones get new places when they are merged again.
	}
	return messageKept, err
}

// slotOf returns the entry that a record writes, under its message's present ID.
func (v *View) slotOf(log string, record chain.Record) (slot keyed.Slot, isWrite bool, err error) {
	if slot, isWrite = keyed.SlotOfRecord(record); isWrite {
		slot.About, err = v.presentID(log, slot.About)
	}
	return slot, isWrite, err
}

// presentID returns the ID that the copy has for the message that a write names, or else the one in the write.
// So entries follow a message that a force has displaced.
func (v *View) presentID(log string, about chain.ID) (chain.ID, error) {
	if about.IsZero() {
		return about, nil
	}
	message, err := v.recordAt(wire.ChannelOf(log), about)
	if message == nil && err == nil {
		message, err = v.subject(log, about, expiry.Cutoff{})
	}
	if message == nil {
		return about, err
	}
	// An expired copy that has yet to be swept must not hide a recovered one.
	if len(v.Progress.Ends) > 0 && v.hasExpired(log, message.ID()) {
		if kept, err := v.subject(log, about, apply.CutoffOf(v.Progress)); err != nil {
			return about, err
		} else if kept != nil {
			message = kept
		}
	}
	return message.ID(), nil
}

// hasExpired is false for the ID of no message.
func (v *View) hasExpired(log string, about chain.ID) bool {
	return !about.IsZero() && about.Stamp() < apply.CutoffOf(v.Progress).In(wire.ChannelOf(log))
}

func (v *View) subject(log string, about chain.ID, cutoff expiry.Cutoff) (chain.Record, error) {
	s := v.shard
	judge := apply.Judge{Find: s.Find, Tombstones: s.Tombstones, PostponedTo: s.PostponedTo, Epoch: v.Epoch, Cutoff: cutoff}
	return judge.Subject(log, about, v.Progress.Ends)
}

// recordAt returns the record with an ID's stamp and seq, or nil.
func (v *View) recordAt(name string, id chain.ID) (chain.Record, error) {
	value, err := v.shard.store.get(v.moment, v.shard.keyOf(name, id))
	if value == nil {
		return nil, err
	} else if v.loaded != nil {
		*v.loaded += len(value)
	}
	record, mark, err := decodeRecord(value)
	if err != nil || mark.ID.Stamp() != id.Stamp() {
		return nil, v.shard.store.events.check(err)
	}
	return record, nil
}
