package group

import (
	"context"
	"crypto/rand"
	"math"
	"time"

	"github.com/shardline/shardline/internal/home/admit"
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
	if len(order.From) == 0 && !s.settle(ctx) {
		return &wire.Erased{Problem: unavailable("shard %d is still saving posts from before the order", order.Shard)}
	}
	now, problem := s.await(ctx, 0, confirmTime)
	done := &wire.Erasure{User: order.User, ThroughMs: now.groupMs, Epoch: now.Epoch}
	throughMs := map[string]int64{order.User: math.MaxInt64}
	if len(order.Again) > 0 {
		clear(throughMs)
	}
	for _, again := range order.Again {
		throughMs[again.User] = again.ThroughMs
	}
	var posts []store.Post
	var next []byte
	if problem == nil {
		problem = s.read(now.Epoch, func() (err error) {
			posts, next, err = s.disk.PostsBy(throughMs, order.From)
			return err
		})
	}
	type result struct {
		id      chain.ID
		problem *wire.Problem
	}
	results := make(chan result, len(posts))
	for _, post := range posts {
		h.Save(order.Shard, &wire.Send{Epoch: now.Epoch, Content: &wire.Content{
			Kind: wire.Kind_KIND_DELETION, Channel: post.Channel, Payload: post.ID[:], Moderates: true, User: by, Sender: h.self[:],
			Key: rand.Text(), Salt: []byte(rand.Text()[:chain.SaltBytes]), ExpiresMs: now.groupMs + eraseLife.Milliseconds(),
		}}, func(ack *wire.Ack) {
			if !ack.Held {
				results <- result{post.ID, ack.Problem}
			}
		})
	}
	answer := &wire.Erased{Problem: problem, Next: next, Done: done}
	for range posts {
		switch r := <-results; {
		case r.problem == nil:
			answer.Deleted++
		case r.id.Stamp() >= chain.Stamp(s.disk.Cutoff()): // Or else retention has taken it meanwhile.
			answer.Problem = r.problem
		}
	}
	return answer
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
