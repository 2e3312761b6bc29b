package bridge

import (
	"slices"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/shardline/shardline/internal/bridge/feed"
	"github.com/shardline/shardline/internal/bridge/markbook"
	"github.com/shardline/shardline/internal/home/marks"
	"github.com/shardline/shardline/internal/proto/identity"
	"github.com/shardline/shardline/internal/proto/netmap"
	"github.com/shardline/shardline/internal/proto/wire"
)

const marksNote = "marks.1"

func (n notebook) openMarks(m *netmap.Map) *markbook.Book {
	inside := markbook.Place{FS: n.disk, Path: n.insidePath(marksNote)}
	outside := markbook.Place{FS: vfs.Default, Path: n.outsideName(marksNote), ReadOnly: n.unwritable}
	return markbook.Open(inside, outside, m.Network, len(m.Shards), n.logger)
}

// keepMarks needs the data folder's lock.
func (b *Bridge) keepMarks() {
	b.marks.Keep(b.hub.Context(), func() time.Duration { return b.netmap.Load().Limits.Tick() })
}

func (b *Bridge) rolledBack(shard uint32) bool {
	return slices.Contains(b.rollbacks.provenIn(b.netmap.Load()), shard)
}

// noteUndone keeps a seat's proof. The seat stops the shard, so no feed will give that proof to the bridge with the mark.
func (b *Bridge) noteUndone(shard uint32, lost marks.Mark) {
	if m := b.netmap.Load(); lost.Epoch == m.Shards[shard].Epoch {
		b.soon(func(time.Duration) { b.hub.Go(func() { b.rollbacks.byMarks(m, shard, lost) }) })
	}
}

// noteMark needs the hub's lock. It believes only the seat that feeds this bridge, since a false mark would stall the shard.
func (b *Bridge) noteMark(now time.Duration, from string, fresh *wire.Fresh) {
	if m := b.netmap.Load(); isOfEpoch(m, fresh) && from == b.feeds.Source(fresh.Shard) {
		b.takeMark(now, m, fresh, feed.CheckedAfter(fresh))
	}
}

func (b *Bridge) tellEarlyMark(shard uint32, mark marks.Mark) {
	if m := b.netmap.Load(); len(m.Bridges) > netmap.Seats {
		word := &wire.Fresh{Shard: shard, Epoch: mark.Epoch, Term: mark.Term, Index: mark.Index, TermStart: mark.TermStart}
		b.soon(func(now time.Duration) { b.trunks.TellMark(now, m, word) })
	}
}

// hearEarlyMark believes only a holder. No quorum check comes with it, so it may well be behind the feed's.
func (b *Bridge) hearEarlyMark(from identity.Key, fresh *wire.Fresh) {
	now, m := b.hub.Lock(), b.netmap.Load()
	defer b.hub.Unlock()
	if holder := m.WithKey(from); holder != nil && isOfEpoch(m, fresh) && m.HasSeat(holder.Name, fresh.Shard) {
		b.takeMark(now, m, fresh, 0)
	}
}

func isOfEpoch(m *netmap.Map, fresh *wire.Fresh) bool {
	return fresh.Shard < uint32(len(m.Shards)) && fresh.Epoch == m.Shards[fresh.Shard].Epoch
}

// takeMark needs the hub's lock. The mark covers a quorum check that began after checked.
func (b *Bridge) takeMark(now time.Duration, m *netmap.Map, fresh *wire.Fresh, checked time.Duration) {
	shard := fresh.Shard
	mark := marks.Mark{Epoch: fresh.Epoch, Term: fresh.Term, Index: fresh.Index, TermStart: fresh.TermStart}
	before := b.marks.Note(shard, mark)
	if mark.Compare(before) > 0 && !sameTerm(mark, before) {
		b.pastTerms.add(shard, before, mark)
	}
	if mark.Compare(before) > 0 {
		b.markedAt[shard] = now
	}
	// A quorum check covers all that was committed before it began. This shows a rollback that has used a term again.
	wentBack := mark.Epoch == before.Epoch && mark.Compare(before) < 0 && b.markedAt[shard] < checked && checked <= now
	if wentBack || before.Contradicts(mark) {
		b.hub.Go(func() { b.rollbacks.byMarks(m, shard, before) })
	}
}
