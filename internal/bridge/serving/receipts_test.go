package serving

import (
	"testing"

	"github.com/shardline/shardline/internal/proto/chain"
	"github.com/shardline/shardline/internal/proto/identity"
	"github.com/shardline/shardline/internal/proto/wire"
)

func TestOnlyAnAwaitedAttemptThatIsSavedGetsAReceipt(t *testing.T) {
	var r receipts
	key := identity.Generate()
	r.await(1, &wire.Send{Attempt: 1, Signature: []byte("saved"), Epoch: 3})
	r.await(1, &wire.Send{Attempt: 2, Signature: []byte("refused")})
	anothers, saved := &wire.Ack{Attempt: 1}, &wire.Ack{Attempt: 1, Id: []byte("id")}
	held, refused := &wire.Ack{Attempt: 1, Held: true}, &wire.Ack{Attempt: 2, Problem: &wire.Problem{}}
	r.sign(key, 2, anothers)
	for _, ack := range []*wire.Ack{held, refused, saved} {
		r.sign(key, 1, ack)
	}
	if !identity.Of(key).Verify(chain.ReceiptStatement([]byte("saved"), 3, saved), saved.Signature) {
		t.Errorf("the receipt is %v", saved)
	}
	if anothers.Signature != nil || held.Signature != nil || refused.Signature != nil || len(r.awaited) > 0 {
		t.Errorf("the other acks are %v, %v and %v, and %d are still awaited", anothers, held, refused, len(r.awaited))
	}
}

func TestALinkWithReceiptsUsesNoNumberTwice(t *testing.T) {
	for _, wants := range [][2]bool{{false, false}, {false, true}, {true, false}} {
		var n numbering
		first := n.check(&wire.Send{Attempt: 5, WantsReceipt: wants[0]})
		second := n.check(&wire.Send{Attempt: 5, WantsReceipt: wants[1]})
		if first != nil || (second != nil) != (wants[0] || wants[1]) {
			t.Errorf("with receipts wanted %v: %v, then %v", wants, first, second)
		}
	}
}
