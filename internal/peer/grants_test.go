package peer

import (
	"context"
	"crypto/ed25519"
	"log/slog"
	"net"
	"slices"
	"testing"
	"time"

	"github.com/shardline/shardline/internal/proto/access"
	"github.com/shardline/shardline/internal/proto/identity"
)

// startOffline returns a peer that hears from no bridge and no backend.
func startOffline(t *testing.T) *Peer {
	t.Helper()
	p, err := Start(Config{
		Key: ed25519.NewKeyFromSeed(make([]byte, ed25519.SeedSize)), Seeds: []string{"silent:7400"}, Logger: slog.New(slog.DiscardHandler),
		Grant: func(ctx context.Context, _ string) (string, error) { <-ctx.Done(); return "", ctx.Err() },
		Dial:  func(ctx context.Context, _ string) (net.Conn, error) { <-ctx.Done(); return nil, ctx.Err() },
	})
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(p.Close)
	return p
}

func TestTheDevicesOwnClockCostsNoAddedGrant(t *testing.T) {
	t.Parallel()
	p, networkTime := startOffline(t), time.Now().Add(-2*time.Hour)
	var tokens []string
	for range 2 {
		token, err := access.Issue(identity.Generate(), "ada", access.Grant{Identity: identity.Of(p.config.Key)}, networkTime, time.Hour)
		if err == nil {
			err = p.AddGrant(token)
		}
		if err != nil {
			t.Fatal(err)
		}
		tokens = append(tokens, token)
	}
	p.hub.Lock()
	defer p.hub.Unlock()
	if held := p.grants.tokens(); !slices.Equal(held, tokens) {
		t.Errorf("the peer holds %d of its %d grants", len(held), len(tokens))
	}
}
