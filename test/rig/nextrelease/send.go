package main

import (
	"context"
	"crypto/rand"
	"fmt"
	"time"

	"github.com/shardline/shardline/internal/cli/operate"
	"github.com/shardline/shardline/internal/link"
	"github.com/shardline/shardline/internal/proto/access"
	"github.com/shardline/shardline/internal/proto/chain"
	"github.com/shardline/shardline/internal/proto/identity"
	"github.com/shardline/shardline/internal/proto/wire"
)

const attemptLife = 20 * time.Second

func send(ctx context.Context, dir, bridge, channel, key string) error {
	network, err := operate.Open(dir)
	if err != nil {
		return err
	}
	l, err := dial(ctx, network, bridge)
	if err != nil {
		return err
	}
	defer l.Close()
	l.Send(&wire.Send{Attempt: 1, Epoch: network.Map.EpochOf(channel), Content: &wire.Content{
		Kind: laterKind, Channel: channel, Key: key, Salt: []byte(rand.Text()[:chain.SaltBytes]), Payload: []byte("of a later kind"),
		ExpiresMs: time.Now().Add(attemptLife).UnixMilli(),
	}})
	for {
		frame, err := l.ReadWithin(attemptLife)
		switch ack := frame.GetAck(); {
		case err != nil:
			return err
		case ack.GetProblem() != nil:
			return ack.Problem
		case ack != nil && !ack.Held:
			_, err := fmt.Println(chain.IDFromBytes(ack.Id).Seq())
			return err
		}
	}
}

func dial(ctx context.Context, network *operate.Network, name string) (*link.Link, error) {
	key, bridge := identity.Generate(), network.Map.Named(name)
	grant, err := network.Grant("later", access.Grant{Identity: identity.Of(key), Post: access.Everything()}, time.Hour)
	if err != nil {
		return nil, err
	}
	endpoint, err := link.NewEndpoint(key, nil)
	if err != nil {
		return nil, err
	}
	l, err := endpoint.Dial(ctx, bridge.Address, bridge.Key)
	if err == nil {
		l.Send(&wire.Hello{Version: wire.Version, Network: network.Map.Network[:], Role: wire.Role_ROLE_STANDBY, MapVersion: network.Map.Version, Grants: []string{grant}})
	}
	return l, err
}
