package group

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"time"

	"github.com/shardline/shardline/internal/home/replica"
	"github.com/shardline/shardline/internal/home/replica/savepb"
	"github.com/shardline/shardline/internal/home/store"
	"github.com/shardline/shardline/internal/link"
	"github.com/shardline/shardline/internal/proto/identity"
	"github.com/shardline/shardline/internal/proto/netmap"
)

// A damaged table is mended over a link of its own:
//
//	damaged seat: the range
//	other seat:   its pairs in that range, its marks, end
const (
	mendInterval = 200 * time.Millisecond
	// mendWait is how long a read that has met damage waits for that to be mended.
	mendWait = 3 * time.Second
	// mendRest follows a failure, at random up to twice that, so that two damaged seats can help each other.
	mendRest = 2 * time.Second
	// cutAfter is how long a table that nobody mends may hold up the compactions of all shards.
	cutAfter = 10 * time.Second
)

func (h *Host) keepMending(ctx context.Context, s *store.Store, mended chan struct{}) {
	lastFree := time.Now()
	for pause := mendInterval; rest(ctx, pause); {
		rots, err := s.Rots()
		inHand := 0
		for _, rot := range rots {
			if rot.GrowsBack() {
				err = errors.Join(err, s.DropRot(ctx, rot))
				h.setsCut.Add(1)
				signal(mended)
			} else if seat := h.seat(rot.Shard); seat == nil {
				// The data of a former seat waits until the seat is given back, or the data is discarded.
				err = errors.Join(err, s.DropDiscarded(ctx, rot))
			} else if check := seat.check.Load(); check != nil {
				if check.salvaging.Load() {
					inHand++
				}
			} else if failure := seat.mend(rot); failure != nil {
				err = errors.Join(err, failure)
			} else {
				signal(mended)
			}
		}
		if !s.HoldsUpCompactions() || inHand == len(rots) {
			lastFree = time.Now()
		} else if time.Since(lastFree) > cutAfter {
			err = errors.Join(err, h.cutOut(ctx, s))
		}
		switch pause = mendInterval; {
		case errors.Is(err, store.ErrDamaged):
			h.fail(err)
			return
		case err != nil && ctx.Err() == nil:
			h.config.Logger.Warn("a damaged table cannot be mended yet", "error", err)
			pause = mendRest + rand.N(mendRest)
		}
	}
}

func (h *Host) cutOut(ctx context.Context, s *store.Store) error {
	rots, err := s.Rots()
	for _, rot := range slices.DeleteFunc(rots, store.Rot.GrowsBack) {
		aside, failure := s.CutOut(ctx, h.netmap.Load(), rot)
		if failure == nil && aside != "" {
			h.config.Logger.Warn("cut out a damaged table that no seat has mended yet", "shard", rot.Shard, "kept_in", aside)
		}
		err = errors.Join(err, failure)
	}
	return err
}

// mend asks the other seats in turn. It returns ErrDamaged if none will ever do.
func (s *seat) mend(rot store.Rot) (failures error) {
	if _, ok := s.enter(); !ok {
		return nil
	}
	defer s.users.Done()
	// The state stands still during a mending, which must hold up no acks.
	s.do(s.core.Ail)
	behind := 0
	for _, other := range s.others() {
		err := s.mendFrom(other, rot)
		if err == nil {
			s.host.metrics.mended.Inc()
			s.logger.Warn("mended a damaged table", "from", other.Name)
			return nil
		} else if errors.Is(err, store.ErrBehind) {
			behind++
		}
		failures = errors.Join(failures, fmt.Errorf("%s: %w", other.Name, err))
	}
	err := s.disk.Renew(s.ctx, rot)
	switch hopeless := s.stuck.Load() > 0 && behind >= netmap.Seats-1; {
	case err == nil:
		s.host.metrics.mended.Inc()
		s.logger.Warn("replaced a damaged table whose damage no read needs")
		return nil
	case hopeless && s.disk.Refilling() && s.stopReceiving():
		// Without what is staged, no read needs the damaged table.
		defer s.receiving.Unlock()
		s.logger.Warn("beginning the refill again, since no other seat can supply a damaged table")
		return s.disk.DropRefill()
	case hopeless:
		// Only a seat that is cleared and current answers, so there are two sound ones to refill from.
		return fmt.Errorf("%w, and no other seat can supply it: %w", store.ErrDamaged, failures)
	case errors.Is(err, store.ErrRotten) && rot.HasRecords():
		s.do(func() {
			if s.core.Founding() && s.check.Load() == nil {
				s.core.Withhold(forceAgain)
			}
		})
	}
	return errors.Join(failures, err)
}

// stopReceiving ends any transfer, and locks receiving. It fails for a snapshot that is stuck while it is being installed.
func (s *seat) stopReceiving() bool {
	ctx, cancel := context.WithTimeout(s.ctx, stallTime)
	defer cancel()
	for !s.receiving.TryLock() {
		if incoming := s.incoming.Swap(nil); incoming != nil {
			incoming.Close()
		}
		if !rest(ctx, mendInterval/20) {
			return false
		}
	}
	return true
}

func (s *seat) mendFrom(other *netmap.Bridge, rot store.Rot) error {
	marks := s.disk.NewMarkList()
	defer marks.Close()
	return s.consult(other, func(t transfer) error {
		return s.disk.Mend(s.ctx, rot, func(epoch uint32, span store.Rot, take func(*savepb.Pairs) error) (replica.MarkPages, error) {
			return marks.Pages, t.request(&savepb.Mend{Epoch: epoch, Lower: span.Lower, Upper: span.Upper}, func(pairs *savepb.Pairs) error {
				s.do(s.core.Ail)
				return take(pairs)
			}, marks.Add)
		})
	})
}

func (t transfer) request(mend *savepb.Mend, take func(*savepb.Pairs) error, takeMarks func([]*savepb.Mark) error) error {
	if err := t.send(&savepb.Packet{Kind: &savepb.Packet_Mend{Mend: mend}}); err != nil {
		return err
	}
	_, err := t.readTurn(func(packet *savepb.Packet) error { return take(packet.GetPairs()) }, takeMarks)
	return err
}

// helpMend answers only once it has all that the asker can have applied.
func (s *seat) helpMend(l *link.Link, mend *savepb.Mend) {
	defer context.AfterFunc(s.ctx, l.Close)()
	t := s.over(l)
	if !t.ask(func(identity.Key) bool { return true }) {
		return
	}
	if mend.HeadsAt != 0 {
		if err := t.tellHeads(mend); err != nil {
			s.logger.Debug("cannot tell another seat its heads", "error", err)
		}
		return
	}
	if mend.AnyCopy {
		if err := t.lendCopy(mend); err != nil {
			s.logger.Info("cannot lend the survivor a copy", "error", err)
		}
		return
	}
	_, problem := s.await(s.ctx, 0, upkeepConfirmTime)
	if problem == nil {
		problem = s.read(mend.Epoch, func() error { return t.supply(mend) })
	}
	if problem != nil {
		s.logger.Info("cannot help to mend another seat's table", "reason", problem.Detail)
	}
}

func (t transfer) supply(mend *savepb.Mend) error {
	view, err := t.disk.View()
	if err != nil {
		return err
	}
	defer view.Close()
	if err = view.Range(mend.Lower, mend.Upper, t.pairSender()); err == nil {
		err = t.endAnswer(view.MarksAfter, view.Progress)
	}
	if err != nil {
		// An answer cannot be begun again, as a read is that meets damage.
		return errors.New(err.Error())
	}
	return nil
}

func (t transfer) pairSender() func(*savepb.Pairs) error {
	var paced window
	return func(pairs *savepb.Pairs) error {
		return t.sendPaced(&paced, &savepb.Packet{Kind: &savepb.Packet_Pairs{Pairs: pairs}})
	}
}

func (t transfer) endAnswer(marks pages, progress *savepb.Progress) error {
	err := t.endTurnInPages(marks, progress)
	// Closing with the asker's words unread could cut the answer short.
	for wait := err; wait == nil; {
		_, wait = readPacket(t.link, stallTime)
	}
	return err
}
