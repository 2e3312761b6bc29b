package access

import (
	"crypto/ed25519"
	"crypto/rand"
	"crypto/sha256"

	fast "github.com/oasisprotocol/curve25519-voi/primitives/ed25519"

	"github.com/shardline/shardline/internal/proto/chain"
	"github.com/shardline/shardline/internal/proto/identity"
	"github.com/shardline/shardline/internal/proto/tags"
	"github.com/shardline/shardline/internal/proto/wire"
)

// Notary signs seals and tickets for a bridge.
type Notary struct {
	Network identity.Key
	Key     ed25519.PrivateKey
}

// Head is a channel up to a run's end.
type Head struct {
	Channel string
	Epoch   uint32
	Run     chain.Run
}

// Seal vouches for one head.
func (n Notary) Seal(channel string, epoch uint32, run chain.Run) *wire.Seal {
	return n.Round([]Head{{channel, epoch, run}})[0]
}

// Round vouches for some heads with one signature, and returns a seal for each.
func (n Notary) Round(heads []Head) []*wire.Seal {
	statements, seals := make([][]byte, len(heads)), make([]*wire.Seal, len(heads))
	for i, head := range heads {
		statements[i] = chain.SealStatement(n.Network, head.Channel, head.Epoch, head.Run)
	}
	secret := sha256.Sum256(append([]byte("shardline salts\x00"), n.Key...))
	signed, proofs := chain.Round(n.Network, secret[:], statements)
	signature := n.sign(signed)
	for i, head := range heads {
		seals[i] = &wire.Seal{Signer: identity.Of(n.Key).Signer(), Epoch: head.Epoch, Signature: signature, Proof: proofs[i]}
	}
	return seals
}

func (n Notary) sign(statement []byte) []byte { return fast.Sign(fast.PrivateKey(n.Key), statement) }

// Ticket lets holder read a channel from the relays of a shard. For the channel "" it is a pass
// into the shard.
func (n Notary) Ticket(channel string, shard uint32, holder identity.Key, expiresMs int64) *wire.Ticket {
	signature := n.sign(chain.TicketStatement(n.Network, channel, shard, holder, expiresMs))
	return &wire.Ticket{Signer: identity.Of(n.Key).Signer(), ExpiresMs: expiresMs, Signature: signature}
}

// NewTagKey draws a secret for the bridge to share with a peer.
func (Notary) NewTagKey() (key tags.Key) {
	_, _ = rand.Read(key[:]) // It never fails.
	return key
}
