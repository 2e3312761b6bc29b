package store

import (
	"cmp"
	"context"
	"errors"
	"slices"

	"github.com/cockroachdb/pebble/v2"

	"github.com/shardline/shardline/internal/home/apply"
	"github.com/shardline/shardline/internal/proto/chain"
	"github.com/shardline/shardline/internal/proto/wire"
)

// A sweep pays for each message, which suits the few that expire in half a minute. A backlog goes by whole periods instead:
// each channel gives its part up, the tables are dropped unread, and the send keys, which hold no text, follow at leisure.

// expirySteps bounds the keys that are deleted while Apply waits.
const expirySteps = 4096

// staleKeysCursor is the hash from which send keys may name only messages of periods that have been dropped.
var staleKeysCursor = []byte("stale")

// Expire deletes the messages from before the logged cutoff. A purge then takes the rest of their text off the disk.
func (s *Shard) Expire(ctx context.Context) error {
	s.expiring.Lock()
	defer s.expiring.Unlock()
	next, err := "", s.dropBacklog(ctx)
	for more := true; err == nil && more; more = next != "" {
		next, err = s.Sweep(next)
		err = cmp.Or(err, ctx.Err())
	}
	if errors.Is(err, errEpochChanged) {
		return nil
	}
	return err
}

// dropBacklog drops the periods before the cutoff's, if more than the last of them has records.
func (s *Shard) dropBacklog(ctx context.Context) error {
	s.changing.Lock()
	epoch, end := s.epoch, periodOf(chain.Stamp(s.progress.Cutoff))
	s.changing.Unlock()
	lower, _ := s.bounds(kindRecord)
	backlog := false
	err := s.store.scan(s.store.db, lower, s.periodKey(max(end, 1)-1, 0), func(_, _ []byte) (bool, error) { backlog = true; return false, nil })
	if !backlog {
		return err
	}
	for next, _ := s.bounds(kindChannel); err == nil && next != nil; err = cmp.Or(err, ctx.Err()) {
		next, err = s.giveUpBefore(epoch, end, next)
	}
	if err != nil {
		return err
	}
	return s.dropTables(ctx, epoch, Rot{s.number, lower, s.periodKey(end, 0)})
}

// giveUpBefore has some channels give up their records before a period. It returns the key at which to go on, or nil.
func (s *Shard) giveUpBefore(epoch uint32, end period, from []byte) (next []byte, err error) {
	now, err := s.freeze()
	if err != nil {
		return nil, err
	}
	defer now.close()
	var stretches [][]byte
	swept := map[string]channel{}
	_, upper := s.bounds(kindChannel)
	err = s.store.scan(now, from, upper, func(key, value []byte) (bool, error) {
		if len(stretches)+len(swept) >= expirySteps {
			next = slices.Clone(key)
			return false, nil
		}
		name := string(key[prefixBytes:])
		c, err := decodeChannel(value)
		if err != nil || wire.IsStateLog(name) {
			return true, err
		}
		left, err := s.withoutThrough(now, name, c, end.start()-1)
		if left.gone != c.gone {
			swept[name] = left
		}
		return true, cmp.Or(err, s.store.scan(now, s.stretchKey(name, 0), s.stretchKey(name, end), func(key, _ []byte) (bool, error) {
			stretches = append(stretches, slices.Clone(key))
			return true, nil
		}))
	})
	if err != nil {
		return nil, err
	}
	return next, s.repair(func(batch *pebble.Batch) error {
		if !s.sweepsIn(epoch) {
			return errEpochChanged
		}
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
		return batch.Set(s.setKey(kindCursor, staleKeysCursor), make([]byte, nameHashBytes), nil)
	})
}

// sweepsIn reports whether what was found to have expired in an epoch may still be deleted. It needs changing.
func (s *Shard) sweepsIn(epoch uint32) bool { return s.epoch == epoch && !s.Pinned() }

// searchIn lets work search one channel.
func (s *Shard) searchIn(now moment, name string, c channel, work func(*finder)) error {
	lower, upper := s.bounds(kindRecord)
	iterator, err := now.NewIter(&pebble.IterOptions{LowerBound: lower, UpperBound: upper})
	if err != nil {
		return err
	}
	defer iterator.Close()
	f := &finder{channel: c, name: name, view: &View{shard: s, moment: now}, iterator: iterator}
	work(f)
	return s.store.events.check(f.err)
}

// markThrough returns a channel's head as it was at a stamp, or its last removed message if that is later.
func (s *Shard) markThrough(now moment, name string, c channel, at chain.Stamp) (apply.Mark, error) {
	if c.head.ID.Stamp() <= at {
		return c.head, nil
	}
	var id chain.ID
	err := s.searchIn(now, name, c, func(f *finder) { id = f.lastBefore(at + 1) })
	if err != nil || id == c.gone.ID {
		return c.gone, err
	}
	run, err := s.page(now, name, id.Seq(), id.Seq())
	return apply.Mark{ID: id, Hash: run.Hash()}, err
}

// withoutThrough returns a channel as a sweep of its records up to a stamp would leave it.
func (s *Shard) withoutThrough(now moment, name string, c channel, at chain.Stamp) (channel, error) {
	last, err := s.markThrough(now, name, c, at)
	if err == nil && last.ID.Epoch() > c.gone.ID.Epoch() {
		err = s.searchIn(now, name, c, func(f *finder) {
			for id := c.gone.ID; f.err == nil && id.Epoch() < last.ID.Epoch(); {
				end := f.count(func(other chain.ID) bool { return other.Epoch() <= id.Epoch() })
				if end > 0 {
					c.noteEpochEnd(f.idAt(end))
				}
				id = f.idAt(end + 1)
			}
		})
	}
	c.gone = last
	return c, err
}

// dropTables cuts out a range that no channel counts any more. That writes no table, so the disk only gains room.
func (s *Shard) dropTables(ctx context.Context, epoch uint32, span Rot) error {
	s.store.mending.Lock()
	defer s.store.mending.Unlock()
	wider, err := s.store.widen(ctx, span)
	if err == nil && !slices.Equal(wider.Upper, span.Upper) {
		return ErrRotten
	}
	// The channels' states must be durable before their records go.
	if err = cmp.Or(err, s.store.events.unlessDead(s.store.db.Flush)); err != nil {
		return err
	}
	s.changing.Lock()
	defer s.changing.Unlock()
	if !s.sweepsIn(epoch) {
		return errEpochChanged
	}
	s.store.events.excising.Store(&span)
	defer s.store.events.excising.Store(nil)
	return s.store.events.check(s.store.db.Excise(ctx, pebble.KeyRange{Start: span.Lower, End: span.Upper}))
}

// ForgetKeys deletes some of the send keys that dropped periods have left, and reports whether there may be more.
// It takes a cutoff by which the shard has expired.
func (s *Shard) ForgetKeys(cutoff chain.Stamp) (more bool, err error) {
	cursor := s.setKey(kindCursor, staleKeysCursor)
	from, err := s.store.get(s.store.db, cursor)
	if from == nil || cutoff == 0 {
		return false, err
	}
	scan := func(stale func(key []byte)) (next []byte, err error) {
		steps := 0
		err = s.store.scan(s.store.db, s.setKey(kindName, from), s.setKey(kindName, []byte(stateNamesPrefix)), func(key, ids []byte) (bool, error) {
			if steps++; steps > expirySteps {
				next = slices.Clone(key[prefixBytes:])
			} else if !hasID(ids, func(id chain.ID) bool { return id.Stamp() >= cutoff }) {
				stale(key)
			}
			return next == nil, nil
		})
		return next, err
	}
	// Into the cache, before Apply has to wait.
	if _, err := scan(func([]byte) {}); err != nil {
		return false, err
	}
	err = s.repair(func(batch *pebble.Batch) error {
		if s.progress.Cutoff < uint64(cutoff) || s.Pinned() {
			return nil // A force has taken the cutoff back, or has stopped the sweep short of it.
		}
		next, err := scan(func(key []byte) { _ = batch.Delete(key, nil) })
		if more = next != nil; more {
			return errors.Join(err, batch.Set(cursor, next, nil))
		}
		return errors.Join(err, batch.Delete(cursor, nil))
	})
	return more, err
}
