package group

import (
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/shardline/shardline/internal/home/apply"
	"github.com/shardline/shardline/internal/home/replica"
	"github.com/shardline/shardline/internal/home/store"
	"github.com/shardline/shardline/internal/proto/netmap"
	"github.com/shardline/shardline/internal/proto/wire"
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
	// partial is set if that seat is empty or behind, so that only an earlier state was compared.
	partial bool
}

func (s *seat) keepComparing() {
	for pause := scrubDelay; s.awaitComparing(time.After(pause)); {
		err := s.compare()
		signal(s.values.due)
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
		result, err := s.compareWith(other, epoch, at)
		if failures = errors.Join(failures, err); err == nil {
			results = append(results, result)
		}
	}
	return errors.Join(s.judge(epoch, results), failures)
}

func (s *seat) judge(epoch uint32, results []comparison) error {
	// Beside a vacant seat no doubt ends, since the bridge that is away may be the one with more.
	whole := len(results) >= netmap.Seats-1
	outdone, exceeds, doubt := whole, whole, ""
	if short, err := s.disk.ShownShort(); err != nil {
		return err
	} else if short && slices.ContainsFunc(results, func(c comparison) bool { return c.partial }) {
		// The seat that had more may have lost its disk since, or have set it aside.
		whole = false
	}
	for _, c := range results {
		outdone, exceeds = outdone && c.Outdone(), exceeds && c.Exceeds != ""
		if channel := c.Against(); channel != "" {
			doubt = fmt.Sprintf("%s%s has messages in channel %q that this seat lacks, so keep a copy of each bridge's folder, and force the shard from the best",
				replica.WaitingForOperator, c.with.Name, wire.ShownName(channel))
		}
	}
	if doubt != "" || whole {
		if err := s.setDoubt(epoch, doubt); err != nil {
			return err
		}
	}
	switch {
	case outdone && !s.standsApart() && s.othersAreSound(epoch):
		return fmt.Errorf("%w: both other seats of shard %d have messages in channel %q that this one lacks", store.ErrDamaged, s.shard, wire.ShownName(results[0].Lacks))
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
