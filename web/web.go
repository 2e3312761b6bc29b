// Package web serves the Commonhall chat page for a local network. The page is built from
// sdk/js and web/src into web/dist, which is committed so that running it needs no Node.
package web

import (
	"cmp"
	"context"
	"embed"
	"encoding/json"
	"io"
	"io/fs"
	"net/http"
	"net/netip"
	"net/url"
	"slices"
	"strings"
	"sync"
	"time"

	"github.com/shardline/shardline/internal/proto/chain"
	"github.com/shardline/shardline/internal/proto/identity"
)

const (
	maxRequestBytes = 4 << 10
	maxStatusBytes  = 1 << 20
	statusTimeout   = 700 * time.Millisecond
)

//go:embed dist
var built embed.FS

// Config says which network the page joins.
type Config struct {
	// Network is the network's public key, in text form.
	Network string
	// Bridges are the bridges' ws:// URLs. The page prefers Gateways, if there are any.
	Bridges, Gateways []string
	// Grant issues a grant to whoever asks from this machine, under any name.
	Grant func(user string, holder identity.Key) (string, error)
	// Admins are the bridges' and the gateways' admin URLs, for the picture of the network.
	Admins []string
}

// Handler serves the page and its three endpoints. It has no login, so it answers only requests
// addressed to loopback, and no other site's page can get a grant from it.
func Handler(config Config) http.Handler {
	page, _ := fs.Sub(built, "dist") // Fails only for a malformed name.
	first := config.Bridges
	if len(config.Gateways) > 0 {
		first = config.Gateways
	}
	mux := http.NewServeMux()
	mux.Handle("GET /", http.FileServerFS(page))
	mux.HandleFunc("GET /config", func(w http.ResponseWriter, _ *http.Request) {
		reply(w, map[string]any{"network": config.Network, "bridges": first})
	})
	mux.HandleFunc("POST /grant", config.serveGrant)
	mux.HandleFunc("GET /bridges", config.serveBridges)
	guarded := http.NewCrossOriginProtection().Handler(mux)

	policy := "default-src 'none'; script-src 'self' 'wasm-unsafe-eval'; style-src 'self'; img-src 'self'; " +
		"base-uri 'none'; form-action 'none'; frame-ancestors 'none'; connect-src 'self' " + strings.Join(slices.Concat(config.Bridges, config.Gateways), " ")
	return http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		// A foreign name that resolves to 127.0.0.1 would pass for the same origin.
		if !namesLoopback(r.Host) {
			http.Error(w, "open this page as localhost or by its loopback address", http.StatusForbidden)
			return
		}
		w.Header().Set("Content-Security-Policy", policy)
		w.Header().Set("X-Content-Type-Options", "nosniff")
		w.Header().Set("Cache-Control", "no-store")
		guarded.ServeHTTP(w, r)
	})
}

func namesLoopback(hostPort string) bool {
	host := (&url.URL{Host: hostPort}).Hostname()
	address, err := netip.ParseAddr(host)
	return host == "localhost" || err == nil && address.IsLoopback()
}

func reply(w http.ResponseWriter, body any) {
	w.Header().Set("Content-Type", "application/json")
	_ = json.NewEncoder(w).Encode(body) // Fails only if the browser has gone.
}

func (c Config) serveGrant(w http.ResponseWriter, r *http.Request) {
	var request struct {
		User     string `json:"user"`
		Identity string `json:"identity"`
	}
	err := json.NewDecoder(http.MaxBytesReader(w, r.Body, maxRequestBytes)).Decode(&request)
	holder, keyErr := identity.Parse(request.Identity)
	if err := cmp.Or(err, keyErr, chain.CheckName("user name", request.User)); err != nil {
		http.Error(w, err.Error(), http.StatusBadRequest)
		return
	}
	grant, err := c.Grant(request.User, holder)
	if err != nil {
		http.Error(w, err.Error(), http.StatusInternalServerError)
		return
	}
	reply(w, map[string]string{"grant": grant})
}

// serveBridges answers with each bridge's status, or null for one that gives none in time.
func (c Config) serveBridges(w http.ResponseWriter, r *http.Request) {
	ctx, cancel := context.WithTimeout(r.Context(), statusTimeout)
	defer cancel()
	statuses := make([]json.RawMessage, len(c.Admins))
	var asking sync.WaitGroup
	for i, admin := range c.Admins {
		asking.Go(func() { statuses[i] = fetchStatus(ctx, admin) })
	}
	asking.Wait()
	reply(w, statuses)
}

func fetchStatus(ctx context.Context, admin string) json.RawMessage {
	request, err := http.NewRequestWithContext(ctx, http.MethodGet, admin+"/status", nil)
	if err != nil {
		return nil
	}
	response, err := http.DefaultClient.Do(request)
	if err != nil {
		return nil
	}
	defer response.Body.Close()
	status, err := io.ReadAll(io.LimitReader(response.Body, maxStatusBytes))
	if err != nil || response.StatusCode != http.StatusOK || !json.Valid(status) {
		return nil
	}
	return status
}
