package group

import (
	"cmp"
	"context"
	"time"

	"github.com/shardline/shardline/internal/home/apply"
	"github.com/shardline/shardline/internal/home/replica"
	"github.com/shardline/shardline/internal/home/replica/savepb"
	"github.com/shardline/shardline/internal/home/store"
	"github.com/shardline/shardline/internal/link"
	"github.com/shardline/shardline/internal/proto/wire"
)

// A following backup takes the snapshots that a learner does, from any holder, again and again over one link:
//
//	backup: an inquiry, which names the shard
//	seat:   its seat record, which names the epoch
//	backup: its marks, end
//
// and then in each round, for which the seat remembers the marks:
//
//	backup: how far it has the seat's set of deletions
//	seat:   the next page of that set, and its cutoff; these two repeat until a page is empty
//	seat:   the runs that the backup lacks, the marks that change, end

// ServeFollower serves the link of a Follower, until it ends. mayRead is asked before each page and parcel, so that nothing
// overtakes a revocation.
func (h *Host) ServeFollower(l *link.Link, mayRead func() *wire.Problem) {
	packet, err := readPacket(l, deadTime)
	if err != nil {
		l.Close()
		return
	}
	l.Refuse(unavailable("%v", h.serveFollower(l, packet.Shard, packet.ReleaseLevel, mayRead)))
}

func (h *Host) serveFollower(l *link.Link, shard, theirLevel uint32, hasRight func() *wire.Problem) error {
	s := h.seat(shard)
	if s == nil {
		return notSeated(shard)
	}
	if _, running := s.enter(); !running {
		return notSeated(shard)
	}
	defer s.users.Done()
	defer context.AfterFunc(s.ctx, l.Close)()
	if _, problem := s.await(s.ctx, 0, confirmTime); problem != nil {
		return problem
	}
	mayRead := func() *wire.Problem { return cmp.Or(hasRight(), s.checkFollowerLevel(theirLevel)) }
	t, record := s.over(l), s.seating.Load().Record
	if err := t.send(&savepb.Packet{Kind: &savepb.Packet_Recollection{Recollection: &savepb.Recollection{SeatRecord: record.Encode()}}}); err != nil {
		return err
	}
	sh, err := t.beginShipment(mayRead)
	if err != nil {
		return err
	}
	sh.refill.ToOutsider()
	for took := closeTime; ; {
		if err := t.sendDeletions(mayRead); err != nil {
			return err
		}
		// The window keeps its size, or each round would take many round trips.
		sh.paced.pieces, sh.paced.bytes = nil, 0
		began := time.Now()
		if err := sh.sendRound(record, took >= closeTime); err != nil {
			return err
		}
		took = time.Since(began)
	}
}

// checkFollowerLevel turns away a backup that would store a new kind of record as it does posts, and so spoil its whole folder.
func (s *seat) checkFollowerLevel(theirs uint32) *wire.Problem {
	if level := s.disk.Level(); level > theirs {
		return unavailable("the shard is at feature level %d, and this backup's release has only %d: upgrade the backup", level, theirs)
	}
	return nil
}

func (t transfer) sendDeletions(mayRead func() *wire.Problem) error {
	for {
		packet, err := t.receive()
		if err != nil {
			return err
		} else if packet.GetMerge() == nil {
			continue // The last round's receipts.
		}
		if problem := mayRead(); problem != nil {
			return problem
		}
		page, through, err := t.store.Deletions(t.shard).After(store.PlaceFromBytes(packet.GetMerge().Have))
		if err != nil {
			return err
		}
		answer := &savepb.Merge{Tombstones: apply.EncodeTombstones(page...), Through: through[:], Cutoff: t.disk.Cutoff()}
		if err := t.send(&savepb.Packet{Kind: &savepb.Packet_Merge{Merge: answer}}); err != nil || through == (store.Place{}) {
			return err
		}
	}
}

// sendRound sends all that the shard had acknowledged before the call.
func (sh *shipment) sendRound(record replica.Record, farBehind bool) error {
	if farBehind {
		if err := sh.approach(); err != nil {
			return err
		}
	}
	if _, problem := sh.await(sh.ctx, 0, confirmTime); problem != nil {
		return problem
	}
	return sh.finish(record.Epoch, func() bool { return sh.seating.Load().Record == record })
}
