package client_test

import (
	"errors"
	"net"
	"strings"
	"testing"

	"github.com/shardline/shardline"
	"github.com/shardline/shardline/test/rig/testnet"
)

// behindNAT is a listener whose own address leads nowhere.
type behindNAT struct {
	net.Listener
	own net.Addr
}

func (l behindNAT) Addr() net.Addr { return l.own }

func TestAPeerBehindNATRelaysOnlyAtItsForwardedPort(t *testing.T) {
	network := testnet.Start(t, testnet.Config{Bridges: 3, Shards: 1})
	router := testnet.Listen(t)
	_ = router.Close()
	open := func(announces bool) (*shardline.Peer, net.Addr) {
		forwarded := testnet.Listen(t)
		return network.Peer(t, func(o *shardline.Options) {
			if o.Listener = (behindNAT{forwarded, router.Addr()}); announces {
				o.ForwardedPort = forwarded.Addr().(*net.TCPAddr).Port
			}
		}), forwarded.Addr()
	}
	hidden, _ := open(false)
	reached, outer := open(true)
	testnet.Eventually(t, "the bridges have tested both", func() bool {
		return hidden.Status().Relay.State == shardline.RelayUnreachable && reached.Status().Relay.State == shardline.RelayOn
	})
	if relay := hidden.Status().Relay; !strings.Contains(relay.Reason, router.Addr().String()) {
		t.Errorf("the reason does not name the address that was tried: %+v", relay)
	}
	if relay := reached.Status().Relay; relay.Address != outer.String() || relay.Reason != "" {
		t.Errorf("the relay at %s says %+v", outer, relay)
	}
	if relay := network.Peer(t).Status().Relay; relay.State != shardline.RelayLeaf || relay.Reason == "" {
		t.Errorf("a peer without a listener says %+v", relay)
	}
	for port, listener := range map[int]net.Listener{7411: nil, -1: testnet.Listen(t), 65536: testnet.Listen(t)} {
		options := network.Options()
		options.ForwardedPort, options.Listener = port, listener
		if _, err := shardline.Open(testnet.Context(t), options); !errors.Is(err, shardline.ErrInvalid) {
			t.Errorf("the forwarded port %d gave %v", port, err)
		}
	}
}
