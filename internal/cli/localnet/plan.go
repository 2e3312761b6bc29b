package localnet

import (
	"cmp"
	"crypto/rand"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"net/netip"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"time"

	"github.com/shardline/shardline/internal/base/keyfile"
	"github.com/shardline/shardline/internal/base/ports"
	"github.com/shardline/shardline/internal/cli/operate"
	"github.com/shardline/shardline/internal/peer"
	"github.com/shardline/shardline/internal/proto/access"
	"github.com/shardline/shardline/internal/proto/chain"
	"github.com/shardline/shardline/internal/proto/identity"
	"github.com/shardline/shardline/internal/proto/netmap"
)

// The size of a new network, where Options leave it open.
const (
	DefaultShards  = 4
	DefaultBridges = 4
	DefaultPeers   = 8
)

const (
	maxNodes    = 5000
	maxGateways = 1000
	// credentialName is that of the gateways.
	credentialName = "up"
	planFile       = "local.json"
	// grantLifetime outlasts any run. Every start issues the grants anew.
	grantLifetime = 10 * 365 * 24 * time.Hour
)

// Options describe a local network. A nil size is the folder's own, or else the default.
type Options struct {
	// Held starts the bridges with --hold, and waits until every shard has been forced.
	Held                             bool
	Dir                              string
	Shards, Bridges, Gateways, Peers *int
}

// plan is what a folder remembers between runs, beside its keys and its map.
type plan struct {
	Shards   int `json:"shards"`
	Bridges  int `json:"bridges"`
	Peers    int `json:"peers"`
	Gateways int `json:"gateways,omitempty"`
	// Addresses are by purpose, such as "peer-0 api", and Tokens by peer.
	Addresses map[string]string `json:"addresses"`
	Tokens    map[string]string `json:"tokens"`

	dir      string
	network  *operate.Network
	programs map[string]string
	reserved []io.Closer
	// err is the first failure to reserve a port or to write a node's file.
	err error
}

func loadPlan(options Options) (*plan, error) {
	p := &plan{
		dir: options.Dir, Shards: DefaultShards, Bridges: DefaultBridges, Peers: DefaultPeers,
		Addresses: map[string]string{}, Tokens: map[string]string{},
	}
	err := readJSON(p.path(planFile), p)
	shards, bridges := *cmp.Or(options.Shards, &p.Shards), *cmp.Or(options.Bridges, &p.Bridges)
	switch _, mapErr := os.Stat(p.path(operate.MapFile)); {
	case err != nil && !errors.Is(err, fs.ErrNotExist):
		return nil, err
	case err != nil && mapErr == nil:
		return nil, fmt.Errorf("%s holds a network that `up` did not make: use another --dir", p.dir)
	case err == nil && (shards != p.Shards || bridges != p.Bridges):
		return nil, fmt.Errorf("%s holds a network of %d shards and %d bridges: leave those flags out, or use another --dir",
			p.dir, p.Shards, p.Bridges)
	}
	p.Shards, p.Bridges, p.Peers = shards, bridges, *cmp.Or(options.Peers, &p.Peers)
	switch p.Gateways = *cmp.Or(options.Gateways, &p.Gateways); {
	case p.Gateways < 0 || p.Gateways > maxGateways:
		return nil, fmt.Errorf("--gateways must be 0 to %d", maxGateways)
	case p.Shards < 1 || p.Shards > chain.MaxShards:
		return nil, fmt.Errorf("--shards must be 1 to %d", chain.MaxShards)
	case p.Bridges < netmap.Seats || p.Bridges > maxNodes:
		return nil, fmt.Errorf("--bridges must be %d to %d: every shard has %[1]d", netmap.Seats, maxNodes)
	case p.Peers < 0 || p.Peers > maxNodes:
		return nil, fmt.Errorf("--peers must be 0 to %d", maxNodes)
	}
	return p, nil
}

func (p *plan) path(parts ...string) string {
	return filepath.Join(append([]string{p.dir}, parts...)...)
}

// config names a file that a node needs and cannot recover, so it lies outside the node's folder.
func (p *plan) config(name, extension string) string { return p.path("config", name+extension) }

func (p *plan) note(err error) { p.err = cmp.Or(p.err, err) }

func (p *plan) reserve(name, purpose string) string {
	address, release, err := ports.Reserve(p.Addresses[name+" "+purpose])
	if p.note(err); err == nil {
		p.Addresses[name+" "+purpose], p.reserved = address, append(p.reserved, release)
	}
	return address
}

func (p *plan) release() {
	for _, port := range p.reserved {
		_ = port.Close()
	}
}

func (p *plan) key(name string) identity.Key {
	key, err := keyfile.ReadOrCreate(p.config(name, ".pem"))
	if p.note(err); err != nil {
		return identity.Key{}
	}
	return identity.Of(key)
}

// layOut writes every file that the nodes need, and returns them ready to start.
func (p *plan) layOut() (nodes []Node, page string, err error) {
	for _, folder := range []string{"config", "logs", "bin"} {
		p.note(os.MkdirAll(p.path(folder), 0o700))
	}
	self, err := os.Executable()
	p.note(err)
	p.programs, err = copyPrograms(self, p.path("bin"))
	p.note(err)
	page = p.reserve("page", "http")
	bridges := make([]netmap.Bridge, p.Bridges)
	for i := range bridges {
		name := fmt.Sprintf("bridge-%d", i)
		bridges[i] = netmap.Bridge{Name: name, Key: p.key(name), Address: p.reserve(name, "link"), Web: "ws://" + p.reserve(name, "web")}
	}
	if p.note(writeJSON(p.path(planFile), p)); p.err != nil {
		return nil, "", p.err
	}
	if err := p.openNetwork(bridges); err != nil {
		return nil, "", err
	}
	if err := p.enrolGateways(); err != nil {
		return nil, "", err
	}
	for _, bridge := range bridges {
		nodes = append(nodes, p.bridge(bridge))
	}
	for i := range p.Gateways {
		nodes = append(nodes, p.gateway(i))
	}
	for i := range p.Peers {
		nodes = append(nodes, p.peer(fmt.Sprintf("peer-%d", i), uint32(i%p.Shards)))
	}
	return nodes, page, cmp.Or(p.err, writeJSON(p.path(planFile), p))
}

func (p *plan) openNetwork(bridges []netmap.Bridge) (err error) {
	if p.network, err = operate.Open(p.dir); errors.Is(err, fs.ErrNotExist) {
		return p.createNetwork(bridges)
	} else if err != nil {
		return err
	}
	for _, bridge := range bridges {
		if held, err := operate.ReadMap(p.config(bridge.Name, ".map")); err == nil {
			p.note(p.network.Learn(held))
		}
	}
	known := p.network.Map.Bridges
	if !slices.EqualFunc(known, bridges, func(a, b netmap.Bridge) bool { return a.Key == b.Key }) {
		return fmt.Errorf("the map in %s no longer has the bridges that `up` made: start them with `shardline bridge`", p.dir)
	}
	if slices.Equal(known, bridges) {
		return nil
	}
	// Another program has taken a port since the last run. It may be a copy of this network, whose bridges
	// would answer the peers with the right keys.
	folders, err := os.ReadDir(p.dir)
	if err != nil {
		return err
	}
	for _, folder := range folders {
		if folder.IsDir() && strings.HasPrefix(folder.Name(), RolePeer+"-") {
			p.note(peer.ForgetMap(p.path(folder.Name())))
		}
	}
	if p.err != nil {
		return p.err
	}
	return p.network.Sign(operate.Add(bridges))
}

func (p *plan) createNetwork(bridges []netmap.Bridge) error {
	shards, err := netmap.Layout(bridges, p.Shards)
	if err != nil {
		return err
	}
	draft := netmap.Map{
		Name: "local", Bridges: bridges, Shards: shards, Limits: netmap.DefaultLimits(),
		DialRanges: []netip.Prefix{netip.MustParsePrefix("127.0.0.0/8")},
	}
	draft.Limits.ShardPeers = min(draft.Limits.ShardPeers, draft.RoomyShardPeers())
	p.network, err = operate.Create(p.dir, draft)
	return err
}

func (p *plan) node(name, role, address string, flags ...string) Node {
	return Node{
		Name: name, Role: role, Dir: p.path(name), Address: address, Log: p.path("logs", name+".log"),
		Argv: append([]string{
			p.programs[role], role, "--dir=" + p.path(name), "--key=" + p.config(name, ".pem"), "--listen=" + address,
		}, flags...),
	}
}

func (p *plan) bridge(bridge netmap.Bridge) Node {
	admin, mapFile := p.reserve(bridge.Name, "admin"), p.config(bridge.Name, ".map")
	p.note(operate.WriteMap(mapFile, p.network.Map))
	node := p.node(bridge.Name, RoleBridge, bridge.Address, "--map="+mapFile, "--admin="+admin, "--web="+p.Addresses[bridge.Name+" web"])
	node.Shards = append([]uint32{}, p.network.Map.ShardsOf(bridge.Name)...)
	node.Admin, node.Web = "http://"+admin, bridge.Web
	return node
}

// enrolGateways also makes up for a credential that has been revoked.
func (p *plan) enrolGateways() error {
	if p.Gateways == 0 || slices.ContainsFunc(p.network.Map.Credentials, func(c netmap.Credential) bool { return c.Name == credentialName }) {
		return nil
	}
	return p.network.Sign(p.network.Enrol(credentialName))
}

// gateway has a folder, as every node does, but keeps nothing there.
func (p *plan) gateway(number int) Node {
	name := fmt.Sprintf("gateway-%d", number)
	address, admin, web, mapFile := p.reserve(name, "link"), p.reserve(name, "admin"), p.reserve(name, "web"), p.config(name, ".map")
	p.note(errors.Join(operate.WriteMap(mapFile, p.network.Map), os.MkdirAll(p.path(name), 0o700)))
	return Node{
		Name: name, Role: RoleGateway, Shards: []uint32{}, Dir: p.path(name), Address: address, Log: p.path("logs", name+".log"),
		Admin: "http://" + admin, Web: "ws://" + web,
		Argv: []string{
			p.programs[RoleGateway], RoleGateway, "--credential=" + p.network.CredentialFile(credentialName), "--map=" + mapFile,
			"--name=" + name, fmt.Sprint("--zone=zone-", number%netmap.Seats), "--listen=" + address, "--admin=" + admin,
			"--web=" + web, "--web-url=ws://" + web, "--drain-delay=0s",
		},
	}
}

func (p *plan) peer(name string, shard uint32) Node {
	grant, err := p.grant(name, p.key(name))
	p.note(err)
	p.Tokens[name] = cmp.Or(p.Tokens[name], rand.Text())
	api, grantFile, tokenFile := p.reserve(name, "api"), p.config(name, ".grant"), p.config(name, ".token")
	p.note(os.WriteFile(grantFile, []byte(grant+"\n"), 0o600))
	p.note(os.WriteFile(tokenFile, []byte(p.Tokens[name]+"\n"), 0o600))
	node := p.node(name, RolePeer, p.reserve(name, "link"), "--network="+p.network.Map.Network.String(),
		"--grant="+grantFile, fmt.Sprint("--shard=", shard), "--api="+api, "--token-file="+tokenFile)
	for _, bridge := range p.network.Map.Seated(shard) {
		node.Argv = append(node.Argv, "--bridge="+bridge.Address)
	}
	node.Shards, node.API, node.Token = []uint32{shard}, "http://"+api, p.Tokens[name]
	return node
}

func (p *plan) grant(user string, holder identity.Key) (string, error) {
	grant := access.Grant{Identity: holder, Read: access.Everything(), Post: access.Everything()}
	if user == "peer-0" {
		grant.Moderate, grant.Tail, grant.ActFor, grant.Presence = access.Everything(), true, true, true
	}
	return p.network.Grant(user, grant, grantLifetime)
}
