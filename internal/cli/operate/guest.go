package operate

import (
	"errors"
	"time"

	"github.com/shardline/shardline/internal/link"
	"github.com/shardline/shardline/internal/proto/access"
	"github.com/shardline/shardline/internal/proto/identity"
	"github.com/shardline/shardline/internal/proto/wire"
)

// guest is how a command appears to the bridges.
type guest struct {
	endpoint *link.Endpoint
	network  identity.Key
	tokens   []string
}

// newGuest shows what the folder's keys can sign: a mandate or else the issuer's presence, and a grant with the given rights.
func (n *Network) newGuest(rights access.Grant, lifetime time.Duration) (g guest, err error) {
	own := identity.Generate()
	g.network, rights.Identity = n.Map.Network, identity.Of(own)
	key, noMandate := n.networkKey()
	if noMandate == nil {
		g.tokens = append(g.tokens, access.SignMandate(key, rights.Identity))
	} else if issuer, err := n.issuer(); err == nil {
		g.tokens = append(g.tokens, access.SignPresence(issuer, rights.Identity))
	}
	grant, noGrant := n.Grant(access.OperatorUser, rights, lifetime)
	if noGrant == nil {
		g.tokens = append(g.tokens, grant)
	}
	if len(g.tokens) == 0 {
		return g, errors.Join(noGrant, noMandate)
	}
	g.endpoint, err = link.NewEndpoint(own, nil)
	return g, err
}

func (g guest) hello() *wire.Hello {
	return &wire.Hello{Version: wire.Version, Network: g.network[:], Role: wire.Role_ROLE_GUEST, Grants: g.tokens}
}
