package group

import (
	"bytes"
	"cmp"
	"context"
	"crypto/rand"
	"time"

	"github.com/shardline/shardline/internal/home/admit"
	"github.com/shardline/shardline/internal/home/apply"
	"github.com/shardline/shardline/internal/home/store"
	"github.com/shardline/shardline/internal/proto/chain"
	"github.com/shardline/shardline/internal/proto/wire"
)

// eraseLife is how long an attempt to delete one of a user's messages lives.
const eraseLife = 10 * time.Second

// Erase deletes a user's messages in a part of a shard that this bridge leads. Each deletion is saved as a
// moderator's is, under the name of by. After a problem the same part can be asked for again.
func (h *Host) Erase(ctx context.Context, by string, order *wire.Erase) *wire.Erased {
	s := h.seat(order.Shard)
	if s == nil || !s.status().leads {
		return &wire.Erased{Problem: unavailable("this bridge does not lead shard %d", order.Shard)}
	}
	if len(order.Again) > 0 {
		return s.eraseAgain(ctx, by, order.Again)
	}
	if order.LostValues {
		return s.eraseLost(ctx, by, order.From)
	}
	if len(order.From) == 0 {
		if problem := s.beginErasure(ctx, order); problem != nil {
			return &wire.Erased{Problem: problem}
		}
	}
	now, problem := s.await(ctx, 0, confirmTime)
	var posts []store.UsersPost
	answer := &wire.Erased{Problem: problem, Done: &wire.Erasure{User: order.User, Shard: order.Shard, Epoch: now.Epoch}}
	if problem == nil {
		answer.Problem = s.read(now.Epoch, func() (err error) {
			// Earlier steps have passed some of what came after the first, so no later time may be claimed.
			if answer.Done.ThroughMs, err = s.disk.ErasedThroughMs(order.User, now.Epoch); err == nil {
				posts, answer.Next, err = s.disk.PostsBy(ctx, order.User, order.From)
			}
			return err
		})
	}
	var deletions []*wire.Content
	for _, post := range posts {
		answer.Posts = append(answer.Posts, &wire.ErasedPost{Channel: post.Channel, Id: post.ID[:], Digest: post.Digest})
		if !post.Deleted {
			deletions = append(deletions, h.deletionBy(by, post.Channel, post.ID))
		}
	}
	answer.Deleted, problem = s.saveDeletions(now, deletions)
	answer.Problem = cmp.Or(problem, answer.Problem)
	return answer
}

// beginErasure notes the time through which the steps will delete everything. A revocation stops neither the posts in the queue,
// which must come before that time, nor a recovery, which the note then keeps out.
func (s *seat) beginErasure(ctx context.Context, order *wire.Erase) *wire.Problem {
	busy := unavailable("shard %d is still saving posts from before the order", s.shard)
	if !s.settle(ctx) {
		return busy
	}
	now, problem := s.await(ctx, 0, confirmTime)
	if problem == nil {
		throughMs := max(now.groupMs, chain.Stamp(s.committed.Load()).UnixMilli())
		problem = s.noteErasure(ctx, &wire.Erasure{User: order.User, Shard: s.shard, Epoch: now.Epoch, ThroughMs: throughMs}, order.OrderedMs)
	}
	if problem == nil && !s.settle(ctx) {
		return busy
	}
	return problem
}

func (h *Host) deletionBy(moderator, channel string, id chain.ID) *wire.Content {
	return &wire.Content{
		Kind: wire.Kind_KIND_DELETION, Channel: channel, Payload: id[:], Moderates: true, User: moderator, Sender: h.self[:],
		Key: rand.Text(), Salt: []byte(rand.Text()[:chain.SaltBytes]),
	}
}

// eraseAgain deletes those of some erased posts that have their text back, and no other post that has taken one's ID.
func (s *seat) eraseAgain(ctx context.Context, by string, posts []*wire.ErasedPost) *wire.Erased {
	for _, post := range posts {
		if id := chain.IDFromBytes(post.Id); id.IsZero() || id.Shard() != s.shard || chain.CheckChannel(wire.ChannelOf(post.Channel)) != nil {
			return &wire.Erased{Problem: wire.Problemf(wire.Code_CODE_INVALID, "an erased post names no message of shard %d", s.shard)}
		}
	}
	now, problem := s.await(ctx, 0, confirmTime)
	if problem != nil {
		return &wire.Erased{Problem: problem}
	}
	var deletions []*wire.Content
	problem = s.read(now.Epoch, func() error {
		for _, post := range posts {
			record, err := s.disk.Find(apply.Name{Channel: post.Channel, ID: chain.IDFromBytes(post.Id)})
			if err != nil {
				return err
			}
			if record != nil && !record.Erased() && bytes.Equal(store.DigestOf(record), post.Digest) {
				deletions = append(deletions, s.host.deletionBy(by, post.Channel, record.ID()))
			}
		}
		return nil
	})
	deleted, failure := s.saveDeletions(now, deletions)
	if deleted > 0 {
		s.logger.Warn("deleted an erased user's messages again, which a rollback had brought back", "count", deleted)
	}
	return &wire.Erased{Deleted: deleted, Problem: cmp.Or(failure, problem)}
}

// eraseLost deletes a page of the values that no bridge has, so that their entries count as cleared.
func (s *seat) eraseLost(ctx context.Context, by string, from []byte) *wire.Erased {
	now, problem := s.await(ctx, 0, confirmTime)
	if problem != nil {
		return &wire.Erased{Problem: problem}
	}
	lenders := s.openLenders(ctx)
	defer lenders.close()
	answer := &wire.Erased{Done: &wire.Erasure{Shard: s.shard, Epoch: now.Epoch}}
	var lost []store.Post
	answer.Problem = s.read(now.Epoch, func() (err error) {
		if len(from) == 0 {
			err = s.disk.IndexAll(ctx)
		}
		if err == nil {
			lost, answer.Next, err = s.disk.MendValues(ctx, from, lenders.borrow)
		}
		if err == nil && len(lost) > 0 {
			err = lenders.unheardSeats()
		}
		return err
	})
	if answer.Problem != nil {
		return answer
	}
	var deletions []*wire.Content
	for _, value := range lost {
		deletions = append(deletions, s.host.deletionBy(by, value.Channel, value.ID))
	}
	answer.Deleted, answer.Problem = s.saveDeletions(now, deletions)
	return answer
}

// noteErasure first has the erasure's time logged. A restart goes on from the log's time, so later posts could otherwise lie below it.
func (s *seat) noteErasure(ctx context.Context, erasure *wire.Erasure, orderedMs int64) *wire.Problem {
	if _, problem := s.await(ctx, erasure.ThroughMs+1, confirmTime); problem != nil {
		return problem
	}
	return s.host.addErasures(chain.StampAt(time.UnixMilli(orderedMs)), erasure)
}

// AddErasures puts erasures in the bridge's sets of deletions, with a sync. They cover the posts that a force brings back.
func (h *Host) AddErasures(erasures ...*wire.Erasure) *wire.Problem {
	return h.addErasures(0, erasures...)
}

func (h *Host) addErasures(ordered chain.Stamp, erasures ...*wire.Erasure) *wire.Problem {
	byShard := map[uint32][]apply.Tombstone{}
	for _, e := range erasures {
		if int(e.Shard) >= len(h.netmap.Load().Shards) || e.Epoch > chain.MaxEpoch || e.ThroughMs < 0 || chain.CheckName("user name", e.User) != nil {
			return wire.Problemf(wire.Code_CODE_INVALID, "an erasure names no user, time or shard of this network")
		}
		_, through := chain.StampsIn(e.ThroughMs)
		byShard[e.Shard] = append(byShard[e.Shard], apply.NewDatedErasure(e.User, chain.NewID(through, e.Shard, e.Epoch, 0), ordered))
	}
	err := h.withOpenStore(func(s *store.Store) (err error) {
		for shard, tombstones := range byShard {
			err = cmp.Or(err, s.Deletions(shard).Add(tombstones...))
		}
		return cmp.Or(err, s.Sync())
	})
	if err != nil {
		return unavailable("%v", err)
	}
	return nil
}

// settle waits out the attempts that are queued or in the log, since no revocation stops those.
// If a new leader has ended them as unknown, its first confirmation covers those that are saved.
func (s *seat) settle(ctx context.Context) bool {
	passed := make(chan struct{})
	if !s.request(admit.Request{Send: &wire.Send{}, Fence: func() { close(passed) }}) {
		return false
	}
	ctx, cancel := context.WithTimeout(ctx, eraseLife)
	defer cancel()
	select {
	case <-passed:
		return true
	case <-ctx.Done():
		return false
	}
}
