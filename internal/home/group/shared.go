package group

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"math"
	"sync"
	"time"

	"github.com/shardline/shardline/internal/home/replica"
	"github.com/shardline/shardline/internal/home/replica/savepb"
	"github.com/shardline/shardline/internal/proto/chain"
	"github.com/shardline/shardline/internal/proto/netmap"
)

// Around a force, seats ask each other how far their copies are the same, on a link of its own:
//
//	asker:      an epoch, and a stamp
//	other seat: the digest of its heads then, or where its copy of that epoch ends before

// surveyTime is how long a seat works on its whole copy before it asks, or asks again, whether another shares it.
const surveyTime = 2 * time.Second

// askDigest returns nil if the other seat can be reached and gives none, as one of an earlier release does.
func (s *seat) askDigest(ctx context.Context, other *netmap.Bridge, epoch uint32, at uint64) (digest *savepb.Digest, err error) {
	if other == nil {
		return nil, errors.New("the other seat's bridge is not in the map")
	}
	l, err := s.host.links.dial(ctx, other.Address, other.Key)
	if err != nil {
		return nil, err
	}
	defer l.Close()
	defer context.AfterFunc(ctx, l.Close)()
	t := s.over(l)
	if err := t.send(&savepb.Packet{Kind: &savepb.Packet_Mend{Mend: &savepb.Mend{Epoch: epoch, HeadsAt: at, WantsDigest: true}}}); err != nil {
		return nil, err
	}
	answer, _ := t.receive()
	return answer.GetDigest(), ctx.Err()
}

func (t transfer) tellDigest(mend *savepb.Mend) error {
	if _, ok := t.enter(); !ok {
		return nil
	}
	defer t.users.Done()
	digest, err := t.disk.Digest(mend.Epoch, chain.Stamp(mend.HeadsAt))
	if err != nil {
		return err
	}
	return t.send(&savepb.Packet{Kind: &savepb.Packet_Digest{Digest: digest}})
}

func sameHeads(a, b *savepb.Digest) bool {
	return a.GetStamp() > 0 && a.GetStamp() == b.GetStamp() && bytes.Equal(a.GetHeads(), b.GetHeads())
}

// sharedWith returns another seat's digest of all that both copies have, or nil unless this one is intact and agrees.
func (s *seat) sharedWith(ctx context.Context, other *netmap.Bridge) *savepb.Digest {
	epoch := s.disk.Epoch()
	own, err := s.disk.Digest(epoch, math.MaxUint64)
	if err != nil || own.Stamp == 0 || !own.Keeps {
		return nil
	}
	theirs, err := s.askDigest(ctx, other, epoch, own.Stamp)
	if err == nil && theirs != nil && theirs.Stamp != own.Stamp {
		own, err = s.disk.Digest(epoch, chain.Stamp(theirs.Stamp))
	}
	if err != nil || !sameHeads(own, theirs) {
		return nil
	}
	return theirs
}

func (s *seat) sharedWithSurvivor(ctx context.Context) *savepb.Digest {
	m := s.host.netmap.Load()
	survivor := m.Named(m.Shards[s.shard].Survivor)
	if survivor == nil || survivor.Key == s.host.self {
		return nil
	}
	return s.sharedWith(ctx, survivor)
}

// unlessShared runs work on the whole copy, and asks now and then whether that is needed. If ask returns a digest
// before the work has succeeded, it stops the work and returns that.
func unlessShared(ctx context.Context, pause time.Duration, ask func(context.Context) *savepb.Digest, work func(context.Context) error) (*savepb.Digest, error) {
	working, stop := context.WithCancel(ctx)
	var asking sync.WaitGroup
	var shared *savepb.Digest
	asking.Go(func() {
		for shared == nil && rest(working, pause) {
			shared = ask(working)
		}
		stop()
	})
	err := work(working)
	stop()
	if asking.Wait(); shared != nil && errors.Is(err, context.Canceled) {
		return shared, ctx.Err()
	}
	return nil, err
}

// checkKept comes before each snapshot. Its sender may not have the history that the survivor had when it was asked.
func (t transfer) checkKept(epoch uint32) error {
	kept, err := t.disk.Kept()
	if kept == nil || err != nil {
		return err
	}
	theirs, err := t.askDigest(t.ctx, t.host.netmap.Load().WithKey(t.link.Remote), epoch, kept.Stamp)
	if err = cmp.Or(err, t.ctx.Err()); err != nil || sameHeads(kept, theirs) {
		return err
	}
	return t.disk.DropKept(epoch)
}

// keepingShared has a Rebuild that discards the copy keep what it can. A thin spare has settled that already.
func (s *seat) keepingShared(w *replica.Write) *replica.Write {
	if w.Rebuild.Manifest != nil || w.Rebuild.Found || s.disk.Pinned() {
		return w
	}
	return &replica.Write{Hard: w.Hard, Entries: w.Entries, Sync: w.Sync, Rebuild: &replica.Rebuild{Shared: s.sharedWithSurvivor(s.ctx)}}
}
