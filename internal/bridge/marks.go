package bridge

import (
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/shardline/shardline/internal/bridge/feed"
	"github.com/shardline/shardline/internal/bridge/markbook"
	"github.com/shardline/shardline/internal/home/marks"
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

// noteMark needs the hub's lock. It believes only the seat that feeds this bridge, since a false mark would stall the shard.
func (b *Bridge) noteMark(now time.Duration, from string, fresh *wire.Fresh) {
	m, shard := b.netmap.Load(), fresh.Shard
	if shard >= uint32(len(m.Shards)) || fresh.Epoch != m.Shards[shard].Epoch || from != b.feeds.Source(shard) {
		return
	}
	mark := marks.Mark{Epoch: fresh.Epoch, Term: fresh.Term, Index: fresh.Index, TermStart: fresh.TermStart}
	before := b.marks.Note(shard, mark)
	if mark.Compare(before) > 0 && !sameTerm(mark, before) {
		b.pastTerms.add(shard, before, mark)
	}
	if mark.Compare(before) > 0 {
		b.markedAt[shard] = now
	}
	// A quorum check covers all that was committed before it began. This shows a rollback that has used a term again.
	checked := feed.CheckedAfter(fresh)
	wentBack := mark.Epoch == before.Epoch && mark.Compare(before) < 0 && b.markedAt[shard] < checked && checked <= now
	if wentBack || before.Contradicts(mark) {
		b.hub.Go(func() { b.rollbacks.byMarks(m, shard, before) })
	}
}
