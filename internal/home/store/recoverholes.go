package store

import (
	"bytes"
	"cmp"
	"context"
	"slices"

	"github.com/cockroachdb/pebble/v2"

	"github.com/shardline/shardline/internal/home/store/rawfile"
	"github.com/shardline/shardline/internal/proto/chain"
	"github.com/shardline/shardline/internal/proto/wire"
)

// A recovery begins from one folder, and looks for what that lacks in all the others, in the logs and at the other seats.
// Even its own folder can have more: the writes of a table that a mending took in have their number only in the manifest,
// so an older deletion of their range seems to hide them.

// sources are where a recovery looks.
type sources struct {
	paths   []string
	lenders []Fetch
	// kin are the folders and lenders that show no sign of another history than lineage.
	kin     []Fetch
	lineage lineage
}

// recoverHoles takes into a reconciled shard what some sources have of its holes, and reconciles it again.
func (s *Shard) recoverHoles(ctx context.Context, r *reconciliation, found *remains, from sources) (*reconciliation, error) {
	if len(r.holes) == 0 {
		return r, nil
	}
	offered, err := s.offersOf(ctx, from, r.holes)
	for i := 0; err == nil && i < len(r.holes); i++ {
		err = s.repair(func(batch *pebble.Batch) error { return s.fillEnd(batch, &r.holes[i], offered) })
	}
	if err == nil {
		r, err = s.reconcile(ctx, r.blanked)
	}
	if err != nil || len(r.holes) == 0 {
		return r, err
	}
	seqs := seqsOf(r.holes)
	during, timeErr := s.timeOf(r.holes)
	keys, err := s.recoverSendKeys(ctx, found, from, func(id chain.ID) bool {
		return seqs[id.Seq()] && during.first < id.Stamp() && id.Stamp() <= during.last
	})
	g := s.newGleaning(r.holes, keys.idsOf)
	if err = cmp.Or(timeErr, err, g.borrowLogs(append([]Fetch{s.lenderOf(ctx, from.paths)}, from.lenders...))); err != nil {
		return nil, err
	}
	gleaned, err := g.finish(r.holes, offered)
	if err = cmp.Or(err, s.putUnhashed(gleaned)); err != nil {
		return nil, err
	}
	return s.reconcile(ctx, r.blanked)
}

// putUnhashed leaves it to reconcile to find that the channels must be hashed again.
func (s *Shard) putUnhashed(gleaned Gleaned) error {
	return s.repair(func(batch *pebble.Batch) error {
		for at, record := range gleaned {
			put(batch, s.keyOf(at.channel, record.ID()), make([]byte, hashBytes), record)
		}
		return nil
	})
}

// timeOf returns the stamps between which the messages of some holes lay. A hole's own period is only a guess in a recovery.
func (s *Shard) timeOf(holes []Hole) (all stampRange, _ error) {
	for i, h := range holes {
		last, lastErr := s.markAt(h.name, h.first-1)
		_, next, err := s.following(h)
		if err = cmp.Or(lastErr, err); err != nil {
			return all, err
		} else if i == 0 {
			all.first = last.ID.Stamp()
		}
		all.include(last.ID.Stamp(), next.ID.Stamp())
	}
	return all, nil
}

func (s *Shard) spansDuring(during stampRange) (posts, writes Rot) {
	first, end := periodOf(during.first), periodOf(during.last)+1
	return Rot{s.number, s.periodKey(first, 0), s.periodKey(end, 0)},
		Rot{s.number, s.periodKey(first|statePeriods, 0), s.periodKey(end|statePeriods, 0)}
}

// offersOf asks each lender once, since it may have to read its folders through for every request.
func (s *Shard) offersOf(ctx context.Context, from sources, holes []Hole) (*offers, error) {
	offered := s.newOffers(holes...)
	during, err := s.timeOf(holes)
	inStateLog := func(h Hole) bool { return wire.IsStateLog(h.name) }
	for i := 0; err == nil && i < len(from.lenders); i++ {
		posts, writes := s.spansDuring(during)
		if err = offered.borrow(from.lenders[i], posts); err == nil && slices.ContainsFunc(holes, inStateLog) {
			err = offered.borrow(from.lenders[i], writes)
		}
	}
	return offered, cmp.Or(err, s.store.readAsides(ctx, from.paths, func(w rawfile.Write) error {
		if w.Op == rawfile.Set {
			offered.add(w.Key, w.Value)
		}
		return nil
	}))
}

// recoverSendKeys takes from other sources the keys that the remains lack.
func (s *Shard) recoverSendKeys(ctx context.Context, found *remains, from sources, wanted func(chain.ID) bool) (sendKeys, error) {
	own, ownErr := s.sendKeysIn(ctx, found, wanted)
	keys, err := s.borrowSendKeys(from.kin, func(id chain.ID) bool { return wanted(id) && from.lineage.has("", id) })
	for key, ids := range own {
		if ids = from.lineage.withoutCutOff(ids); len(ids) > 0 {
			keys[key] = ids
		}
	}
	return keys, cmp.Or(ownErr, err)
}

// sendKeysIn returns those of the remains that have a wanted ID.
func (s *Shard) sendKeysIn(ctx context.Context, found *remains, wanted func(chain.ID) bool) (sendKeys, error) {
	lower, upper := s.bounds(kindName)
	var writes []rawfile.Write
	err := s.store.readAsides(ctx, found.paths, func(w rawfile.Write) error {
		if w.Op == rawfile.DeleteRange && bytes.Compare(w.Key, upper) < 0 && bytes.Compare(lower, w.Value) < 0 {
			found.deleted[kindName] = append(found.deleted[kindName], kept(w))
		} else if bytes.HasPrefix(w.Key, lower) && hasID(w.Value, wanted) {
			writes = append(writes, kept(w))
		}
		return nil
	})
	ids := sendKeys{}
	for _, w := range slices.DeleteFunc(writes, found.hides) {
		ids[string(w.Key)] = append(ids[string(w.Key)], w.Value...)
	}
	return ids, err
}
