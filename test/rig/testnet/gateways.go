package testnet

import (
	"crypto/ed25519"
	"fmt"
	"io"
	"log/slog"
	"net"
	"net/http"
	"slices"

	"github.com/shardline/shardline/internal/gateway"
	"github.com/shardline/shardline/internal/link"
	"github.com/shardline/shardline/internal/proto/identity"
	"github.com/shardline/shardline/internal/proto/netmap"
	"github.com/shardline/shardline/internal/proto/wire"
)

// Gateway is a running one. On Cables its host is Host.
type Gateway struct {
	*gateway.Gateway
	Host, URL string
}

// Enrol lists a new credential, with the URL that leads to any of its gateways, and returns its key.
func (n *Network) Enrol(t T, web string) ed25519.PrivateKey {
	t.Helper()
	key := identity.Generate()
	n.Amend(t, func(m *netmap.Map) {
		m.Credentials = append(slices.Clone(m.Credentials), netmap.Credential{Name: fmt.Sprint("gateways-", m.Version), Key: identity.Of(key), Web: web})
	})
	return key
}

// Amend signs a change, and waits until every bridge holds it. The edit must not change the map's lists in place.
func (n *Network) Amend(t T, edit func(*netmap.Map)) {
	t.Helper()
	draft := *n.Map
	edit(&draft)
	var err error
	n.Map, err = netmap.Sign(draft, n.Key)
	check(t, err)
	endpoint, err := link.NewEndpoint(identity.Generate(), n.dial("operator"))
	check(t, err)
	for i, b := range n.Map.Bridges {
		l, err := endpoint.Dial(Context(t), b.Address, b.Key)
		check(t, err)
		l.Queue(&wire.Hello{Version: wire.Version, Network: n.Map.Network[:], Role: wire.Role_ROLE_GUEST})
		l.Send(wire.SignedMap(n.Map.Signed))
		Eventually(t, "the bridge holds the map", func() bool { return n.Bridges[i].Status("").MapVersion >= n.Map.Version })
		l.Close()
	}
}

// StartGateway starts one that serves ws://, and does not wait for it.
func (n *Network) StartGateway(t T, credential ed25519.PrivateKey, host, zone string) Gateway {
	t.Helper()
	web, url := n.listenForPhones(t, host)
	started, err := gateway.Start(gateway.Config{
		Key: credential, Map: n.Map, Name: host, Zone: zone, Listener: n.listen(t, host), Web: url, Dial: n.dial(host),
		Logger: slog.New(slog.NewTextHandler(t.Output(), nil)).With("node", host),
	})
	check(t, err)
	server := &http.Server{Handler: started.WebHandler()}
	go func() { _ = server.Serve(started.WebListener(web)) }()
	t.Cleanup(func() { _, _ = server.Close(), started.Close() })
	return Gateway{started, host, url}
}

func (n *Network) listenForPhones(t T, host string) (web net.Listener, url string) {
	if web = n.listen(t, host); n.Cables != nil {
		web = withDeadlines{web}
	}
	return web, "ws://" + web.Addr().String()
}

// PublishURLs has the running bridges serve ws://, and puts their URLs in the map.
func (n *Network) PublishURLs(t T) {
	t.Helper()
	bridges := slices.Clone(n.Map.Bridges)
	for i, running := range n.Bridges {
		web, url := n.listenForPhones(t, bridges[i].Name)
		server := &http.Server{Handler: running.WebHandler()}
		go func() { _ = server.Serve(running.WebListener(web)) }()
		t.Cleanup(func() { _ = server.Close() })
		bridges[i].Web = url
	}
	n.Amend(t, func(m *netmap.Map) { m.Bridges = bridges })
}

// StartGateways starts some in three zones, and waits until each is ready and has all the partners that it can.
func (n *Network) StartGateways(t T, credential ed25519.PrivateKey, count int) (gateways []Gateway) {
	t.Helper()
	for i := range count {
		gateways = append(gateways, n.StartGateway(t, credential, fmt.Sprint("gateway-", i), fmt.Sprint("zone-", i%netmap.Seats)))
	}
	for _, g := range gateways {
		Eventually(t, "the gateways are ready", func() bool { return g.Ready() && len(g.Status().Partners) == min(count, netmap.Seats)-1 })
	}
	return gateways
}

// withDeadlines puts a pipe behind each of a cable's ends, since an HTTP server needs a deadline to give a connection up.
type withDeadlines struct{ net.Listener }

type piped struct {
	net.Conn
	remote net.Addr
}

func (p piped) RemoteAddr() net.Addr { return p.remote }

func (l withDeadlines) Accept() (net.Conn, error) {
	cable, err := l.Listener.Accept()
	if err != nil {
		return nil, err
	}
	near, far := net.Pipe()
	for _, way := range [][2]net.Conn{{cable, far}, {far, cable}} {
		go func() {
			_, _ = io.Copy(way[0], way[1])
			_ = way[0].Close()
		}()
	}
	return piped{near, cable.RemoteAddr()}, nil
}
