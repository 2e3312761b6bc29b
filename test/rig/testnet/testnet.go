// Package testnet runs bridges and peers inside a test's process, on real disks, and on real sockets or in memory.
package testnet

import (
	"context"
	"crypto/ed25519"
	"fmt"
	"io"
	"log/slog"
	"net"
	"net/netip"
	"time"

	"github.com/shardline/shardline"
	"github.com/shardline/shardline/internal/base/memory"
	"github.com/shardline/shardline/internal/base/ports"
	"github.com/shardline/shardline/internal/bridge"
	"github.com/shardline/shardline/internal/link"
	"github.com/shardline/shardline/internal/proto/access"
	"github.com/shardline/shardline/internal/proto/identity"
	"github.com/shardline/shardline/internal/proto/netmap"
	"github.com/shardline/shardline/test/rig/slow"
)

// Patience bounds every wait. It is long because tests check answers, not speed.
const Patience = 60 * time.Second

// T is the part of testing.TB that a network needs, which an example can supply too.
type T interface {
	Helper()
	Fatal(args ...any)
	Cleanup(func())
	TempDir() string
	Output() io.Writer
	Context() context.Context
}

// Config sizes a network.
type Config struct {
	Shards, Bridges int
	// Limits, if set, changes the defaults.
	Limits func(*netmap.Limits)
	// Ahead is how far the clocks of the bridges and the issuer are ahead of the peers'.
	Ahead time.Duration
	// RoundTrip, if set, puts the network on Cables in place of sockets.
	RoundTrip time.Duration
	// WindowBytes, if set, bounds what each of those holds.
	WindowBytes int
	// Memory, if set, is each bridge's budget.
	Memory memory.Budget
}

// Peers is the host of the peers that are on Cables.
const Peers = "peers"

// Network is a running network, which ends with its test.
type Network struct {
	Map         *netmap.Map
	Key, Issuer ed25519.PrivateKey
	Bridges     []*bridge.Bridge
	// Cables is nil on sockets. A bridge's host has its name, and a peer's is Peers.
	Cables *Cables

	configs []bridge.Config
	clock   func() time.Time
	peers   int
}

func check(t T, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

// Listen opens a loopback port. Until the test ends, no other test gets that port and the dials for a node that is down.
func Listen(t T) net.Listener {
	t.Helper()
	address, release, err := ports.Reserve("")
	check(t, err)
	t.Cleanup(func() { _ = release.Close() })
	return listenAt(t, address)
}

// listenAt waits, because a process that is being started holds a copy of every socket, even of one since closed.
func listenAt(t T, address string) (listener net.Listener) {
	t.Helper()
	Eventually(t, "the port is free", func() bool {
		var err error
		listener, err = net.Listen("tcp", address)
		return err == nil
	})
	return listener
}

// Start starts the bridges, and waits until all are ready.
func Start(t T, config Config) *Network {
	t.Helper()
	slow.Test(t)
	n := &Network{Key: identity.Generate(), Issuer: identity.Generate(), Bridges: make([]*bridge.Bridge, config.Bridges)}
	if config.RoundTrip > 0 {
		n.Cables = newCables(config.RoundTrip, config.WindowBytes)
	}
	n.clock = func() time.Time { return time.Now().Add(config.Ahead) }
	draft := netmap.Map{
		Name: "test", Version: 1, Issuers: []identity.Key{identity.Of(n.Issuer)},
		DialRanges: []netip.Prefix{netip.MustParsePrefix("127.0.0.0/8")}, Limits: netmap.DefaultLimits(),
	}
	if draft.Limits.ShardPeers = 1000; config.Limits != nil {
		config.Limits(&draft.Limits)
	}
	for i := range config.Bridges {
		name, key := fmt.Sprint("bridge-", i), identity.Generate()
		listener := n.listen(t, name)
		draft.Bridges = append(draft.Bridges, netmap.Bridge{Name: name, Key: identity.Of(key), Address: listener.Addr().String()})
		logger := slog.New(slog.NewTextHandler(t.Output(), nil)).With("node", name)
		n.configs = append(n.configs, bridge.Config{
			Key: key, Dir: t.TempDir(), Listener: listener, Dial: n.dial(name), Logger: logger, Clock: n.clock,
			Memory: config.Memory,
		})
	}
	var err error
	draft.Shards, err = netmap.Layout(draft.Bridges, config.Shards)
	check(t, err)
	n.Map, err = netmap.Sign(draft, n.Key)
	check(t, err)
	for i := range n.Bridges {
		n.start(t, i)
	}
	n.AwaitReady(t)
	return n
}

func (n *Network) listen(t T, host string) net.Listener {
	if n.Cables == nil {
		return Listen(t)
	}
	return n.Cables.Listen(host)
}

func (n *Network) dial(host string) link.DialFunc {
	if n.Cables == nil {
		return nil
	}
	return n.Cables.Dial(host)
}

func (n *Network) start(t T, i int) {
	t.Helper()
	n.configs[i].Map = n.Map
	started, err := bridge.Start(n.configs[i])
	check(t, err)
	n.Bridges[i] = started
	t.Cleanup(func() { _ = started.Close() })
}

// Restart closes a bridge, unless the test has, and starts it on the same socket address and disk, after any changes.
func (n *Network) Restart(t T, i int, changes ...func(*bridge.Config)) {
	t.Helper()
	check(t, n.Bridges[i].Close())
	if n.Cables == nil {
		n.configs[i].Listener = listenAt(t, n.Map.Bridges[i].Address)
	} else {
		n.configs[i].Listener = n.Cables.listenAgain(n.Map.Bridges[i])
	}
	for _, change := range changes {
		change(&n.configs[i])
	}
	n.start(t, i)
}

// AwaitReady waits until every bridge is cleared.
func (n *Network) AwaitReady(t T) {
	t.Helper()
	for _, b := range n.Bridges {
		Eventually(t, "the bridges are ready", func() bool { return b.Status("").Ready })
	}
}

// Leader waits until a shard has a leader, and returns its name.
func (n *Network) Leader(t T, shard uint32) (leader string) {
	t.Helper()
	Eventually(t, "the shard has a leader", func() bool {
		leader = n.Bridges[0].Status("").Feeds[shard].Leader
		return leader != ""
	})
	return leader
}

// Grant returns a callback that grants a user a scope for some time.
func (n *Network) Grant(user string, scope access.Scope, lifetime time.Duration) func(context.Context, string) (string, error) {
	return func(_ context.Context, holder string) (string, error) {
		key, err := identity.Parse(holder)
		if err != nil {
			return "", err
		}
		return access.Issue(n.Issuer, user, access.Grant{Identity: key, Read: scope, Post: scope}, n.clock(), lifetime)
	}
}

// Options returns those of a leaf with a new user, who may use every channel.
func (n *Network) Options() shardline.Options {
	n.peers++
	options := shardline.Options{Network: n.Map.Network.String(), Grant: n.Grant(fmt.Sprint("user-", n.peers), access.Everything(), time.Hour)}
	options.Dial = n.dial(Peers)
	for _, b := range n.Map.Bridges {
		options.Bridges = append(options.Bridges, b.Address)
	}
	return options
}

// Peer opens a peer with Options, as changed by the given functions.
func (n *Network) Peer(t T, changes ...func(*shardline.Options)) *shardline.Peer {
	t.Helper()
	options := n.Options()
	for _, change := range changes {
		change(&options)
	}
	peer, err := shardline.Open(Context(t), options)
	check(t, err)
	t.Cleanup(func() { _ = peer.Close() })
	return peer
}

// Context ends with the test, or after Patience.
func Context(t T) context.Context {
	ctx, cancel := context.WithTimeout(t.Context(), Patience)
	t.Cleanup(cancel)
	return ctx
}

// Eventually waits for a condition.
func Eventually(t T, what string, holds func() bool) {
	t.Helper()
	for deadline := time.Now().Add(Patience); !holds(); time.Sleep(10 * time.Millisecond) {
		if time.Now().After(deadline) {
			t.Fatal("gave up waiting until", what)
		}
	}
}
