package serving

import (
	"github.com/oasisprotocol/curve25519-voi/primitives/ed25519"

	"github.com/shardline/shardline/internal/proto/chain"
	"github.com/shardline/shardline/internal/proto/identity"
	"github.com/shardline/shardline/internal/proto/wire"
)

// claimedSend is an attempt, and the key that must have signed it.
type claimedSend struct {
	signer identity.Key
	*wire.Send
}

// areSigned reports which sends have the right signature. Checked together, they cost a third as much each
// as with the standard library, which has no such call.
func areSigned(network identity.Key, sends []claimedSend) []bool {
	switch len(sends) {
	case 0:
		return nil
	case 1:
		return []bool{sends[0].signer.Verify(chain.SendStatement(network, sends[0].Content), sends[0].Signature)}
	}
	batch := ed25519.NewBatchVerifierWithCapacity(len(sends))
	var key *ed25519.ExpandedPublicKey
	for i, send := range sends {
		statement := chain.SendStatement(network, send.Content)
		// Expanding a key pays only if it is used again.
		if i == 0 || send.signer != sends[i-1].signer {
			if key = nil; i+1 < len(sends) && sends[i+1].signer == send.signer {
				key, _ = ed25519.NewExpandedPublicKey(send.signer[:]) // A bad key fails in Add too.
			}
		}
		if key != nil {
			batch.AddExpanded(key, statement, send.Signature)
		} else {
			batch.Add(send.signer[:], statement, send.Signature)
		}
	}
	_, signed := batch.Verify(nil)
	return signed
}
