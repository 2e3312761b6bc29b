package client_test

import (
	"context"
	"errors"
	"fmt"
	"net"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/shardline/shardline"
	"github.com/shardline/shardline/internal/proto/access"
	"github.com/shardline/shardline/test/rig/testnet"
)

// withPresence has a backend that may ask, and three gateways.
func withPresence(t *testing.T, test func(t *testing.T, n *testnet.Network, backend *shardline.Peer, gateways []testnet.Gateway)) {
	t.Parallel()
	testnet.OnVirtualTime(t, testnet.Config{Shards: 2, Bridges: 4, RoundTrip: 10 * time.Millisecond}, func(t *testing.T, n *testnet.Network) {
		gateways := n.StartGateways(t, n.Enrol(t, ""), 3)
		time.Sleep(5 * time.Second)
		test(t, n, n.Peer(t, holding(n, "backend", access.Grant{Presence: true})), gateways)
	})
}

// onHost gives a user's device a host of its own. With a gateway it is a phone.
func onHost(n *testnet.Network, user string, gateway ...testnet.Gateway) func(*shardline.Options) {
	return func(o *shardline.Options) {
		holding(n, user, memberRights)(o)
		if o.Dial = n.Cables.Dial(user); len(gateway) > 0 {
			o.Bridges, o.TrustedNetwork = []string{gateway[0].URL}, true
		}
	}
}

func presenceOf(t *testing.T, backend *shardline.Peer, users ...string) string {
	t.Helper()
	var words []string
	for _, one := range must(backend.Presence(t.Context(), users))(t) {
		switch {
		case one.Online:
			words = append(words, fmt.Sprint(len(one.Devices)))
		case one.Unknown:
			words = append(words, "unknown")
		default:
			words = append(words, "offline")
		}
	}
	return strings.Join(words, " ")
}

func TestAVanishedDeviceIsOfflineWithinTenSecondsAndAnIdleOneNever(t *testing.T) {
	withPresence(t, func(t *testing.T, n *testnet.Network, backend *shardline.Peer, gateways []testnet.Gateway) {
		n.Peer(t, onHost(n, "ada", gateways[0]))
		n.Peer(t, onHost(n, "ada"))
		n.Peer(t, onHost(n, "bob", gateways[1]))
		n.Peer(t, onHost(n, "cy"))
		for i := range 12 {
			if time.Sleep(time.Duration(i) * time.Second); presenceOf(t, backend, "ada", "nobody", "bob", "cy", "ada") != "2 offline 1 1 2" {
				t.Fatalf("round %d has %s", i, presenceOf(t, backend, "ada", "nobody", "bob", "cy", "ada"))
			}
		}
		n.Cables.Cut(func(from, to string) bool { return from == "bob" || to == "bob" || from == "cy" || to == "cy" })
		vanished := time.Now()
		for presenceOf(t, backend, "ada", "bob", "cy") != "2 offline offline" && time.Since(vanished) < time.Minute {
			time.Sleep(200 * time.Millisecond)
		}
		if took := time.Since(vanished); took > 10*time.Second {
			t.Errorf("it took %v", took)
		}
	})
}

func TestAUserOfAServerThatDoesNotAnswerIsNeverOffline(t *testing.T) {
	withPresence(t, func(t *testing.T, n *testnet.Network, backend *shardline.Peer, gateways []testnet.Gateway) {
		n.Peer(t, onHost(n, "ada", gateways[0]))
		bob := n.Peer(t, onHost(n, "bob"))
		for _, user := range []string{"ada", "bob"} {
			server := map[string]string{"ada": gateways[0].Host, "bob": bob.Status().Bridge}[user]
			// The device still reaches its server, and no other.
			n.Cables.Cut(func(from, to string) bool {
				ends := []string{from, to}
				return slices.Contains(ends, user) != slices.Contains(ends, server)
			})
			for began := time.Now(); time.Since(began) < 20*time.Second; time.Sleep(500 * time.Millisecond) {
				if got := presenceOf(t, backend, user, "nobody"); got != "unknown unknown" && got != "1 unknown" {
					t.Fatalf("with %s cut off: %s", server, got)
				}
			}
			n.Cables.Heal()
			testnet.Eventually(t, "all servers answer", func() bool { time.Sleep(time.Second); return presenceOf(t, backend, user, "nobody") == "1 offline" })
		}
	})
}

func TestNobodyIsOfflineWhileAGatewayIsHeardButNotByShardZero(t *testing.T) {
	withPresence(t, func(t *testing.T, n *testnet.Network, backend *shardline.Peer, gateways []testnet.Gateway) {
		isCut := func(gateway, bridge string) bool {
			return gateway == gateways[0].Host && slices.Contains(n.Map.Shards[0].Seats[:], bridge)
		}
		n.Cables.Cut(func(from, to string) bool { return isCut(from, to) || isCut(to, from) })
		for began := time.Now(); time.Since(began) < time.Minute; time.Sleep(time.Second) {
			if got := presenceOf(t, backend, "ada"); got != "unknown" {
				t.Fatalf("after %v she is %s", time.Since(began), got)
			}
		}
		_ = gateways[0].Close()
		time.Sleep(31 * time.Second)
		if got := presenceOf(t, backend, "ada"); got != "offline" {
			t.Errorf("long after the gateway's end she is %s", got)
		}
	})
}

// radio counts the bursts in which a phone's connections carry anything.
type radio struct {
	mu     sync.Mutex
	last   time.Time
	bursts int
}

type radioConn struct {
	net.Conn
	radio *radio
}

func (r *radio) use(n int, err error) (int, error) {
	r.mu.Lock()
	defer r.mu.Unlock()
	if time.Since(r.last) > 100*time.Millisecond {
		r.bursts++
	}
	r.last = time.Now()
	return n, err
}

func (r *radio) take() (bursts int) {
	r.mu.Lock()
	defer r.mu.Unlock()
	bursts, r.bursts = r.bursts, 0
	return bursts
}

func (c radioConn) Read(p []byte) (int, error)  { return c.radio.use(c.Conn.Read(p)) }
func (c radioConn) Write(p []byte) (int, error) { return c.radio.use(c.Conn.Write(p)) }

func TestAnIdlePhoneKeepsItsBudgetOfBurstsHoweverOftenItIsAskedAbout(t *testing.T) {
	withPresence(t, func(t *testing.T, n *testnet.Network, backend *shardline.Peer, gateways []testnet.Gateway) {
		const span = 4 * time.Minute
		phone := new(radio)
		n.Peer(t, onHost(n, "ada", gateways[0]), func(o *shardline.Options) {
			dial := o.Dial
			o.Dial = func(ctx context.Context, address string) (net.Conn, error) {
				conn, err := dial(ctx, address)
				return radioConn{conn, phone}, err
			}
		})
		time.Sleep(30 * time.Second)
		phone.take()
		for began := time.Now(); time.Since(began) < span; time.Sleep(time.Second) {
			if got := presenceOf(t, backend, "ada"); got != "1" {
				t.Fatal("the phone is", got)
			}
		}
		perHour := phone.take() * int(time.Hour/span)
		if t.Log(perHour, "bursts an hour"); perHour > 1000 {
			t.Fail()
		}
	})
}

func TestPresenceNeedsItsOwnRightAndGoodNames(t *testing.T) {
	withAgent(t, func(t *testing.T, n *testnet.Network, _ *shardline.Peer) {
		if _, err := tailer(t, n, holding(n, "agent", agentRights)).Presence(t.Context(), []string{"ada"}); !isDenial(err) {
			t.Errorf("without the right: %v", err)
		}
		backend, most := n.Peer(t, holding(n, "backend", access.Grant{Presence: true})), slices.Repeat([]string{strings.Repeat("é", 64)}, shardline.MaxPresenceUsers)
		if got := presenceOf(t, backend, append(most[1:], "backend")...); got != strings.Repeat("offline ", len(most)-1)+"2" {
			t.Errorf("the longest list gave %.100s", got)
		}
		for _, users := range [][]string{{""}, {"ada", "\xff"}, append(most, "ada")} {
			if _, err := backend.Presence(t.Context(), users); !errors.Is(err, shardline.ErrInvalid) {
				t.Errorf("%d bad names gave %v", len(users), err)
			}
		}
	})
}
