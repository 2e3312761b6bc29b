package group

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"time"

	"github.com/shardline/shardline/internal/home/replica/savepb"
	"github.com/shardline/shardline/internal/home/store"
	"github.com/shardline/shardline/internal/link"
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
)

func (h *Host) keepMending(ctx context.Context, s *store.Store) {
	for pause := mendInterval; rest(ctx, pause); {
		rots, err := s.Rots()
		for _, rot := range rots {
			// The data of a former seat waits until the seat is given back, or the data is deleted.
			if seat := h.seat(rot.Shard); seat != nil {
				err = errors.Join(err, seat.mend(rot))
			}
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

// mend asks the other seats in turn. It returns ErrDamaged if none will ever do.
func (s *seat) mend(rot store.Rot) (failures error) {
	if _, ok := s.enter(); !ok {
		return nil
	}
	defer s.users.Done()
	// The state stands still during a mending, which must hold up no acks.
	founding := make(chan bool, 1)
	if !s.do(func() { s.core.Ail(); founding <- s.core.Founding() }) {
		return nil
	}
	for index, other := range s.host.netmap.Load().Seated(s.shard) {
		if index == s.index {
			continue
		}
		err := s.mendFrom(other, rot)
		if err == nil {
			s.host.metrics.mended.Inc()
			s.logger.Warn("mended a damaged table", "from", other.Name)
			return nil
		}
		failures = errors.Join(failures, fmt.Errorf("%s: %w", other.Name, err))
	}
	if <-founding || s.stuck.Load() && errors.Is(failures, store.ErrBehind) {
		return fmt.Errorf("%w, and no other seat can supply it: %w", store.ErrDamaged, failures)
	}
	return failures
}

func (s *seat) mendFrom(other *netmap.Bridge, rot store.Rot) error {
	l, err := s.host.links.dial(s.ctx, other.Address, other.Key)
	if err != nil {
		return err
	}
	defer l.Close()
	defer context.AfterFunc(s.ctx, l.Close)()
	t := transfer{s, l}
	return s.disk.Mend(s.ctx, rot, func(epoch uint32, take func(*savepb.Pairs) error) ([]*savepb.Mark, error) {
		if err := t.send(&savepb.Packet{Kind: &savepb.Packet_Mend{Mend: &savepb.Mend{Epoch: epoch, Lower: rot.Lower, Upper: rot.Upper}}}); err != nil {
			return nil, err
		}
		answer, err := t.readTurn(func(packet *savepb.Packet) error {
			s.do(s.core.Ail)
			return take(packet.GetPairs())
		})
		return answer.GetMarks(), err
	})
}

// helpMend answers only once it has all that the asker can have applied.
func (s *seat) helpMend(l *link.Link, mend *savepb.Mend) {
	defer context.AfterFunc(s.ctx, l.Close)()
	t := transfer{s, l}
	if !t.ask(func(int) bool { return true }) {
		return
	}
	_, problem := s.await(s.ctx, 0, confirmTime)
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
	marks, err := view.Marks()
	if err != nil {
		return err
	}
	var paced window
	err = view.Range(mend.Lower, mend.Upper, func(pairs *savepb.Pairs) error {
		return t.sendPaced(&paced, &savepb.Packet{Kind: &savepb.Packet_Pairs{Pairs: pairs}})
	})
	if err != nil {
		// An answer cannot be begun again, as a read is that meets damage.
		return errors.New(err.Error())
	}
	err = t.endTurn(marks, view.Progress)
	// Closing with the asker's words unread could cut the answer short.
	for wait := err; wait == nil; {
		_, wait = readPacket(t.link, stallTime)
	}
	return err
}
