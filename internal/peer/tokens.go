package peer

import (
	"context"

	"google.golang.org/protobuf/proto"

	"github.com/shardline/shardline/internal/link"
	"github.com/shardline/shardline/internal/proto/identity"
	"github.com/shardline/shardline/internal/proto/token"
	"github.com/shardline/shardline/internal/proto/wire"
)

// tokens shows the peer's token to the bridges that it dials. Grants, pass and signature go beside it, so one that is
// refused costs no round trip. The hub's lock guards it.
type tokens struct {
	peer *Peer
	// opened is the token whose secrets the wallet has.
	opened *wire.Token
	wallet token.Wallet
	// bridge is the key of the last dial, whose Hello comes next.
	bridge identity.Key
}

func (t *tokens) take(made *wire.Token) {
	t.peer.core.Uplink.Membership.Token = proto.CloneOf(made)
	t.peer.remember(true)
}

// dialling returns what adds the token to the dial's context, for a WebSocket's proof.
func (t *tokens) dialling(bridge identity.Key) func(context.Context) context.Context {
	if held := t.peer.core.Uplink.Membership.Token; held != t.opened && t.peer.core.Map != nil {
		t.opened, t.wallet = held, token.Wallet{}
		if maker, listed := t.peer.core.Map.ServerKey(held.GetClaims().GetMaker()); listed {
			t.wallet = token.Open(held, t.peer.config.Key, maker)
		}
	}
	t.bridge = bridge
	wallet := t.wallet
	if bridge == (identity.Key{}) {
		// A guest may show none.
		wallet = token.Wallet{}
	}
	return func(ctx context.Context) context.Context {
		return link.WithToken(ctx, wallet.Show)
	}
}

func (t *tokens) addTo(hello *wire.Hello) {
	if hello.Role != wire.Role_ROLE_PRIMARY && hello.Role != wire.Role_ROLE_STANDBY {
		return
	}
	if hello.TakesToken = true; t.peer.web == nil {
		hello.Token = t.wallet.Show(t.bridge, nil)
	}
}
