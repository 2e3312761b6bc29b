package store

import (
	"errors"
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
	now, err := s.store.freeze()
	if err != nil {
		return chain.Run{}, err
	}
	defer now.close()
	return s.page(now, name, after, through)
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
	spans := make([]*wire.Span, len(queries))
	for i, query := range queries {
		c, err := v.shard.channel(v.moment, query.Channel)
		if err != nil {
			return nil, err
		}
		f := &finder{channel: c, name: query.Channel, epoch: v.Epoch, now: chain.Stamp(v.Progress.Stamp), gaps: gaps, view: v, iterator: iterator}
		if spans[i] = f.span(query); f.err != nil {
			return nil, v.shard.store.events.check(f.err)
		}
		spans[i].Epoch, spans[i].CompleteUntilMs, spans[i].Unstamped = v.Epoch, f.now.UnixMilli(), gaps.Open()
		spans[i].Revision = v.shard.revisions.of(query.Channel)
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
	// stretches are the newest, as far back as has been needed.
	stretches []stretch
	err       error
}

func (f *finder) span(query *wire.Query) *wire.Span {
	span := new(wire.Span)
	after, through, gone := uint64(0), f.head.ID.Seq(), f.gone.ID.Seq()
	if through > 0 {
		span.HeadId = f.head.ID[:]
	}
	if cursor := query.After; cursor.GetSeq() > 0 {
		if after = cursor.Seq; !f.onChain(cursor) {
			after = f.fork(cursor)
			span.ResetTo = chain.CursorAt(f.idAt(after))
		}
	}
	if len(query.AfterId) > 0 {
		id := chain.IDFromBytes(query.AfterId)
		before := f.upTo(id, true)
		if fork, lost := f.lost(id, before); lost && query.After == nil {
			span.ResetTo = chain.CursorAt(f.idAt(fork))
		}
		after = max(after, before)
	}
	if len(query.BeforeId) > 0 {
		// Where removed messages may have come before the bound, the range keeps them, to say so.
		through = min(through, max(f.upTo(chain.IDFromBytes(query.BeforeId), false), gone))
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
		} else if after = through - limit; span.More || limit == 0 {
			// It is the limit that leaves the removed messages out, and not retention.
			span.ExpiredThrough = 0
		}
	}
	span.After, span.Through = &wire.Cursor{Seq: after}, through
	if after >= gone {
		span.After = chain.CursorAt(f.idAt(after))
	} else if after > 0 {
		span.After.Epoch = f.gone.ID.Epoch()
	}
	return span
}

// onChain takes a cursor among removed messages on trust, if its epoch is not too late for them and
// its time is in no gap.
func (f *finder) onChain(cursor *wire.Cursor) bool {
	if cursor.Seq < f.gone.ID.Seq() {
		return cursor.Epoch <= f.gone.ID.Epoch() && !f.gaps.Cover(chain.StampsIn(cursor.TimeMs))
	}
	if cursor.Seq > f.head.ID.Seq() {
		return false
	}
	id := f.idAt(cursor.Seq)
	return id.Epoch() == cursor.Epoch && (cursor.TimeMs == 0 || cursor.TimeMs == id.Stamp().UnixMilli())
}

// fork returns the last seq that the chain is known to share with a cursor that is off it. What has
// replaced the cursor's messages is of a later epoch or, after a rollback, of a later time.
func (f *finder) fork(cursor *wire.Cursor) uint64 {
	shared := f.count(func(id chain.ID) bool {
		return id.Seq() <= cursor.Seq && id.Epoch() <= cursor.Epoch && (cursor.TimeMs == 0 || id.Stamp().UnixMilli() <= cursor.TimeMs)
	})
	// Within an epoch, only a gap at the cursor's time shows that the clocks did not go back too.
	timeTells := cursor.Epoch < f.epoch || cursor.TimeMs != 0 && f.gaps.Touch(chain.StampsIn(cursor.TimeMs))
	if f.idAt(shared).Epoch() != cursor.Epoch || shared == cursor.Seq || !timeTells {
		// Nothing says where the cursor's chain forked.
		return 0
	}
	return shared
}

// lost reports whether an ID, which has some messages before it, is of one that this shard has lost,
// and where the chain then forked. The ID may be another channel's, or stand for a time.
func (f *finder) lost(id chain.ID, before uint64) (fork uint64, lost bool) {
	if id.Seq() == 0 || id.Shard() != f.view.shard.number || id.Epoch() > f.epoch {
		return 0, false
	}
	// With its time, every ID of another channel would be off the chain.
	if untimed := (&wire.Cursor{Seq: id.Seq(), Epoch: id.Epoch()}); id.Epoch() < f.epoch && !f.view.outlastedForce(id) && !f.onChain(untimed) {
		// A fork after the ID's time shows that no force undid it.
		if fork = f.fork(untimed); fork <= before {
			return fork, true
		}
	}
	if f.gaps.Cover(id.Stamp(), id.Stamp()) {
		return before, true
	}
	// The shard has yet to reach that time, so its clocks went back too, and nothing says how far.
	return 0, id.Stamp() > f.now
}

// upTo counts the messages before an ID, with or without its own. Most bounds are the ID of one
// of the channel's messages, which needs no search.
func (f *finder) upTo(bound chain.ID, inclusive bool) uint64 {
	seq := bound.Seq()
	if seq > 0 && seq >= f.gone.ID.Seq() && seq <= f.head.ID.Seq() && f.idAt(seq) == bound {
		if inclusive {
			return seq
		}
		return seq - 1
	}
	return f.count(func(id chain.ID) bool { return id.Compare(bound) < 0 })
}

// count returns the last seq at which holds is true, as it is for some first part of the chain.
// It returns 0 if that lies among removed messages.
func (f *finder) count(holds func(chain.ID) bool) uint64 {
	gone, head := f.gone.ID.Seq(), f.head.ID.Seq()
	switch {
	case head == 0 || holds(f.head.ID):
		return head
	case gone > 0 && !holds(f.gone.ID):
		return 0
	}
	return gone + uint64(sort.Search(int(head-gone), func(i int) bool { return !holds(f.idAt(gone + uint64(i) + 1)) }))
}

// idAt needs 0, or a seq from gone to the head.
func (f *finder) idAt(seq uint64) chain.ID {
	switch {
	case seq == 0 || f.err != nil:
		return chain.ID{}
	case seq == f.head.ID.Seq():
		return f.head.ID
	case seq == f.gone.ID.Seq():
		return f.gone.ID
	}
	if len(f.stretches) == 0 || f.stretches[0].first > seq {
		if f.stretches, f.err = f.view.shard.stretchesFrom(f.view.moment, f.name, seq); f.err != nil {
			return chain.ID{}
		}
	}
	later := sort.Search(len(f.stretches), func(i int) bool { return f.stretches[i].first > seq })
	key := f.view.shard.recordKey(f.stretches[later-1].period, f.name, seq)
	if !f.iterator.SeekPrefixGE(key) {
		if f.err = f.iterator.Error(); f.err == nil {
			f.err = damaged("channel %q lacks seq %d", f.name, seq)
		}
		return chain.ID{}
	}
	value, err := f.iterator.ValueAndErr()
	if f.err = err; err != nil {
		return chain.ID{}
	}
	_, mark, err := decodeRecord(value)
	f.err = err
	return mark.ID
}
