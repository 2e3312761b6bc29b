//go:build linux

package main

import (
	"context"
	"crypto/ed25519"
	"fmt"
	"io"
	"net"
	"net/http"
	"net/http/httptest"
	"path/filepath"
	"slices"
	"time"

	"github.com/shardline/shardline"
	"github.com/shardline/shardline/internal/bridge"
	"github.com/shardline/shardline/internal/proto/access"
	"github.com/shardline/shardline/internal/proto/identity"
	"github.com/shardline/shardline/internal/proto/netmap"
)

// network is one shard's bridges, each with the tap before its WebSockets, a backend that gives grants, and a native peer that posts.
type network struct {
	ctx       context.Context
	key       identity.Key
	issuer    ed25519.PrivateKey
	tap       *tap
	webURLs   []string
	grantsURL string
	poster    *shardline.Peer
	posts     int
	opened    []io.Closer
}

func (n *network) start(dir string) error {
	networkKey := identity.Generate()
	n.key, n.issuer, n.tap = identity.Of(networkKey), identity.Generate(), newTap()
	draft := netmap.Map{Name: "parity", Version: 1, Issuers: []identity.Key{identity.Of(n.issuer)}, Limits: netmap.DefaultLimits()}
	var configs [netmap.Seats]bridge.Config
	var running [netmap.Seats]*bridge.Bridge
	for i := range configs {
		links, err := net.Listen("tcp4", "127.0.0.1:0")
		if err != nil {
			return err
		}
		web, err := n.tap.listenBefore(n.serve(func(w http.ResponseWriter, r *http.Request) { running[i].WebHandler().ServeHTTP(w, r) }))
		if err != nil {
			return err
		}
		name, key := fmt.Sprint("bridge-", i), identity.Generate()
		n.opened, n.webURLs = append(n.opened, web), append(n.webURLs, "wss://"+web.Addr().String())
		draft.Bridges = append(draft.Bridges, netmap.Bridge{Name: name, Key: identity.Of(key), Address: links.Addr().String(), Web: n.webURLs[i]})
		configs[i] = bridge.Config{Key: key, Dir: filepath.Join(dir, name), Listener: links}
	}
	draft.Shards, _ = netmap.Layout(draft.Bridges, 1) // There are enough bridges.
	signed, err := netmap.Sign(draft, networkKey)
	if err != nil {
		return err
	}
	for i, config := range configs {
		config.Map = signed
		if running[i], err = bridge.Start(config); err != nil {
			return err
		}
		n.opened = append(n.opened, running[i])
	}
	for n.ctx.Err() == nil && slices.ContainsFunc(running[:], func(b *bridge.Bridge) bool { return !b.Status("").Ready }) {
		time.Sleep(100 * time.Millisecond)
	}
	n.grantsURL = n.serve(func(w http.ResponseWriter, r *http.Request) {
		token, _ := n.grant(r.Context(), r.URL.Path[1:])
		_, _ = io.WriteString(w, token)
	})
	n.poster, err = shardline.Open(n.ctx, shardline.Options{Network: n.key.String(), Bridges: []string{draft.Bridges[0].Address}, Grant: n.grant})
	if err == nil {
		n.opened = append(n.opened, n.poster)
	}
	return err
}

func (n *network) serve(handler http.HandlerFunc) (url string) {
	server := httptest.NewServer(handler)
	n.opened = append(n.opened, server.Config)
	return server.URL
}

func (n *network) grant(_ context.Context, device string) (string, error) {
	key, err := identity.Parse(device)
	if err != nil {
		return "", err
	}
	grant := access.Grant{Identity: key, Read: access.Everything(), Post: access.Everything()}
	return access.Issue(n.issuer, device, grant, time.Now(), time.Hour)
}

// post saves messages in the channels in turn, with a pause after each.
func (n *network) post(count int, pause time.Duration) error {
	for range count {
		if _, err := n.poster.Send(n.ctx, channels[n.posts%len(channels)], make([]byte, payloadBytes)); err != nil {
			return err
		}
		n.posts++
		time.Sleep(pause)
	}
	return nil
}

func (n *network) close() {
	for _, opened := range slices.Backward(n.opened) {
		_ = opened.Close()
	}
}
