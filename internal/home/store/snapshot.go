package store

import (
	"cmp"
	"encoding/binary"
	"errors"
	"maps"
	"slices"

	"github.com/cockroachdb/pebble/v2"

	"github.com/shardline/shardline/internal/home/replica/savepb"
	"github.com/shardline/shardline/internal/proto/chain"
)

// A snapshot is the records that another seat lacks. Applied state is committed, so one seat's
// channel is a prefix of another's, and its tip says all that it has. The records are staged
// past the heads, where nothing reads them, and one batch then moves the heads. What has been
// staged holds for the rest of the epoch, so a transfer from any leader goes on from there.

var errEpochChanged = errors.New("the shard's epoch has changed")

// Refill sends another seat what it lacks.
type Refill struct {
	shard *Shard
	send  func(channel string, run chain.Run) error
	// theirs is what the other seat had at the start or the last Finish, and tips how far it has come in the channels looked at since.
	theirs     map[string]channel
	tips       map[string]uint64
	toOutsider bool
}

// Refill begins one for a seat with the given marks.
func (s *Shard) Refill(theirs []*savepb.Mark, send func(channel string, run chain.Run) error) (r *Refill, err error) {
	r = &Refill{shard: s, send: send, tips: map[string]uint64{}}
	r.theirs, err = parseMarks(theirs)
	return r, err
}

// resume returns how far the other seat has a channel. What it has staged counts only if no record
// that is kept here is missing before it.
func (r *Refill) resume(name string, c channel) uint64 {
	if _, known := r.tips[name]; !known {
		other := r.theirs[name]
		if r.tips[name] = other.head.ID.Seq(); other.stagedAfter <= max(r.tips[name], c.gone.ID.Seq()) {
			r.tips[name] = other.tip().ID.Seq()
		}
	}
	return r.tips[name]
}

// leg is one stretch to send.
type leg struct {
	name           string
	period         period
	first, through uint64
}

// plan lists the stretches in the order of their keys, so that both disks work from one end to the other.
func (r *Refill) plan(from moment) (legs []leg, err error) {
	err = r.shard.eachChannel(from, func(name string, c channel) error {
		head, next := c.head.ID.Seq(), max(r.resume(name, c), c.gone.ID.Seq())+1
		if next > head {
			return nil
		}
		stretches, err := r.shard.stretchesFrom(from, name, next)
		for _, st := range slices.Backward(stretches) {
			if st.first <= head {
				legs, head = append(legs, leg{name, st.period, st.first, head}), st.first-1
			}
		}
		return err
	})
	slices.SortFunc(legs, compareLegs)
	return legs, err
}

// compareLegs gives the order of their keys.
func compareLegs(a, b leg) int {
	return cmp.Or(cmp.Compare(a.period, b.period), len(a.name)-len(b.name), cmp.Compare(a.name, b.name))
}

// next reads the next page of a leg, which is empty at its end.
func (r *Refill) next(from moment, l leg) (chain.Run, error) {
	c, err := r.shard.channel(from, l.name)
	after := max(r.tips[l.name], c.gone.ID.Seq())
	if err != nil || after >= l.through {
		return chain.Run{}, err
	}
	return r.shard.page(from, l.name, after, l.through)
}

func (r *Refill) follow(legs []leg, next func(leg) (chain.Run, error)) error {
	for _, l := range legs {
		for r.tips[l.name] < l.through {
			run, err := next(l)
			if err == nil && run.Len() == 0 {
				break
			}
			if err == nil {
				err = r.send(l.name, run)
			}
			if err != nil {
				return err
			}
			r.tips[l.name] = run.Through()
		}
	}
	return nil
}

// Approach sends what the seat lacks now. It can take hours, so it holds nothing still for longer than a page.
func (r *Refill) Approach() error {
	now, err := r.shard.freeze()
	if err != nil {
		return err
	}
	legs, err := r.plan(now)
	if now.close(); err != nil {
		return err
	}
	return r.follow(legs, func(l leg) (chain.Run, error) {
		now, err := r.shard.freeze()
		if err != nil {
			return chain.Run{}, err
		}
		defer now.close()
		return r.next(now, l)
	})
}

// Finish sends the rest of a View, and returns the marks that then change, and those for the postponements and gaps.
// A later call goes on from those marks.
func (r *Refill) Finish(v *View) (changed []*savepb.Mark, err error) {
	legs, err := r.plan(v.moment)
	if err == nil {
		err = r.follow(legs, func(l leg) (chain.Run, error) { return r.next(v.moment, l) })
	}
	if err != nil {
		return nil, err
	}
	ahead := maps.Clone(r.theirs)
	err = r.shard.eachChannel(v.moment, func(name string, c channel) error {
		if theirs := r.theirs[name]; c.head.ID.Seq() > theirs.head.ID.Seq() || c.head == theirs.head && c.tally != theirs.tally {
			r.theirs[name] = channel{head: c.head, gone: c.gone, epochEnds: c.epochEnds, tally: c.tally}
			changed = append(changed, r.theirs[name].mark(name))
		} else if c.head != theirs.head {
			return nil
		}
		delete(ahead, name)
		return nil
	})
	for name, other := range ahead {
		// The other seat would skip whatever this one has put under numbers that it has already.
		if seq := other.head.ID.Seq(); err == nil && seq > 0 {
			err = r.dispute(name, seq)
		}
	}
	gaps, gapsErr := r.shard.readGaps(v.moment)
	postponed, postponedErr := r.shard.readPostponements(v.moment)
	for some := range slices.Chunk(postponed, postponementsPerMark) {
		changed = append(changed, &savepb.Mark{Channel: gapsMark, Gone: some.encode()})
	}
	return append(changed, &savepb.Mark{Channel: gapsMark, Head: encodeGaps(gaps)}), errors.Join(err, gapsErr, postponedErr)
}

// Stage stores records of a snapshot. They count once a Rebuild has installed its manifest.
func (s *Shard) Stage(epoch uint32, name string, run chain.Run) error {
	s.changing.Lock()
	defer s.changing.Unlock()
	if epoch != s.epoch || s.chosen {
		return errEpochChanged
	}
	c, err := s.channel(s.store.db, name)
	if err != nil {
		return err
	}
	if err := s.checkRun(name, c.head, run); err != nil || run.Len() == 0 || run.Through() <= c.head.ID.Seq() {
		return err
	}
	batch := s.store.db.NewBatch()
	defer batch.Close()
	if differs := s.checkRun(name, c.staged, run); differs != nil {
		// Two senders disagree. The next snapshot begins at the head.
		if err := s.dropPastHead(batch, name, &c); err != nil {
			return err
		}
		return errors.Join(differs, s.commitState(batch, pebble.NoSync))
	}
	run = run.Since(c.head.ID.Seq())
	current := periodOf(run.Record(run.After() + 1).ID().Stamp())
	first, err := s.store.get(s.store.db, s.stretchKey(name, current))
	if err != nil {
		return err
	}
	if len(first) != 8 || binary.BigEndian.Uint64(first) > run.After()+1 {
		current = everyPeriod
	}
	if err := s.putRun(batch, name, current, run); err != nil {
		return err
	}
	if run.After() != c.staged.ID.Seq() {
		c.stagedAfter = run.After()
	}
	c.staged = lastOf(run)
	s.putChannel(batch, name, c)
	return s.commitState(batch, pebble.NoSync)
}

// CheckStaged checks, before a snapshot is installed, that what is stored leads to each of its heads.
func (s *Shard) CheckStaged(marks []*savepb.Mark) error {
	s.changing.Lock()
	defer s.changing.Unlock()
	for _, mark := range marks {
		if mark.Channel == gapsMark {
			continue
		}
		c, err := s.channel(s.store.db, mark.Channel)
		theirs, markErr := parseMark(mark)
		if err := errors.Join(err, markErr); err != nil {
			return err
		}
		head := theirs.head
		if head == c.head || head == theirs.gone || head.ID.Seq() < c.head.ID.Seq() {
			continue
		}
		hash := c.staged.Hash
		if head.ID.Seq() < c.staged.ID.Seq() {
			if _, hash, err = s.record(mark.Channel, head.ID); err != nil {
				return err
			}
		}
		if hash != head.Hash || c.stagedAfter != pastLastSeq && c.stagedAfter > max(c.head.ID.Seq(), theirs.gone.ID.Seq()) {
			return s.dispute(mark.Channel, head.ID.Seq())
		}
	}
	return nil
}

// redoStagedDeletions carries out again those that a head is about to pass.
func (s *Shard) redoStagedDeletions(batch *pebble.Batch, name string, after, through uint64) error {
	return s.scanRecords(s.store.db, name, after+1, through, func(value []byte) (bool, error) {
		record, _, err := decodeRecord(value)
		if err == nil && !record.Deletes().IsZero() {
			err = s.eraseStored(batch, name, record.Deletes())
		}
		return true, err
	})
}

func (s *Shard) putMarks(batch *pebble.Batch, marks []*savepb.Mark) error {
	var encodedPostponements []byte
	for _, mark := range marks {
		if mark.Channel == gapsMark && len(mark.Gone) > 0 {
			encodedPostponements = append(encodedPostponements, mark.Gone...)
			continue
		} else if mark.Channel == gapsMark {
			gaps, err := decodeGaps(mark.Head)
			if err != nil {
				return err
			}
			postponed, err := decodePostponements(encodedPostponements)
			if err != nil {
				return err
			}
			s.putGaps(batch, gaps)
			s.putPostponements(batch, postponed)
			continue
		}
		c, err := s.channel(s.store.db, mark.Channel)
		theirs, markErr := parseMark(mark)
		if err := errors.Join(err, markErr); err != nil {
			return err
		}
		if c.takeGone(theirs); c.stagedAfter == pastLastSeq {
			if err := s.redoStagedDeletions(batch, mark.Channel, max(c.head.ID.Seq(), c.gone.ID.Seq()), theirs.head.ID.Seq()); err != nil {
				return err
			}
		}
		if theirs.head.ID.Seq() > c.head.ID.Seq() || theirs.head == c.head {
			c.moveHead(theirs.head, theirs.tally)
		}
		s.putChannel(batch, mark.Channel, c)
	}
	return nil
}
