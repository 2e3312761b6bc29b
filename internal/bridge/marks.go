package bridge

import (
	"slices"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/shardline/shardline/internal/bridge/feed"
	"github.com/shardline/shardline/internal/bridge/markbook"
	"github.com/shardline/shardline/internal/home/marks"
	"github.com/shardline/shardline/internal/home/replica"
	"github.com/shardline/shardline/internal/proto/chain"
	"github.com/shardline/shardline/internal/proto/follow"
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

// recallShards reads what the bridge remembers of every shard's history. It comes after the feeds.
func (b *Bridge) recallShards(config Config, notes notebook) {
	m := config.Map
	b.pastTerms, b.pastGaps = recallPastTerms(notes, m.Network), recallPastGaps(notes, m.Network)
	b.rollbacks, b.marks = newRollbackSigns(config, notes, b.metrics.registry), notes.openMarks(m)
	b.lastApplied, b.messageChecks = make(lastApplied, len(m.Shards)), b.newMessageChecks(len(m.Shards))
}

// keepMarks needs the data folder's lock.
func (b *Bridge) keepMarks() {
	b.marks.Keep(b.hub.Context(), func() time.Duration { return b.netmap.Load().Limits.Tick() })
}

// heardOf is for a force's survivor. A time counts only with its epoch's gaps, which say what history it is of.
func (b *Bridge) heardOf(shard uint32) (heard replica.Heard) {
	reached := b.marks.TimeOf(shard)
	if heard.Gaps, heard.Epoch = b.pastGaps.of(shard); heard.Epoch == reached.Epoch {
		heard.Until = reached.Stamp
	}
	return heard
}

func (b *Bridge) rolledBack(shard uint32) bool {
	return slices.Contains(b.rollbacks.provenIn(b.netmap.Load()), shard)
}

// noteUndone keeps a seat's proof. The seat stops the shard, so no feed will give that proof to the bridge with the mark.
func (b *Bridge) noteUndone(shard uint32, lost marks.Mark) {
	if m := b.netmap.Load(); lost.Epoch == m.Shards[shard].Epoch {
		b.soon(func(time.Duration) { b.proveByMark(m, shard, lost) })
	}
}

// noteMark needs the hub's lock. It believes only the seat that feeds this bridge, since a false mark would stall the shard.
func (b *Bridge) noteMark(now time.Duration, from string, fresh *wire.Fresh) {
	if m := b.netmap.Load(); isOfEpoch(m, fresh.Shard, fresh.Epoch) && from == b.feeds.Source(fresh.Shard) {
		b.pastGaps.add(fresh.Shard, fresh.Epoch, nil)
		b.takeMark(now, m, fresh, feed.CheckedAfter(fresh))
		b.takeTime(now, m, fresh, feed.CheckedAfter(fresh))
		b.messageChecks.hearWord(now, m.Limits.Tick(), fresh)
	}
}

// noteGaps needs the hub's lock. A time that the shard had reached, and that now lies in a gap, shows a rollback
// however far the log's terms and indices have come since. Any holder counts, since the gaps precede the word that makes it the source.
func (b *Bridge) noteGaps(from string, news *wire.Summaries) {
	m := b.netmap.Load()
	if !isOfEpoch(m, news.Shard, news.Epoch) || !m.HasSeat(from, news.Shard) {
		return
	}
	b.pastGaps.add(news.Shard, news.Epoch, news.Gaps)
	if reached := b.marks.TimeOf(news.Shard); reached.Epoch == news.Epoch && follow.Gaps(news.Gaps).Hold(reached.Stamp) {
		b.proveByMark(m, news.Shard, b.marks.Of(news.Shard))
	}
}

func (b *Bridge) newMessageChecks(shards int) *messageChecks {
	return &messageChecks{book: b.marks, locate: b.feeds.Locate, byShard: make([]messageCheck, shards), prove: func(shard uint32) {
		if m := b.netmap.Load(); b.marks.MessageOf(shard).ID.Epoch() == m.Shards[shard].Epoch {
			b.proveByMark(m, shard, b.marks.Of(shard))
		}
	}}
}

// proveByMark needs the hub's lock.
func (b *Bridge) proveByMark(m *netmap.Map, shard uint32, lost marks.Mark) {
	b.feeds.NoteRollback(shard)
	b.hub.Go(func() { b.rollbacks.byMarks(m, shard, lost) })
}

func (b *Bridge) tellEarlyMark(shard uint32, mark marks.Mark, reached chain.Stamp) {
	if m := b.netmap.Load(); len(m.Bridges) > netmap.Seats {
		word := &wire.Fresh{Shard: shard, Epoch: mark.Epoch, Term: mark.Term, Index: mark.Index, TermStart: mark.TermStart, Committed: uint64(reached)}
		b.lastApplied.addTo(word)
		b.soon(func(now time.Duration) { b.trunks.TellMark(now, m, word) })
	}
}

// hearEarlyMark believes only a holder. No quorum check comes with it, so it may well be behind the feed's.
func (b *Bridge) hearEarlyMark(from identity.Key, fresh *wire.Fresh) {
	now, m := b.hub.Lock(), b.netmap.Load()
	defer b.hub.Unlock()
	if holder := m.WithKey(from); holder != nil && isOfEpoch(m, fresh.Shard, fresh.Epoch) && m.HasSeat(holder.Name, fresh.Shard) {
		b.takeMark(now, m, fresh, 0)
		b.takeTime(now, m, fresh, 0)
		b.messageChecks.take(now, m.Limits.Tick(), fresh)
	}
}

func isOfEpoch(m *netmap.Map, shard, epoch uint32) bool {
	return shard < uint32(len(m.Shards)) && epoch == m.Shards[shard].Epoch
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
	// This shows a rollback that has used a term again.
	wentBack := mark.Epoch == before.Epoch && mark.Compare(before) < 0 && b.coversMark(now, shard, checked)
	if wentBack || before.Contradicts(mark) {
		b.proveByMark(m, shard, before)
	}
}

// takeTime is takeMark for the group time, which shows a rollback until the shard stamps again and so ends its gap.
func (b *Bridge) takeTime(now time.Duration, m *netmap.Map, fresh *wire.Fresh, checked time.Duration) {
	shard, reached := fresh.Shard, markbook.Time{Epoch: fresh.Epoch, Stamp: chain.Stamp(fresh.Committed)}
	before := b.marks.NoteTime(shard, reached)
	if reached.After(before) {
		b.markedAt[shard] = now
	} else if reached.Epoch == before.Epoch && reached.Stamp.UnixMilli() < before.Stamp.UnixMilli() && b.coversMark(now, shard, checked) {
		b.proveByMark(m, shard, b.marks.Of(shard))
	}
}

// coversMark reports whether a quorum check began after the mark last rose. It covers all that was committed by then.
func (b *Bridge) coversMark(now time.Duration, shard uint32, checked time.Duration) bool {
	return b.markedAt[shard] < checked && checked <= now
}
