package operate

import (
	"context"
	"errors"
	"time"

	"github.com/shardline/shardline/internal/link"
	"github.com/shardline/shardline/internal/peer"
	"github.com/shardline/shardline/internal/proto/access"
	"github.com/shardline/shardline/internal/proto/chain"
	"github.com/shardline/shardline/internal/proto/identity"
	"github.com/shardline/shardline/internal/proto/wire"
)

// Revoke voids a user's grants up to a time, with the folder's issuer key. See access.Revoke.
func (n *Network) Revoke(ctx context.Context, user string, channel *string, until time.Time, lifetime time.Duration) (*wire.Revoked, error) {
	issuer, err := n.issuer()
	if err = errors.Join(err, chain.CheckName("user name", user)); err != nil {
		return nil, err
	}
	token, err := access.Revoke(issuer, user, channel, until, lifetime)
	if err != nil {
		return nil, err
	}
	endpoint, err := link.NewEndpoint(identity.Generate(), nil)
	if err != nil {
		return nil, err
	}
	return peer.Revoke(ctx, endpoint, n.Map, token)
}
