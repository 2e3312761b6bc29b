package client_test

import (
	"context"
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/shardline/shardline"
	"github.com/shardline/shardline/test/rig/testnet"
)

// wantPlaces checks all the heads and resets that a watch yields in 20 s.
func wantPlaces(t *testing.T, who string, s sidebar, want ...string) {
	t.Helper()
	ctx, cancel := context.WithTimeout(t.Context(), 20*time.Second)
	defer cancel()
	var got []string
	for event, err := range s.Events(ctx) {
		if err == nil && (event.Kind == shardline.EventHead || event.Kind == shardline.EventReset) {
			got = append(got, fmt.Sprintf("%s %d of %d", event.Kind, event.Head.Posts, event.Head.Seq))
		}
	}
	if !slices.Equal(got, want) {
		t.Errorf("%s got %q, not %q", who, got, want)
	}
}

func TestAWatchResetsAMarkerThatAForceHasLost(t *testing.T) {
	t.Parallel()
	testnet.OnVirtualTime(t, oneWatchedShard, func(t *testing.T, n *testnet.Network) {
		peer := n.Peer(t)
		head := func() shardline.Head { return must(peer.Heads(t.Context(), []string{"club"}))(t)[0] }
		must(peer.Delete(t.Context(), "club", post(t, peer, "club", 1, 3)[0].ID))(t)
		kept, lagging, connected := head(), watch(t, peer, "club"), watch(t, peer, "club")
		connected.want("club", "3 of 4: club #3")
		lagging.want("club", "3 of 4: club #3")
		time.Sleep(time.Second)
		isolate(n, "bridge-0")
		time.Sleep(5 * time.Second)
		post(t, peer, "club", 5, 6)
		lost := head()
		connected.want("club", "5 of 6: club #6")
		must(0, connected.Mark(lost))(t)
		force(t, n, 0, "bridge-0")
		time.Sleep(15 * time.Second)
		post(t, peer, "club", 5, 7)
		time.Sleep(5 * time.Second)
		wantPlaces(t, "a connected watcher", connected, "reset 3 of 4", "head 6 of 7")
		must(0, lagging.Mark(lost))(t)
		wantPlaces(t, "one that had read ahead of its watch", lagging, "reset 0 of 0", "head 6 of 7")
		must(0, lagging.Mark(lost))(t)
		wantPlaces(t, "one to which another device gave that marker again", lagging, "reset 0 of 0", "head 6 of 7")
		returning := func(marker shardline.Head) sidebar {
			s := watch(t, n.Peer(t), "club")
			must(0, s.Mark(marker))(t)
			return s
		}
		wantPlaces(t, "one that was away", returning(lost), "reset 0 of 0", "head 6 of 7")
		wantPlaces(t, "one whose marker has survived", returning(kept), "head 6 of 7")
	})
}

func TestAResetCountsExactlyBetweenLostAndNewDeletions(t *testing.T) {
	t.Parallel()
	testnet.OnVirtualTime(t, oneWatchedShard, func(t *testing.T, n *testnet.Network) {
		peer := n.Peer(t)
		postAndDeleteOne := func(first, last int) {
			must(peer.Delete(t.Context(), "club", post(t, peer, "club", first, last)[0].ID))(t)
		}
		postAndDeleteOne(1, 3)
		s := watch(t, n.Peer(t), "club")
		s.want("club", "3 of 4: club #3")
		time.Sleep(time.Second)
		isolate(n, "bridge-0")
		time.Sleep(5 * time.Second)
		postAndDeleteOne(5, 6)
		s.want("club", "5 of 7: club #6")
		force(t, n, 0, "bridge-0")
		time.Sleep(15 * time.Second)
		postAndDeleteOne(5, 7)
		time.Sleep(5 * time.Second)
		wantPlaces(t, "a connected watcher", s, "reset 3 of 4", "head 6 of 8")
	})
}

func TestAWatchedHeadHasItsShardsEnds(t *testing.T) {
	t.Parallel()
	testnet.OnVirtualTime(t, oneWatchedShard, func(t *testing.T, n *testnet.Network) {
		peer := n.Peer(t)
		post(t, peer, "club", 1, 1)
		running := watch(t, peer, "club")
		time.Sleep(time.Second)
		force(t, n, 0, "bridge-0")
		time.Sleep(15 * time.Second)
		for seq := 2; seq <= 3; seq++ {
			post(t, peer, "club", seq, seq)
			want := must(peer.Heads(t.Context(), []string{"club"}))(t)[0].Cursor()
			for _, s := range []sidebar{running, watch(t, n.Peer(t), "club")} {
				s.want("club", fmt.Sprintf("%d of %[1]d: club #%[1]d", seq))
				if got := s.rows["club"].Head.Cursor(); got != want || got.Ends == "" {
					t.Errorf("the watch gives %+v, and Heads %+v", got, want)
				}
			}
		}
	})
}
