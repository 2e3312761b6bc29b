package group

import (
	"cmp"
	"context"
	"errors"
	"fmt"

	"github.com/shardline/shardline/internal/home/apply"
	"github.com/shardline/shardline/internal/home/replica/savepb"
	"github.com/shardline/shardline/internal/home/store"
	"github.com/shardline/shardline/internal/proto/chain"
	"github.com/shardline/shardline/internal/proto/netmap"
)

// Two seats go through their heads in the order of the channels' names. A shard can have millions, so each holds
// only a page at a time, and holds its state still for no longer than that.

var errOtherEpoch = errors.New("the seat's data is of another epoch")

func (s *seat) inView(epoch uint32, read func(*store.View) error) error {
	view, err := s.disk.View()
	if err != nil {
		return err
	}
	defer view.Close()
	if view.Epoch != epoch {
		return errOtherEpoch
	}
	return read(view)
}

// askForMarks gets them as of a stamp or earlier. Without one, only a seat that is cleared and current answers.
// take gets each page, and an empty one at the end.
func (s *seat) askForMarks(other *netmap.Bridge, epoch uint32, at uint64, take func(page []*savepb.Mark, asOf *savepb.Progress) error) error {
	return s.consult(other, func(t transfer) error {
		none := s.disk.NoKeys()
		err := t.send(&savepb.Packet{Kind: &savepb.Packet_Mend{Mend: &savepb.Mend{Epoch: epoch, Lower: none.Lower, Upper: none.Upper, HeadsAt: at}}})
		t.link.WatchSlowFrames(func() {})
		var page []*savepb.Mark
		for err == nil {
			var packet *savepb.Packet
			if packet, err = t.receive(); err != nil {
				break
			}
			if packet.GetPairs() != nil {
				err = t.acknowledge(packet)
			}
			page = append(page, packet.GetMarks().GetMarks()...)
			// Releases before 0.8.2 say only at the end what their marks are as of.
			if asOf := cmp.Or(packet.GetEnd(), packet.GetMarks().GetAsOf()); asOf != nil && len(page) > 0 {
				err, page = take(page, asOf), nil
			}
			if err == nil && packet.GetEnd() != nil {
				return take(nil, packet.GetEnd())
			}
		}
		return err
	})
}

func (s *seat) othersAreSound(epoch uint32) bool {
	others := s.others()
	for _, other := range others {
		if s.askForMarks(other, epoch, 0, func([]*savepb.Mark, *savepb.Progress) error { return nil }) != nil {
			return false
		}
	}
	return len(others) >= netmap.Seats-1
}

func (s *seat) compareWith(other *netmap.Bridge, epoch uint32, at uint64) (comparison, error) {
	if at == 0 {
		return comparison{with: other}, nil
	}
	var c store.Comparison
	begun := false
	err := s.askForMarks(other, epoch, at, func(page []*savepb.Mark, asOf *savepb.Progress) (err error) {
		if !begun {
			if c.At, err = s.awaitProgress(epoch, asOf); err != nil {
				return err
			}
		}
		begun = true
		return s.inView(epoch, func(view *store.View) error {
			if err := view.Compare(&c, page); err != nil || len(page) > 0 || c.Difference != (apply.Difference{}) {
				return err
			}
			return view.Recount(&c, chain.Stamp(asOf.Cutoff))
		})
	})
	if err != nil {
		return comparison{}, fmt.Errorf("%s: %w", other.Name, err)
	}
	return comparison{Difference: c.Difference, with: other, partial: c.At.UnixMilli() < chain.Stamp(at).UnixMilli()}, nil
}

// awaitProgress returns this seat's stamp for an answer that is as of a stamp, or of an entry, which may be yet to come here.
func (s *seat) awaitProgress(epoch uint32, asOf *savepb.Progress) (at chain.Stamp, err error) {
	reached := func(stamp, index uint64) bool { return stamp >= asOf.Stamp || asOf.Index > 0 && index >= asOf.Index }
	ctx, cancel := context.WithTimeout(s.ctx, stallTime)
	defer cancel()
	for !reached(s.committed.Load(), s.status().Applied) && ctx.Err() == nil {
		rest(ctx, comparePoll)
	}
	err = s.inView(epoch, func(view *store.View) error {
		if !reached(view.Progress.Stamp, view.Progress.Index) {
			return errors.New("it is ahead")
		}
		if at = chain.Stamp(asOf.Stamp); view.Progress.Index == asOf.Index {
			at = max(at, chain.Stamp(view.Progress.Stamp))
		}
		return nil
	})
	return at, err
}

// tellHeads answers whatever the seat waits for, since all three may be waiting for this.
func (t transfer) tellHeads(question *savepb.Mend) error {
	if _, ok := t.enter(); !ok {
		return nil
	}
	defer t.users.Done()
	signal(t.asked)
	var asOf *savepb.Progress
	if err := t.inView(question.Epoch, func(view *store.View) error { asOf = view.Progress; return nil }); err != nil {
		return err
	}
	// Seats that differ on their last entry have stamps that differ within its millisecond.
	if chain.Stamp(question.HeadsAt).UnixMilli() < chain.Stamp(asOf.Stamp).UnixMilli() {
		asOf = &savepb.Progress{Stamp: question.HeadsAt, Cutoff: asOf.Cutoff}
	}
	return t.endAnswer(func(after string) (page []*savepb.Mark, err error) {
		err = t.inView(question.Epoch, func(view *store.View) (err error) {
			page, err = view.HeadsAt(chain.Stamp(asOf.Stamp), after)
			return err
		})
		return page, err
	}, asOf)
}
