package store

import (
	"context"
	"errors"
	"strings"

	"github.com/cockroachdb/pebble/v2"

	"github.com/shardline/shardline/internal/home/apply"
	"github.com/shardline/shardline/internal/proto/chain"
	"github.com/shardline/shardline/internal/proto/expiry"
	"github.com/shardline/shardline/internal/proto/wire"
)

// The channels of one scope lie scattered among all others' in each period. So their own cutoffs are carried out channel by
// channel, and each one's stretches say where to look. See journal/retention-by-prefix.md.

// eachChannelIn visits a scope's channels after a name, until visit returns false.
func (v *View) eachChannelIn(scope expiry.Scope, after string, visit func(name string, c channel) (bool, error)) error {
	s := v.shard
	lower, upper := s.channelKey(scope.Name), append(s.channelKey(scope.Name), 0)
	if scope.Prefix {
		upper = pastNames(lower)
	}
	if after != "" {
		lower = append(s.channelKey(after), 0)
	}
	return s.store.scan(v.moment, lower, upper, func(key, value []byte) (bool, error) {
		c, err := decodeChannel(value)
		if err != nil {
			return false, err
		}
		return visit(string(key[prefixBytes:]), c)
	})
}

// sweepOwn is Sweep, to its end, for the channels that have cutoffs of their own.
func (e expiration) sweepOwn(ctx context.Context, own expiry.Own) error {
	for scope, cutoff := range own.Each() {
		for after, more := "", true; more; {
			v, err := e.shard.View()
			if err != nil {
				return err
			}
			// A force can have taken the cutoff back.
			found := ownSweep{View: v, cutoff: min(cutoff, apply.CutoffOf(v.Progress).Over(scope))}
			if after, more, err = found.find(scope, after); err == nil {
				err = e.shard.deleteExpired(v, found.expired, found.cutoff, !more)
			}
			if v.Close(); err != nil || ctx.Err() != nil {
				return errors.Join(e.shard.store.events.check(err), ctx.Err())
			}
			if v.Epoch != e.epoch || v.Progress.Import.GetClosed() {
				return errCopyChanged
			}
		}
	}
	return nil
}

// ownSweep collects about sweepSteps records.
type ownSweep struct {
	*View
	cutoff  chain.Stamp
	expired []expiredRecord
}

// find returns the last channel that will have none left.
func (o *ownSweep) find(scope expiry.Scope, after string) (finished string, more bool, err error) {
	lower, upper := o.shard.bounds(kindStretch)
	stretches, err := o.moment.NewIter(&pebble.IterOptions{LowerBound: lower, UpperBound: upper})
	if err != nil {
		return "", false, err
	}
	defer stretches.Close()
	finished, looked := after, 0
	err = o.eachChannelIn(scope, after, func(name string, _ channel) (_ bool, err error) {
		index := stretchIndex{iterator: stretches}
		key := o.shard.stretchKey(name, 0)
		own := string(key[:len(key)-periodBytes])
		for found := index.moved(stretches.SeekGE(key)); err == nil && found; found = index.moved(stretches.Next()) {
			if !strings.HasPrefix(string(stretches.Key()), own) || index.at.period > periodOf(o.cutoff) || len(o.expired) >= sweepSteps {
				break
			}
			err = o.findIn(name, index.at.period)
		}
		if looked++; len(o.expired) < sweepSteps {
			finished = name
		}
		more = len(o.expired) >= sweepSteps || looked >= expirySteps
		return !more, errors.Join(err, index.err)
	})
	return finished, more, err
}

func (o *ownSweep) findIn(name string, p period) error {
	s, first := o.shard, len(o.expired)
	return s.store.scan(o.moment, s.recordKey(p, name, 0), s.recordKey(p, name, pastLastSeq), func(_, value []byte) (bool, error) {
		if n := len(o.expired); n > first {
			o.expired[n-1].last = false
		}
		record, mark, err := decodeRecord(value)
		if err != nil || mark.ID.Stamp() >= o.cutoff || len(o.expired) >= sweepSteps {
			return false, err
		}
		o.expired = append(o.expired, expiredRecord{name, mark, s.nameKey(apply.NameOfRecord(name, record)), len(value), true})
		return true, nil
	})
}

// CountExpiring returns how many of a scope's kept messages lie before a stamp. It stops short if ctx ends.
func (v *View) CountExpiring(ctx context.Context, scope expiry.Scope, before chain.Stamp) (messages uint64, err error) {
	lower, upper := v.shard.bounds(kindRecord)
	iterator, err := v.moment.NewIter(&pebble.IterOptions{LowerBound: lower, UpperBound: upper})
	if err != nil {
		return 0, err
	}
	defer iterator.Close()
	cutoff := apply.CutoffOf(v.Progress)
	err = v.eachChannelIn(scope, "", func(name string, c channel) (bool, error) {
		f := &finder{channel: c, name: name, view: v, iterator: iterator}
		if gone := cutoff.In(name); gone < before {
			messages += f.lastBefore(before).Seq() - f.lastBefore(gone).Seq()
		}
		return ctx.Err() == nil, f.err
	})
	return messages, errors.Join(err, ctx.Err())
}

// removeOwnExpired is removeExpired for those channels. How far it has come is not stored, so it begins again at each start.
func (s *Shard) removeOwnExpired(ctx context.Context, root indexRoot, cutoff expiry.Cutoff) error {
	if s.indexing.expiredIn != root.Generation {
		s.indexing.expiredIn, s.indexing.expired = root.Generation, expiry.Cutoff{}
	}
	for scope, stamp := range cutoff.Own.Each() {
		from := max(s.indexing.expired.Over(scope), cutoff.All, 1)
		if from >= stamp {
			continue
		}
		inScope := func(e entry) bool { return scope.Has(wire.ChannelOf(e.log)) }
		if err := s.removeEntries(ctx, s.stampKey(rowEntry, from), s.stampKey(rowEntry, stamp), inScope); err != nil {
			return err
		}
	}
	s.indexing.expired = cutoff
	return nil
}

// ownCursor returns the cutoffs that are stored under a name.
func (s *Shard) ownCursor(name []byte) (expiry.Cutoff, error) {
	value, err := s.store.get(s.store.db, s.setKey(kindCursor, name))
	return expiry.Of(0, value), err
}

// eraseOwnExpired is eraseExpired for those channels.
func (s *Shard) eraseOwnExpired(step stepper, cutoff expiry.Cutoff) error {
	begun, err := s.ownCursor(ownBegunCursor)
	done, doneErr := s.ownCursor(ownDoneCursor)
	err, own := errors.Join(err, doneErr), expiry.Cutoff{Own: cutoff.Own}
	for scope, stamp := range cutoff.Own.Each() {
		from := max(done.Over(scope), cutoff.All)
		for next := s.periodKey(periodOf(from), 0); err == nil && from < stamp && next != nil; {
			err = step(func(batch *pebble.Batch) (err error) {
				if next, err = s.eraseBefore(batch, next, stamp, scope.Has); next == nil && err == nil {
					done = done.Or(expiry.Cutoff{Own: expiry.Own("").With(scope, stamp)})
					_ = batch.Set(s.setKey(kindCursor, ownDoneCursor), done.Bytes(), nil)
				}
				return errors.Join(err, batch.Set(s.setKey(kindCursor, ownBegunCursor), begun.Or(own).Bytes(), nil))
			})
		}
	}
	return err
}
