package store

import (
	"slices"

	"github.com/shardline/shardline/internal/home/apply"
	"github.com/shardline/shardline/internal/proto/chain"
	"github.com/shardline/shardline/internal/proto/wire"
)

// onChain takes a cursor among removed or lost messages on trust.
func (f *finder) onChain(cursor *wire.Cursor) bool {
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

// fork returns the last seq that the chain is known to share with a cursor that is off it. What has
// replaced the cursor's messages is of a later epoch or, after a rollback, of a later time.
func (f *finder) fork(cursor *wire.Cursor) uint64 {
	_, last := chain.StampsIn(cursor.TimeMs)
	forked := f.view.forkBefore(cursor.Epoch, last)
	shared := f.count(func(id chain.ID) bool {
		return id.Seq() <= cursor.Seq && id.Epoch() <= cursor.Epoch && id.Stamp() <= forked && (cursor.TimeMs == 0 || id.Stamp().UnixMilli() <= cursor.TimeMs)
	})
	// Within an epoch, only a gap at the cursor's time shows that the clocks did not go back too.
	timeTells := cursor.Epoch < f.epoch || cursor.TimeMs != 0 && f.gaps.Touch(chain.StampsIn(cursor.TimeMs))
	// An epoch that this shard never had may have left an earlier one anywhere, and only the cursor can say where.
	if _, had := f.view.endOf(cursor.Epoch); !had && f.idAt(shared).Epoch() != cursor.Epoch || f.mayBeRival(cursor.Epoch, cursor.Ends) {
		shared = min(shared, f.inherited(cursor.Ends, cursor.Epoch))
	}
	if cursor.Epoch == f.epoch && timeTells {
		// A chain that had the cursor's seq by its time has forked before that gap.
		timeTells = f.count(func(id chain.ID) bool { return id.Stamp().UnixMilli() <= cursor.TimeMs }) < cursor.Seq
	}
	if shared == cursor.Seq || !timeTells {
		// Nothing says where the cursor's chain forked.
		return 0
	}
	return shared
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
	parting := f.view.parting(slices.DeleteFunc(ends, func(end chain.End) bool { return end.Epoch >= epoch }))
	return f.count(func(id chain.ID) bool { return id.Epoch() <= parting.Epoch && id.Stamp() <= parting.Stamp })
}

// mayHaveLost reports whether an ID is another home's, and of a time that a rollback may have taken from this one.
func (f *finder) mayHaveLost(id chain.ID) bool {
	return id.Seq() > 0 && id.Shard() != f.view.shard.number && (f.gaps.Cover(id.Stamp(), id.Stamp()) || id.Stamp() > f.now)
}

// lost reports whether a reader after an ID, which has some messages before it, may hold one that this
// shard has lost, and where the chain then forked. The ID may be another channel's, or stand for a time.
func (f *finder) lost(id chain.ID, ends string, before uint64) (fork uint64, lost bool) {
	if id.Seq() == 0 || f.isLost(id.Seq()) && f.idAt(id.Seq()) == id {
		return 0, false
	}
	own := id.Shard() == f.view.shard.number
	if own && f.mayBeRival(id.Epoch(), ends) && !f.has(id) {
		return min(before, f.inherited(ends, id.Epoch())), true
	}
	if end, skipped, cut := f.cutBefore(id); cut {
		if skipped {
			// The reader may have had the epoch that this shard skipped, which can have left this chain anywhere.
			before = min(before, f.inherited(ends, f.epoch))
		}
		return min(before, f.count(func(kept chain.ID) bool { return kept.Stamp() <= end })), true
	}
	// Any election makes a gap, in which another home's ID may lie.
	if !own || id.Epoch() > f.epoch {
		return 0, false
	}
	// With its time, every ID of another channel would be off the chain.
	untimed := &wire.Cursor{Seq: id.Seq(), Epoch: id.Epoch()}
	if _, had := f.view.endOf(id.Epoch()); !had && !f.onChain(untimed) {
		// A fork after the ID's time shows that no force undid it.
		if fork = f.fork(untimed); fork <= before {
			return max(fork, min(before, f.inherited(ends, id.Epoch()))), true
		}
	}
	if f.gaps.Cover(id.Stamp(), id.Stamp()) {
		// A survivor's last messages keep their times, in the next epoch.
		return min(before, f.count(func(kept chain.ID) bool { return kept.Epoch() <= id.Epoch() })), true
	}
	// If the shard has yet to reach that time, or has passed it without that ID, its clocks went back too. Nothing says how far.
	return 0, id.Stamp() > f.now || f.inNoChannel(id)
}

// cutBefore reports whether a force has cut off the time at which an ID was saved, and where. skipped is whether
// the shard then passed over an epoch, or a rival may have had one at that time.
func (f *finder) cutBefore(id chain.ID) (end chain.Stamp, skipped, cut bool) {
	if id.Shard() == f.view.shard.number {
		end, had := f.view.endOf(id.Epoch())
		return min(end, f.view.forkBefore(id.Epoch(), id.Stamp())), false, had && id.Stamp() > end
	}
	ends := f.view.Progress.Ends
	for n, force := range ends {
		// The first gap from there lasts until the next epoch began to save.
		end = chain.Stamp(force.Stamp)
		i := slices.IndexFunc(f.gaps, func(gap apply.Gap) bool { return gap.After >= end })
		beforeNext, rivalled := i < 0 || id.Stamp() <= f.gaps[i].Until, f.view.shard.rivalled.Load()
		if beforeNext && rivalled > 0 && force.Epoch <= rivalled && id.Stamp() > chain.Stamp(ends[0].Stamp) {
			return end, true, true
		}
		if beforeNext && id.Stamp() > end {
			next := f.epoch
			if n+1 < len(ends) {
				next = ends[n+1].Epoch
			}
			return min(end, f.view.forkBefore(force.Epoch, id.Stamp())), next > force.Epoch+force.Unbegun+1, true
		}
	}
	return 0, false, false
}
