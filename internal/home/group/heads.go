package group

import (
	"bytes"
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

// Two seats compare their heads a page at a time, each as of the asker's latest stamp, so that few channels have moved since.
// They exchange a page's marks only if its digests differ.

// headsPerPage is as many as take about 20 MB while their marks are compared.
const headsPerPage = 1 << 15

// toldHeads is another seat's answer.
type toldHeads struct {
	marks []*savepb.Mark
	// page is nil from release 0.8.0, whose marks are of all its channels.
	page *savepb.HeadsPage
	asOf *savepb.Progress
}

func (s *seat) compareWith(other *netmap.Bridge, epoch, perPage uint32) (d apply.Difference, err error) {
	question := &savepb.Mend{Epoch: epoch, HeadsLimit: perPage, NoMarks: true}
	for {
		view, err := s.disk.View()
		if err != nil {
			return d, err
		}
		question.HeadsAt = view.Progress.Stamp
		if view.Close(); question.HeadsAt == 0 {
			return d, nil
		}
		theirs, err := s.askForHeads(other, question)
		settled := false
		if err == nil {
			settled, err = s.comparePage(&d, question, theirs)
		}
		switch {
		case err != nil:
			return d, fmt.Errorf("%s: %w", other.Name, err)
		case !settled:
			question.NoMarks = false
		case len(theirs.page.GetThrough()) == 0:
			return d, nil
		default:
			question.HeadsAfter, question.NoMarks = theirs.page.Through, true
		}
	}
}

// comparePage reports false if it needs the marks that the question did not ask for.
func (s *seat) comparePage(d *apply.Difference, question *savepb.Mend, theirs toldHeads) (settled bool, err error) {
	view, at, err := s.viewAsOf(question.Epoch, theirs.asOf)
	if err != nil {
		return false, err
	}
	defer view.Close()
	heads := store.Heads{At: at}
	if theirs.page != nil {
		heads.After, heads.Through = string(question.HeadsAfter), string(theirs.page.Through)
	}
	if theirs.page == nil || !question.NoMarks {
		return true, view.Compare(d, heads, theirs.marks, theirs.asOf)
	}
	own, err := view.TellHeads(heads, nil)
	return bytes.Equal(own.Digest, theirs.page.Digest), err
}

// viewAsOf waits until this seat has come as far as an answer, which is as of a stamp or of an entry. It returns the stamp to compare at.
func (s *seat) viewAsOf(epoch uint32, asOf *savepb.Progress) (*store.View, chain.Stamp, error) {
	reached := func(stamp, index uint64) bool { return stamp >= asOf.Stamp || asOf.Index > 0 && index >= asOf.Index }
	ctx, cancel := context.WithTimeout(s.ctx, stallTime)
	defer cancel()
	for !reached(s.committed.Load(), s.status().Applied) && ctx.Err() == nil {
		rest(ctx, comparePoll)
	}
	view, err := s.disk.View()
	switch {
	case err != nil:
		return nil, 0, err
	case view.Epoch != epoch || !reached(view.Progress.Stamp, view.Progress.Index):
		view.Close()
		return nil, 0, errors.New("it is ahead")
	case view.Progress.Index == asOf.Index:
		return view, chain.Stamp(max(asOf.Stamp, view.Progress.Stamp)), nil
	}
	return view, chain.Stamp(asOf.Stamp), nil
}

func (s *seat) askForHeads(other *netmap.Bridge, question *savepb.Mend) (told toldHeads, err error) {
	none := s.disk.NoKeys()
	question.Lower, question.Upper = none.Lower, none.Upper
	err = s.consult(other, func(t transfer) error {
		err := t.send(&savepb.Packet{Kind: &savepb.Packet_Mend{Mend: question}})
		for err == nil && told.asOf == nil {
			var packet *savepb.Packet
			packet, err = t.receive()
			told = toldHeads{append(told.marks, packet.GetMarks().GetMarks()...), cmp.Or(packet.GetHeadsPage(), told.page), packet.GetEnd()}
		}
		return err
	})
	return told, err
}

// tellHeads answers whatever the seat waits for, since all three may be waiting for this.
func (t transfer) tellHeads(question *savepb.Mend) error {
	if _, ok := t.enter(); !ok {
		return nil
	}
	defer t.users.Done()
	if len(question.HeadsAfter) == 0 {
		signal(t.asked)
	}
	asOf, err := t.sendHeads(question)
	if err != nil {
		return err
	}
	return t.endAnswer(asOf)
}

// sendHeads answers as of the question's stamp, or of an earlier one if this seat is behind.
func (t transfer) sendHeads(question *savepb.Mend) (asOf *savepb.Progress, err error) {
	view, err := t.disk.View()
	if err != nil {
		return nil, err
	}
	defer view.Close()
	if view.Epoch != question.Epoch {
		return nil, errors.New("the question is of another epoch")
	}
	// Seats that differ on their last entry have stamps that differ within its millisecond.
	if asOf = view.Progress; chain.Stamp(question.HeadsAt).UnixMilli() < chain.Stamp(asOf.Stamp).UnixMilli() {
		asOf = &savepb.Progress{Stamp: question.HeadsAt, Cutoff: asOf.Cutoff, Level: asOf.Level}
	}
	var page *savepb.HeadsPage
	err = t.streamMarks(func(tell func(*savepb.Mark) error) (err error) {
		if question.NoMarks {
			tell = nil
		}
		page, err = view.TellHeads(store.Heads{At: chain.Stamp(asOf.Stamp), After: string(question.HeadsAfter), Limit: int(question.HeadsLimit)}, tell)
		return err
	})
	if err != nil {
		return nil, err
	}
	return asOf, t.send(&savepb.Packet{Kind: &savepb.Packet_HeadsPage{HeadsPage: page}})
}
