package cluster

import (
	"context"
	"fmt"
	"io"
	"net"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/shardline/shardline"
	"github.com/shardline/shardline/internal/base/ports"
	"github.com/shardline/shardline/internal/cli/localnet"
	"github.com/shardline/shardline/internal/cli/operate"
	"github.com/shardline/shardline/internal/proto/access"
	"github.com/shardline/shardline/internal/proto/identity"
	"github.com/shardline/shardline/internal/proto/netmap"
	"github.com/shardline/shardline/test/rig/launch"
)

// Size is the flags of `shardline up`.
type Size launch.Size

// Cluster is a network that `shardline up` runs until the test ends. A failed test prints its logs.
type Cluster struct {
	Dir                      string
	Bridges, Gateways, Peers []*Node

	t    testing.TB
	size Size
	up   *localnet.Process
	// kept holds the nodes' ports while `up` does not.
	kept []io.Closer
}

// Up starts a network.
func Up(t testing.TB, size Size) *Cluster {
	t.Helper()
	return UpIn(t, t.TempDir(), size)
}

// UpIn starts the network of a folder.
func UpIn(t testing.TB, dir string, size Size) *Cluster {
	t.Helper()
	c := &Cluster{Dir: dir, t: t, size: size}
	t.Cleanup(func() {
		c.Stop()
		c.releasePorts()
		if t.Failed() {
			c.printLogs()
		}
	})
	c.Start()
	return c
}

// Start runs `up` again after Stop. Nodes keep their pointers.
func (c *Cluster) Start(flags ...string) {
	c.t.Helper()
	program := Binary(c.t)
	ctx, cancel := context.WithTimeout(context.Background(), Patience)
	defer cancel()
	c.releasePorts()
	up, nodes, err := launch.Up(ctx, program, c.Dir, launch.Size(c.size), flags...)
	if err != nil {
		c.t.Fatal(err)
	}
	c.up = up
	for _, entry := range nodes {
		c.register(entry)
	}
}

func (c *Cluster) register(entry localnet.Node) *Node {
	node := c.Node(entry.Name)
	if node == nil {
		switch node = (&Node{t: c.t}); entry.Role {
		case localnet.RoleBridge:
			c.Bridges = append(c.Bridges, node)
		case localnet.RoleGateway:
			c.Gateways = append(c.Gateways, node)
		default:
			c.Peers = append(c.Peers, node)
		}
	}
	node.Node, node.Client = entry, entry.Client()
	return node
}

// Stop interrupts `up`, and ends the nodes that the test has started itself.
func (c *Cluster) Stop() {
	for _, node := range c.Nodes() {
		if node.restarted != nil {
			node.restarted.Stop()
			node.restarted = nil
		}
	}
	if c.up != nil {
		c.up.Stop()
		c.keepPorts()
	}
}

func (c *Cluster) keepPorts() {
	for _, node := range c.Nodes() {
		for _, url := range []string{node.Address, node.Admin, node.Web, node.API} {
			if address := url[strings.LastIndex(url, "/")+1:]; address != "" {
				if _, release, err := ports.Reserve(address); err == nil {
					c.kept = append(c.kept, release)
				}
			}
		}
	}
}

func (c *Cluster) releasePorts() {
	for _, port := range c.kept {
		_ = port.Close()
	}
	c.kept = nil
}

// Output returns what `up` has printed.
func (c *Cluster) Output() string { return string(Must(os.ReadFile(filepath.Join(c.Dir, "up.log")))) }

func (c *Cluster) printLogs() {
	logs, _ := filepath.Glob(filepath.Join(c.Dir, "logs", "*.log"))
	for _, log := range append(logs[:min(len(logs), 12)], filepath.Join(c.Dir, "up.log")) {
		text, _ := os.ReadFile(log)
		lines := strings.SplitAfter(string(text), "\n")
		c.t.Logf("%s ends:\n%s", filepath.Base(log), strings.Join(lines[max(len(lines)-25, 0):], ""))
	}
}

// Nodes returns the bridges, then the gateways, then the peers.
func (c *Cluster) Nodes() []*Node { return slices.Concat(c.Bridges, c.Gateways, c.Peers) }

// Node returns the node with a name, or nil.
func (c *Cluster) Node(name string) *Node {
	for _, node := range c.Nodes() {
		if node.Name == name {
			return node
		}
	}
	return nil
}

// Operate runs a command that takes the network's --dir, and must succeed.
func (c *Cluster) Operate(args ...string) string {
	c.t.Helper()
	return Run(c.t, append(args, "--dir", c.Dir)...)
}

// AwaitHealthy waits until `network check` passes. After a force it may still find stranded posts, since whether
// a survivor lacked the last one is a matter of timing.
func (c *Cluster) AwaitHealthy() {
	c.t.Helper()
	Eventually(c.t, func() error {
		result := Try(c.t, "", "network", "check", "--dir", c.Dir)
		onlyStranded := strings.Contains(result.Stderr, "the network runs, but") && !strings.Contains(result.Stderr, "has yet to compare")
		if result.Err != nil && (!onlyStranded || !slices.ContainsFunc(c.Map().Shards, func(shard netmap.Shard) bool { return shard.Epoch > 0 })) {
			return fmt.Errorf("%w: %s", result.Err, result.Stderr)
		}
		return nil
	})
}

// Network opens the operator's folder.
func (c *Cluster) Network() *operate.Network { return Must(operate.Open(c.Dir)) }

// Map returns the newest map.
func (c *Cluster) Map() *netmap.Map { return c.Network().Map }

// Channels returns one channel from each shard, by home.
func (c *Cluster) Channels(prefix string) (channels []string) {
	m := c.Map()
	for shard := range uint32(len(m.Shards)) {
		channels = append(channels, localnet.ChannelIn(m, shard, prefix))
	}
	return channels
}

// Leader waits until a shard has a leader, and returns it.
func (c *Cluster) Leader(shard uint32) (leader *Node) {
	c.t.Helper()
	Eventually(c.t, func() error {
		network := c.Network()
		if leader = c.Node(Must(network.Survey(context.Background(), "")).Leader(network.Map, shard)); leader == nil {
			return fmt.Errorf("shard %d has no leader", shard)
		}
		return nil
	})
	return leader
}

// FreeAddress returns a loopback address that stays free for the test.
func FreeAddress(t testing.TB) string {
	t.Helper()
	address, release, err := ports.Reserve("")
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { _ = release.Close() })
	return address
}

// AddBridge puts a new bridge in the map as an operator does, and starts it. It has no seats yet.
func (c *Cluster) AddBridge(name string) *Node {
	c.t.Helper()
	config, address, admin := filepath.Join(c.Dir, "config", name), FreeAddress(c.t), FreeAddress(c.t)
	WriteFile(config+".hosts", name+" "+address+" "+Run(c.t, "key", config+".pem"))
	c.Operate("network", "add", config+".hosts")
	dir := filepath.Join(c.Dir, name)
	node := c.register(localnet.Node{
		Name: name, Role: localnet.RoleBridge, Dir: dir, Address: address, Admin: "http://" + admin,
		Log:  filepath.Join(c.Dir, "logs", name+".log"),
		Argv: []string{Binary(c.t), "bridge", "--dir", dir, "--key", config + ".pem", "--map", config + ".map", "--listen", address, "--admin", admin},
	})
	c.CopyMapTo(node)
	node.Launch()
	Eventually(c.t, func() error {
		_, err := node.Get("/status")
		return err
	})
	return node
}

// CopyMapTo gives a bridge that is not running the newest map.
func (c *Cluster) CopyMapTo(bridge *Node) {
	WriteFile(filepath.Join(c.Dir, "config", bridge.Name+".map"), c.Map().Signed)
}

// WriteFile writes a file for a test.
func WriteFile(path, text string) { Must(0, os.WriteFile(path, []byte(text), 0o600)) }

// Options returns the options of a leaf in this process, whose user may read and post everywhere.
func (c *Cluster) Options(user string) shardline.Options {
	return c.OptionsWith(user, access.Grant{Read: access.Everything(), Post: access.Everything()}, time.Hour)
}

// OptionsWith is Options with a narrower grant.
func (c *Cluster) OptionsWith(user string, grant access.Grant, lifetime time.Duration) shardline.Options {
	network := c.Network()
	options := shardline.Options{Network: network.Map.Network.String(), Identity: identity.Generate()}
	for _, bridge := range network.Map.Bridges {
		options.Bridges = append(options.Bridges, bridge.Address)
	}
	grant.Identity = identity.Of(options.Identity)
	token := Must(network.Grant(user, grant, lifetime))
	options.Grant = func(context.Context, string) (string, error) { return token, nil }
	return options
}

// Open starts a peer in this process, which lasts until the test ends.
func (c *Cluster) Open(options shardline.Options) *shardline.Peer {
	c.t.Helper()
	ctx, cancel := context.WithTimeout(context.Background(), Patience)
	defer cancel()
	peer, err := shardline.Open(ctx, options)
	if err != nil {
		c.t.Fatalf("opening a peer: %v", err)
	}
	c.t.Cleanup(func() { _ = peer.Close() })
	return peer
}

// Listen returns a listener for a peer that relays.
func Listen() net.Listener { return Must(net.Listen("tcp", "127.0.0.1:0")) }
