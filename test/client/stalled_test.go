package client_test

import (
	"context"
	"encoding/json"
	"errors"
	"slices"
	"testing"
	"time"

	"github.com/shardline/shardline"
	"github.com/shardline/shardline/internal/cli/localnet"
	"github.com/shardline/shardline/internal/proto/access"
	"github.com/shardline/shardline/test/rig/testnet"
)

func TestAStalledOrDeniedChannelHoldsUpNoOther(t *testing.T) {
	t.Parallel()
	testnet.OnVirtualTime(t, testnet.Config{Shards: 4, Bridges: 4, RoundTrip: 2 * time.Millisecond}, func(t *testing.T, n *testnet.Network) {
		seats, healthy := n.Map.Shards[0].Seats, uint32(1)
		for n.Map.HasSeat(seats[0], healthy) && n.Map.HasSeat(seats[1], healthy) {
			healthy++
		}
		good, stalled := localnet.ChannelIn(n.Map, healthy, "open-good"), localnet.ChannelIn(n.Map, 0, "open-stalled")
		peer := n.Peer(t, inShard(int(healthy)), func(o *shardline.Options) {
			o.Grant = n.Grant("ada", access.Scope{Prefixes: []string{"open-"}}, time.Hour)
		})
		post(t, peer, good, 1, 2)
		post(t, peer, stalled, 1, 3)
		// Bridges hear once a tick how far a home has committed.
		time.Sleep(time.Second)
		n.Cables.Cut(func(from, to string) bool {
			return from == seats[0] || to == seats[0] || from == seats[1] || to == seats[1]
		})
		time.Sleep(20 * time.Second)

		start := time.Now()
		heads, err := peer.Heads(t.Context(), []string{stalled, good, "closed"})
		partial, _ := errors.AsType[*shardline.PartialError](err)
		if len(heads) != 3 || heads[1].Seq != 2 || partial == nil || len(partial.Failed) != 2 || time.Since(start) > 5*time.Second {
			t.Fatalf("after %v: %+v, %v", time.Since(start), heads, err)
		}
		if _, denied := errors.AsType[*shardline.DeniedError](partial.Failed["closed"]); !denied || !errors.Is(partial.Failed[stalled], shardline.ErrUnavailable) {
			t.Errorf("the failures are %v", partial.Failed)
		}

		start = time.Now()
		s := must(peer.Subscribe(t.Context(), map[string]shardline.Position{good: shardline.Last(1), stalled: shardline.Last(1), "closed": shardline.Now()}))(t)
		if took := time.Since(start); took > 5*time.Second {
			t.Errorf("Subscribe took %v", took)
		}
		if a, b := next(t, s, shardline.EventDenied), next(t, s, shardline.EventStalled); a.Channel != "closed" || b.Channel != stalled {
			t.Errorf("got %+v and %+v", a, b)
		}
		post(t, peer, good, 3, 3)
		expect(t, s, good, 2, 3)

		// These are saved as soon as the shard is back, before the subscription has found its place.
		time.Sleep(30 * time.Second)
		for seq := 4; seq <= 6; seq++ {
			peer.SendAsync(stalled, payload(stalled, seq))
		}
		n.Cables.Heal()
		next(t, s, shardline.EventResumed)
		expect(t, s, stalled, 3, 6)
	})
}

func channelsInEveryHome(n *testnet.Network) (channels []string) {
	for home := range uint32(len(n.Map.Shards)) {
		channels = append(channels, localnet.ChannelIn(n.Map, home, "club"))
	}
	return channels
}

// peerAt returns a peer whose bridge is one of these.
func peerAt(t *testing.T, n *testnet.Network, bridges ...string) *shardline.Peer {
	for {
		peer := n.Peer(t, inShard(0))
		if time.Sleep(5 * time.Second); slices.Contains(bridges, peer.Status().Bridge) {
			return peer
		}
	}
}

// The peer's bridge answers early that it has no quorum. The first votes are held up, so the election takes two rounds.
func TestASlowElectionOverLongRoundTripsIsNoStall(t *testing.T) {
	t.Parallel()
	testnet.OnVirtualTime(t, testnet.Config{Shards: 4, Bridges: 4, RoundTrip: 300 * time.Millisecond}, func(t *testing.T, n *testnet.Network) {
		seats, leader := n.Map.Shards[0].Seats, n.Leader(t, 0)
		others := slices.DeleteFunc(slices.Clone(seats[:]), func(seat string) bool { return seat == leader })
		peer, from := peerAt(t, n, others...), map[string]shardline.Position{}
		for _, channel := range channelsInEveryHome(n) {
			from[channel] = shardline.Now()
		}
		n.Cables.Cut(func(from, to string) bool {
			return from == leader || to == leader || from == others[1] && to == others[0]
		})
		time.AfterFunc(3*time.Second, func() { n.Cables.Freeze(leader) })
		start := time.Now()
		s := must(peer.Subscribe(t.Context(), from))(t)
		took, channel := time.Since(start), localnet.ChannelIn(n.Map, 0, "club")
		// The second round begins at a random time, and one that ends later than this may be called a stall.
		if _, placed := s.Cursors()[channel]; took < 3*time.Second || !placed && took < 6*time.Second {
			t.Fatalf("after %v the channel has a place: %v", took, placed)
		} else if placed {
			post(t, peer, channel, 1, 1)
			// A stalled event would come first.
			expect(t, s, channel, 1, 1)
		}
	})
}

func TestAHomeThatIsKnownToBeStalledIsNotWaitedForAsOneThatElects(t *testing.T) {
	t.Parallel()
	testnet.OnVirtualTime(t, testnet.Config{Shards: 4, Bridges: 4, RoundTrip: 2 * time.Millisecond}, func(t *testing.T, n *testnet.Network) {
		down := n.Map.Shards[0].Seats[:2]
		peer := peerAt(t, n, n.Map.Shards[0].Seats[2])
		n.Cables.Cut(func(from, to string) bool { return slices.Contains(down, from) || slices.Contains(down, to) })
		time.Sleep(20 * time.Second)
		start := time.Now()
		_, err := peer.Heads(t.Context(), channelsInEveryHome(n))
		if _, partial := errors.AsType[*shardline.PartialError](err); !partial || time.Since(start) > 1600*time.Millisecond {
			t.Errorf("after %v: %v", time.Since(start), err)
		}
	})
}

func TestAStalledChannelGetsAPostThatWasLoggedLongBeforeTheCall(t *testing.T) {
	t.Parallel()
	testnet.OnVirtualTime(t, testnet.Config{Shards: 4, Bridges: 4, RoundTrip: 2 * time.Millisecond}, func(t *testing.T, n *testnet.Network) {
		seats, healthy := n.Map.Shards[0].Seats, uint32(1)
		time.Sleep(10 * time.Second)
		leader := n.Leader(t, 0)
		followers := slices.DeleteFunc(slices.Clone(seats[:]), func(seat string) bool { return seat == leader })
		for n.Map.HasSeat(followers[0], healthy) && n.Map.HasSeat(followers[1], healthy) {
			healthy++
		}
		good, stalled, sender := localnet.ChannelIn(n.Map, healthy, "good"), localnet.ChannelIn(n.Map, 0, "stalled"), peerAt(t, n, leader)
		post(t, sender, stalled, 1, 2)
		time.Sleep(time.Second)
		// The followers get the entry, and nobody hears them.
		n.Cables.Cut(func(from, _ string) bool { return slices.Contains(followers, from) })
		if _, err := sender.Send(t.Context(), stalled, payload(stalled, 3), shardline.WithKey("late")); err == nil {
			t.Fatal("it was saved without a quorum")
		}
		time.Sleep(30 * time.Second)
		from := map[string]shardline.Position{good: shardline.Now(), stalled: shardline.Now()}
		first := must(n.Peer(t, inShard(int(healthy))).Subscribe(t.Context(), from))(t)
		next(t, first, shardline.EventStalled)
		stored := first.Positions()[stalled]
		n.Cables.Heal()
		time.Sleep(10 * time.Second)
		ack := must(sender.Send(t.Context(), stalled, payload(stalled, 3), shardline.WithKey("late")))(t)
		if time.Since(ack.ID.Time()) < 40*time.Second {
			t.Fatal("the post has not kept its first stamp")
		}
		post(t, sender, stalled, 4, 4)
		next(t, first, shardline.EventResumed)
		expect(t, first, stalled, 3, 4)
		expect(t, subscribe(t, sender, stalled, stored), stalled, 3, 4)
	})
}

func TestTheCursorOfAChannelThatIsDeniedAtItsStartStandsForThatStart(t *testing.T) {
	t.Parallel()
	testnet.OnVirtualTime(t, testnet.Config{Shards: 1, Bridges: 3, RoundTrip: 2 * time.Millisecond}, func(t *testing.T, n *testnet.Network) {
		allowed, narrow := n.Peer(t), n.Peer(t, func(o *shardline.Options) {
			o.Grant = n.Grant("ada", access.Scope{Channels: []string{"open"}}, time.Hour)
		})
		acks := post(t, allowed, "private", 1, 5)
		time.Sleep(time.Minute)
		cursors := map[int][]byte{}
		for first, from := range map[int]shardline.Position{3: shardline.AfterID(acks[1].ID), 5: shardline.Last(1), 6: shardline.Now()} {
			s := must(narrow.Subscribe(t.Context(), map[string]shardline.Position{"open": shardline.Now(), "private": from}))(t)
			cursors[first] = must(json.Marshal(next(t, s, shardline.EventDenied).Cursor))(t)
		}
		post(t, allowed, "private", 6, 7)
		for first, stored := range cursors {
			var cursor shardline.Cursor
			must(0, json.Unmarshal(stored, &cursor))(t)
			expect(t, subscribe(t, allowed, "private", shardline.At(cursor)), "private", first, 7)
		}
	})
}

func TestEveryStalledChannelIsToldWhenItsGrantEnds(t *testing.T) {
	t.Parallel()
	testnet.OnVirtualTime(t, testnet.Config{Shards: 4, Bridges: 4, RoundTrip: 2 * time.Millisecond}, func(t *testing.T, n *testnet.Network) {
		down, sound := stallShardZero(n)
		n.Cables.Cut(down)
		time.Sleep(10 * time.Second)
		channels := []string{localnet.ChannelIn(n.Map, sound, "good")}
		for _, name := range []string{"a", "b", "c"} {
			channels = append(channels, localnet.ChannelIn(n.Map, 0, name))
		}
		const life = time.Minute
		ends, from := time.Now().Add(life), map[string]shardline.Position{}
		peer := n.Peer(t, inShard(int(sound)), func(o *shardline.Options) {
			grant := n.Grant("ada", access.Scope{Channels: channels}, life)
			o.Grant = func(ctx context.Context, holder string) (string, error) {
				defer func() { grant = n.Grant("ada", access.Scope{Channels: channels[:3]}, time.Hour) }()
				return grant(ctx, holder)
			}
		})
		for _, channel := range channels {
			from[channel] = shardline.Now()
		}
		s := must(peer.Subscribe(t.Context(), from))(t)
		for range 3 {
			next(t, s, shardline.EventStalled)
		}
		time.Sleep(time.Until(ends))
		if event := next(t, s, shardline.EventDenied); event.Channel != channels[3] || time.Since(ends) > 5*time.Second {
			t.Errorf("%s was denied after %v", event.Channel, time.Since(ends))
		}
	})
}

func TestAChannelThatWasRemovedIsNotReportedAsStalled(t *testing.T) {
	t.Parallel()
	testnet.OnVirtualTime(t, testnet.Config{Shards: 4, Bridges: 4, RoundTrip: 2 * time.Millisecond}, func(t *testing.T, n *testnet.Network) {
		seats, healthy := n.Map.Shards[0].Seats[:2], uint32(1)
		for n.Map.HasSeat(seats[0], healthy) && n.Map.HasSeat(seats[1], healthy) {
			healthy++
		}
		good, stalled := localnet.ChannelIn(n.Map, healthy, "good"), localnet.ChannelIn(n.Map, 0, "stalled")
		peer := n.Peer(t, inShard(int(healthy)))
		n.Cables.Cut(func(from, to string) bool { return slices.Contains(seats, from) || slices.Contains(seats, to) })
		time.Sleep(20 * time.Second)
		s := must(peer.Subscribe(t.Context(), map[string]shardline.Position{good: shardline.Now(), stalled: shardline.Now()}))(t)
		s.Remove(stalled)
		post(t, peer, good, 1, 1)
		for event, err := range s.Events(t.Context()) {
			if err != nil || event.Channel == stalled {
				t.Fatalf("got %+v, %v", event, err)
			}
			if event.Kind == shardline.EventMessage {
				return
			}
		}
	})
}
