package store

import (
	"cmp"
	"errors"
	"slices"

	"github.com/cockroachdb/pebble/v2"

	"github.com/shardline/shardline/internal/base/pipeline"
	"github.com/shardline/shardline/internal/home/apply"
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
	// other is what the other seat had at the start or the last Finish, and tips how far it has come in the channels sent since.
	other      Differences
	tips       map[string]uint64
	toOutsider bool
	// Working, unless it is nil, is called now and then while many channels are looked through and nothing is sent.
	Working func()
}

// BeginRefill reads the other seat's marks.
func (s *Shard) BeginRefill(theirs MarkSource, send func(channel string, run chain.Run) error) (r *Refill, err error) {
	r = &Refill{shard: s, send: send, tips: map[string]uint64{}}
	r.other, err = s.Differences(theirs)
	return r, err
}

// eachChannel visits this seat's channels, each with the other seat's state of it.
func (r *Refill) eachChannel(from moment, visit func(name string, here, there channel) error) error {
	const channelsPerSign = 1 << 17
	v, seen := &View{shard: r.shard, moment: from}, 0
	return r.shard.eachChannel(from, func(name string, here channel) error {
		if seen++; seen%channelsPerSign == 0 && r.Working != nil {
			r.Working()
		}
		there, err := r.other.of(v, name, here)
		if err != nil {
			return err
		}
		return visit(name, here, there)
	})
}

// resume returns how far the other seat has a channel. What it has staged counts only if no record
// that is kept here is missing before it.
func (r *Refill) resume(name string, here, there channel) uint64 {
	if tip, sent := r.tips[name]; sent {
		return tip
	} else if there.stagedAfter <= max(there.head.ID.Seq(), here.gone.ID.Seq()) {
		return there.tip().ID.Seq()
	}
	return there.head.ID.Seq()
}

// follow sends what the seat lacks as of the first step.
func (r *Refill) follow(c *course, step func(work func() error) error) error {
	err := step(func() error {
		return r.eachChannel(c.from, func(name string, here, there channel) error { return c.add(name, here, r.resume(name, here, there)) })
	})
	var sending pipeline.Stage
	for err == nil && !c.done() {
		var runs []apply.ChannelRun
		err = step(func() (err error) {
			runs, err = c.read()
			return err
		})
		err = cmp.Or(sending.Next(func() error { return r.sendAll(runs) }), err)
	}
	return cmp.Or(sending.Wait(), err)
}

func (r *Refill) sendAll(runs []apply.ChannelRun) error {
	for _, next := range runs {
		if err := r.send(next.Channel, next.Run); err != nil {
			return err
		}
		r.tips[next.Channel] = next.Run.Through()
	}
	return nil
}

// Approach sends what the seat lacks now. It can take hours, so it holds nothing still for longer than a page.
func (r *Refill) Approach() error {
	c := &course{shard: r.shard}
	return r.follow(c, c.stepNow)
}

// Finish sends the rest of a View, and returns the marks that then change, and those for the postponements and gaps.
// A later call goes on from those marks.
func (r *Refill) Finish(v *View) (changed []*savepb.Mark, err error) {
	rest := &course{shard: r.shard}
	if err := r.follow(rest, func(work func() error) error { return rest.step(v.moment, work) }); err != nil {
		return nil, err
	}
	ahead := map[string]uint64{}
	for name, theirs := range r.other.theirs {
		if seq := theirs.head.ID.Seq(); seq > 0 {
			ahead[name] = seq
		}
	}
	err = r.eachChannel(v.moment, func(name string, c, theirs channel) error {
		if c.head.ID.Seq() > theirs.head.ID.Seq() || c.head == theirs.head && c.tally != theirs.tally {
			theirs = channel{head: c.head, gone: c.gone, epochEnds: c.epochEnds, tally: c.tally}
			r.other.theirs[name], changed = theirs, append(changed, theirs.mark(name))
		}
		if c.head == theirs.head {
			delete(ahead, name)
		}
		return nil
	})
	for name, seq := range ahead {
		// The other seat would skip whatever this one has put under numbers that it has already.
		if err == nil {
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
