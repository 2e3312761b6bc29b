package client_test

import (
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/shardline/shardline"
	"github.com/shardline/shardline/internal/proto/access"
	"github.com/shardline/shardline/test/rig/testnet"
)

func TestAHistoryAfterALostIDGoesOnFromItsResetWithinItsTimes(t *testing.T) {
	t.Parallel()
	testnet.OnVirtualTime(t, testnet.Config{Shards: 1, Bridges: 3, RoundTrip: 2 * time.Millisecond}, func(t *testing.T, n *testnet.Network) {
		peer := n.Peer(t)
		kept := post(t, peer, "club", 1, 3)
		time.Sleep(time.Second)
		// The first force loses nothing, so the channel has no message of the epoch that the second cuts off.
		force(t, n, 0, "bridge-0")
		time.Sleep(15 * time.Second)
		isolate(n, "bridge-0")
		time.Sleep(5 * time.Second)
		lost := post(t, peer, "club", 4, 4)[0].ID
		force(t, n, 0, "bridge-0")
		time.Sleep(15 * time.Second)
		post(t, peer, "club", 4, 4)
		time.Sleep(time.Second)
		between := time.Now()
		time.Sleep(time.Second)
		post(t, peer, "club", 5, 5)
		for since, want := range map[time.Time][]uint64{{}: {1, 2, 3, 4, 5}, kept[1].ID.Time(): {2, 3, 4, 5}, between: {5}} {
			history := peer.History(t.Context(), shardline.Query{Channel: "club", After: lost, Since: since})
			if got, reset := seqs(t, history), history.End().Reset; !slices.Equal(got, want) || reset == nil || reset.Seq != 0 {
				t.Errorf("since %v: got %v, and the reset %v", since, got, reset)
			}
		}
	})
}

func TestAConnectedReaderGoesBackLittleFurtherThanAForceHasLost(t *testing.T) {
	t.Parallel()
	for lost, furthest := range map[int]uint64{7: 300, 100: 250} {
		testnet.OnVirtualTime(t, testnet.Config{Shards: 1, Bridges: 3, RoundTrip: 2 * time.Millisecond}, func(t *testing.T, n *testnet.Network) {
			peer := n.Peer(t)
			subscription := must(peer.Subscribe(t.Context(), map[string]shardline.Position{"club": shardline.Start()}))(t)
			grant := access.Grant{Identity: peer.Status().Identity, Tail: true}
			must(0, peer.AddGrant(must(access.Issue(n.Issuer, peer.Status().User, grant, time.Now(), time.Hour))(t)))(t)
			tail := must(peer.Tail(t.Context(), shardline.TailStart))(t)
			post(t, peer, "club", 1, 300)
			time.Sleep(time.Second)
			isolate(n, "bridge-0")
			time.Sleep(5 * time.Second)
			last := post(t, peer, "club", 301, 300+lost)[lost-1].ID
			for event, err := range subscription.Events(t.Context()) {
				if must(0, err)(t); event.Message.ID == last {
					break
				}
			}
			for event, err := range tail.Events(t.Context()) {
				if must(0, err)(t); event.Message.ID == last {
					break
				}
			}
			force(t, n, 0, "bridge-0")
			for event, err := range subscription.Events(t.Context()) {
				if must(0, err)(t); event.Kind == shardline.EventReset {
					if to := event.Cursor.Seq; to < furthest || to > 300 {
						t.Errorf("after a loss of %d, the subscription is reset to #%d", lost, to)
					}
					break
				}
			}
			for event, err := range tail.Events(t.Context()) {
				if must(0, err)(t); event.Kind == shardline.EventMessage || event.Kind == shardline.EventReset {
					if event.Kind != shardline.EventReset || event.Through.Stamp() <= 1 {
						t.Errorf("after a loss of %d, the tail gets %+v", lost, event)
					}
					break
				}
			}
		})
	}
}

func TestAHistoryWithTwoLowerBoundsKeepsBothThroughAForceBetweenItsRequests(t *testing.T) {
	t.Parallel()
	testnet.OnVirtualTime(t, testnet.Config{Shards: 1, Bridges: 3, RoundTrip: 40 * time.Millisecond}, func(t *testing.T, n *testnet.Network) {
		peer := n.Peer(t)
		kept := post(t, peer, "club", 1, 3)
		time.Sleep(time.Second)
		isolate(n, "bridge-0")
		time.Sleep(5 * time.Second)
		lost := post(t, peer, "club", 4, 5)
		poll := func(pause time.Duration, since time.Time, afterReset []uint64) {
			for reset := false; !reset; time.Sleep(pause) {
				var got []uint64
				var failure error
				history := peer.History(t.Context(), shardline.Query{Channel: "club", After: lost[0].ID, Since: since})
				for message, err := range history.Messages() {
					got, failure = append(got, message.Seq), err
				}
				if failure != nil {
					time.Sleep(time.Second)
				} else if reset = history.End().Reset != nil; reset && !slices.Equal(got, afterReset) || !reset && !slices.Equal(got, []uint64{5}) {
					t.Errorf("since %v: got %v, and the reset %v", since, got, history.End().Reset)
					return
				}
			}
		}
		var pollers sync.WaitGroup
		for i := range time.Duration(8) {
			pollers.Go(func() { poll(i*7*time.Millisecond, lost[1].ID.Time(), nil) })
			pollers.Go(func() { poll(i*11*time.Millisecond, kept[1].ID.Time(), []uint64{2, 3}) })
			time.Sleep(23 * time.Millisecond)
		}
		force(t, n, 0, "bridge-0")
		pollers.Wait()
	})
}
