package group

import (
	"context"
	"errors"
	"math"
	"sync/atomic"

	"github.com/shardline/shardline/internal/home/replica"
	"github.com/shardline/shardline/internal/home/replica/savepb"
	"github.com/shardline/shardline/internal/home/store"
	"github.com/shardline/shardline/internal/proto/netmap"
)

// While a force's survivor checks its copy, the other seats read theirs. One that is sound is then sent only what differs.

// ownCheck is that reading, for one force.
type ownCheck struct {
	epoch    uint32
	survivor *netmap.Bridge
	cancel   context.CancelFunc
	sound    atomic.Bool
}

// followOwnCheck belongs to the loop.
func (s *seat) followOwnCheck() {
	last := s.ownCheck.Load()
	// The survivor may have left its seat since, and there is then nobody to ask for heads.
	if last != nil && last.epoch == s.layout.Epoch || s.layout.Survivor == replica.Nobody || !s.core.DiscardIsDue() || s.core.Rebuilding() {
		return
	} else if last != nil {
		last.cancel()
	}
	if _, running := s.enter(); !running {
		return
	}
	ctx, cancel := context.WithCancel(s.ctx)
	c := &ownCheck{epoch: s.layout.Epoch, survivor: s.netmap.WithKey(s.layout.Keys[s.layout.Survivor]), cancel: cancel}
	s.ownCheck.Store(c)
	s.core.HoldDiscard(true)
	go func() {
		defer s.users.Done()
		defer cancel()
		err := s.disk.CheckForKeeping(ctx)
		if c.sound.Store(err == nil); err != nil && ctx.Err() == nil {
			s.logger.Warn("this seat needs a whole refill after the force", "error", err)
		}
		s.do(func() {
			if s.ownCheck.Load() == c {
				s.core.HoldDiscard(false)
			}
		})
	}()
}

// rebuild performs a Write that has a Rebuild.
func (s *seat) rebuild(w *replica.Write) (*savepb.Progress, error) {
	c := s.ownCheck.Load()
	if w.Rebuild.Found || w.Rebuild.Manifest != nil || c == nil || c.epoch != w.Hard.Epoch || !c.sound.Load() || c.survivor == nil {
		return s.disk.Rebuild(w)
	}
	heads := s.disk.NewMarkList()
	defer heads.Close()
	if err := s.askSharedHeads(c, heads); err != nil {
		if s.ctx.Err() != nil {
			return nil, errStopped
		}
		s.logger.Warn("this seat needs a whole refill after the force", "error", err)
		return s.disk.Rebuild(w)
	}
	return s.disk.RebuildKeeping(w, heads.Pages)
}

var (
	errStopped = errors.New("the seat has stopped")
	errEnough  = errors.New("the rest of the answer is not needed")
)

// askSharedHeads learns where the survivor's copy of this seat's epoch ends, and then its heads as of there.
func (s *seat) askSharedHeads(c *ownCheck, heads *store.MarkList) error {
	var at uint64
	err := s.askForMarks(c.survivor, c.epoch, math.MaxUint64, func(_ []*savepb.Mark, asOf *savepb.Progress) error {
		at = uint64(s.disk.SharedThrough(asOf))
		return errEnough
	})
	if !errors.Is(err, errEnough) {
		return err
	} else if at == 0 {
		return errors.New("its copy is too far from the survivor's")
	}
	return s.askForMarks(c.survivor, c.epoch, at, func(page []*savepb.Mark, _ *savepb.Progress) error { return heads.Add(page) })
}
