package group

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"sync/atomic"

	"github.com/shardline/shardline/internal/home/replica"
	"github.com/shardline/shardline/internal/home/replica/savepb"
	"github.com/shardline/shardline/internal/home/store"
	"github.com/shardline/shardline/internal/proto/netmap"
	"github.com/shardline/shardline/internal/proto/wire"
)

// A force's survivor reads all of its copy before it begins the epoch, while the other seats still have theirs.

const (
	waitingForCheck  = "the check of its copy, from which the epoch begins"
	waitingForCopies = "both other seats to say what they have of its damaged tables"
	forceAgain       = replica.WaitingForOperator + "the survivor's copy has gone bad since the epoch began, so force the shard again"
)

// check is the work for one force. It is a job of the state, so nothing is applied beside it.
type check struct {
	*seat
	epoch  uint32
	ctx    context.Context
	cancel context.CancelFunc
	// queued and recovers belong to the loop.
	queued, recovers bool
	// recoveryError is that of the last try.
	recoveryError atomic.Pointer[error]
	// salvaging is set while damaged tables are about to be replaced, so that cutting them out would only do the work twice.
	salvaging atomic.Bool
	// tried and hasLogs belong to salvage.
	tried, hasLogs bool
}

// followForce belongs to the loop. It holds the core back from the moment that it knows of a force.
func (s *seat) followForce() {
	due, last := s.core.DueEpoch(), s.check.Load()
	if last != nil && last.epoch == due {
		return
	} else if last != nil {
		last.cancel()
		s.check.Store(nil)
		s.core.Withhold("")
	}
	if due > 0 {
		c := &check{seat: s, epoch: due}
		c.ctx, c.cancel = context.WithCancel(s.ctx)
		s.check.Store(c)
		s.core.Withhold(waitingForCheck)
	}
}

// queueCheck comes after the entries that the core has handed out, and after a snapshot, whose staged records it would drop.
func (s *seat) queueCheck() {
	s.followForce()
	if c := s.check.Load(); c != nil && !c.queued && !s.core.Rebuilding() {
		c.queued = true
		s.jobs.put(stateJob{check: c})
	}
}

func (c *check) withhold(reason string) {
	c.do(func() {
		if c.ctx.Err() == nil {
			c.core.Withhold(reason)
		}
	})
}

// run returns once the copy is sound, or the force is no longer this seat's to begin.
func (c *check) run() error {
	rots, err := c.disk.CheckTables(c.ctx)
	for proved := false; c.ctx.Err() == nil; {
		switch {
		case errors.Is(err, store.ErrDamaged):
			return err
		case err != nil:
			c.logger.Warn("the survivor's copy cannot be checked yet", "error", err)
			rest(c.ctx, mendRest)
			rots, err = c.disk.CheckTables(c.ctx)
			proved = false
			continue
		case len(rots) > 0:
			proved, err = false, c.salvage(rots)
		case !proved:
			if proved, err = true, c.disk.Prove(c.ctx); err == nil {
				err = c.borrowValues()
			}
		default:
			c.withhold("")
			return nil
		}
		if err == nil {
			rots, err = c.disk.Rots()
		}
	}
	return nil
}

// borrowValues gives the copy the values that it has wrongly erased, or has mended from a later history that had replaced them.
func (c *check) borrowValues() error {
	lenders := c.openLenders(c.ctx)
	defer lenders.close()
	lost, err := c.disk.MendSurvivorsValues(c.ctx, lenders.borrow)
	if err == nil && lost > 0 {
		if err = lenders.unreachedSeats(); err != nil {
			c.withhold(waitingForCopies)
		}
	}
	return err
}

// salvage replaces damaged tables. Those of records come first, since their audit expects the send keys.
func (c *check) salvage(rots []store.Rot) error {
	// Compactions cannot wait for a search of damaged data, which may be large, or for a second try.
	c.salvaging.Store(!c.tried && !c.host.folder.HoldsDamaged())
	defer func() { c.tried, c.hasLogs = true, false; c.salvaging.Store(false) }()
	holes, err := c.disk.Holes(c.ctx, rots)
	if err == nil {
		holes, err = c.disk.FillFromAsides(c.ctx, c.host.netmap.Load(), holes)
	}
	if err == nil {
		holes, err = c.disk.FillFromLogs(c.ctx, c.host.netmap.Load(), holes)
	}
	for pause := mendInterval; err == nil && len(holes) > 0; pause = min(2*pause, mendRest) {
		if holes, err = c.fill(holes); err == nil && len(holes) > 0 {
			if c.salvaging.Store(false); !rest(c.ctx, pause) {
				return c.ctx.Err()
			}
		}
	}
	for err == nil && len(rots) > 0 {
		c.salvaging.Store(!c.tried)
		if err = c.disk.Rewrite(c.ctx, rots[max(slices.IndexFunc(rots, store.Rot.HasRecords), 0)]); err == nil {
			c.host.metrics.mended.Inc()
			c.logger.Warn("rewrote a damaged table of the survivor's copy")
			rots, err = c.disk.Rots()
		}
	}
	return err
}

// fill asks both other seats. What neither has goes only by the operator's word, and only if nothing else holds the epoch up.
func (c *check) fill(holes []store.Hole) ([]store.Hole, error) {
	var failures error
	for _, lender := range c.lenders() {
		var err error
		holes, err = c.disk.Fill(holes, lender)
		failures = errors.Join(failures, err)
	}
	// Whole logs are too much to ask for in every round of a wait for the operator.
	if failures == nil && !c.hasLogs {
		var left []store.Hole
		if left, failures = c.disk.FillFromLogs(c.ctx, c.host.netmap.Load(), holes, c.lenders()...); failures == nil {
			holes, c.hasLogs = left, true
		}
	}
	if len(holes) == 0 {
		return nil, nil
	} else if failures != nil {
		c.logger.Info("cannot fill the survivor's copy yet", "error", failures)
		c.withhold(waitingForCopies)
		return holes, nil
	}
	messages := uint64(0)
	for _, hole := range holes {
		first, last := hole.Seqs()
		messages += last + 1 - first
	}
	reason := fmt.Sprintf("%sthe survivor's copy is damaged, and no other seat has that part, so restore a copy on another seat's bridge, "+
		"or force the shard again with --empty to give up %d messages, the first of them in channel %q",
		replica.WaitingForOperator, messages, wire.ShownName(holes[0].Channel()))
	m := c.host.netmap.Load()
	if shard := m.Shards[c.shard]; !shard.Empty || shard.Epoch != c.epoch {
		c.withhold(reason)
		return holes, nil
	} else if !slices.Contains([]string{waitingForCheck, waitingForCopies, reason}, c.status().Waiting) {
		return holes, nil
	}
	gleaned, err := c.disk.Glean(c.ctx, m, holes, c.lenders()...)
	if err != nil {
		return nil, err
	}
	aside, err := c.store.SetShardAside(m, c.shard)
	if err != nil {
		return nil, err
	}
	c.logger.Warn("keeping the damaged copy", "in", aside)
	c.logLost(gleaned.Lacks(holes))
	return nil, c.disk.GiveUp(c.ctx, holes, gleaned)
}

var errUnanswered = errors.New("another seat has yet to say what it has")

func (c *check) lenders() (all []store.Fetch) {
	for _, other := range c.others() {
		all = append(all, c.fetchFrom(other))
	}
	return all
}

func (c *check) fetchFrom(other *netmap.Bridge) store.Fetch {
	return func(_ uint32, span store.Rot, take func(*savepb.Pairs) error) (replica.MarkPages, error) {
		err := c.consult(other, func(t transfer) error {
			defer context.AfterFunc(c.ctx, t.link.Close)()
			return t.request(&savepb.Mend{Epoch: c.epoch, Lower: span.Lower, Upper: span.Upper, AnyCopy: true}, take, nil)
		})
		if err != nil {
			err = fmt.Errorf("%w: %s: %w", errUnanswered, other.Name, err)
		}
		return nil, err
	}
}

// lendCopy sends what this disk can read of a range, of whatever epoch. The asker checks it against its own chains.
func (t transfer) lendCopy(mend *savepb.Mend) error {
	if _, ok := t.enter(); !ok {
		return nil
	}
	defer t.users.Done()
	view, err := t.disk.View()
	if err != nil {
		return err
	}
	// The seat knows of a discard before the disk does, so this comes after the view.
	if err = t.speakForCopy(mend.Epoch); err == nil {
		err = view.Lend(t.ctx, t.host.netmap.Load(), mend.Lower, mend.Upper, t.pairSender())
	}
	if view.Close(); err != nil {
		return err
	}
	return t.endAnswer(nil, view.Progress)
}
