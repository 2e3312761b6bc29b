package store

import (
	"cmp"
	"context"
	"errors"
	"slices"
	"time"

	"github.com/cockroachdb/pebble/v2"

	"github.com/shardline/shardline/internal/home/apply"
	"github.com/shardline/shardline/internal/home/replica/savepb"
	"github.com/shardline/shardline/internal/proto/chain"
	"github.com/shardline/shardline/internal/proto/wire"
)

// A sweep pays for each message, which suits the few that expire in half a minute. A backlog goes by whole periods instead:
// each channel gives its part up, the tables are dropped unread, and the send keys, which hold no text, follow at leisure.

// expirySteps bounds the keys that are deleted while Apply waits.
const expirySteps = 4096

// staleKeysCursor is the hash from which send keys may name only messages of periods that have been dropped.
var staleKeysCursor = []byte("stale")

var errCopyChanged = errors.New("the shard's copy has been replaced")

// expiration carries one cutoff out in one copy of a shard.
type expiration struct {
	shard     *Shard
	cutoff    chain.Stamp
	epoch     uint32
	clearings uint64
	imported  *savepb.Import
}

func (s *Shard) beginExpiry() expiration {
	s.changing.Lock()
	defer s.changing.Unlock()
	return expiration{s, chain.Stamp(s.progress.Cutoff), s.epoch, s.clearings.Load(), s.Import()}
}

// checkCopy needs changing.
func (e expiration) checkCopy() error {
	if e.shard.epoch != e.epoch || e.shard.clearings.Load() != e.clearings || e.shard.Import() != e.imported {
		return errCopyChanged
	}
	return nil
}

// Expire deletes the messages from before the logged cutoff. A purge then takes the rest of their text off the disk.
// It spends about keysTurn on a backlog's send keys, and is not done while some are left for the next call.
func (s *Shard) Expire(ctx context.Context, keysTurn time.Duration) (done bool, err error) {
	e := s.beginExpiry()
	if e.imported.GetClosed() {
		// Its periods are still growing.
		return false, nil
	}
	if err = e.dropBacklog(ctx); errors.Is(err, ErrRotten) {
		err = nil // The sweep still gets as far as the damaged table.
	}
	for next, more := "", true; err == nil && more && e.cutoff > 0; more = next != "" {
		next, err = s.Sweep(next)
		err = cmp.Or(err, ctx.Err())
	}
	if err == nil {
		err = e.sweepOwn(ctx, s.Cutoff().Own)
	}
	for began, more := time.Now(), true; err == nil && more; more = !done && ctx.Err() == nil && time.Since(began) < keysTurn {
		done, err = e.forgetKeys()
	}
	if errors.Is(err, errCopyChanged) || errors.Is(err, context.Canceled) {
		return false, nil
	}
	return done && err == nil, err
}

// dropBacklog drops the periods before the cutoff's, if more than the last of them has records.
func (e expiration) dropBacklog(ctx context.Context) error {
	s, backlog := e.shard, false
	lower, _ := s.bounds(kindRecord)
	err := s.store.scan(s.store.db, lower, s.periodKey(max(periodOf(e.cutoff), 1)-1, 0), func(_, _ []byte) (bool, error) {
		backlog = true
		return false, nil
	})
	for after, more := "", backlog; err == nil && more; more = after != "" {
		after, err = e.giveUpPeriods(after)
		err = cmp.Or(err, ctx.Err())
	}
	if err != nil || !backlog {
		return err
	}
	return e.dropTables(ctx)
}

// giveUpPeriods has some of the channels after a name give up the periods before the cutoff's. It returns the last, or "" at the end.
func (e expiration) giveUpPeriods(after string) (last string, err error) {
	s, end := e.shard, periodOf(e.cutoff)
	v, err := s.View()
	if err != nil {
		return "", err
	}
	defer v.Close()
	var stretches [][]byte
	swept, seen := map[string]channel{}, 0
	err = s.eachChannelAfter(v.moment, after, func(name string, c channel) (bool, error) {
		if wire.IsStateLog(name) {
			return false, nil // These sort last.
		}
		left, err := v.sweptBefore(name, c, end.start())
		if err != nil {
			return false, err
		}
		if left.gone != c.gone {
			swept[name] = left
		}
		err = s.store.scan(v.moment, s.stretchKey(name, 0), s.stretchKey(name, end), func(key, _ []byte) (bool, error) {
			stretches = append(stretches, slices.Clone(key))
			return true, nil
		})
		if seen++; seen+len(stretches) >= expirySteps {
			last = name
		}
		return last == "", err
	})
	if err != nil {
		return "", err
	}
	return last, s.repair(func(batch *pebble.Batch) error {
		for _, key := range stretches {
			_ = batch.Delete(key, nil)
		}
		for name, left := range swept {
			c, err := s.channel(s.store.db, name)
			if err != nil {
				return err
			}
			c.takeGone(left)
			s.putChannel(batch, name, c)
		}
		_ = batch.Set(s.setKey(kindCursor, staleKeysCursor), make([]byte, nameHashBytes), nil)
		return e.checkCopy()
	})
}

// sweptBefore returns a channel as a sweep of its records before a stamp would leave it.
func (v *View) sweptBefore(name string, c channel, end chain.Stamp) (channel, error) {
	s := v.shard
	if c.head.ID.Seq() <= c.gone.ID.Seq() {
		return c, nil
	}
	lower, upper := s.bounds(kindRecord)
	iterator, err := v.moment.NewIter(&pebble.IterOptions{LowerBound: lower, UpperBound: upper})
	if err != nil {
		return c, err
	}
	defer iterator.Close()
	f := &finder{channel: c, name: name, view: v, iterator: iterator}
	last := f.lastBefore(end)
	forks := f.forkPointsBefore(last)
	if f.err != nil || last == c.gone.ID {
		return c, s.store.events.check(f.err)
	}
	run, err := s.page(v.moment, name, last.Seq(), last.Seq())
	if err == nil {
		c.takeGone(channel{gone: apply.Mark{ID: last, Hash: run.Hash()}, epochEnds: forks})
	}
	return c, err
}

// dropTables cuts out the periods that every channel has given up.
func (e expiration) dropTables(ctx context.Context) error {
	s := e.shard
	s.store.mending.Lock()
	defer s.store.mending.Unlock()
	lower, _ := s.bounds(kindRecord)
	span := Rot{s.number, lower, s.periodKey(periodOf(e.cutoff), 0)}
	if wider, err := s.store.widen(ctx, span); err != nil || !slices.Equal(wider.Upper, span.Upper) {
		return cmp.Or(err, ErrRotten)
	}
	// The channels' states must be durable before their records go.
	if err := s.store.db.Flush(); err != nil {
		return err
	}
	s.changing.Lock()
	defer s.changing.Unlock()
	if err := e.checkCopy(); err != nil {
		return err
	}
	return s.store.excise(ctx, span)
}

// excise takes a range out of the tables without reading it.
func (s *Store) excise(ctx context.Context, span Rot) error {
	s.events.excising.Store(&span)
	defer s.events.excising.Store(nil)
	return s.events.check(s.db.Excise(ctx, pebble.KeyRange{Start: span.Lower, End: span.Upper}))
}

// forgetKeys deletes some of the send keys that dropped periods have left, and reports whether those were the last.
func (e expiration) forgetKeys() (done bool, err error) {
	s := e.shard
	cursor := s.setKey(kindCursor, staleKeysCursor)
	from, err := s.store.get(s.store.db, cursor)
	if from == nil {
		return true, err
	}
	// Into the cache, before Apply has to wait.
	if _, _, err := e.staleKeys(from); err != nil {
		return false, err
	}
	err = s.repair(func(batch *pebble.Batch) error {
		stale, next, err := e.staleKeys(from)
		for _, key := range stale {
			_ = batch.Delete(key, nil)
		}
		if done = next == nil; done {
			_ = batch.Delete(cursor, nil)
		} else {
			_ = batch.Set(cursor, next, nil)
		}
		return cmp.Or(err, e.checkCopy())
	})
	return done, err
}

// staleKeys looks at some send keys from a hash on. It also returns the hash at which to go on, or nil.
func (e expiration) staleKeys(from []byte) (stale [][]byte, next []byte, err error) {
	s, steps := e.shard, 0
	lower, _ := s.bounds(kindName)
	upper := s.setKey(kindName, []byte(stateNamesPrefix))
	err = s.store.scan(s.store.db, append(lower, from...), upper, func(key, ids []byte) (bool, error) {
		if steps++; steps > expirySteps {
			next = slices.Clone(key[prefixBytes:])
		} else if allExpired(ids, e.cutoff) {
			stale = append(stale, slices.Clone(key))
		}
		return next == nil, nil
	})
	return stale, next, err
}
