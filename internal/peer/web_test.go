package peer

import (
	"crypto/ed25519"
	"testing"

	"github.com/shardline/shardline/internal/peer/peercore"
	"github.com/shardline/shardline/internal/proto/access"
	"github.com/shardline/shardline/internal/proto/chain"
	"github.com/shardline/shardline/internal/proto/identity"
	"github.com/shardline/shardline/internal/proto/netmap"
	"github.com/shardline/shardline/internal/proto/wire"
)

func TestAWebSocketsPushesAndReceiptsCountOnlyIfItsBridgeHasSignedThem(t *testing.T) {
	bridge, proxy := identity.Generate(), identity.Generate()
	m := &netmap.Map{Bridges: []netmap.Bridge{{Key: identity.Of(bridge)}}}
	p := &Peer{config: Config{Key: identity.Generate(), Web: &Web{}}, core: &peercore.Core{Map: m}, checker: access.NewChecker()}
	w := newWebLinks(p)
	w.receipts[1] = &receipts{bridge: identity.Of(bridge), awaited: map[uint64]awaitedReceipt{}}
	for attempt, signer := range []ed25519.PrivateKey{bridge, proxy} {
		genuine := attempt == 0
		seal := &wire.Seal{Signer: identity.Of(bridge).Signer(), Signature: ed25519.Sign(signer, chain.SealStatement(m.Network, "club", 0, chain.Run{}))}
		if counts, err := w.admit(1, wire.Wrap(chain.Run{}.Frame("club", seal))); counts != genuine || (err == nil) != genuine {
			t.Errorf("a push, genuine %v: %v, %v", genuine, counts, err)
		}
		send, ack := &wire.Send{Attempt: uint64(attempt), Content: &wire.Content{Channel: "club"}}, &wire.Ack{Attempt: uint64(attempt), Id: []byte("id")}
		w.sign(1, send)
		ack.Signature = ed25519.Sign(signer, chain.ReceiptStatement(send.Signature, 0, ack))
		if counts, err := w.admit(1, wire.Wrap(ack)); counts != genuine || (err == nil) != genuine || !send.WantsReceipt {
			t.Errorf("a receipt, genuine %v: %v, %v", genuine, counts, err)
		}
		if counts, _ := w.admit(1, wire.Wrap(ack)); counts {
			t.Error("an attempt's second answer counts")
		}
	}
}
