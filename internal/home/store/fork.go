package store

import (
	"cmp"
	"slices"
	"sort"

	"github.com/shardline/shardline/internal/home/apply"
	"github.com/shardline/shardline/internal/home/replica/savepb"
	"github.com/shardline/shardline/internal/proto/chain"
	"github.com/shardline/shardline/internal/proto/wire"
)

// onChain takes a cursor among removed or lost messages on trust.
func (f *finder) onChain(cursor *wire.Cursor) bool {
	if f.precedesImport(cursor) {
		return true
	}
	if cursor.Seq < f.gone.ID.Seq() {
		return f.mayPrecede(cursor, f.gone.ID)
	}
	if cursor.Seq > f.head.ID.Seq() {
		return false
	}
	id := f.idAt(cursor.Seq)
	return id.Epoch() == cursor.Epoch && (cursor.TimeMs == 0 || cursor.TimeMs == id.Stamp().UnixMilli()) ||
		f.isLost(cursor.Seq) && cursor.TimeMs <= id.Stamp().UnixMilli()+1 && f.mayPrecede(cursor, id)
}

// mayPrecede reports whether a cursor's epoch is not too late for a record, and its time is neither in a gap nor past that epoch's end.
func (f *finder) mayPrecede(cursor *wire.Cursor, id chain.ID) bool {
	first, last := chain.StampsIn(cursor.TimeMs)
	end, had := f.view.endOf(cursor.Epoch)
	return cursor.Epoch <= id.Epoch() && !f.gaps.Cover(first, last) && (!had || first <= end)
}

// fork returns the last seq that the chain is proved to share with a cursor that is off it.
func (f *finder) fork(cursor *wire.Cursor) uint64 {
	if cut := f.view.cutOf(cursor.Epoch); cut != nil && !f.mayBeRival(cursor.Epoch, cursor.Ends) {
		kept := f.keptThrough(chain.End{Epoch: cut.Epoch, Stamp: chain.Stamp(cut.Stamp)})
		isPast := cursor.TimeMs == 0 || cursor.TimeMs >= chain.Stamp(cut.Stamp).UnixMilli()
		if kept < cursor.Seq && isPast && f.hasUnderNewID(cursor) {
			return kept
		}
	}
	if shared := f.inherited(cursor.Ends, cursor.Epoch); shared < cursor.Seq {
		return shared
	}
	return 0
}

// lastShared returns the last of a reader's earlier places before a seq that the chain has, or 0.
func (f *finder) lastShared(earlier []byte, before uint64) uint64 {
	epoch, places := chain.ParseFootprints(earlier)
	places = slices.DeleteFunc(places, func(place chain.Footprint) bool {
		isEnd := slices.ContainsFunc(f.epochEnds, func(end chain.ID) bool { return end.Seq() == place.Seq })
		return place.Seq >= before || place.Seq > f.head.ID.Seq() || place.Seq < f.gone.ID.Seq() && !isEnd
	})
	shared := sort.Search(len(places), func(i int) bool {
		id := f.idAt(places[i].Seq)
		return id.Epoch() != epoch || id.Stamp().UnixMilli() != places[i].TimeMs
	})
	if shared == 0 {
		return 0
	}
	return places[shared-1].Seq
}

// hasUnderNewID reports whether a force has saved a cursor's own message from the rest of its survivor's log.
func (f *finder) hasUnderNewID(cursor *wire.Cursor) bool {
	if cursor.Seq < f.gone.ID.Seq() || cursor.Seq > f.head.ID.Seq() {
		return false
	}
	postponed, err := f.view.shard.readPostponements(f.view.moment)
	f.err = cmp.Or(f.err, err)
	logged := asLogged(f.idAt(cursor.Seq), f.view.Progress.Ends, postponed)
	return logged.Epoch() == cursor.Epoch && logged.Stamp().UnixMilli() == cursor.TimeMs
}

// savedAnew is hasUnderNewID for an ID of any of the shard's channels, which lies past its epoch's end.
func (f *finder) savedAnew(id chain.ID, cut *savepb.End) bool {
	if uint64(id.Stamp()) > cut.Logged {
		return false
	}
	postponed, err := f.view.shard.PostponedTo(id.Stamp(), cut)
	f.err = cmp.Or(f.err, err)
	return !f.inNoChannel(chain.NewID(cmp.Or(postponed, id.Stamp()), id.Shard(), f.epochAfter(cut), id.Seq()))
}

func (f *finder) epochAfter(cut *savepb.End) uint32 {
	ends := f.view.Progress.Ends
	if next := slices.Index(ends, cut) + 1; next < len(ends) {
		return ends[next].Epoch
	}
	return f.epoch
}

func (f *finder) keptThrough(end chain.End) uint64 {
	return f.count(func(id chain.ID) bool { return id.Epoch() <= end.Epoch && id.Stamp() <= end.Stamp })
}

func (f *finder) mayBeRival(epoch uint32, endsText string) bool {
	ends, _ := chain.ParseEnds(endsText)
	return f.view.mayBeRival(epoch, ends)
}

// has reports whether an ID is that of one of the channel's messages.
func (f *finder) has(id chain.ID) bool {
	return id.Seq() >= f.gone.ID.Seq() && id.Seq() <= f.head.ID.Seq() && f.idAt(id.Seq()) == id
}

// inherited counts the messages that a reader's epoch took over from those which this shard has had.
func (f *finder) inherited(endsText string, epoch uint32) uint64 {
	// Ends that make no sense vouch for nothing.
	ends, _ := chain.ParseEnds(endsText)
	return f.keptThrough(f.view.parting(slices.DeleteFunc(ends, func(end chain.End) bool { return end.Epoch >= epoch })))
}

// mayHaveLost reports whether an ID is another home's, and of a time that a rollback or a force may have taken from this one,
// or from the network that was exported.
func (f *finder) mayHaveLost(id chain.ID) bool {
	forcedSince := func(cut *savepb.End) bool { return uint64(id.Stamp()) <= cut.Stamp }
	return id.Seq() > 0 && id.Shard() != f.view.shard.number &&
		(f.gaps.Cover(id.Stamp(), id.Stamp()) || id.Stamp() > f.now || f.view.predatesImport(id) || slices.ContainsFunc(f.view.Progress.Ends, forcedSince))
}

// lost reports whether a reader after an ID may hold a message that this shard has lost, and how many it is then proved
// to share. The ID may be another channel's, or stand for a time.
func (f *finder) lost(id chain.ID, ends string) (shared uint64, lost bool) {
	switch {
	case id.Seq() == 0 || f.isLost(id.Seq()) && f.idAt(id.Seq()) == id:
		return 0, false
	case id.Shard() != f.view.shard.number:
		return f.cutAt(id.Stamp(), ends)
	case id.Epoch() > f.epoch:
		return 0, f.view.predatesImport(id)
	case f.mayBeRival(id.Epoch(), ends) && !f.has(id):
		return f.inherited(ends, id.Epoch()), true
	}
	cut := f.view.cutOf(id.Epoch())
	isPast := cut != nil && uint64(id.Stamp()) > cut.Stamp
	if isPast && f.savedAnew(id, cut) {
		return f.keptThrough(chain.End{Epoch: cut.Epoch, Stamp: chain.Stamp(cut.Stamp)}), true
	}
	// If the clocks went back too, the shard has yet to reach the ID's time, or has passed it without that ID.
	if isPast || cut == nil && f.skippedEpochOf(id) || f.gaps.Cover(id.Stamp(), id.Stamp()) || id.Stamp() > f.now || f.inNoChannel(id) {
		return f.inherited(ends, id.Epoch()), true
	}
	return 0, false
}

// skippedEpochOf is for an ID whose epoch has no recorded end. Early releases did not keep them all.
func (f *finder) skippedEpochOf(id chain.ID) bool {
	// With its time, every ID of another channel would be off the chain.
	if id.Epoch() == f.epoch || f.onChain(&wire.Cursor{Seq: id.Seq(), Epoch: id.Epoch()}) {
		return false
	}
	last := f.count(func(kept chain.ID) bool { return kept.Epoch() <= id.Epoch() })
	return last == 0 || f.idAt(last).Epoch() != id.Epoch()
}

// cutAt is lost for the time of another home's ID. Only a force counts, since any election makes a gap in which that may lie.
func (f *finder) cutAt(stamp chain.Stamp, ends string) (shared uint64, lost bool) {
	rivalled := f.view.shard.rivalled.Load()
	for _, cut := range f.view.Progress.Ends {
		// The first gap from there lasts until the next epoch began to save.
		end := chain.Stamp(cut.Stamp)
		i := slices.IndexFunc(f.gaps, func(gap apply.Gap) bool { return gap.After >= end })
		hadRival := rivalled > 0 && cut.Epoch <= rivalled && uint64(stamp) > f.view.Progress.Ends[0].Stamp
		if i >= 0 && stamp > f.gaps[i].Until || !hadRival && stamp <= end {
			continue
		}
		return min(f.count(func(kept chain.ID) bool { return kept.Stamp() <= end }), f.inherited(ends, f.epoch)), true
	}
	return 0, false
}
