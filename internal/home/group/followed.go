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
	"github.com/shardline/shardline/internal/proto/chain"
	"github.com/shardline/shardline/internal/proto/feature"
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
//	backup: now and then, questions about values that it lacks, each of which the seat answers
//	backup: how far it has the seat's set of deletions
//	seat:   the next page of that set, and its cutoff; these two repeat until a page is empty
//	seat:   the runs that the backup lacks, the marks that change, end

// ServeFollower serves the link of a Follower, until it ends. mayRead is asked before each page and run, so that nothing
// overtakes a revocation. sendNews puts the bridge's map and revocations on the link, ahead of a round's end.
func (h *Host) ServeFollower(l *link.Link, user string, mayRead func() *wire.Problem, sendNews func()) {
	packet, err := readBehind(l, deadTime, nil, func() {}, decodeOutsiders)
	if err != nil {
		l.Close()
		return
	}
	who := following{user, packet.Shard}
	if !h.links.followers.enter(who) {
		l.Refuse(wire.Problemf(wire.Code_CODE_OVERLOADED, "one user can have %d backups that follow a seat", maxFollowers).WithRetry(stallTime))
		return
	}
	defer h.links.followers.leave(who)
	l.Refuse(unavailable("%v", h.serveFollower(l, packet.Shard, packet.ReleaseLevel, mayRead, sendNews)))
}

func (h *Host) serveFollower(l *link.Link, shard, theirLevel uint32, hasRight func() *wire.Problem, sendNews func()) error {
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
	t, err := s.fromOutsider(l)
	if err != nil {
		return err
	}
	record := s.seating.Load().Record
	if err := t.send(&savepb.Packet{Kind: &savepb.Packet_Recollection{Recollection: &savepb.Recollection{SeatRecord: record.Encode()}}, ReleaseLevel: feature.Level}); err != nil {
		return err
	}
	var paced window
	refill, err := t.beginRefill(func(channel string, run chain.Run) error {
		if problem := mayRead(); problem != nil {
			return problem
		}
		return t.sendRun(&paced, channel, run)
	})
	if err != nil {
		return err
	}
	defer refill.Close()
	refill.ToOutsider()
	for took := closeTime; ; {
		if err := t.sendDeletions(mayRead); err != nil {
			return err
		}
		// The window keeps its size, or each round would take many round trips.
		paced.pieces, paced.bytes = nil, 0
		began := time.Now()
		if err := t.sendRound(record, refill, took >= closeTime, sendNews); err != nil {
			return err
		}
		took = time.Since(began)
	}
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
		if question := packet.GetMerge().Loan; question != nil {
			if err := t.lendToFollower(question); err != nil {
				return err
			}
			continue
		}
		page, through, err := t.store.Deletions(t.shard).After(store.PlaceFromBytes(packet.GetMerge().Have))
		if err != nil {
			return err
		}
		cutoff := t.disk.Cutoff()
		answer := &savepb.Merge{Tombstones: apply.EncodeTombstones(page...), Through: through[:], Cutoff: uint64(cutoff.All), OwnCutoffs: cutoff.Bytes()}
		if err := t.send(&savepb.Packet{Kind: &savepb.Packet_Merge{Merge: answer}}); err != nil || through == (store.Place{}) {
			return err
		}
	}
}

// lendToFollower lends nothing after a failure, which must not keep the backup from following. It gives back the trims
// about which the backup should ask again.
func (t transfer) lendToFollower(question *savepb.Loan) error {
	values, _ := t.store.LendValues(t.shard, decodePlaces(question.Wanted))
	answer := &savepb.Loan{Values: encodeValues(values)}
	if trims := decodePlaces(question.Trims); len(trims) > 0 {
		current, _, err := t.compareTrims(t.disk.Epoch(), trims)
		if len(current) > 0 {
			t.noteBackupsTrims(trims)
		}
		if len(current) > 0 || err != nil {
			answer.Trims = question.Trims
		}
	}
	return t.send(&savepb.Packet{Kind: &savepb.Packet_Merge{Merge: &savepb.Merge{Loan: answer}}})
}

// sendRound sends all that the shard had acknowledged before the call.
func (t transfer) sendRound(record replica.Record, refill *store.Refill, farBehind bool, sendNews func()) error {
	if farBehind {
		if err := approach(refill); err != nil {
			return err
		}
	}
	if _, problem := t.await(t.ctx, 0, confirmTime); problem != nil {
		return problem
	}
	// The quorum's word has come behind any revocation or drop that this bridge had missed.
	sendNews()
	return t.finish(record.Epoch, refill, func() bool { return t.seating.Load().Record == record })
}

// checkFollowerLevel turns away a backup that would store a new kind of record as it does posts, and so spoil its whole folder.
func (s *seat) checkFollowerLevel(theirs uint32) *wire.Problem {
	if level := s.disk.Level(); level > theirs {
		return unavailable("the shard is at feature level %d, and this backup's release has only %d: upgrade the backup", level, theirs)
	}
	return nil
}
