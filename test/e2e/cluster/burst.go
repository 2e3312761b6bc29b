package cluster

import (
	"context"
	"errors"
	"testing"
	"time"

	"github.com/shardline/shardline"
)

// SaveAll saves a burst of posts, each once and in its channel's order. A peer refuses a send that has
// waited a second for room, as some will on a busy machine, so those are sent again when their hint says.
func SaveAll(t testing.TB, peer *shardline.Peer, count int, post func(i int) (channel string, payload []byte)) []shardline.Ack {
	t.Helper()
	ctx, cancel := context.WithTimeout(t.Context(), Patience)
	defer cancel()
	acks := make([]shardline.Ack, count)
	for saved, left := make([]bool, count), count; left > 0; {
		var last *shardline.Pending
		sends := map[int]*shardline.Pending{}
		for i := range count {
			if !saved[i] {
				channel, payload := post(i)
				last = peer.SendAsync(channel, payload, shardline.Behind(last))
				sends[i] = last
			}
		}
		var hint time.Duration
		for i, send := range sends {
			ack, err := send.Wait(ctx)
			if refusal, refused := errors.AsType[*shardline.RefusedError](err); refused && ctx.Err() == nil {
				hint = max(hint, refusal.RetryAfter)
				continue
			}
			if err != nil {
				t.Fatalf("post %d of %d: %v", i+1, count, err)
			}
			acks[i], saved[i], left = ack, true, left-1
		}
		time.Sleep(hint)
	}
	return acks
}
