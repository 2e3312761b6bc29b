// Package gateway runs a gateway: a server of phones and browsers from package serving, with no seat and no disk.
// It adds what a bridge has from the map and its seats: a group, the shards' holders, and a rule for when it has all bans.
package gateway

import (
	"cmp"
	"context"
	"crypto/ed25519"
	"crypto/tls"
	"errors"
	"fmt"
	"log/slog"
	"math"
	"math/rand/v2"
	"net"
	"net/http"
	"sync/atomic"
	"time"

	"github.com/prometheus/client_golang/prometheus"

	"github.com/shardline/shardline/internal/base/memory"
	"github.com/shardline/shardline/internal/bridge/fleet"
	"github.com/shardline/shardline/internal/bridge/serving"
	"github.com/shardline/shardline/internal/link"
	"github.com/shardline/shardline/internal/link/hub"
	"github.com/shardline/shardline/internal/proto/access"
	"github.com/shardline/shardline/internal/proto/chain"
	"github.com/shardline/shardline/internal/proto/identity"
	"github.com/shardline/shardline/internal/proto/netmap"
	"github.com/shardline/shardline/internal/proto/wire"
)

const (
	drainPoll = 50 * time.Millisecond
	// An ended ban is kept for banMargin, in case the clocks turn out to have been ahead.
	banMargin = 24 * time.Hour
)

// Config is what a gateway starts from.
type Config struct {
	// Key is the credential, which Map must list. The map may be old.
	Key ed25519.PrivateKey
	Map *netmap.Map
	// Name need not be unique, since the gateway adds its id.
	Name, Zone string
	// Listener takes TLS links, and is closed with the gateway. Others reach it at Address, or else at its own.
	Listener net.Listener
	Address  string
	// Web is the URL that leads to this gateway alone. Without one it is nobody's partner.
	Web string
	// WebProblem, if set, says why no browser can be served, or returns "".
	WebProblem func() string
	// Memory sizes the caches and bounds the links.
	Memory memory.Budget

	// Dial is the system's when nil.
	Dial   link.DialFunc
	Logger *slog.Logger
}

// Gateway is a running gateway.
type Gateway struct {
	config   Config
	card     *wire.Gateway
	server   *serving.Server
	group    *group
	holders  *holders
	registry *prometheus.Registry
	leaving  atomic.Bool
	// revoking has a place for each revocation that is being passed on.
	revoking chan struct{}

	failed context.Context
	fail   context.CancelCauseFunc
}

// Start begins to serve. It does not wait for the bridges.
func Start(config Config) (*Gateway, error) {
	config.Logger = cmp.Or(config.Logger, slog.New(slog.DiscardHandler))
	if config.WebProblem == nil {
		config.WebProblem = func() string { return "" }
	}
	card, err := newCard(config)
	if err != nil {
		return nil, err
	}
	g := &Gateway{config: config, card: card, revoking: make(chan struct{}, mostRevocations)}
	g.registry = newRegistry(g)
	g.failed, g.fail = context.WithCancelCause(context.Background())
	g.server, err = serving.New(serving.Config{
		Name: card.Name, Key: config.Key, Gateway: card, Signed: config.Map, Map: config.Map,
		Memory: config.Memory, Dial: config.Dial, Logger: config.Logger, Registry: g.registry, Fail: g.fail,
	})
	if err != nil {
		return nil, err
	}
	g.group, g.holders = newGroup(g), newHolders(g.server)
	g.server.Attach(serving.Local{Maps: g.holders, Fleet: localFleet{g.group, g.holders, g}})
	g.server.Bans.Recall(nil, false)
	g.server.Hub.Do(hub.Live, func(time.Duration) {
		g.server.Hub.Go(func() { g.server.Bans.Compare(g.reviewBans) })
		g.server.Hub.Go(g.forgetOldBans)
		g.server.Hub.Go(g.group.keepAnnouncing)
		g.server.Accept(config.Listener)
	})
	return g, nil
}

func newCard(config Config) (*wire.Gateway, error) {
	key, id := identity.Of(config.Key), 1+rand.N[uint32](math.MaxUint32)
	if config.Map.Credential(key) == nil {
		return nil, fmt.Errorf("map version %d lists no credential with the key %s: it has been revoked, or the map is older than it", config.Map.Version, key)
	}
	card := &wire.Gateway{
		Id: id, Name: fmt.Sprintf("%s#%08x", config.Name, id), Web: config.Web, Zone: config.Zone,
		Address: cmp.Or(config.Address, config.Listener.Addr().String()), Credential: key.Signer(),
	}
	// A card that is sent also has partners and an age.
	const addedBytes = 32
	if card.SizeVT()+addedBytes > fleet.MaxCardBytes {
		return nil, errors.New("the gateway's name, zone, address and URL are too long")
	}
	return card, chain.CheckName("gateway's name, with its id,", card.Name)
}

// reviewBans goes by the same rule as a bridge that has no seat, and has lost its disk.
func (g *Gateway) reviewBans() {
	m := g.server.Maps.Current()
	if hub.Get(g.server.Hub, hub.Live, func(time.Duration) bool { return g.server.Bans.Recovery.Review(m, access.SeatingsIn(m), nil) }) {
		g.server.Bans.NoteInStep()
	}
}

func (g *Gateway) forgetOldBans() {
	for ticks := time.Tick(time.Hour); ; {
		select {
		case <-ticks:
		case <-g.server.Hub.Context().Done():
			return
		}
		// The bridges keep them as long, and give back any that this gateway has dropped too soon.
		g.server.Hub.Do(hub.Behind, func(now time.Duration) {
			g.server.Roster.Bans.Forget(g.server.Feeds.NetworkMs(now) - banMargin.Milliseconds())
		})
	}
}

// localFleet is the gateway as its server sees it.
type localFleet struct {
	*group
	*holders
	gateway *Gateway
}

func (f localFleet) GreetOther(l *link.Link, hello *wire.Hello, m *netmap.Map) {
	if hello.Role == wire.Role_ROLE_GROUP && l.Remote == identity.Of(f.gateway.config.Key) {
		f.servePartner(l, hello.Gateway)
	} else {
		f.gateway.serveGuest(l, hello, m)
	}
}

// Name ends with the gateway's id.
func (g *Gateway) Name() string { return g.card.Name }

// WebHandler takes browsers' WebSocket links.
func (g *Gateway) WebHandler() http.Handler { return g.server.WebHandler() }

// WebListener puts browsers' connections through the same door as all others. Serve WebHandler on the result.
func (g *Gateway) WebListener(listener net.Listener) net.Listener {
	return g.server.WebListener(listener)
}

// SendersListener yields the wss:// connections that come to the gateway's own port. Serve WebHandler on it too.
func (g *Gateway) SendersListener(config *tls.Config) net.Listener {
	return g.server.SendersListener(g.config.Listener.Addr(), config)
}

// PeerWrites counts the gateway's writes to peers, by the kind of each one's first frame.
func (g *Gateway) PeerWrites() map[string]uint64 { return g.server.PeerWrites() }

// Handshakes counts the connections that the gateway has let in for one.
func (g *Gateway) Handshakes() uint64 { return g.server.Handshakes() }

// Shortages returns the time for which work has waited, by what the machine was short of.
func (g *Gateway) Shortages() map[string]time.Duration { return g.server.Shortages() }

// Done is closed when the gateway can no longer work, or has been closed.
func (g *Gateway) Done() <-chan struct{} { return g.failed.Done() }

// Err returns why the gateway can no longer work, or nil.
func (g *Gateway) Err() error {
	if err := context.Cause(g.failed); !errors.Is(err, context.Canceled) {
		return err
	}
	return nil
}

// Leave makes the gateway unready, and has the others find new partners. It goes on serving.
func (g *Gateway) Leave() {
	g.leaving.Store(true)
	g.server.Hub.Do(hub.Live, func(time.Duration) { g.group.announce() })
}

// Drain moves the peers to other gateways, so that Close then delays nothing.
func (g *Gateway) Drain(ctx context.Context) error {
	g.Leave()
	g.server.Hub.Do(hub.Live, func(time.Duration) { g.server.Roster.Drain() })
	for ctx.Err() == nil {
		left := hub.Get(g.server.Hub, hub.Live, func(time.Duration) int { return g.server.Roster.Links() })
		// The last goodbyes need this pause too.
		if time.Sleep(drainPoll); left == 0 {
			return nil
		}
	}
	return ctx.Err()
}

// Close stops the gateway at once.
func (g *Gateway) Close() error {
	g.fail(nil)
	g.server.Hub.Shutdown()
	return nil
}
