package store

import (
	"cmp"
	"context"
	"slices"
	"sync"
	"time"

	"github.com/cockroachdb/pebble/v2"

	"github.com/shardline/shardline/internal/home/apply"
	"github.com/shardline/shardline/internal/proto/chain"
)

// A trace matters only where a copy has not expired as far as the shard once had, as after a restore under a longer retention.

// unexpiredTraces follows those of a set for a purge.
type unexpiredTraces struct {
	*apply.TraceIndex
	cutoff chain.Stamp
	seen   Place
}

func (u *unexpiredTraces) catchUp(set Deletions, cutoff chain.Stamp) error {
	// A bridge that has yet to hear of the cutoff takes every trace, and need not keep them.
	if u.TraceIndex == nil || cutoff < u.cutoff || u.cutoff == 0 && cutoff > 0 {
		*u = unexpiredTraces{TraceIndex: apply.NewTraceIndex()}
	}
	u.cutoff = cutoff
	return set.eachAfter(&u.seen, func(t apply.Tombstone) {
		if t.TracesAMessageFrom(cutoff) {
			u.Add(t)
		}
	})
}

// sharedTraces are those of one shard, for any goroutine.
type sharedTraces struct {
	sync.Mutex
	unexpiredTraces
}

func (t *sharedTraces) cover(set Deletions, cutoff chain.Stamp, channel string, post chain.Record) (bool, error) {
	t.Lock()
	defer t.Unlock()
	err := t.catchUp(set, cutoff)
	return t.Covers(channel, post, post.ID().Stamp()), err
}

// eachAfter moves a place to the end of the set.
func (d Deletions) eachAfter(place *Place, visit func(apply.Tombstone)) error {
	for {
		page, through, err := d.After(*place)
		if err != nil || through == (Place{}) {
			return err
		}
		for _, t := range page {
			visit(t)
		}
		*place = through
	}
}

// searchStepPosts are read at once. They are hashed afterwards, so that no purge waits for that.
const searchStepPosts = 64

// TraceSearch adds a tombstone for each post whose retry has left a trace without a clue. That can take days, so it goes
// in turns. It begins with the newest posts, which a force is likeliest to have lost. It belongs to one goroutine.
type TraceSearch struct {
	shard *Shard
	// Its before is nil unless a pass is under way.
	tracePass
	traces apply.OldTraces
}

// TraceSearch returns one that passes over the traces for which an earlier one has finished.
func (s *Shard) TraceSearch() *TraceSearch { return &TraceSearch{shard: s} }

// Run goes on for a turn, and reports whether there is more to do.
func (x *TraceSearch) Run(ctx context.Context, turn time.Duration) (more bool, err error) {
	if x.before == nil || x.clearings != x.shard.clearings.Load() {
		if err := x.begin(); err != nil || x.before == nil {
			return false, err
		}
	}
	for until := time.Now().Add(turn); ; {
		pairs, err := x.nextRecords()
		if err != nil {
			return false, err
		} else if len(pairs) == 0 {
			return false, x.finish()
		}
		for _, pair := range pairs {
			if err := x.try(ctx, pair[0], pair[1]); err != nil {
				return false, err
			}
			x.before = pair[0]
			if x.shard.searching.pass.Store(new(x.tracePass)); !time.Now().Before(until) {
				return true, nil
			}
		}
	}
}

// UnderWay reports whether the last Run has left posts untried.
func (x *TraceSearch) UnderWay() bool { return x.before != nil }

func (x *TraceSearch) begin() error {
	s := x.shard
	x.before, x.clearings = nil, s.clearings.Load()
	searched, err := s.cursor(searchedCursor)
	x.through = searched
	old, readErr := s.oldTracesAfter(&x.through)
	err = cmp.Or(err, readErr)
	switch {
	case err != nil || x.through == searched:
		return err
	case len(old) == 0:
		return x.finish()
	}
	x.traces, x.lastEpoch = apply.NewOldTraces(old), apply.LastEpochOf(old)
	_, x.before = s.bounds(kindRecord)
	for slot := range s.revisions.counts {
		// Cached pages must be read again, and so be withheld.
		s.revisions.counts[slot].Add(1)
	}
	return nil
}

// oldTracesAfter returns those that call for a search, and moves a place to the end of the set.
func (s *Shard) oldTracesAfter(place *Place) (old []apply.Tombstone, err error) {
	err = Deletions{s}.eachAfter(place, func(t apply.Tombstone) {
		// A copy that has the retry's history cannot have the post that this history had lost.
		if t.LacksClue() && t.Stamp() >= s.Cutoff().All && t.Stamp() > s.EndOf(t.Message.ID().Epoch()) {
			old = append(old, t)
		}
	})
	return old, err
}

func (x *TraceSearch) nextRecords() (pairs [][2][]byte, _ error) {
	store := x.shard.store
	lower, _ := x.shard.bounds(kindRecord)
	rows, err := store.iterate(store.db, lower, &pebble.IterOptions{LowerBound: lower, UpperBound: x.before})
	if err != nil {
		return nil, store.events.check(err)
	}
	for more := rows.Last(); more && err == nil && len(pairs) < searchStepPosts; more = rows.Prev() {
		pairs, err = append(pairs, [2][]byte{slices.Clone(rows.Key()), slices.Clone(rows.Value())}), store.checkUncut(rows.Key(), rows.Value())
	}
	return pairs, store.events.check(cmp.Or(rows.Close(), err))
}

func (x *TraceSearch) try(ctx context.Context, key, value []byte) error {
	_, channel, _, keyErr := parseRecordKey(key)
	post, _, err := decodeRecord(value)
	if err = cmp.Or(keyErr, err); err != nil || !hasText(post) || post.Lost() {
		return err
	}
	if deleted, err := x.traces.CoverRetryOf(post, ctx.Err); !deleted {
		return err
	}
	x.shard.searching.found.Store(post.ID(), true)
	return Deletions{x.shard}.Add(apply.NewTombstone(channel, post, nil))
}

func (x *TraceSearch) finish() error {
	s := x.shard
	x.before, x.traces = nil, apply.OldTraces{}
	defer s.searching.pass.Store(nil)
	return s.repair(func(batch *pebble.Batch) error {
		if x.clearings != s.clearings.Load() {
			return nil
		}
		return batch.Set(s.setKey(kindCursor, searchedCursor), x.through[:], nil)
	})
}
