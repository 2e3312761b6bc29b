package bridge_test

import (
	"strings"
	"testing"

	"github.com/shardline/shardline/internal/link"
	"github.com/shardline/shardline/internal/proto/identity"
	"github.com/shardline/shardline/internal/proto/netmap"
	"github.com/shardline/shardline/internal/proto/wire"
	"github.com/shardline/shardline/test/rig/testnet"
)

// mapsFor visits a bridge as a guest that holds a map and sends some texts, and returns the texts that it gets.
func mapsFor(t *testing.T, held *netmap.Map, bridge int, texts ...string) (got []string) {
	t.Helper()
	endpoint, err := link.NewEndpoint(identity.Generate(), nil)
	if err != nil {
		t.Fatal(err)
	}
	l, err := endpoint.Dial(t.Context(), held.Bridges[bridge].Address, held.Bridges[bridge].Key)
	if err != nil {
		t.Fatal(err)
	}
	defer l.Close()
	l.Queue(&wire.Hello{Version: wire.Version, Network: held.Network[:], MapVersion: held.Version, MapDigest: held.Digest})
	for _, text := range texts {
		l.Queue(wire.SignedMap(text))
	}
	// This is denied, which ends the link.
	l.Send(&wire.Inspect{})
	for {
		frame, err := l.ReadWithin(testnet.Patience)
		switch {
		case err != nil:
			t.Fatal(err)
		case frame.GetGoodbye() != nil:
			return got
		case frame.GetMap() != "":
			got = append(got, frame.GetMap())
		}
	}
}

func TestChangesOfOneVersionThatCrossReachEveryBridgeAndCostAPeerOnlyTheirNews(t *testing.T) {
	t.Parallel()
	network := testnet.Start(t, testnet.Config{Shards: 1, Bridges: 3})
	one, other := *network.Map, *network.Map
	one.Limits.UserMessageRate, other.Limits.UserMessageBurst = 7, 8
	for i, draft := range []netmap.Map{one, other} {
		signed, err := netmap.Sign(draft, network.Key)
		if err != nil {
			t.Fatal(err)
		}
		mapsFor(t, signed, i, signed.Signed)
	}
	testnet.Eventually(t, "the third bridge tells both changes", func() bool {
		news := strings.Join(mapsFor(t, network.Map, 2), "")
		m, reply, err := network.Map.Receive(news)
		return err == nil && reply == "" && m.Limits.UserMessageRate == 7 && m.Limits.UserMessageBurst == 8 && len(news) < 600
	})
}

func TestAGuestCannotAskForTheWholeMapOverAndOver(t *testing.T) {
	t.Parallel()
	network := testnet.Start(t, testnet.Config{Shards: 1, Bridges: 3})
	asks := strings.Repeat("shardline-news 3 "+network.Map.Network.String()+" 9 1\n", 100)
	if got := mapsFor(t, network.Map, 0, strings.Split(strings.TrimSpace(asks), "\n")...); len(got) == 0 || len(got) > 10 {
		t.Errorf("it got %d maps", len(got))
	}
}
