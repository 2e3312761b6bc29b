package store

import (
	"cmp"
	"errors"
	"slices"
	"sort"

	"github.com/cockroachdb/pebble/v2"

	"github.com/shardline/shardline/internal/home/apply"
	"github.com/shardline/shardline/internal/proto/chain"
	"github.com/shardline/shardline/internal/proto/wire"
)

// Reasons why Page has no answer.
var (
	errNotApplied = errors.New("this bridge does not have those messages yet")
	errExpired    = errors.New("retention has removed those messages")
)

// Page returns a channel's records from after+1 to through, cut once they reach chain.RunBytes.
func (s *Shard) Page(name string, after, through uint64) (chain.Run, error) {
	now, err := s.freeze()
	if err != nil {
		return chain.Run{}, err
	}
	defer now.close()
	run, err := s.page(now, name, after, through)
	if err = cmp.Or(err, (&withholding{shard: s}).checkRun(name, run)); err != nil {
		return chain.Run{}, err
	}
	return run, nil
}

func (s *Shard) page(from moment, name string, after, through uint64) (chain.Run, error) {
	c, err := s.channel(from, name)
	switch {
	case err != nil:
		return chain.Run{}, err
	case max(after, through) > c.head.ID.Seq():
		return chain.Run{}, errNotApplied
	case after < c.gone.ID.Seq():
		return chain.Run{}, errExpired
	case after == c.head.ID.Seq():
		return chain.NewRun(after, c.head.Hash, nil)
	}
	through = max(through, after)
	previous, last, next := c.gone.Hash, c.gone.Hash, max(after, c.gone.ID.Seq()+1)
	var records []byte
	err = s.scanRecords(from, name, next, through, func(value []byte) (bool, error) {
		record, mark, err := decodeRecord(value)
		if err != nil || mark.ID.Seq() != next {
			return false, err
		}
		if last, next = mark.Hash, next+1; mark.ID.Seq() == after {
			previous = mark.Hash
			return true, nil
		}
		if records == nil {
			const slack = 8 << 10
			records = make([]byte, 0, min((through-after)*uint64(len(record)+len(record)/32), chain.RunBytes+slack))
		}
		records = append(records, record...)
		return len(records) < chain.RunBytes, nil
	})
	if err != nil {
		return chain.Run{}, err
	}
	run, err := chain.NewRun(after, previous, records)
	if err != nil || run.Hash() != last || next <= through && run.Bytes() < chain.RunBytes {
		return chain.Run{}, s.store.events.check(damaged("the chain of channel %q is broken between seq %d and %d", name, after, next))
	}
	return run, nil
}

// Spans resolves queries against the View.
func (v *View) Spans(queries []*wire.Query) ([]*wire.Span, error) {
	gaps, err := v.shard.readGaps(v.moment)
	if err != nil {
		return nil, err
	}
	lower, upper := v.shard.bounds(kindRecord)
	iterator, err := v.moment.NewIter(&pebble.IterOptions{LowerBound: lower, UpperBound: upper})
	if err != nil {
		return nil, err
	}
	defer iterator.Close()
	spans, ends := make([]*wire.Span, len(queries)), chain.FormatEnds(v.ends())
	search, allowance := &idSearch{queries: queries, lost: map[chain.ID]bool{}}, uint64(countedRecords)
	for i, query := range queries {
		c, err := v.shard.channel(v.moment, query.Channel)
		if err != nil {
			return nil, err
		}
		f := &finder{channel: c, name: query.Channel, epoch: v.Epoch, now: chain.Stamp(v.Progress.Stamp), gaps: gaps, view: v, iterator: iterator, search: search}
		asked := chain.IDFromBytes(query.AfterId)
		if query, err = v.withImportedIDs(query); err != nil {
			return nil, err
		}
		if spans[i] = f.keptSpan(query); query.CountsPosts && spans[i].ResetTo != nil {
			spans[i].ResetPosts = f.postsAt(spans[i].ResetTo.Seq, &allowance)
		}
		spans[i].AfterIdMayBeOld = v.predatesImport(asked) && !f.has(asked)
		if f.err != nil {
			return nil, v.shard.store.events.check(f.err)
		}
		if f.undecided {
			spans[i] = &wire.Span{Problem: wire.Problemf(wire.Code_CODE_UNAVAILABLE, "the shard is busy searching its channels")}
			continue
		}
		spans[i].Epoch, spans[i].CompleteUntilMs, spans[i].Unstamped = v.Epoch, f.now.UnixMilli(), gaps.Open()
		spans[i].Revision = v.shard.revisions.of(query.Channel)
		spans[i].Ends, spans[i].After, spans[i].ResetTo = ends, chain.WithEnds(spans[i].After, ends), chain.WithEnds(spans[i].ResetTo, ends)
	}
	return spans, nil
}

// finder searches one channel. After an error its answers mean nothing.
type finder struct {
	channel
	name     string
	epoch    uint32
	now      chain.Stamp
	gaps     apply.Gaps
	view     *View
	iterator *pebble.Iterator
	search   *idSearch
	// undecided is whether the search for the query's ID had to stop short.
	undecided bool
	// stretches are the newest, as far back as has been needed.
	stretches []stretch
	err       error
}

// keptSpan leaves out what lies before the logged cutoff, swept or not: its send keys are free, and nothing can delete it.
// The channel's oldest records are read only for a range that reaches them.
func (f *finder) keptSpan(query *wire.Query) *wire.Span {
	span, cutoff := f.span(query, f.gone.ID), apply.CutoffOf(f.view.Progress).In(f.name)
	if cutoff == 0 || span.After.Seq >= span.Through || f.idAt(span.After.Seq+1).Stamp() >= cutoff {
		return span
	}
	return f.span(query, f.lastBefore(cutoff))
}

// lastBefore returns the last message that is gone, or stamped before the cutoff.
func (f *finder) lastBefore(cutoff chain.Stamp) chain.ID {
	return f.idAt(max(f.count(func(id chain.ID) bool { return id.Stamp() < cutoff }), f.gone.ID.Seq()))
}

func (f *finder) span(query *wire.Query, lastGone chain.ID) *wire.Span {
	span := new(wire.Span)
	after, through, gone := uint64(0), f.head.ID.Seq(), lastGone.Seq()
	if through > 0 {
		span.HeadId, span.Posts = f.head.ID[:], f.posts()
	}
	if cursor := query.After; cursor.GetSeq() > 0 {
		if after = cursor.Seq; !f.onChain(cursor) {
			after = max(f.fork(cursor), f.lastShared(query.Earlier, cursor.Seq))
			span.ResetTo = chain.CursorAt(f.idAt(after))
		}
	}
	if len(query.AfterId) > 0 {
		id := chain.IDFromBytes(query.AfterId)
		before := f.upTo(id, true)
		if shared, lost := f.lost(id, query.AfterIdEnds); lost && query.After == nil {
			// The reader drops what follows that, so the range must bring it again.
			before = min(before, shared)
			span.ResetTo = chain.CursorAt(f.idAt(before))
		}
		after, span.AfterIdInGap = max(after, before), query.After == nil && span.ResetTo == nil && f.mayHaveLost(id)
	}
	endsAmongRemoved := false
	if len(query.BeforeId) > 0 {
		bound := chain.IDFromBytes(query.BeforeId)
		if query.BeforeIsGuess {
			bound = chain.NewID(f.gaps.SurelyCommitted(bound.Stamp()), 0, 0, 0)
		}
		end := f.upTo(bound, false)
		if query.Limit == nil || query.GetLimit() > 0 {
			end = f.withLost(end, bound)
		}
		// Where removed messages may have come before the bound, the range keeps them, to say so.
		through, endsAmongRemoved = min(through, max(end, gone)), bound.Compare(lastGone) <= 0
	}
	if query.BeforeSeq > 0 {
		through = min(through, query.BeforeSeq-1)
	}
	if after < min(gone, through) {
		span.ExpiredThrough, after = gone, gone
	}
	through = max(through, after)
	if limit := query.GetLimit(); query.Limit != nil && limit <= through-after {
		span.More = limit < through-after
		if !query.Newest {
			through = after + limit
		} else if after = through - limit; (span.More || limit == 0) && !endsAmongRemoved {
			// It is the limit that leaves the removed messages out, and not retention.
			span.ExpiredThrough = 0
		}
	}
	span.After, span.Through = &wire.Cursor{Seq: after}, through
	if after >= gone {
		span.After = chain.CursorAt(f.idAt(after))
	} else if after > 0 {
		span.After.Epoch = lastGone.Epoch()
	}
	return span
}

// withLost moves a range's end past the lost records that follow it, since their messages may have come before the bound.
func (f *finder) withLost(end uint64, bound chain.ID) uint64 {
	for f.isLost(end+1) && f.idAt(end+1) != bound {
		end++
	}
	return end
}

// upTo counts the messages before an ID, with or without its own. Most bounds are the ID of one
// of the channel's messages, which needs no search.
func (f *finder) upTo(bound chain.ID, inclusive bool) uint64 {
	seq := bound.Seq()
	if seq > 0 && f.has(bound) {
		if inclusive {
			return seq
		}
		return seq - 1
	}
	return f.count(func(id chain.ID) bool { return id.Compare(bound) < 0 })
}

// count returns the last seq at which holds is true, as it is for some first part of the chain.
// If that lies among removed messages, it returns the last epoch's end before it, or 0.
func (f *finder) count(holds func(chain.ID) bool) uint64 {
	gone, head := f.gone.ID.Seq(), f.head.ID.Seq()
	switch {
	case head == 0 || holds(f.head.ID):
		return head
	case gone > 0 && !holds(f.gone.ID):
		for _, end := range slices.Backward(f.epochEnds) {
			if holds(end) {
				return end.Seq()
			}
		}
		return 0
	}
	return gone + uint64(sort.Search(int(head-gone), func(i int) bool { return !holds(f.idAt(gone + uint64(i) + 1)) }))
}

// idAt needs 0, an epoch's end, or a seq from gone to the head.
func (f *finder) idAt(seq uint64) chain.ID {
	switch {
	case seq == 0 || f.err != nil:
		return chain.ID{}
	case seq == f.head.ID.Seq():
		return f.head.ID
	case seq == f.gone.ID.Seq():
		return f.gone.ID
	}
	if i := slices.IndexFunc(f.epochEnds, func(end chain.ID) bool { return end.Seq() == seq }); i >= 0 {
		return f.epochEnds[i]
	}
	if record := f.recordAt(seq); record != nil {
		return record.ID()
	}
	return chain.ID{}
}

// isLost reports whether a lost record has a seq.
func (f *finder) isLost(seq uint64) bool {
	if f.epoch == 0 || seq <= f.gone.ID.Seq() || seq > f.head.ID.Seq() || f.err != nil {
		return false
	}
	record := f.recordAt(seq)
	return record != nil && record.Lost()
}

// recordAt needs a seq after gone, up to the head. The record lasts until the next call, and is nil after an error.
func (f *finder) recordAt(seq uint64) chain.Record {
	if len(f.stretches) == 0 || f.stretches[0].first > seq {
		if f.stretches, f.err = f.view.shard.stretchesFrom(f.view.moment, f.name, seq); f.err != nil {
			return nil
		}
	}
	later := sort.Search(len(f.stretches), func(i int) bool { return f.stretches[i].first > seq })
	key := f.view.shard.recordKey(f.stretches[later-1].period, f.name, seq)
	if !f.iterator.SeekPrefixGE(key) {
		if f.err = f.iterator.Error(); f.err == nil {
			f.err = damaged("channel %q lacks seq %d", f.name, seq)
		}
		return nil
	}
	value, err := f.iterator.ValueAndErr()
	if f.err = err; err != nil {
		return nil
	}
	record, _, err := decodeRecord(value)
	f.err = err
	return record
}
