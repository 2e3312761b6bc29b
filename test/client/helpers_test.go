package client_test

import (
	"fmt"
	"testing"

	"github.com/shardline/shardline"
	"github.com/shardline/shardline/test/e2e/cluster"
	"github.com/shardline/shardline/test/rig/testnet"
)

func must[T any](value T, err error) func(*testing.T) T {
	return func(t *testing.T) T {
		t.Helper()
		if err != nil {
			t.Fatal(err)
		}
		return value
	}
}

func payload(channel string, n int) []byte { return fmt.Appendf(nil, "%s #%d", channel, n) }

// postsAhead is how far posts run ahead of their acks, because a send that waits for room for a second is refused.
const postsAhead = 200

// post pipelines the messages numbered from first to last, and expects those numbers as their seqs.
func post(t *testing.T, peer *shardline.Peer, channel string, first, last int) []shardline.Ack {
	t.Helper()
	var pending []*shardline.Pending
	var acks []shardline.Ack
	for n, unsent := first, first; n <= last; n++ {
		for ; unsent <= last && unsent < n+postsAhead; unsent++ {
			pending = append(pending, peer.SendAsync(channel, payload(channel, unsent)))
		}
		acks = append(acks, must(pending[n-first].Wait(t.Context()))(t))
	}
	return wantSavedFrom(t, first, acks)
}

// postMany is post for a long run on real time, where a busy machine can rightly get a send refused.
func postMany(t *testing.T, peer *shardline.Peer, channel string, first, last int) (acks []shardline.Ack) {
	t.Helper()
	for n := first; n <= last; n += postsAhead {
		numbered := func(i int) (string, []byte) { return channel, payload(channel, n+i) }
		acks = append(acks, cluster.SaveAll(t, peer, min(postsAhead, last+1-n), numbered)...)
	}
	return wantSavedFrom(t, first, acks)
}

func wantSavedFrom(t *testing.T, first int, acks []shardline.Ack) []shardline.Ack {
	t.Helper()
	for i, ack := range acks {
		if ack.Seq != uint64(first+i) || len(ack.SavedBy) < 2 {
			t.Fatalf("send %d was acknowledged as %+v", first+i, ack)
		}
	}
	return acks
}

func subscribe(t *testing.T, peer *shardline.Peer, channel string, from shardline.Position) *shardline.Subscription {
	t.Helper()
	return must(peer.Subscribe(testnet.Context(t), map[string]shardline.Position{channel: from}))(t)
}

// next returns the next event of a kind. It skips only events that carry no message or loss.
func next(t *testing.T, s *shardline.Subscription, kind shardline.EventKind) shardline.Event {
	t.Helper()
	for event, err := range s.Events(testnet.Context(t)) {
		switch {
		case err != nil:
			t.Fatalf("waiting for %s: %v", kind, err)
		case event.Kind == kind:
			return event
		case event.Kind != shardline.EventCaughtUp && event.Kind != shardline.EventProgress && event.Kind != shardline.EventStatus:
			t.Fatalf("waiting for %s, got %+v", kind, event)
		}
	}
	panic("Events ended without an error")
}

func expect(t *testing.T, s *shardline.Subscription, channel string, first, last int) {
	t.Helper()
	for n := first; n <= last; n++ {
		got := next(t, s, shardline.EventMessage).Message
		if got.Channel != channel || got.Seq != uint64(n) || string(got.Payload) != string(payload(channel, n)) {
			t.Fatalf("want message %d of %s, got %d of %s: %.40q", n, channel, got.Seq, got.Channel, got.Payload)
		}
	}
}

func inShard(shard int) func(*shardline.Options) {
	return func(o *shardline.Options) { o.Shard = &shard }
}

func asRelay(t *testing.T) func(*shardline.Options) {
	return func(o *shardline.Options) { o.Listener = testnet.Listen(t) }
}
