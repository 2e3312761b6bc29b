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
)

// comparison is one with another seat.
type comparison struct {
	apply.Difference
	with *netmap.Bridge
}

// keepComparing does so while the seat is in doubt, after a dispute, and as often as the tables are checked.
func (s *seat) keepComparing() {
	due := time.After(scrubDelay)
	for s.ctx.Err() == nil {
		if s.doubt.Load() == "" {
			select {
			case <-s.ctx.Done():
				return
			case <-s.disk.Disputes():
			case <-due:
				if !s.status().Cleared {
					// A seat that is far behind would make the others search every channel.
					due = time.After(scrubDelay)
					continue
				}
			}
		} else if status := s.status(); status.Leader == "" && status.Waiting != s.doubt.Load() {
			// The roll call comes first.
			rest(s.ctx, comparePoll)
			continue
		}
		err := s.compare()
		if due = time.After(scrubRest); errors.Is(err, store.ErrDamaged) {
			s.host.fail(err)
			return
		} else if err != nil {
			s.logger.Debug("could not compare with both other seats", "error", err)
			due = time.After(scrubDelay)
		}
		rest(s.ctx, mendRest)
	}
}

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
	whole := len(results) == netmap.Seats-1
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
	case outdone && s.othersAreSound(epoch):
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

func (s *seat) others() (others []*netmap.Bridge) {
	for index, other := range s.host.netmap.Load().Seated(s.shard) {
		if index != s.index {
			others = append(others, other)
		}
	}
	return others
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
	for _, other := range s.others() {
		if _, err := s.askForMarks(other, epoch, 0); err != nil {
			return false
		}
	}
	return true
}

func (s *seat) compareWith(other *netmap.Bridge, epoch uint32, at uint64) (apply.Difference, error) {
	if at == 0 {
		return apply.Difference{}, nil
	}
	theirs, err := s.askForMarks(other, epoch, at)
	if err != nil {
		return apply.Difference{}, fmt.Errorf("%s: %w", other.Name, err)
	}
	// A seat of release 0.3.0 answers as of now.
	ctx, cancel := context.WithTimeout(s.ctx, stallTime)
	defer cancel()
	for at = theirs.Progress.Stamp; s.committed.Load() < at && ctx.Err() == nil; {
		rest(ctx, comparePoll)
	}
	view, err := s.disk.View()
	if err != nil {
		return apply.Difference{}, err
	}
	defer view.Close()
	if view.Epoch != epoch || view.Progress.Stamp < at {
		return apply.Difference{}, fmt.Errorf("%s is ahead", other.Name)
	}
	return view.Compare(theirs.Marks, chain.Stamp(at))
}

// tellHeads answers whatever the seat waits for, since all three may be waiting for this.
func (t transfer) tellHeads(question *savepb.Mend) error {
	if _, ok := t.enter(); !ok {
		return nil
	}
	defer t.users.Done()
	view, err := t.disk.View()
	if err != nil {
		return err
	}
	at := min(question.HeadsAt, view.Progress.Stamp)
	marks, err := view.HeadsAt(chain.Stamp(at))
	if view.Close(); err != nil || view.Epoch != question.Epoch {
		return err
	}
	return t.endAnswer(marks, &savepb.Progress{Stamp: at})
}
