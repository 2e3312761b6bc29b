package group

import (
	"context"
	"errors"
	"math"
	"slices"

	"github.com/shardline/shardline/internal/home/replica"
	"github.com/shardline/shardline/internal/proto/identity"
)

// spareOrders pass from a seat that stops to the one that starts in its place.
type spareOrders struct {
	takeBack bool
	// noneIn is an epoch for whose refill the disk has proved too small beside a spare.
	noneIn uint32
}

// settleSpare comes before a seat starts, and after the one before it has stopped.
func (h *Host) settleSpare(shard, epoch uint32) (replica.Copy, spareOrders, error) {
	var orders spareOrders
	if before := h.seat(shard); before != nil {
		orders.noneIn = before.spareOrders.noneIn
		if before.spareOrders.takeBack {
			epoch = math.MaxUint32 // As if a force had overtaken the refill.
		}
	}
	spare, err := h.store.SettleSpare(shard, epoch)
	return spare, orders, err
}

// followSpare belongs to the loop. A seat writes its spare while the survivor checks, and stops if it can refill without one.
func (s *seat) followSpare() {
	switch due := s.core.SpareIsDue(); {
	case due && s.stopSparing == nil && !s.core.Rebuilding() && s.spareOrders.noneIn != s.layout.Epoch:
		ctx, cancel := context.WithCancel(s.ctx)
		s.stopSparing = cancel
		s.jobs.put(stateJob{spare: func() { s.writeSpare(ctx) }})
	case !due && s.stopSparing != nil:
		s.stopSparing()
		s.stopSparing = nil
	}
	switch inTheWay, expendable := s.core.SpareIsInTheWay(); {
	case s.spareOrders.takeBack:
	case s.core.NeedsSpareBack():
		s.takeSpareBack("another force")
	case inTheWay && expendable:
		s.logger.Warn("deleting the spare copy, since the disk is short and another seat has a better one")
		s.core.SetSpare(replica.Copy{})
		s.jobs.put(stateJob{spare: func() {
			if err := s.disk.DropSpare(); err != nil {
				s.host.fail(err)
			}
		}})
	case inTheWay:
		s.spareOrders.noneIn = s.layout.Epoch
		s.takeSpareBack("the disk is short, so this seat may have to refill after the other")
	}
}

// takeSpareBack has the seat started again, since the store does that only for one that does not run.
func (s *seat) takeSpareBack(reason string) {
	if !s.spareOrders.takeBack {
		s.logger.Info("going back to the copy from before the force", "reason", reason)
		s.spareOrders.takeBack = true
		s.outdated.Store(true)
		signal(s.host.newMap)
	}
}

// speakForCopy fails while the seat's copy is in its spare, so that no survivor gives anything up on the word of an empty
// database. The survivor asks again, and by then the spare is back: for its question, or with the map of its force.
// The epoch is the asker's.
func (t transfer) speakForCopy(epoch uint32) error {
	if t.ask(func(from identity.Key) bool {
		if t.core.OnlyInSpare() && slices.Index(t.layout.Keys[:], from) == t.layout.Survivor && epoch == t.layout.Epoch {
			t.takeSpareBack("the survivor needs it")
		}
		return !t.core.OnlyInSpare()
	}) {
		return nil
	}
	return errors.New("this seat has yet to take its spare back")
}

func (s *seat) writeSpare(ctx context.Context) {
	spare, err := s.disk.WriteSpare(ctx)
	if err == nil {
		s.logger.Info("keeping a spare copy from before the force, until this seat has refilled", "epoch", spare.Epoch, "index", spare.Index)
		s.do(func() { s.core.SetSpare(spare) })
	} else if ctx.Err() == nil {
		s.logger.Warn("cannot keep a spare copy, so this seat may have to refill after the other", "error", err)
	}
}

// dropSpare follows a Rebuild. One that leaves the seat a log has given it all of the epoch.
func (s *seat) dropSpare(w *replica.Write) error {
	if w.Hard.BaseIndex == 0 {
		return nil
	}
	s.do(func() { s.core.SetSpare(replica.Copy{}) })
	return s.disk.DropSpare()
}
