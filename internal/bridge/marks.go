package bridge

import (
	"slices"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/prometheus/client_golang/prometheus"

	"github.com/shardline/shardline/internal/bridge/feed"
	"github.com/shardline/shardline/internal/bridge/markbook"
	"github.com/shardline/shardline/internal/bridge/serving"
	"github.com/shardline/shardline/internal/home/marks"
	"github.com/shardline/shardline/internal/link/hub"
	"github.com/shardline/shardline/internal/proto/chain"
	"github.com/shardline/shardline/internal/proto/follow"
	"github.com/shardline/shardline/internal/proto/identity"
	"github.com/shardline/shardline/internal/proto/netmap"
	"github.com/shardline/shardline/internal/proto/wire"
)

const marksNote = "marks.1"

// markKeeper remembers how far every shard has come, and proves by that when one has gone back.
type markKeeper struct {
	server        *serving.Server
	notes         notebook
	book          *markbook.Book
	rollbacks     *rollbackSigns
	pastTerms     *pastTerms
	stops         *seatStops
	lastApplied   lastApplied
	messageChecks *messageChecks
	// markedAt is when each shard's mark last rose. It needs the hub's lock.
	markedAt []time.Duration
}

func recallMarks(server *serving.Server, config Config, notes notebook, registry prometheus.Registerer) *markKeeper {
	m := config.Map
	k := &markKeeper{
		server: server, notes: notes, book: notes.openMarks(m), rollbacks: newRollbackSigns(config, notes, registry),
		pastTerms: recallPastTerms(notes, m.Network), lastApplied: make(lastApplied, len(m.Shards)), markedAt: make([]time.Duration, len(m.Shards)),
		stops: recallStops(notes, m.Network),
	}
	k.messageChecks = k.newMessageChecks(len(m.Shards))
	return k
}

// startStoring needs the data folder's lock, and the hub's.
func (k *markKeeper) startStoring() {
	h := k.server.Hub
	h.Go(func() {
		k.book.Keep(h.Context(), func() time.Duration { return k.server.Maps.Current().Limits.Tick() })
	})
	h.Go(k.keepPastTerms)
}

func (k *markKeeper) NoteUndone(channel string) { k.rollbacks.byFeed(k.server.Maps.Current(), channel) }

func (k *markKeeper) NoteLostCursor(shard uint32, channel string) { k.rollbacks.byPeer(shard, channel) }

func (n notebook) openMarks(m *netmap.Map) *markbook.Book {
	inside := markbook.Place{FS: n.disk, Path: n.insidePath(marksNote)}
	outside := markbook.Place{FS: vfs.Default, Path: n.outsideName(marksNote), ReadOnly: n.unwritable}
	return markbook.Open(inside, outside, m.Network, len(m.Shards), n.logger)
}

func (k *markKeeper) rolledBack(shard uint32) bool {
	return slices.Contains(k.rollbacks.provenIn(k.server.Maps.Current()), shard)
}

// noteSeatsProof keeps a seat's proof. The seat stops the shard, so no feed will give that proof to the bridge with the mark.
func (k *markKeeper) noteSeatsProof(shard uint32, lost marks.Mark) {
	if m := k.server.Maps.Current(); lost.Epoch == m.Shards[shard].Epoch {
		k.server.Hub.Queue(hub.Live, func(time.Duration) { k.proveByMark(m, shard, lost) })
	}
}

// NoteWord needs the hub's lock. It believes only the seat that feeds this bridge, since a false mark would stall the shard.
func (k *markKeeper) NoteWord(now time.Duration, from string, fresh *wire.Fresh) {
	if m := k.server.Maps.Current(); isOfEpoch(m, fresh.Shard, fresh.Epoch) && from == k.server.Feeds.Source(fresh.Shard) {
		k.takeMark(now, m, fresh, feed.CheckedAfter(fresh))
		k.takeTime(now, m, fresh, feed.CheckedAfter(fresh))
		k.messageChecks.hearWord(now, m.Limits.Tick(), fresh)
	}
}

// NoteGaps needs the hub's lock. A time that the shard had reached, and that now lies in a gap, shows a rollback
// however far the log's terms and indices have come since. Any holder counts, since the gaps precede the word that makes it the source.
func (k *markKeeper) NoteGaps(from string, news *wire.Summaries) {
	m := k.server.Maps.Current()
	if !isOfEpoch(m, news.Shard, news.Epoch) || !m.HasSeat(from, news.Shard) {
		return
	}
	if reached := k.book.TimeOf(news.Shard); reached.Epoch == news.Epoch && follow.Gaps(news.Gaps).Hold(reached.Stamp) {
		k.proveByMark(m, news.Shard, k.book.Of(news.Shard))
	}
}

func (k *markKeeper) newMessageChecks(shards int) *messageChecks {
	return &messageChecks{book: k.book, locate: k.server.Feeds.Locate, byShard: make([]messageCheck, shards), prove: func(shard uint32) {
		if m := k.server.Maps.Current(); k.book.MessageOf(shard).ID.Epoch() == m.Shards[shard].Epoch {
			k.proveByMark(m, shard, k.book.Of(shard))
		}
	}}
}

// proveByMark needs the hub's lock.
func (k *markKeeper) proveByMark(m *netmap.Map, shard uint32, lost marks.Mark) {
	k.server.Feeds.NoteRollback(shard)
	k.server.Hub.Go(func() { k.rollbacks.byMarks(m, shard, lost) })
}

func (k *markKeeper) tellEarlyMark(shard uint32, mark marks.Mark, reached chain.Stamp) {
	if m := k.server.Maps.Current(); len(m.Bridges) > netmap.Seats {
		word := &wire.Fresh{Shard: shard, Epoch: mark.Epoch, Term: mark.Term, Index: mark.Index, TermStart: mark.TermStart, Committed: uint64(reached)}
		k.lastApplied.addTo(word)
		k.server.Hub.Queue(hub.Live, func(now time.Duration) { k.server.Trunks.TellMark(now, m, word) })
	}
}

// hearEarlyMark believes only a holder. No quorum check comes with it, so it may well be behind the feed's.
func (k *markKeeper) hearEarlyMark(from identity.Key, fresh *wire.Fresh) {
	k.server.Hub.Do(hub.Live, func(now time.Duration) {
		m := k.server.Maps.Current()
		if holder := m.WithKey(from); holder != nil && isOfEpoch(m, fresh.Shard, fresh.Epoch) && m.HasSeat(holder.Name, fresh.Shard) {
			k.takeMark(now, m, fresh, 0)
			k.takeTime(now, m, fresh, 0)
			k.messageChecks.take(now, m.Limits.Tick(), fresh)
		}
	})
}

func isOfEpoch(m *netmap.Map, shard, epoch uint32) bool {
	return shard < uint32(len(m.Shards)) && epoch == m.Shards[shard].Epoch
}

// takeMark needs the hub's lock. The mark covers a quorum check that began after checked.
func (k *markKeeper) takeMark(now time.Duration, m *netmap.Map, fresh *wire.Fresh, checked time.Duration) {
	shard := fresh.Shard
	mark := marks.Mark{Epoch: fresh.Epoch, Term: fresh.Term, Index: fresh.Index, TermStart: fresh.TermStart}
	before := k.book.Note(shard, mark)
	if mark.Compare(before) > 0 && !sameTerm(mark, before) {
		k.pastTerms.add(shard, before, mark)
	}
	if mark.Compare(before) > 0 {
		k.markedAt[shard] = now
	}
	// This shows a rollback that has used a term again.
	wentBack := mark.Epoch == before.Epoch && mark.Compare(before) < 0 && k.coversMark(now, shard, checked)
	if wentBack || before.Contradicts(mark) {
		k.proveByMark(m, shard, before)
	}
}

// takeTime is takeMark for the group time, which shows a rollback until the shard stamps again and so ends its gap.
func (k *markKeeper) takeTime(now time.Duration, m *netmap.Map, fresh *wire.Fresh, checked time.Duration) {
	shard, reached := fresh.Shard, markbook.Time{Epoch: fresh.Epoch, Stamp: chain.Stamp(fresh.Committed)}
	before := k.book.NoteTime(shard, reached)
	if reached.After(before) {
		k.markedAt[shard] = now
	} else if reached.Epoch == before.Epoch && reached.Stamp.UnixMilli() < before.Stamp.UnixMilli() && k.coversMark(now, shard, checked) {
		k.proveByMark(m, shard, k.book.Of(shard))
	}
}

// coversMark reports whether a quorum check began after the mark last rose. It covers all that was committed by then.
func (k *markKeeper) coversMark(now time.Duration, shard uint32, checked time.Duration) bool {
	return k.markedAt[shard] < checked && checked <= now
}
