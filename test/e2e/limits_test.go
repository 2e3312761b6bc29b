package e2e

import (
	"errors"
	"fmt"
	"maps"
	"slices"
	"testing"

	"github.com/shardline/shardline"
	"github.com/shardline/shardline/test/e2e/cluster"
)

func roomsFromNow(first, end int) map[string]shardline.Position {
	from := map[string]shardline.Position{}
	for i := first; i < end; i++ {
		from[fmt.Sprint("room-", i)] = shardline.Now()
	}
	return from
}

// wantOneInEach posts once in each of a subscription's channels, and expects just those messages.
func wantOneInEach(t *testing.T, writer *shardline.Peer, subscription *shardline.Subscription) {
	t.Helper()
	ctx, cursors := patient(t), subscription.Cursors()
	channels := slices.Collect(maps.Keys(cursors))
	cluster.SaveAll(t, writer, len(channels), func(i int) (string, []byte) { return channels[i], nil })
	for event, err := range subscription.Events(ctx) {
		if err != nil || event.Kind == shardline.EventDenied {
			t.Fatalf("with %d channels still to hear from: %+v, %v", len(cursors), event, err)
		}
		if event.Kind != shardline.EventMessage {
			continue
		}
		if before, due := cursors[event.Channel]; !due || event.Message.Seq != before.Seq+1 {
			t.Fatalf("got #%d of %s after %+v", event.Message.Seq, event.Channel, before)
		}
		if delete(cursors, event.Channel); len(cursors) == 0 {
			return
		}
	}
}

func TestAPeerJoinsTwoThousandChannelsOverSeveralCallsAndNoMore(t *testing.T) {
	t.Parallel()
	const most = shardline.MaxChannels
	c := cluster.Up(t, cluster.Size{Shards: 4, Bridges: 4})
	ctx, peer, writer := patient(t), c.Open(c.Options("member")), c.Open(c.Options("writer"))
	wantRefused := func(what string, err error) {
		t.Helper()
		if !errors.Is(err, shardline.ErrInvalid) {
			t.Fatalf("%s: got %v", what, err)
		}
	}
	first := cluster.Must(peer.Subscribe(ctx, roomsFromNow(0, 700)))
	must(first.Add(ctx, roomsFromNow(700, 1400)))
	// A channel that two subscriptions share counts once.
	second := cluster.Must(peer.Subscribe(ctx, roomsFromNow(1399, most-1)))
	wantRefused("two channels for the last place", first.Add(ctx, roomsFromNow(most-1, most+1)))
	must(second.Add(ctx, roomsFromNow(most-1, most)))
	wantRefused("one more in a subscription", first.Add(ctx, roomsFromNow(most, most+1)))
	_, err := peer.Subscribe(ctx, roomsFromNow(most, most+1))
	wantRefused("one more in a new subscription", err)

	first.Remove("room-0", "room-1399")
	must(first.Add(ctx, roomsFromNow(most, most+1)))
	wantRefused("the place of a channel that is still shared", first.Add(ctx, roomsFromNow(0, 1)))
	if joined := len(peer.Status().Channels); joined != most {
		t.Fatalf("the peer is in %d channels", joined)
	}
	wantOneInEach(t, writer, first)
	wantOneInEach(t, writer, second)
	c.Node(peer.Status().Bridge).Kill()
	wantOneInEach(t, writer, first)
	wantOneInEach(t, writer, second)
}
