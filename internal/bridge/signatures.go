package bridge

import (
	"github.com/oasisprotocol/curve25519-voi/primitives/ed25519"

	"github.com/shardline/shardline/internal/home/admit"
	"github.com/shardline/shardline/internal/proto/chain"
	"github.com/shardline/shardline/internal/proto/identity"
)

// signedBy reports which sends a key has signed. Checked together, they cost a third as much each
// as with the standard library, which has no such call.
func signedBy(sender, network identity.Key, sends []admit.Arrival) []bool {
	switch len(sends) {
	case 0:
		return nil
	case 1:
		return []bool{sender.Verify(chain.SendStatement(network, sends[0].Content), sends[0].Signature)}
	}
	key, err := ed25519.NewExpandedPublicKey(sender[:])
	if err != nil {
		return make([]bool, len(sends))
	}
	batch := ed25519.NewBatchVerifierWithCapacity(len(sends))
	for _, send := range sends {
		batch.AddExpanded(key, chain.SendStatement(network, send.Content), send.Signature)
	}
	_, signed := batch.Verify(nil)
	return signed
}
