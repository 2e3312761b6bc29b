package store

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"maps"
	"math"
	"slices"

	"github.com/shardline/shardline/internal/home/apply"
	"github.com/shardline/shardline/internal/proto/chain"
	"github.com/shardline/shardline/internal/proto/wire"
)

// What no copy has of a hole is given up. Each of its messages becomes a lost record with the same seq, and the channel's later
// hashes are computed again. So a lost record is as much a part of the chain as any other, and no relay can make one up.
// Only a force's survivor may do this, since every other seat then takes its copy afresh.

// Channel returns the name of the channel.
func (h Hole) Channel() string { return h.name }

// Seqs returns the first and the last that the hole lacks.
func (h Hole) Seqs() (first, last uint64) { return h.first, h.through }

// GiveUp fills holes with what has been gleaned and with lost records, in one step. It takes them in their order.
func (s *Shard) GiveUp(ctx context.Context, holes []Hole, gleaned Gleaned) error {
	// The rest of the log may delete some of these, and has yet to learn their send keys.
	if err := (Deletions{s}).AddLogged(math.MaxUint32); err != nil {
		return err
	}
	// Pebble takes in no table beside one that it cannot read.
	rots, err := s.Rots()
	for _, rot := range joined(rots) {
		err = cmp.Or(err, s.cut(ctx, rot))
	}
	if err != nil {
		return err
	}
	return rechaining{s, gleaned}.run(ctx, holes, map[string]uint64{})
}

// rechaining reads a shard as if it had what has been gleaned.
type rechaining struct {
	*Shard
	gleaned Gleaned
}

// run fills holes, and hashes each channel again from its first hole, or from its seq in from.
func (s rechaining) run(ctx context.Context, holes []Hole, from map[string]uint64) error {
	s.store.mending.Lock()
	defer s.store.mending.Unlock()
	s.changing.Lock()
	defer s.changing.Unlock()
	lost, err := s.nameLost(ctx, s.gleaned.Lacks(holes))
	if err != nil {
		return err
	}
	for _, h := range holes {
		from[h.name] = min(cmp.Or(from[h.name], h.first), h.first)
	}
	tables := &tableSet{store: s.store, dir: s.store.mendingPath()}
	defer tables.remove()
	hashes, err := s.writeChains(ctx, tables, from, lost)
	for _, name := range slices.Sorted(maps.Keys(hashes)) {
		c, readErr := s.channel(s.store.db, name)
		c.head.Hash = hashes[name]
		delete(s.grown, name)
		err = cmp.Or(err, readErr, tables.set(s.channelKey(name), c.encode()))
	}
	if err != nil {
		return err
	}
	return tables.ingest(ctx)
}

// writeChains returns the new hash of each head.
func (s rechaining) writeChains(ctx context.Context, tables *tableSet, from map[string]uint64, lost map[slot]chain.ID) (map[string]chain.Hash, error) {
	hashes := map[string]chain.Hash{}
	for name, seq := range from {
		before, err := s.markAt(name, seq-1)
		if err != nil {
			return nil, err
		}
		hashes[name] = before.Hash
	}
	lower, upper := s.bounds(kindRecord)
	legs, err := s.legsIn(Rot{Lower: lower, Upper: upper})
	for _, l := range legs {
		for seq := max(l.first, from[l.name]); from[l.name] > 0 && seq <= l.through; seq++ {
			record, err := s.recordOrLost(l, seq, lost)
			if err != nil {
				return nil, err
			}
			hash := record.Extend(hashes[l.name])
			hashes[l.name] = hash
			if err := cmp.Or(ctx.Err(), tables.set(s.recordKey(l.period, l.name, seq), slices.Concat(hash[:], record))); err != nil {
				return nil, err
			}
		}
	}
	return hashes, err
}

// slot is a record's place.
type slot struct {
	channel string
	seq     uint64
}

func (s rechaining) recordOrLost(l leg, seq uint64, lost map[slot]chain.ID) (chain.Record, error) {
	if id, isLost := lost[slot{l.name, seq}]; isLost {
		return chain.AppendRecord(nil, chain.Fields{Kind: wire.Kind_KIND_LOST, ID: id}), nil
	} else if record := s.gleaned[slot{l.name, seq}]; record != nil {
		return record, nil
	}
	value, err := s.store.get(s.store.db, s.recordKey(l.period, l.name, seq))
	if err != nil {
		return nil, err
	}
	record, _, err := decodeRecord(value)
	return record, err
}

func (s rechaining) idAt(name string, seq uint64) (chain.ID, error) {
	if record := s.gleaned[slot{name, seq}]; record != nil {
		return record.ID(), nil
	}
	mark, err := s.markAt(name, seq)
	return mark.ID, err
}

// markAt needs a seq from the last that is gone to the head.
func (s *Shard) markAt(name string, seq uint64) (apply.Mark, error) {
	c, err := s.channel(s.store.db, name)
	if err != nil || seq == c.gone.ID.Seq() {
		return c.gone, err
	} else if seq == c.head.ID.Seq() {
		return c.head, nil
	}
	_, mark, err := s.recordAt(name, seq)
	return mark, err
}

// A lost record needs an ID, and its own has gone with it. It gets the latest stamp that the message can have had, so a reader that
// goes on from any time before meets it. Tails need that stamp to be no other record's.

// vacancy is some seqs, and the stamps between which their messages lay.
type vacancy struct {
	leg
	after, before chain.Stamp
	epoch         uint32
}

// nameLost returns the ID for each place in some holes.
func (s rechaining) nameLost(ctx context.Context, holes []Hole) (map[slot]chain.ID, error) {
	lost := map[slot]chain.ID{}
	for _, h := range holes {
		for seq := h.first; seq <= h.through; seq++ {
			lost[slot{h.name, seq}] = chain.ID{}
		}
	}
	vacancies, err := s.vacanciesOf(holes, lost)
	if err != nil {
		return nil, err
	}
	taken, err := s.stampsNear(ctx, vacancies, lost)
	if err != nil {
		return nil, err
	}
	// The messages did fit, and in this order none takes a stamp that another cannot do without.
	slices.SortFunc(vacancies, func(a, b vacancy) int { return cmp.Compare(b.after, a.after) })
	for _, v := range vacancies {
		for seq, stamp := v.through, v.before-1; seq >= v.first; stamp-- {
			if stamp <= v.after {
				return nil, fmt.Errorf("channel %q has no time at which seq %d can have been saved", v.name, seq)
			} else if !taken[stamp] {
				lost[slot{v.name, seq}], taken[stamp] = chain.NewID(stamp, s.number, v.epoch, seq), true
				seq--
			}
		}
	}
	return lost, nil
}

// vacanciesOf leaves out the heads, whose IDs it puts in lost.
func (s rechaining) vacanciesOf(holes []Hole, lost map[slot]chain.ID) (all []vacancy, err error) {
	for _, h := range holes {
		if last := len(all) - 1; last >= 0 && all[last].leg == (leg{h.name, h.period, all[last].first, h.first - 1}) {
			h.first, all = all[last].first, all[:last]
		}
		head, err := s.Head(h.name)
		if h.through == head.ID.Seq() {
			lost[slot{h.name, h.through}] = head.ID
			h.through--
		}
		isLost := func(seq uint64) bool {
			id, has := lost[slot{h.name, seq}]
			return has && id.IsZero() && seq < head.ID.Seq()
		}
		earlier, later := h.first-1, h.through+1
		for isLost(earlier) {
			earlier--
		}
		for isLost(later) {
			later++
		}
		before, beforeErr := s.idAt(h.name, earlier)
		next, nextErr := s.idAt(h.name, later)
		if err := errors.Join(err, beforeErr, nextErr); err != nil {
			return nil, err
		}
		all = append(all, vacancy{h.leg, max(before.Stamp(), h.period.start()-1), min(next.Stamp(), (h.period + 1).start()), next.Epoch()})
	}
	return all, nil
}

// stampsNear returns those that records have, of the last 16 ms and more of each vacancy.
func (s rechaining) stampsNear(ctx context.Context, vacancies []vacancy, lost map[slot]chain.ID) (map[chain.Stamp]bool, error) {
	const nearBits = 20
	near, periods, taken := map[chain.Stamp]bool{}, map[period]bool{}, map[chain.Stamp]bool{}
	for _, v := range vacancies {
		periods[v.period], periods[v.period|statePeriods] = true, true
		for back := range chain.Stamp(2 + len(lost)>>nearBits) {
			near[v.before>>nearBits-back] = true
		}
	}
	for p := range periods {
		legs, err := s.legsIn(Rot{Lower: s.periodKey(p, 0), Upper: s.periodKey(p+1, 0)})
		if err != nil {
			return nil, err
		}
		for _, l := range legs {
			for seq := l.first; seq <= l.through; seq++ {
				record, err := s.recordOrLost(l, seq, lost)
				if err = cmp.Or(err, ctx.Err()); err != nil {
					return nil, err
				} else if stamp := record.ID().Stamp(); near[stamp>>nearBits] {
					taken[stamp] = true
				}
			}
		}
	}
	return taken, nil
}
