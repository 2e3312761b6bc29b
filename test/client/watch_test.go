package client_test

import (
	"context"
	"errors"
	"fmt"
	"net"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/shardline/shardline"
	"github.com/shardline/shardline/internal/cli/localnet"
	"github.com/shardline/shardline/internal/proto/access"
	"github.com/shardline/shardline/internal/proto/netmap"
	"github.com/shardline/shardline/test/rig/testnet"
)

var fourBridges = testnet.Config{Shards: 4, Bridges: 4, RoundTrip: 20 * time.Millisecond}

// sidebar is what an application makes of a watch.
type sidebar struct {
	*shardline.Watch
	t    *testing.T
	rows map[string]shardline.WatchEvent
}

func watch(t *testing.T, peer *shardline.Peer, channels ...string) sidebar {
	return sidebar{must(peer.Watch(channels, shardline.WatchOptions{Preview: true}))(t), t, map[string]shardline.WatchEvent{}}
}

func (s sidebar) row(channel string) string {
	event := s.rows[channel]
	switch {
	case event.Kind != shardline.EventHead:
		return string(event.Kind)
	case event.Preview == nil:
		return fmt.Sprintf("%d of %d", event.Head.Posts, event.Head.Seq)
	}
	return fmt.Sprintf("%d of %d: %s", event.Head.Posts, event.Head.Seq, event.Preview.Payload)
}

// await reads on until a channel's row is as wanted, and returns how many events the channel had.
func (s sidebar) await(within time.Duration, channel, want string) (events int) {
	s.t.Helper()
	ctx, cancel := context.WithTimeout(s.t.Context(), within)
	defer cancel()
	for s.row(channel) != want {
		for event, err := range s.Events(ctx) {
			if err != nil {
				s.t.Fatalf("%s is at %q, not %q: %v", channel, s.row(channel), want, err)
			}
			if s.rows[event.Channel] = event; event.Channel == channel {
				events++
			}
			break
		}
	}
	return events
}

func (s sidebar) want(channel, want string) {
	s.t.Helper()
	s.await(5*time.Second, channel, want)
}

func (s sidebar) wantFirst(channel, want string) {
	s.t.Helper()
	if events := s.await(time.Second, channel, want); events > 1 {
		s.t.Fatalf("%s came to %q only in %d events", channel, want, events)
	}
}

func (s sidebar) wantSilence(span time.Duration) {
	s.t.Helper()
	ctx, cancel := context.WithTimeout(s.t.Context(), span)
	defer cancel()
	for event, err := range s.Events(ctx) {
		if err == nil && event.Kind != shardline.EventStatus {
			s.t.Fatalf("got %+v", event)
		}
	}
}

func TestAWatchCountsPostsAndPreviewsTheNewest(t *testing.T) {
	t.Parallel()
	testnet.OnVirtualTime(t, fourBridges, func(t *testing.T, n *testnet.Network) {
		author, reader := n.Peer(t), n.Peer(t)
		s := watch(t, reader, "club")
		s.wantFirst("club", "0 of 0")
		acks := post(t, author, "club", 1, 3)
		watch(t, reader, "club").wantFirst("club", "3 of 3: club #3")
		for _, step := range []struct {
			deleted shardline.ID
			want    string
		}{{acks[0].ID, "3 of 4: club #3"}, {acks[2].ID, "3 of 5"}} {
			must(author.Delete(t.Context(), "club", step.deleted))(t)
			s.want("club", step.want)
		}
		long := "a" + strings.Repeat("é", shardline.PreviewBytes)
		must(author.Send(t.Context(), "club", []byte(long)))(t)
		s.want("club", "4 of 6: "+long[:shardline.PreviewBytes-1])
		last := s.rows["club"]
		if heads := must(reader.Heads(t.Context(), []string{"club"}))(t); heads[0] != last.Head || !last.Preview.Truncated || last.Preview.User != author.Status().User {
			t.Errorf("Heads gives %+v, and the watch %+v with %+v", heads, last.Head, last.Preview)
		}

		post(t, author, "club", 7, 8)
		expect(t, subscribe(t, reader, "club", shardline.At(last.Head.Cursor())), "club", 7, 8)
		plain := sidebar{must(reader.Watch([]string{"club"}, shardline.WatchOptions{}))(t), t, map[string]shardline.WatchEvent{}}
		plain.wantFirst("club", "6 of 8")
		s.Remove("club")
		post(t, author, "club", 9, 9)
		plain.want("club", "7 of 9")
		s.wantSilence(5 * time.Second)
	})
}

func TestAWatchTakesItsLimitOfChannelsAndNeverConfusesThem(t *testing.T) {
	t.Parallel()
	testnet.OnVirtualTime(t, fourBridges, func(t *testing.T, n *testnet.Network) {
		peer, names := n.Peer(t), make([]string, shardline.MaxChannels-1)
		for i := range names {
			names[i] = fmt.Sprint("room-", i)
		}
		post(t, peer, "busy", 1, 2)
		checks, s := peer.Status().Counters.SignatureChecks, watch(t, peer, names...)
		for _, name := range names {
			s.wantFirst(name, "0 of 0")
		}
		// Each answer is on its way while its number goes to another channel.
		for wait := range 40 {
			must(0, s.Add("busy"))(t)
			time.Sleep(time.Duration(wait) * 3 * time.Millisecond)
			s.Remove("busy")
			must(0, s.Add("quiet"))(t)
			s.wantFirst("quiet", "0 of 0")
			s.Remove("quiet")
			delete(s.rows, "quiet")
		}
		if err := s.Add("one", "two"); !errors.Is(err, shardline.ErrInvalid) || peer.Status().Counters.SignatureChecks != checks {
			t.Errorf("past the limit: %v, after %d signature checks", err, peer.Status().Counters.SignatureChecks-checks)
		}
		if s.Close(); !errors.Is(s.Add("one"), shardline.ErrClosed) {
			t.Error("a closed watch took a channel")
		}
	})
}

func TestCountsHoldThroughFreezesRestartsAndRetention(t *testing.T) {
	t.Parallel()
	config := fourBridges
	config.Limits = func(limits *netmap.Limits) { limits.RetentionSeconds = 40 }
	testnet.OnVirtualTime(t, config, func(t *testing.T, n *testnet.Network) {
		author := n.Peer(t)
		s := watch(t, n.Peer(t), "club")
		for i, bridge := range n.Map.Bridges {
			n.Cables.Freeze(bridge.Name)
			id := post(t, author, "club", 2*i+1, 2*i+1)[0].ID
			s.want("club", fmt.Sprintf("%d of %d: club #%[2]d", i+1, 2*i+1))
			n.Cables.Heal()
			time.Sleep(5 * time.Second)
			must(0, n.Bridges[i].Close())(t)
			must(author.Delete(t.Context(), "club", id))(t)
			s.want("club", fmt.Sprintf("%d of %d", i+1, 2*i+2))
			n.Replug(t, i, func(l net.Listener) net.Listener { return l })
			n.AwaitReady(t)
			time.Sleep(10 * time.Second)
		}
		post(t, author, "club", 9, 9)
		s.want("club", "5 of 9: club #9")
		s.await(45*time.Second, "club", "5 of 9")
		time.Sleep(time.Minute)
		watch(t, n.Peer(t), "club").wantFirst("club", "5 of 9")
	})
}

func TestAWatchedChannelSaysWhenItStallsAndFollowsAForce(t *testing.T) {
	t.Parallel()
	testnet.OnVirtualTime(t, fourBridges, func(t *testing.T, n *testnet.Network) {
		seats, healthy := n.Map.Shards[0].Seats, uint32(1)
		for n.Map.HasSeat(seats[0], healthy) {
			healthy++
		}
		good, stalled := localnet.ChannelIn(n.Map, healthy, "good"), localnet.ChannelIn(n.Map, 0, "stalled")
		peer := n.Peer(t, inShard(int(healthy)))
		must(peer.Delete(t.Context(), stalled, post(t, peer, stalled, 1, 2)[0].ID))(t)
		s, kept := watch(t, peer, good, stalled), "2 of 3: "+stalled+" #2"
		s.want(stalled, kept)
		time.Sleep(time.Second)
		isolate(n, seats[0])
		time.Sleep(5 * time.Second)
		post(t, peer, stalled, 4, 4)
		s.want(stalled, "3 of 4: "+stalled+" #4")
		n.Cables.Cut(func(from, to string) bool {
			return from == seats[0] || to == seats[0] || from == seats[1] || to == seats[1]
		})
		s.want(stalled, "stalled")
		watch(t, peer, stalled).wantFirst(stalled, "stalled")
		isolate(n, seats[0])
		s.await(15*time.Second, stalled, "resumed")
		s.want(stalled, "3 of 4: "+stalled+" #4")
		force(t, n, 0, seats[0])
		s.await(20*time.Second, stalled, kept)
		s.want(good, "0 of 0")
	})
}

func TestAWatchNeedsTheRightToRead(t *testing.T) {
	t.Parallel()
	testnet.OnVirtualTime(t, fourBridges, func(t *testing.T, n *testnet.Network) {
		var backendDown atomic.Bool
		grant := n.Grant("ada", access.Scope{Prefixes: []string{"open-"}}, 20*time.Second)
		author, reader := n.Peer(t), n.Peer(t, func(o *shardline.Options) {
			o.Grant = func(ctx context.Context, identity string) (string, error) {
				if backendDown.Load() {
					return "", errors.New("down")
				}
				return grant(ctx, identity)
			}
		})
		post(t, author, "closed", 1, 1)
		s := watch(t, reader, "closed", "open-a", "open-b")
		s.wantFirst("closed", "denied")
		s.want("open-a", "0 of 0")
		s.want("open-b", "0 of 0")
		s.wantSilence(time.Minute)

		// A grant that runs out while the peer is away is renewed.
		n.Cables.Cut(func(from, to string) bool { return from == testnet.Peers || to == testnet.Peers })
		backendDown.Store(true)
		time.Sleep(25 * time.Second)
		backendDown.Store(false)
		n.Cables.Heal()
		post(t, author, "open-b", 1, 1)
		s.await(20*time.Second, "open-b", "1 of 1: open-b #1")

		backendDown.Store(true)
		must(author.Revoke(t.Context(), must(access.Revoke(n.Issuer, "ada", new("open-a"), time.Now(), time.Hour))(t)))(t)
		post(t, author, "open-a", 1, 1)
		s.wantFirst("open-a", "stalled")
		if events := s.await(time.Minute, "open-a", "denied"); events != 1 {
			t.Errorf("a revoked channel had %d events", events)
		}
		s.await(25*time.Second, "open-b", "denied")
	})
}

func TestALongerRetentionBringsNoExpiredPreviewBack(t *testing.T) {
	t.Parallel()
	config := fourBridges
	config.Limits = func(limits *netmap.Limits) { limits.RetentionSeconds = 10 }
	testnet.OnVirtualTime(t, config, func(t *testing.T, n *testnet.Network) {
		author := n.Peer(t)
		var readers []*shardline.Peer
		var channels []string
		// Each channel is watched at one bridge while its post is kept, and at the others only afterwards.
		for i := range 16 {
			reader, channel := n.Peer(t, inShard(i%4)), localnet.ChannelIn(n.Map, uint32(i/4), fmt.Sprint("club-", i, "-"))
			post(t, author, channel, 1, 1)
			watch(t, reader, channel).want(channel, "1 of 1: "+channel+" #1")
			readers, channels = append(readers, reader), append(channels, channel)
		}
		time.Sleep(time.Minute)
		draft := *n.Map
		draft.Version, draft.Limits.RetentionSeconds = draft.Version+1, 3600
		n.Map = must(netmap.Sign(draft, n.Key))(t)
		for _, bridge := range draft.Bridges {
			n.Visit(t, bridge.Name)
		}
		time.Sleep(time.Second)
		for _, reader := range readers {
			s := watch(t, reader, channels...)
			for _, channel := range channels {
				s.wantFirst(channel, "1 of 1")
			}
		}
	})
}

func TestAForceBringsNoDeletedPreviewBack(t *testing.T) {
	t.Parallel()
	testnet.OnVirtualTime(t, fourBridges, func(t *testing.T, n *testnet.Network) {
		survivor, healthy := n.Map.Shards[0].Seats[0], uint32(1)
		for n.Map.HasSeat(survivor, healthy) {
			healthy++
		}
		peer, channel := n.Peer(t, inShard(int(healthy))), localnet.ChannelIn(n.Map, 0, "club")
		id, s := post(t, peer, channel, 1, 1)[0].ID, watch(t, peer, channel)
		time.Sleep(time.Second)
		isolate(n, survivor)
		time.Sleep(5 * time.Second)
		must(peer.Delete(t.Context(), channel, id))(t)
		post(t, peer, channel, 3, 3)
		s.want(channel, "2 of 3: "+channel+" #3")
		force(t, n, 0, survivor)
		ctx, cancel := context.WithTimeout(t.Context(), 30*time.Second)
		defer cancel()
		for event, err := range s.Events(ctx) {
			if err != nil {
				break
			}
			if s.rows[event.Channel] = event; event.Preview != nil && event.Preview.ID == id {
				t.Errorf("the deleted post is back, as %q", s.row(channel))
			}
		}
		s.want(channel, "1 of 2")
	})
}

func TestEachWatchGetsPreviewsOfItsOwnSize(t *testing.T) {
	t.Parallel()
	testnet.OnVirtualTime(t, fourBridges, func(t *testing.T, n *testnet.Network) {
		peer := n.Peer(t)
		first, newest := post(t, peer, "club", 1, 1)[0], must(peer.Send(t.Context(), "club", []byte("aééé")))(t)
		want := func(bytes int, row string) {
			s := sidebar{must(peer.Watch([]string{"club"}, shardline.WatchOptions{PreviewBytes: bytes}))(t), t, map[string]shardline.WatchEvent{}}
			s.wantFirst("club", row)
			if got := s.rows["club"].Preview; got.ID != newest.ID || got.Truncated != (bytes < len("aééé")) {
				t.Errorf("with %d bytes: %+v", bytes, got)
			}
		}
		want(4, "2 of 2: aé")
		must(peer.Delete(t.Context(), "club", first.ID))(t)
		want(7, "2 of 3: aééé")
		want(6, "2 of 3: aéé")
		if _, err := peer.Watch(nil, shardline.WatchOptions{PreviewBytes: shardline.PreviewBytes + 1}); !errors.Is(err, shardline.ErrInvalid) {
			t.Errorf("past the limit: %v", err)
		}
	})
}
