package store

import (
	"cmp"
	"context"
	"math"
	"slices"

	"github.com/cockroachdb/pebble/v2"

	"github.com/shardline/shardline/internal/home/apply"
	"github.com/shardline/shardline/internal/home/replica/savepb"
	"github.com/shardline/shardline/internal/proto/chain"
	"github.com/shardline/shardline/internal/proto/expiry"
	"github.com/shardline/shardline/internal/proto/keyed"
	"github.com/shardline/shardline/internal/proto/wire"
)

// endedValues is the one judge of which values no copy may keep, for all who act ahead of the log or without it. It goes by
// the shard's set alone. A copy that lags has earlier values than those that the shard has cleared or erased, so no tombstone names them.
type endedValues struct {
	set *Shard
	// cutoff is that of the messages.
	cutoff expiry.Cutoff
	// seated is set for a running seat. An erasure of that copy's epoch then ends nothing: it may be
	// unfinished, and each deletion that it does log comes with a clearing.
	seated bool
}

func (s *Shard) endedValues(cutoff expiry.Cutoff) endedValues {
	return endedValues{set: s, cutoff: cutoff}
}

func (e endedValues) inSeat() endedValues {
	e.seated = true
	return e
}

func hasValue(record chain.Record) bool {
	return record.Kind() == wire.Kind_KIND_STATE && !record.Erased() && !keyed.IsClearing(record)
}

// judged is a write as the set knows it: by the ID that it had in the log, and by every ID that its message has had since.
type judged struct {
	log   string
	slot  keyed.Slot
	first chain.ID
	about []chain.ID
}

func (e endedValues) judge(log string, slot keyed.Slot, first chain.ID) (judged, error) {
	s, w := e.set, judged{log, slot, first, []chain.ID{slot.About}}
	var progress savepb.Progress
	err := unlessRotten(s.read(s.store.db, kindProgress, &progress))
	if w.first = inHistory(asLogged(first, progress.Ends, nil), progress.Ends); err != nil || slot.About.IsZero() {
		return w, err
	}
	judge := apply.Judge{Tombstones: s.Tombstones, PostponedTo: s.PostponedTo}
	if len(progress.Ends) > 0 {
		if judge.Epoch, _, err = s.store.Holds(s.number); err != nil {
			return w, err
		}
	}
	w.about, err = judge.IDsSince(wire.ChannelOf(log), slot.About, progress.Ends)
	return w, err
}

// withdrawn reports whether a write's entry has been cleared since, or its user erased.
func (e endedValues) withdrawn(log string, slot keyed.Slot, first chain.ID) (bool, error) {
	w, err := e.judge(log, slot, first)
	if err != nil {
		return false, err
	}
	return e.isWithdrawn(w)
}

func (e endedValues) isWithdrawn(w judged) (bool, error) {
	if cleared, err := e.isCleared(w); cleared || err != nil {
		return cleared, err
	}
	return e.isErased(w)
}

func (e endedValues) isCleared(w judged) (bool, error) {
	for _, w.slot.About = range w.about {
		if cleared, err := (apply.Judge{Tombstones: e.set.Tombstones}).Cleared(w.log, w.slot, w.first); cleared || err != nil {
			return cleared, err
		}
	}
	return false, nil
}

func (e endedValues) isErased(w judged) (bool, error) {
	if w.slot.Owner == "" {
		return false, nil
	}
	erasures, err := e.set.Tombstones(apply.Name{User: w.slot.Owner})
	if e.seated && len(erasures) > 0 && err == nil {
		var epoch uint32
		epoch, _, err = e.set.store.Holds(e.set.number)
		erasures = apply.ErasuresOutside(epoch, erasures)
	}
	if err == nil {
		erasures, err = e.set.asCarriedOut(w.slot.Owner, erasures)
	}
	return err == nil && slices.ContainsFunc(erasures, func(t apply.Tombstone) bool { return t.Reaches(w.first) }), err
}

// ended also counts the values about a message that has gone.
func (e endedValues) ended(log string, slot keyed.Slot, first chain.ID) (bool, error) {
	w, err := e.judge(log, slot, first)
	if err != nil {
		return false, err
	} else if gone, err := e.hasLostMessage(w); gone || err != nil {
		return gone, err
	}
	return e.isWithdrawn(w)
}

// hasLostMessage reports whether a write is about one that has been deleted under any of its IDs, or has expired under all.
func (e endedValues) hasLostMessage(w judged) (bool, error) {
	if w.slot.About.IsZero() {
		return false, nil
	}
	for _, id := range w.about {
		deletions, err := e.set.tombstonesAt(id.Stamp())
		if err != nil || slices.ContainsFunc(deletions, func(t apply.Tombstone) bool { return t.Channel == wire.ChannelOf(w.log) }) {
			return err == nil, err
		}
	}
	return !slices.ContainsFunc(w.about, func(id chain.ID) bool { return id.Stamp() >= e.cutoff.In(wire.ChannelOf(w.log)) }), nil
}

// hasRecord is false for any record without a value.
func (e endedValues) hasRecord(log string, record chain.Record) (bool, error) {
	slot, isWrite := keyed.SlotOfRecord(record)
	if !isWrite || !hasValue(record) {
		return false, nil
	}
	return e.ended(log, slot, record.FirstID())
}

// hasWrite also judges an erased record, which its own tombstone may explain.
func (e endedValues) hasWrite(log string, record chain.Record) (bool, error) {
	slot, isWrite := keyed.SlotOfRecord(record)
	if !isWrite {
		return false, nil
	}
	if own, err := e.set.Tombstones(apply.NameOfRecord(log, record)); err != nil || covered(own, record) {
		return err == nil, err
	}
	return e.ended(log, slot, record.FirstID())
}

// hasSend takes a logged write, and the stamp of its entry, or zero if that is not known.
func (e endedValues) hasSend(write *wire.Content, logged chain.Stamp) (bool, error) {
	slot, wellFormed := keyed.SlotOf(write.User, write.Key)
	if !wellFormed || keyed.Clears(write.Payload) {
		return false, nil
	}
	// Records are stamped a little later than their entry, and never after their attempt has expired.
	latestMs := write.ExpiresMs
	if logged != 0 {
		latestMs = logged.UnixMilli() + 1
	}
	_, latest := chain.StampsIn(latestMs)
	return e.ended(write.Channel, slot, cmp.Or(chain.IDFromBytes(write.FirstId), chain.NewID(latest, e.set.number, 0, 0)))
}

// stampOfEntry returns zero for an entry that is garbled.
func stampOfEntry(data []byte) chain.Stamp {
	var batch savepb.Batch
	_ = batch.UnmarshalVTUnsafe(data)
	return chain.Stamp(batch.Stamp)
}

// expiryOf returns a stamp before which no cutoff takes a text. Of a value, that is its message's.
func expiryOf(kind wire.Kind, key string, saved chain.Stamp) chain.Stamp {
	if kind != wire.Kind_KIND_STATE {
		return saved
	}
	slot, _ := keyed.SlotOf("", key)
	return cmp.Or(slot.About.Stamp(), math.MaxUint64)
}

// erase takes them out of a copy that no log reaches.
func (e endedValues) erase(ctx context.Context, step stepper) error {
	s := e.set
	return s.eachRecordFrom(ctx, s.periodKey(statePeriods, 0), func(log string, record chain.Record) error {
		if ended, err := e.hasRecord(log, record); !ended {
			return err
		}
		return step(func(batch *pebble.Batch) error { return s.eraseStored(batch, log, record.ID()) })
	})
}

// AddWithdrawn adds a tombstone for each value of the copy that has been cleared or erased, so that the shard deletes it.
// That takes a pass through the state logs.
func (s *Shard) AddWithdrawn(ctx context.Context) error {
	visit := func(log string, record chain.Record) error {
		slot, isWrite := keyed.SlotOfRecord(record)
		if !isWrite || !hasValue(record) {
			return nil
		}
		withdrawn, err := endedValues{set: s}.withdrawn(log, slot, record.FirstID())
		if !withdrawn {
			return unlessRotten(err)
		}
		return Deletions{s}.Add(apply.NewTombstone(log, record, nil))
	}
	s.changing.Lock()
	runs, err := s.unapplied(math.MaxUint32)
	s.changing.Unlock()
	for _, added := range runs {
		for seq := added.Run.After() + 1; err == nil && seq <= added.Run.Through(); seq++ {
			err = visit(added.Channel, added.Run.Record(seq))
		}
	}
	if err != nil {
		return err
	}
	return s.eachRecordFrom(ctx, s.periodKey(statePeriods, 0), visit)
}

// clearingsIn returns the tombstones of a run's writes that clear an entry.
func clearingsIn(log string, run chain.Run) (all []apply.Tombstone) {
	for seq := run.After() + 1; wire.IsStateLog(log) && seq <= run.Through(); seq++ {
		if slot, isWrite := keyed.SlotOfRecord(run.Record(seq)); isWrite && keyed.IsClearing(run.Record(seq)) {
			all = append(all, apply.NewClearing(log, slot, run.Record(seq).FirstID()))
		}
	}
	return all
}

// clearingsBy returns a clearing for each deleted value. A copy that lags has an earlier value of that entry, which the deletion does not name.
func clearingsBy(deletions []apply.Tombstone) (all []apply.Tombstone) {
	for _, t := range deletions {
		if slot, isWrite := keyed.SlotOfRecord(t.Message); isWrite {
			all = append(all, apply.NewClearing(t.Channel, slot, t.Message.FirstID()))
		}
	}
	return all
}
