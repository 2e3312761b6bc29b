package peer

import (
	"context"
	"log/slog"
	"net"
	"testing"
	"testing/synctest"
	"time"

	"github.com/shardline/shardline/internal/proto/access"
	"github.com/shardline/shardline/internal/proto/identity"
	"github.com/shardline/shardline/internal/proto/netmap"
	"github.com/shardline/shardline/internal/proto/wire"
)

// startUnanswered returns a peer that has a map, and whose backend and bridges never answer.
func startUnanswered() *Peer {
	p := orPanic(Start(Config{
		Key: identity.Generate(), Seeds: []string{"seed"}, Logger: slog.New(slog.DiscardHandler),
		Grant: func(ctx context.Context, _ string) (string, error) {
			<-ctx.Done()
			return "", ctx.Err()
		},
		Dial: func(ctx context.Context, _ string) (net.Conn, error) {
			<-ctx.Done()
			return nil, ctx.Err()
		},
	}))
	m := &netmap.Map{Version: 1, Shards: []netmap.Shard{{Seats: [netmap.Seats]string{"one", "two", "three"}}}}
	for i, name := range m.Shards[0].Seats {
		m.Bridges = append(m.Bridges, netmap.Bridge{Name: name, Address: name, Key: identity.Key{byte(i + 1)}})
	}
	now := p.hub.Lock()
	defer p.hub.Unlock()
	p.core.SetMap(now, m)
	return p
}

func TestOnlyASenderGetsItsGrantAndDialsAheadOfTheTimer(t *testing.T) {
	for _, sending := range []bool{true, false} {
		synctest.Test(t, func(t *testing.T) {
			p := startUnanswered()
			defer p.Close()
			if sending {
				if err := p.Send(&wire.Content{Channel: "club", Key: "key"}, func() bool { return true }, func(*wire.Ack) {}); err != nil {
					t.Fatal(err)
				}
			}
			// The lock keeps the timer out.
			now := p.hub.Lock()
			defer p.hub.Unlock()
			if sending && p.abandonCall == nil {
				t.Error("the sender has not asked its backend")
			}
			rights := access.Grant{Identity: identity.Of(p.config.Key), Post: access.Everything()}
			p.takeRenewal(now, orPanic(readGrant(orPanic(access.Issue(p.config.Key, "ann", rights, time.Now(), time.Hour)))))
			if primary, _ := p.core.Uplink.Links(); (primary != 0) != sending {
				t.Errorf("sending is %v, and the grant led to link %d", sending, primary)
			}
		})
	}
}
