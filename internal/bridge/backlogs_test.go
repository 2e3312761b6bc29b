package bridge_test

import (
	"testing"
	"time"

	"github.com/shardline/shardline/internal/base/memory"
	"github.com/shardline/shardline/internal/link"
	"github.com/shardline/shardline/internal/proto/identity"
	"github.com/shardline/shardline/internal/proto/wire"
	"github.com/shardline/shardline/test/rig/testnet"
)

// bareLink is a new user's primary link to the first bridge, which reads only when the test does.
func bareLink(t *testing.T, n *testnet.Network) (l *link.Link) {
	t.Helper()
	key, options := identity.Generate(), n.Options()
	grant, err := options.Grant(t.Context(), identity.Of(key).String())
	if err != nil {
		t.Fatal(err)
	}
	endpoint, err := link.NewEndpoint(key, options.Dial)
	if err != nil {
		t.Fatal(err)
	}
	testnet.Eventually(t, "the bridge welcomes the link", func() bool {
		if l, err = endpoint.Dial(t.Context(), n.Map.Bridges[0].Address, n.Map.Bridges[0].Key); err != nil {
			t.Fatal(err)
		}
		t.Cleanup(l.Close)
		l.Send(&wire.Hello{
			Version: wire.Version, Network: n.Map.Network[:], Role: wire.Role_ROLE_PRIMARY, MapVersion: n.Map.Version, Grants: []string{grant},
		})
		frame, _ := l.ReadWithin(testnet.Patience)
		return frame.GetWelcome() != nil
	})
	return l
}

const (
	stoppedReaders         = 8
	pictures, pictureBytes = 20, 100_000
	cableBytes             = 64 << 10
)

// outlastPictures has subscribers read nothing while pictures are posted, and counts those that then get them all.
// Each link is owed less than its own limit, and is not silent for long.
func outlastPictures(t *testing.T, n *testnet.Network) (whole int) {
	sender := n.Peer(t)
	var links []*link.Link
	for range stoppedReaders {
		l := bareLink(t, n)
		l.Send(&wire.Join{Wants: []*wire.Want{{Channel: "club", After: new(uint64(0)), Eager: true}}})
		links = append(links, l)
	}
	for range pictures {
		time.Sleep(200 * time.Millisecond)
		if _, err := sender.Send(testnet.Context(t), "club", make([]byte, pictureBytes)); err != nil {
			t.Fatal(err)
		}
		for _, l := range links {
			l.Send(&wire.Ping{Stamp: 1})
		}
	}
	time.Sleep(time.Second)
	for _, l := range links {
		for got := 0; ; {
			frame, err := l.ReadWithin(testnet.Patience)
			if err != nil {
				break
			}
			if got += len(frame.GetRun().GetRecords()); got >= pictures*pictureBytes {
				whole++
				break
			}
		}
	}
	return whole
}

func TestABridgeHoldsNoMoreForReadersThatStopThanItsMemoryAllows(t *testing.T) {
	const budget memory.Budget = 32 << 20
	config := testnet.Config{Shards: 1, Bridges: 3, RoundTrip: 2 * time.Millisecond, WindowBytes: cableBytes, Memory: budget}
	testnet.OnVirtualTime(t, config, func(t *testing.T, n *testnet.Network) {
		fit := budget.Backlogs() / (pictures*pictureBytes - cableBytes)
		if whole := outlastPictures(t, n); whole == 0 || whole > fit {
			t.Errorf("the bridge held everything for %d of %d readers, and has room for %d", whole, stoppedReaders, fit)
		}
	})
}

func TestABridgeWithAmpleMemoryKeepsReadersThatStop(t *testing.T) {
	config := testnet.Config{Shards: 1, Bridges: 3, RoundTrip: 2 * time.Millisecond, WindowBytes: cableBytes}
	testnet.OnVirtualTime(t, config, func(t *testing.T, n *testnet.Network) {
		if whole := outlastPictures(t, n); whole != stoppedReaders {
			t.Errorf("%d of %d readers got everything", whole, stoppedReaders)
		}
	})
}
