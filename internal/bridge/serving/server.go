// Package serving is the half of a bridge that serves peers: it wires the roster, the feeds and history to links.
// It stores nothing, imports neither Pebble nor Raft, and reaches the seats beside it only through Local.
// Most decisions are the cores'. Its own are users' budgets, which map to follow, and with whom to compare bans.
package serving

import (
	"crypto/ed25519"
	"log/slog"
	"math"
	"math/rand/v2"
	"net"
	"runtime"
	"sync"
	"sync/atomic"

	"github.com/prometheus/client_golang/prometheus"

	"github.com/shardline/shardline/internal/base/files"
	"github.com/shardline/shardline/internal/base/memory"
	"github.com/shardline/shardline/internal/bridge/feed"
	"github.com/shardline/shardline/internal/bridge/history"
	"github.com/shardline/shardline/internal/bridge/roster"
	"github.com/shardline/shardline/internal/bridge/signals"
	"github.com/shardline/shardline/internal/bridge/statefeed"
	"github.com/shardline/shardline/internal/link"
	"github.com/shardline/shardline/internal/link/hub"
	"github.com/shardline/shardline/internal/proto/access"
	"github.com/shardline/shardline/internal/proto/identity"
	"github.com/shardline/shardline/internal/proto/netmap"
	"github.com/shardline/shardline/internal/proto/token"
	"github.com/shardline/shardline/internal/proto/wire"
)

// Config is what a server starts from.
type Config struct {
	Name string
	Key  ed25519.PrivateKey
	// Gateway is set if the server is one, to its card. Key is then its credential's.
	Gateway *wire.Gateway
	// Process tells this run from any other.
	Process string
	// Map is Signed with the seats' real holders.
	Signed, Map *netmap.Map
	// Memory sizes the caches and bounds the links.
	Memory memory.Budget
	// Dial is the system's when nil.
	Dial     link.DialFunc
	Logger   *slog.Logger
	Registry prometheus.Registerer
	// Fail hears why the server must not go on.
	Fail func(cause error)
}

// Server serves peers. The seats beside it share its exported parts.
type Server struct {
	Maps      Maps
	Bans      Bans
	Endpoint  *link.Endpoint
	Door      *link.Door
	Scheduler *link.Scheduler
	Backlogs  *link.Backlogs
	History   *history.Server
	// PeerLinks is how many links of peers the open files allow.
	PeerLinks int

	config    Config
	name      string
	local     Local
	notary    access.Notary
	checker   access.Checker
	mint      *token.Mint
	pageSeals pageSeals
	state     *statefeed.Server
	metrics   *metrics
	incidents *incidents
	strangers *link.Allowance
	callBacks chan struct{}
	// clock and trunkNames are values that the turns at the lock publish.
	clock      atomic.Pointer[feed.Clock]
	trunkNames atomic.Pointer[map[wire.LinkID]string]
	// confirmedAt is published with them. It is the feeds' ConfirmedAt.
	confirmedAt atomic.Int64
	// pressure has the bits of the feeds' last.
	pressure atomic.Uint64
	// takesSenders is set once there is a SendersListener.
	takesSenders atomic.Bool
	// checkers leaves a quarter of the processors free of signature checks.
	checkers chan struct{}
	budgets  userBudgets
	readRoom readRoom
	patient  patientSenders
	shedding shedding
	// meter is nil on a bridge.
	meter *meter
	early earlyGrants
	// vouchers has, as its keys, those of the links that came with a token.
	vouchers sync.Map

	// The hub's lock guards what follows it.
	Hub     *hub.Hub
	Roster  *roster.Roster
	Feeds   *feed.Reader
	Trunks  *feed.Trunks
	calls   calls
	courier *signals.Courier
	stays   map[uint32]*stay
	// askers are the inbound links of other bridges, and of gateways.
	askers   map[wire.LinkID]identity.Key
	receipts receipts
}

// New returns a server without seats. It stands still until the first turn at its hub's lock.
func New(config Config) (*Server, error) {
	endpoint, err := link.NewEndpoint(config.Key, config.Dial)
	if err != nil {
		return nil, err
	}
	endpoint.IsBridge = true
	shares := shareFiles(files.Limit(), len(config.Map.Bridges))
	shares.peerLinks = min(shares.peerLinks, config.Memory.Links(), linksPerCore*runtime.GOMAXPROCS(0))
	srv := &Server{
		Endpoint: endpoint, Backlogs: link.NewBacklogs(config.Memory.Backlogs()),
		config: config, name: config.Name, local: Local{}.filled(),
		notary: access.Notary{Network: config.Map.Network, Key: config.Key}, checker: access.NewChecker(),
		metrics: newMetrics(config.Registry), incidents: newIncidents(config.Logger), strangers: link.NewAllowance(strangerBytes),
		callBacks: make(chan struct{}, shares.callBacks), checkers: make(chan struct{}, max(runtime.GOMAXPROCS(0)*3/4, 1)),
		budgets: newUserBudgets(), calls: calls{open: map[uint64]call{}}, stays: map[uint32]*stay{}, askers: map[wire.LinkID]identity.Key{},
	}
	srv.Maps.server, srv.Bans.server, srv.readRoom.most = srv, srv, config.Memory.Reads()
	srv.mint, srv.pageSeals = token.NewMint(config.Map.Network, config.Key), newPageSeals(srv.notary)
	srv.Maps.heard.Store(config.Signed)
	srv.Maps.signed.Store(config.Signed)
	srv.Maps.current.Store(config.Map)
	srv.Hub, srv.History = hub.New(driver{srv}), history.NewServer(srv.Homes())
	srv.clock.Store(new(feed.Clock))
	srv.Hub.AfterEachTurn(srv.publishClock)
	srv.Hub.PutTimerFirst()
	srv.History.LimitCache(config.Memory.Pages())
	srv.state = statefeed.NewServer(srv.Hub.Context(), &stateHomes{server: srv}, config.Memory)
	srv.limitLinks(shares)
	srv.openCores()
	return srv, nil
}

func (srv *Server) openCores() {
	config, effects := srv.config, effects{srv.Hub, srv}
	srv.Feeds, srv.Trunks, srv.courier = feed.NewReader(srv.name, config.Map, effects), feed.NewTrunks(srv.name, effects), signals.NewCourier(effects)
	srv.Roster = roster.New(roster.Config{
		Name: srv.name, Gateway: config.Gateway, Effects: rosterEffects{effects}, Feeds: srv.Feeds, Notary: srv.notary, WindowBytes: config.Memory.Windows(),
		Rand: rand.New(sharedSource{}), Crew: srv.Hub,
	}, config.Map)
	srv.Roster.SetRoom(srv.Scheduler)
	srv.Roster.LimitMemory(config.Memory.Channels(), srv.Feeds)
	srv.Roster.ServeSignals(srv.courier)
	srv.Roster.OnIncident = srv.incidents.note
	if srv.isGateway() {
		srv.Feeds.SetZone(config.Gateway.Zone)
		srv.meter = newMeter(srv)
	}
}

// Attach gives the server seats, or a fleet. It comes before the first turn at the hub's lock.
func (srv *Server) Attach(local Local) { srv.local = local.filled() }

// Accept serves a listener until the hub shuts down. It needs the lock.
func (srv *Server) Accept(listener net.Listener) {
	srv.Hub.AcceptAt(listener, srv.Endpoint, srv.Door, srv.greet)
}

// Homes is the history server's way to every channel's home.
func (srv *Server) Homes() history.Home { return homes{srv, srv.pageSeals} }

// Pressure is how hard the network's load pressed the channels at the last tick.
func (srv *Server) Pressure() float64 { return math.Float64frombits(srv.pressure.Load()) }
