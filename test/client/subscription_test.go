package client_test

import (
	"context"
	"errors"
	"fmt"
	"net"
	"slices"
	"sync/atomic"
	"testing"
	"time"

	"github.com/shardline/shardline"
	"github.com/shardline/shardline/internal/cli/localnet"
	"github.com/shardline/shardline/internal/proto/access"
	"github.com/shardline/shardline/internal/proto/netmap"
	"github.com/shardline/shardline/test/e2e/cluster"
	"github.com/shardline/shardline/test/rig/testnet"
)

func unlimited(l *netmap.Limits) {
	l.UserMessageBurst, l.ChannelMessageBurst, l.ChannelByteBurst = 1<<20, 1<<20, 1<<30
}

func TestEveryPositionStartsWhereItSays(t *testing.T) {
	t.Parallel()
	network := testnet.Start(t, testnet.Config{Shards: 4, Bridges: 4})
	sender := network.Peer(t)
	acks := postMany(t, sender, "club", 1, 300)
	starts := map[int]shardline.Position{
		1: shardline.Start(), 301: shardline.Now(), 251: shardline.Last(50), 130: shardline.AfterID(acks[128].ID),
		8: shardline.At(shardline.CursorAt(acks[6].ID)),
	}
	subscriptions := map[int]*shardline.Subscription{}
	for first, from := range starts {
		subscriptions[first] = subscribe(t, network.Peer(t, inShard(first%4)), "club", from)
	}
	postMany(t, sender, "club", 301, 400)
	for first, s := range subscriptions {
		expect(t, s, "club", first, 400)
		if got := s.Cursors()["club"].Seq; got != 400 {
			t.Errorf("the cursor is at %d after message 400", got)
		}
	}
}

func TestReaderThatStopsLosesNothing(t *testing.T) {
	t.Parallel()
	network := testnet.Start(t, testnet.Config{Shards: 1, Bridges: 3, Limits: unlimited})
	reader, sender := network.Peer(t), network.Peer(t)
	s := subscribe(t, reader, "busy", shardline.Now())
	const count = 100
	for n := range count {
		must(sender.Send(t.Context(), "busy", make([]byte, shardline.MaxPayloadBytes-n)))(t)
	}
	for n := range count {
		if got := next(t, s, shardline.EventMessage).Message; got.Seq != uint64(n+1) || len(got.Payload) != shardline.MaxPayloadBytes-n {
			t.Fatalf("message %d came as seq %d with %d bytes", n+1, got.Seq, len(got.Payload))
		}
	}
	if reader.Status().Counters.FromHistory == 0 {
		t.Error("13 MB fitted the live window, so the fall back to history went untested")
	}
}

func TestSmallChannelsFinishBeforeALargeOne(t *testing.T) {
	t.Parallel()
	network := testnet.Start(t, testnet.Config{Shards: 2, Bridges: 3, Limits: unlimited})
	sender, from := network.Peer(t), map[string]shardline.Position{"a-square": shardline.Start()}
	postMany(t, sender, "a-square", 1, 3000)
	cluster.SaveAll(t, sender, 200, func(i int) (string, []byte) {
		channel := fmt.Sprint("club-", i)
		from[channel] = shardline.Start()
		return channel, payload(channel, 1)
	})
	for channel := range from {
		must(sender.Send(t.Context(), channel, nil))(t)
	}
	var last shardline.Progress
	var caughtUp []string
	for event, err := range must(network.Peer(t).Subscribe(t.Context(), from))(t).Events(testnet.Context(t)) {
		if must(event, err)(t).Kind == shardline.EventProgress {
			last = event.Progress
		} else if event.Kind == shardline.EventCaughtUp {
			if caughtUp = append(caughtUp, event.Channel); len(caughtUp) == len(from) {
				break
			}
		}
	}
	if want := (shardline.Progress{Done: 3401, Total: 3401}); caughtUp[200] != "a-square" || last != want {
		t.Errorf("the last to catch up was %s, with progress %+v", caughtUp[200], last)
	}
}

func TestAScreenfulOutlivesTheBridgeThatBeganIt(t *testing.T) {
	t.Parallel()
	network := testnet.Start(t, testnet.Config{Shards: 1, Bridges: 3, Limits: unlimited})
	sender, reader := network.Peer(t), network.Peer(t)
	const count, shown = 30, 20
	for n := range count {
		must(sender.Send(t.Context(), "photos", make([]byte, shardline.MaxPayloadBytes-n)))(t)
	}
	s := subscribe(t, reader, "photos", shardline.Last(shown))
	for i, b := range network.Bridges {
		must(0, b.Close())(t)
		network.Restart(t, i)
		network.AwaitReady(t)
	}
	must(sender.Send(t.Context(), "photos", make([]byte, shardline.MaxPayloadBytes-count)))(t)
	for n := count - shown; n <= count; n++ {
		if n == count {
			next(t, s, shardline.EventCaughtUp)
		}
		if got := next(t, s, shardline.EventMessage).Message; got.Seq != uint64(n+1) || len(got.Payload) != shardline.MaxPayloadBytes-n {
			t.Fatalf("message %d came as seq %d with %d bytes", n+1, got.Seq, len(got.Payload))
		}
	}
}

// meteredConn adds up the bytes that come in.
type meteredConn struct {
	net.Conn
	total *atomic.Int64
}

func (c meteredConn) Read(p []byte) (int, error) {
	count, err := c.Conn.Read(p)
	c.total.Add(int64(count))
	return count, err
}

func meteredPeer(t *testing.T, network *testnet.Network, total *atomic.Int64) *shardline.Peer {
	t.Helper()
	return network.Peer(t, func(options *shardline.Options) {
		options.Dial = func(ctx context.Context, address string) (net.Conn, error) {
			conn, err := new(net.Dialer).DialContext(ctx, "tcp", address)
			return meteredConn{conn, total}, err
		}
	})
}

func TestASubscriptionThatNobodyReadsFetchesOneScreenful(t *testing.T) {
	t.Parallel()
	network := testnet.Start(t, testnet.Config{Shards: 1, Bridges: 3})
	const channels = 10
	var received atomic.Int64
	sender := network.Peer(t)
	s := subscribe(t, meteredPeer(t, network, &received), "lobby", shardline.Now())
	for i := range channels {
		must(sender.Send(t.Context(), fmt.Sprint("club-", i), make([]byte, shardline.MaxPayloadBytes)))(t)
	}
	for i := range channels {
		must(0, s.Add(t.Context(), map[string]shardline.Position{fmt.Sprint("club-", i): shardline.Last(1)}))(t)
	}
	if posts := received.Load() / shardline.MaxPayloadBytes; posts > 1 {
		t.Errorf("%d posts came before anybody read", posts)
	}
	got := map[string]bool{}
	for range channels {
		got[next(t, s, shardline.EventMessage).Channel] = true
	}
	if len(got) != channels {
		t.Errorf("only these channels' posts came: %v", got)
	}
}

// Each screenful is larger than a read's first credit, so it would keep its place.
func TestUnreadScreenfulsLeaveAPeersReadsFree(t *testing.T) {
	t.Parallel()
	network := testnet.Start(t, testnet.Config{Shards: 1, Bridges: 3})
	const subscriptions, shown = 24, 12
	var received atomic.Int64
	sender, reader := network.Peer(t), meteredPeer(t, network, &received)
	for range shown {
		must(sender.Send(t.Context(), "photos", make([]byte, shardline.MaxPayloadBytes)))(t)
	}
	var last *shardline.Subscription
	for range subscriptions {
		last = subscribe(t, reader, "photos", shardline.Last(shown))
	}
	if posts := received.Load() / shardline.MaxPayloadBytes; posts > subscriptions*shown/2 {
		t.Errorf("%d posts came before anybody read", posts)
	}
	if got := next(t, last, shardline.EventMessage).Message; got.Seq != 1 {
		t.Errorf("the last subscription began at %d", got.Seq)
	}
}

func TestMoreCatchUpsThanRunAtOnceAllFinish(t *testing.T) {
	t.Parallel()
	network := testnet.Start(t, testnet.Config{Shards: 1, Bridges: 3, Limits: unlimited})
	const channels, count = 6, 40
	peer, got := network.Peer(t), map[string]int{}
	for n := range channels * count {
		must(peer.Send(t.Context(), fmt.Sprint("club-", n/count), make([]byte, shardline.MaxPayloadBytes-n%count)))(t)
	}
	s := subscribe(t, peer, "club-0", shardline.Start())
	for n := range channels * count {
		// Two pages apart, so that each channel is asked for by itself.
		if i := n / 4; n%4 == 0 && i > 0 && i < channels {
			must(0, s.Add(t.Context(), map[string]shardline.Position{fmt.Sprint("club-", i): shardline.Start()}))(t)
		}
		m := next(t, s, shardline.EventMessage).Message
		if before := got[m.Channel]; m.Seq != uint64(before+1) || len(m.Payload) != shardline.MaxPayloadBytes-before {
			t.Fatalf("message %d of %s came as seq %d with %d bytes", before+1, m.Channel, m.Seq, len(m.Payload))
		}
		got[m.Channel]++
	}
}

func TestAChannelWhoseHomeIsBackDoesNotWaitForAnothersDownload(t *testing.T) {
	t.Parallel()
	config := testnet.Config{Shards: 4, Bridges: 4, Limits: unlimited, RoundTrip: 10 * time.Millisecond}
	testnet.OnVirtualTime(t, config, func(t *testing.T, network *testnet.Network) {
		const backlog, pace = 200, 100 * time.Millisecond
		down := network.Map.Shards[0].Seats[:2]
		healthy := uint32(1)
		for network.Map.HasSeat(down[0], healthy) && network.Map.HasSeat(down[1], healthy) {
			healthy++
		}
		small, large := localnet.ChannelIn(network.Map, 0, "club"), localnet.ChannelIn(network.Map, healthy, "square")
		peer := network.Peer(t, inShard(int(healthy)))
		post(t, peer, small, 1, 1)
		for range backlog {
			must(peer.Send(t.Context(), large, make([]byte, shardline.MaxPayloadBytes)))(t)
		}
		// With fewer in all, the first pages would come with the Subscribe, before the cut.
		post(t, peer, large, backlog+1, backlog+1000)
		s := must(peer.Subscribe(t.Context(), map[string]shardline.Position{small: shardline.Start(), large: shardline.Start()}))(t)
		network.Cables.Cut(func(from, to string) bool { return slices.Contains(down, from) || slices.Contains(down, to) })
		time.Sleep(5 * time.Second)
		if first := next(t, s, shardline.EventMessage); first.Channel != large {
			t.Fatalf("a stalled home gave %+v", first)
		}
		network.Cables.Heal()
		for healed := time.Now(); next(t, s, shardline.EventMessage).Channel != small; time.Sleep(pace) {
			if waited := time.Since(healed); waited > backlog*pace/2 {
				t.Fatalf("the small channel still waits %v after its home came back", waited)
			}
		}
	})
}

func TestChannelsComeAndGoWhileItRuns(t *testing.T) {
	t.Parallel()
	network := testnet.Start(t, testnet.Config{Shards: 2, Bridges: 3})
	peer := network.Peer(t)
	s := subscribe(t, peer, "a", shardline.Now())
	if err := s.Add(t.Context(), map[string]shardline.Position{"b": shardline.Now(), "a": shardline.Now()}); !errors.Is(err, shardline.ErrInvalid) {
		t.Fatalf("adding a channel twice: %v", err)
	}
	must(0, s.Add(t.Context(), map[string]shardline.Position{"b": shardline.Now()}))(t)
	post(t, peer, "a", 1, 3)
	s.Remove("a")
	post(t, peer, "b", 1, 3)
	expect(t, s, "b", 1, 3)
	s.Close()
	for _, err := range s.Events(t.Context()) {
		if err != nil && !errors.Is(err, shardline.ErrClosed) {
			t.Fatal(err)
		}
	}
	if joined := peer.Status().Channels; len(joined) != 0 {
		t.Errorf("still joined: %+v", joined)
	}
}

func TestDeliveryGoesOnThroughEachBridgesRestart(t *testing.T) {
	t.Parallel()
	network := testnet.Start(t, testnet.Config{Shards: 1, Bridges: 3})
	sender := network.Peer(t)
	var subscriptions []*shardline.Subscription
	for range 20 {
		subscriptions = append(subscriptions, subscribe(t, network.Peer(t, asRelay(t)), "square", shardline.Now()))
	}
	for i, b := range network.Bridges {
		must(0, b.Close())(t)
		post(t, sender, "square", 50*i+1, 50*i+50)
		for _, s := range subscriptions {
			expect(t, s, "square", 50*i+1, 50*i+50)
		}
		network.Restart(t, i)
		network.AwaitReady(t)
	}
}

func TestRenewedGrantsKeepAMeshAlive(t *testing.T) {
	t.Parallel()
	network := testnet.Start(t, testnet.Config{Shards: 1, Bridges: 3})
	const lifetime = 8 * time.Second
	var peers []*shardline.Peer
	var subscriptions []*shardline.Subscription
	for range 24 {
		peer := network.Peer(t, asRelay(t), func(o *shardline.Options) { o.Grant = network.Grant("brief", access.Everything(), lifetime) })
		peers, subscriptions = append(peers, peer), append(subscriptions, subscribe(t, peer, "square", shardline.Now()))
	}
	time.Sleep(lifetime + 2*time.Second)
	post(t, network.Peer(t), "square", 1, 10)
	var fromPeers uint64
	for i, s := range subscriptions {
		expect(t, s, "square", 1, 10)
		fromPeers += peers[i].Status().Counters.FromPeers
	}
	if fromPeers == 0 {
		t.Error("no edge outlived its first ticket")
	}
}

func TestACursorPassesExpiredMessagesOnlyWithItsEvent(t *testing.T) {
	t.Parallel()
	network := testnet.Start(t, testnet.Config{Shards: 1, Bridges: 3, Limits: func(l *netmap.Limits) { l.RetentionSeconds = 1 }})
	peer := network.Peer(t)
	first := post(t, peer, "club", 1, 3)[0]
	testnet.Eventually(t, "the messages have expired", func() bool {
		history := peer.History(t.Context(), shardline.Query{Channel: "club"})
		return len(seqs(t, history)) == 0
	})
	for _, from := range []shardline.Position{shardline.Start(), shardline.AfterID(first.ID)} {
		resumed := subscribe(t, peer, "club", shardline.At(subscribe(t, peer, "club", from).Cursors()["club"]))
		for event, err := range resumed.Events(testnet.Context(t)) {
			if must(event, err)(t).Kind == shardline.EventCaughtUp {
				t.Error("a reader that resumed from its first cursor never heard of the gap")
			}
			if event.Channel != "" {
				break
			}
		}
	}
}

// untilCaughtUp returns the numbers of the club's messages that come before its first caught_up.
func untilCaughtUp(t *testing.T, s *shardline.Subscription) (seqs []uint64) {
	for event, err := range s.Events(t.Context()) {
		switch {
		case must(event, err)(t).Channel != "club":
		case event.Kind == shardline.EventCaughtUp:
			return seqs
		case event.Kind == shardline.EventMessage:
			seqs = append(seqs, event.Message.Seq)
		}
	}
	return seqs
}

func TestAStartAsOfAnEarlierTimeIsCaughtUpOnlyAtTheHead(t *testing.T) {
	t.Parallel()
	network := testnet.Start(t, testnet.Config{Shards: 1, Bridges: 3})
	acks := post(t, network.Peer(t), "club", 1, 3)
	post(t, network.Peer(t), "other", 1, 3)
	// The other channel's start makes the first answer a catch-up.
	s := must(network.Peer(t).Subscribe(t.Context(), map[string]shardline.Position{
		"club": shardline.Last(1).AsOf(acks[0].ID.Time().Add(-time.Second)), "other": shardline.Start(),
	}))(t)
	defer s.Close()
	if got := untilCaughtUp(t, s); len(got) != 3 {
		t.Errorf("it was caught up after %v", got)
	}
}

func TestNewestHoldsWhereThePeerStillHasOlderMessagesInMemory(t *testing.T) {
	t.Parallel()
	peer := testnet.Start(t, testnet.Config{Shards: 1, Bridges: 3}).Peer(t)
	other := subscribe(t, peer, "club", shardline.Start())
	acks := post(t, peer, "club", 1, 20)
	expect(t, other, "club", 1, 20)
	s := subscribe(t, peer, "club", shardline.At(shardline.CursorAt(acks[9].ID)).Newest(2))
	if got := untilCaughtUp(t, s); !slices.Equal(got, []uint64{19, 20}) {
		t.Errorf("it got %v", got)
	}
}

func TestNewestHoldsForTheLastMessagesToo(t *testing.T) {
	t.Parallel()
	peer := testnet.Start(t, testnet.Config{Shards: 1, Bridges: 3}).Peer(t)
	post(t, peer, "club", 1, 20)
	s := subscribe(t, peer, "club", shardline.Last(12).Newest(2))
	if gap := next(t, s, shardline.EventGap); gap.Skipped != 10 {
		t.Errorf("got %+v", gap)
	}
	expect(t, s, "club", 19, 20)
}

func TestAClosedSubscriptionKeepsItsPlaces(t *testing.T) {
	t.Parallel()
	testnet.OnVirtualTime(t, testnet.Config{Shards: 1, Bridges: 3, RoundTrip: 2 * time.Millisecond}, func(t *testing.T, n *testnet.Network) {
		peer := n.Peer(t)
		s := subscribe(t, peer, "club", shardline.Now())
		post(t, peer, "club", 1, 2)
		expect(t, s, "club", 1, 2)
		s.Close()
		post(t, peer, "club", 3, 4)
		if cursor := s.Cursors()["club"]; cursor.Seq != 2 {
			t.Fatalf("its cursor is %v", cursor)
		}
		expect(t, must(peer.Subscribe(t.Context(), s.Positions()))(t), "club", 3, 4)
		if s.Remove("club"); len(s.Positions()) > 0 {
			t.Error("a channel that was removed after Close has kept its place")
		}
	})
}
