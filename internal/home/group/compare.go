package group

import (
	"context"
	"errors"
	"fmt"
	"time"

	"github.com/shardline/shardline/internal/home/apply"
	"github.com/shardline/shardline/internal/home/replica"
	"github.com/shardline/shardline/internal/home/replica/savepb"
	"github.com/shardline/shardline/internal/home/store"
	"github.com/shardline/shardline/internal/proto/chain"
	"github.com/shardline/shardline/internal/proto/netmap"
)

// Each seat compares its heads with the other two's, and judges only itself. One that may be wrong is in doubt,
// also after a restart, until both agree with it. It sets its data aside only if both are sound and outdo it.

const (
	waitingToCompare = "both other seats to agree with its data"
	comparePoll      = 50 * time.Millisecond
	// compareRetry is long, since a seat may be down for hours and the other lists all its channels each time.
	compareRetry = time.Minute
)

// comparison is one with another seat.
type comparison struct {
	apply.Difference
	with *netmap.Bridge
}

func (s *seat) keepComparing() {
	for pause := scrubDelay; s.awaitComparing(time.After(pause)); {
		err := s.compare()
		if pause = scrubRest; errors.Is(err, store.ErrDamaged) {
			s.host.fail(err)
			return
		} else if err != nil {
			s.logger.Debug("could not compare with both other seats", "error", err)
			pause = compareRetry
		}
		rest(s.ctx, mendRest)
		// The questions that this one's have set off must not set off more.
		select {
		case <-s.asked:
		default:
		}
	}
}

// awaitComparing reports true in doubt, after a dispute, when that is due, and when another seat compares,
// whose doubt may be this one's fault.
func (s *seat) awaitComparing(due <-chan time.Time) bool {
	for s.ctx.Err() == nil {
		if doubt, status := s.doubt.Load(), s.status(); doubt != "" {
			// The roll call comes first.
			if status.Leader != "" || status.Waiting == doubt || s.standsApart() {
				return true
			}
			rest(s.ctx, comparePoll)
			continue
		}
		select {
		case <-s.ctx.Done():
			return false
		case <-s.disk.Disputes():
			return true
		case <-s.asked:
		case <-due:
		}
		// A seat that is far behind would make the others search every channel.
		if due = time.After(scrubDelay); s.status().Cleared || s.standsApart() {
			return true
		}
	}
	return false
}

// standsApart reports whether the seat has another history. What it has beyond the others' is then in no comparison.
func (s *seat) standsApart() bool { return s.status().Waiting == replica.WaitingForOneHistory }

func (s *seat) compare() (failures error) {
	view, err := s.disk.View()
	if err != nil {
		return err
	}
	epoch, at := view.Epoch, view.Progress.Stamp
	view.Close()
	var results []comparison
	for _, other := range s.others() {
		difference, err := s.compareWith(other, epoch, at)
		if failures = errors.Join(failures, err); err == nil {
			results = append(results, comparison{difference, other})
		}
	}
	return errors.Join(s.judge(epoch, results), failures)
}

func (s *seat) judge(epoch uint32, results []comparison) error {
	// Beside a vacant seat no doubt ends, since the bridge that is away may be the one with more.
	whole := len(results) >= netmap.Seats-1
	outdone, exceeds, doubt := whole, whole, ""
	for _, c := range results {
		outdone, exceeds = outdone && c.Outdone(), exceeds && c.Exceeds != ""
		if channel := c.Against(); channel != "" {
			doubt = fmt.Sprintf("%s%s has messages in channel %q that this seat lacks, so keep a copy of each bridge's folder, and force the shard from the best",
				replica.WaitingForOperator, c.with.Name, channel)
		}
	}
	if doubt != "" || whole {
		if err := s.setDoubt(epoch, doubt); err != nil {
			return err
		}
	}
	switch {
	case outdone && !s.standsApart() && s.othersAreSound(epoch):
		return fmt.Errorf("%w: both other seats of shard %d have messages in channel %q that this one lacks", store.ErrDamaged, s.shard, results[0].Lacks)
	case exceeds:
		// It may have saved a repeat whose send key it had lost.
		return s.disk.Audit(s.ctx, true)
	}
	return nil
}

// setDoubt is for the comparisons of one epoch. A seat that has left that epoch since has no doubt.
func (s *seat) setDoubt(epoch uint32, doubt string) error {
	s.doubting.Lock()
	defer s.doubting.Unlock()
	if err := s.disk.SetUnproven(epoch, doubt != ""); err != nil {
		return err
	}
	return s.showDoubt(doubt)
}

// showDoubt passes on what the disk says, with a reason if that is doubt. It needs doubting.
func (s *seat) showDoubt(reason string) error {
	unproven, err := s.disk.Unproven()
	if !unproven {
		reason = ""
	}
	if err == nil && (reason != "" || !unproven) {
		s.doubt.Store(reason)
		s.do(func() { s.core.Doubt(reason) })
	}
	return err
}

// askForMarks gets them as of a stamp or earlier. Without one, only a seat that is cleared and current answers.
func (s *seat) askForMarks(other *netmap.Bridge, epoch uint32, at uint64) (answer *savepb.Manifest, err error) {
	err = s.consult(other, func(t transfer) error {
		none := s.disk.NoKeys()
		answer, err = t.request(&savepb.Mend{Epoch: epoch, Lower: none.Lower, Upper: none.Upper, HeadsAt: at}, func(*savepb.Pairs) error { return nil })
		return err
	})
	return answer, err
}

func (s *seat) othersAreSound(epoch uint32) bool {
	others := s.others()
	for _, other := range others {
		if _, err := s.askForMarks(other, epoch, 0); err != nil {
			return false
		}
	}
	return len(others) >= netmap.Seats-1
}

func (s *seat) compareWith(other *netmap.Bridge, epoch uint32, at uint64) (apply.Difference, error) {
	if at == 0 {
		return apply.Difference{}, nil
	}
	theirs, err := s.askForMarks(other, epoch, at)
	if err != nil {
		return apply.Difference{}, fmt.Errorf("%s: %w", other.Name, err)
	}
	// The answer is as of a stamp, or as of an entry, which may be yet to come here.
	at, entry := theirs.Progress.Stamp, theirs.Progress.Index
	reached := func(stamp, index uint64) bool { return stamp >= at || entry > 0 && index >= entry }
	ctx, cancel := context.WithTimeout(s.ctx, stallTime)
	defer cancel()
	for !reached(s.committed.Load(), s.status().Applied) && ctx.Err() == nil {
		rest(ctx, comparePoll)
	}
	view, err := s.disk.View()
	if err != nil {
		return apply.Difference{}, err
	}
	defer view.Close()
	if view.Epoch != epoch || !reached(view.Progress.Stamp, view.Progress.Index) {
		return apply.Difference{}, fmt.Errorf("%s is ahead", other.Name)
	}
	if view.Progress.Index == entry {
		at = max(at, view.Progress.Stamp)
	}
	difference, err := view.Compare(theirs.Marks, chain.Stamp(at))
	if err == nil && difference == (apply.Difference{}) {
		err = view.Recount(theirs.Marks, chain.Stamp(theirs.Progress.Cutoff))
	}
	return difference, err
}

// tellHeads answers whatever the seat waits for, since all three may be waiting for this.
func (t transfer) tellHeads(question *savepb.Mend) error {
	if _, ok := t.enter(); !ok {
		return nil
	}
	defer t.users.Done()
	signal(t.asked)
	view, err := t.disk.View()
	if err != nil {
		return err
	}
	// Seats that differ on their last entry have stamps that differ within its millisecond.
	asOf := view.Progress
	if chain.Stamp(question.HeadsAt).UnixMilli() < chain.Stamp(asOf.Stamp).UnixMilli() {
		asOf = &savepb.Progress{Stamp: question.HeadsAt, Cutoff: asOf.Cutoff}
	}
	marks, err := view.HeadsAt(chain.Stamp(asOf.Stamp))
	if view.Close(); err != nil || view.Epoch != question.Epoch {
		return err
	}
	return t.endAnswer(marks, asOf)
}
