package group

import (
	"cmp"
	"context"
	"errors"
	"slices"
	"time"

	"github.com/shardline/shardline/internal/home/replica"
	"github.com/shardline/shardline/internal/home/replica/savepb"
	"github.com/shardline/shardline/internal/home/store"
	"github.com/shardline/shardline/internal/link"
	"github.com/shardline/shardline/internal/proto/chain"
	"github.com/shardline/shardline/internal/proto/identity"
	"github.com/shardline/shardline/internal/proto/netmap"
)

// A snapshot has a link of its own, so that Raft's traffic never waits behind it:
//
//	leader:   offer
//	follower: its marks, end
//	leader:   the runs that the follower lacks, the marks that change, end
//	          (the follower says meanwhile how much it has stored)
//	follower: end, once it has installed them
const (
	// stallTime without progress ends a transfer.
	stallTime = 15 * time.Second
	// syncBytes of staged records are synced at a time, so that no log write has much to wait for.
	syncBytes = 2 << 20
	// The leader holds its state still once it has caught up in closeTime, or has tried maxApproaches times.
	closeTime     = 2 * time.Second
	maxApproaches = 8
)

var errUnwanted = errors.New("the offer is not from the current leader")

// transfer is one end of a snapshot's link.
type transfer struct {
	*seat
	stream
}

func (s *seat) over(l *link.Link) transfer {
	return transfer{s, stream{link: l, of: s.shard, until: s.ctx}}
}

// consult holds a conversation with another seat on a new link.
func (s *seat) consult(other *netmap.Bridge, converse func(transfer) error) error {
	l, err := s.host.links.dial(s.ctx, other.Address, other.Key)
	if err != nil {
		return err
	}
	defer l.Close()
	defer context.AfterFunc(s.ctx, l.Close)()
	return converse(s.over(l))
}

// followTransfers belongs to the loop.
func (s *seat) followTransfers(out replica.Output) {
	for _, t := range out.Transfers {
		to, epoch := s.netmap.WithKey(t.To), s.layout.Epoch
		if to == nil {
			s.core.TransferEnded(t.ID)
			continue
		}
		_, running := s.enter()
		if !running {
			return
		}
		ctx, cancel := context.WithCancel(s.ctx)
		s.sending[t.ID] = cancel
		go func() {
			defer s.users.Done()
			defer cancel()
			s.sendSnapshot(ctx, to, epoch, t)
			s.do(func() {
				delete(s.sending, t.ID)
				s.core.TransferEnded(t.ID)
			})
		}()
	}
	for _, id := range out.Cancelled {
		if cancel := s.sending[id]; cancel != nil {
			cancel()
		}
	}
}

func (s *seat) sendSnapshot(ctx context.Context, to *netmap.Bridge, epoch uint32, offer replica.Transfer) {
	if s.doubt.Load() != "" {
		return
	}
	began := time.Now()
	err := s.consult(to, func(t transfer) error {
		defer context.AfterFunc(ctx, t.link.Close)()
		return t.offer(epoch, offer)
	})
	if err != nil && ctx.Err() != nil {
		s.logger.Info("snapshot cancelled", "to", to.Name)
		return
	} else if err != nil {
		s.logger.Warn("snapshot failed", "to", to.Name, "error", err)
		return
	}
	s.logger.Info("sent a snapshot", "to", to.Name, "took", time.Since(began))
}

func (t transfer) offer(epoch uint32, offer replica.Transfer) error {
	if err := t.send(&savepb.Packet{Kind: &savepb.Packet_Offer{Offer: offer.Envelope}}); err != nil {
		return err
	}
	var paced window
	refill, err := t.beginRefill(func(channel string, run chain.Run) error { return t.sendRun(&paced, channel, run) })
	if err == nil {
		defer refill.Close()
		err = approach(refill)
	}
	if err == nil {
		err = t.finish(epoch, refill, func() bool { return t.ask(func(identity.Key) bool { return t.core.MayFinish(offer) }) })
	}
	if err == nil {
		_, err = t.readTurn(nil, nil)
	}
	return err
}

// beginRefill reads the receiver's marks.
func (t transfer) beginRefill(send func(channel string, run chain.Run) error) (*store.Refill, error) {
	refill := t.disk.BeginRefill(send)
	var refused error
	_, err := t.readTurn(nil, func(marks []*savepb.Mark) error {
		if refused == nil {
			refused = refill.Learn(marks)
		}
		return nil
	})
	if err = cmp.Or(err, refused); err != nil {
		refill.Close()
		return nil, err
	}
	return refill, nil
}

func (t transfer) sendRun(paced *window, channel string, run chain.Run) error {
	t.host.metrics.snapshotBytes.Add(float64(run.Bytes()))
	return t.sendPaced(paced, &savepb.Packet{Kind: &savepb.Packet_Run{Run: savepb.Encode(run.Frame(channel, nil))}})
}

func approach(refill *store.Refill) (err error) {
	for tries, took := 0, closeTime; err == nil && took >= closeTime && tries < maxApproaches; tries++ {
		began := time.Now()
		err = refill.Approach()
		took = time.Since(began)
	}
	return err
}

func (t transfer) finish(epoch uint32, refill *store.Refill, mayFinish func() bool) error {
	view, err := t.disk.View()
	if err != nil {
		return err
	}
	defer view.Close()
	if view.Epoch != epoch {
		return errors.New("the shard's epoch has changed")
	} else if t.doubt.Load() != "" {
		return errors.New("this seat's data is in doubt")
	}
	if !mayFinish() {
		return errors.New("the leader or the seats have changed")
	}
	if err := refill.Conclude(view, t.sendPage); err != nil {
		return err
	}
	return t.endTurn(view.Progress)
}

func (t transfer) ask(question func(from identity.Key) bool) bool {
	return t.askAbout(t.link.Remote, question)
}

// askAbout runs a question about another bridge in the loop, and waits for the answer. One that has no part in the shard gets false.
func (s *seat) askAbout(key identity.Key, question func(from identity.Key) bool) bool {
	answer := make(chan bool, 1)
	return s.do(func() {
		answer <- slices.Contains(s.contacts(), key) && question(key)
	}) && <-answer
}

func (s *seat) receiveSnapshot(l *link.Link, offer *savepb.Envelope) {
	if _, ok := s.enter(); !ok {
		return
	}
	defer s.users.Done()
	defer context.AfterFunc(s.ctx, l.Close)()
	t := s.over(l)
	var epoch uint32
	wanted := func(from identity.Key) bool {
		epoch = s.layout.Epoch
		return s.core.WantsSnapshot(from, offer)
	}
	if !t.ask(wanted) {
		return
	}
	if older := s.incoming.Swap(l); older != nil {
		older.Close()
	}
	defer s.incoming.CompareAndSwap(l, nil)
	s.receiving.Lock()
	defer s.receiving.Unlock()
	err := errUnwanted
	if t.ask(wanted) {
		err = t.accept(epoch, offer)
	}
	if err != nil {
		s.logger.Warn("receiving a snapshot failed", "error", err)
	}
}

func (t transfer) accept(epoch uint32, offer *savepb.Envelope) error {
	if err := t.sendMarks(t.disk); err != nil {
		return err
	}
	// A leader offers a full disk a snapshot only if the shard's reads wait for that.
	needed := t.ask(func(identity.Key) bool { return t.core.Status().Space == savepb.Space_SPACE_EXHAUSTED })
	unsynced := 0
	marks := t.disk.NewMarkList()
	defer t.closeOnceUnread(marks)
	manifest, err := t.readManifest(func(packet *savepb.Packet) error {
		if folder := t.host.folder; folder.Space() == savepb.Space_SPACE_EXHAUSTED && (!needed || !folder.HasReserve()) {
			return errors.New("the disk is full")
		}
		if unsynced += len(packet.GetRun()); unsynced > syncBytes {
			unsynced = 0
			if err := t.store.Sync(); err != nil {
				return err
			}
		}
		if err := t.stage(epoch, packet.GetRun()); err != nil {
			return err
		}
		t.noteCopied()
		return nil
	}, marks)
	if err == nil && epoch > 0 {
		// The records do not show the keys of deleted posts that a force has lost.
		err = t.takeDeletions(t.host.netmap.Load().WithKey(t.link.Remote))
	}
	if err == nil {
		err = t.inTime(func() error { return t.disk.CheckStaged(manifest.Marks) })
	}
	if err != nil {
		return err
	}
	installed := make(chan struct{})
	if !t.ask(func(from identity.Key) bool {
		return t.core.InstallSnapshot(from, offer, manifest, func() { close(installed) })
	}) {
		return errUnwanted
	}
	select {
	case <-installed:
		return t.endTurn(manifest.Progress)
	case <-t.ctx.Done():
		return t.ctx.Err()
	}
}

// closeOnceUnread lets a seat that is stopping finish the Rebuild which it may have begun.
func (s *seat) closeOnceUnread(marks *store.MarkList) {
	if s.ctx.Err() == nil {
		marks.Close()
		return
	}
	go func() {
		s.users.Wait()
		marks.Close()
	}()
}

func (t transfer) stage(epoch uint32, encoded []byte) error {
	channel, run, err := parseRun(encoded)
	if err != nil {
		return err
	}
	return t.inTime(func() error { return t.disk.Stage(epoch, channel, run) })
}

// inTime waits for a mending as long as the leader waits for this seat, and no longer than the transfer is wanted.
func (t transfer) inTime(change func() error) error {
	ctx, cancel := context.WithTimeout(t.ctx, stallTime)
	defer cancel()
	return t.onceMended(ctx, func() error {
		err := change()
		if t.incoming.Load() != t.link {
			cancel()
		}
		return err
	})
}
