package sim

import (
	"encoding/binary"
	"hash/crc32"

	"github.com/shardline/shardline/internal/proto/access"
	"github.com/shardline/shardline/internal/proto/chain"
	"github.com/shardline/shardline/internal/proto/identity"
	"github.com/shardline/shardline/internal/proto/netmap"
	"github.com/shardline/shardline/internal/proto/tags"
	"github.com/shardline/shardline/internal/proto/wire"
)

// digest stands for a signature, at a thousandth of the cost. It covers what a real one covers,
// and a liar cannot forge it because liars never call it.
func digest(signer uint32, channel string, parts ...uint64) uint64 {
	sum := uint64(signer)<<32 | uint64(crc32.ChecksumIEEE([]byte(channel)))
	for _, part := range parts {
		sum = (sum ^ sum>>29 ^ part) * 0x9e3779b97f4a7c15
	}
	return sum
}

func sealDigest(signer uint32, channel string, epoch uint32, run chain.Run) uint64 {
	hash := run.Hash()
	return digest(signer, channel, uint64(epoch), run.Through(), binary.BigEndian.Uint64(hash[:]))
}

func ticketDigest(signer uint32, channel string, shard uint32, holder identity.Key, expiresMs int64) uint64 {
	return digest(signer, channel, uint64(shard), holder.Hop(), uint64(expiresMs))
}

// notary signs for the bridge with this short name.
type notary uint32

func (n notary) Round(heads []access.Head) (seals []*wire.Seal) {
	for _, head := range heads {
		seals = append(seals, n.Seal(head.Channel, head.Epoch, head.Run))
	}
	return seals
}

func (n notary) Seal(channel string, epoch uint32, run chain.Run) *wire.Seal {
	signature := binary.BigEndian.AppendUint64(nil, sealDigest(uint32(n), channel, epoch, run))
	return &wire.Seal{Signer: uint32(n), Epoch: epoch, Signature: signature}
}

func (n notary) Ticket(channel string, shard uint32, holder identity.Key, expiresMs int64) *wire.Ticket {
	signature := binary.BigEndian.AppendUint64(nil, ticketDigest(uint32(n), channel, shard, holder, expiresMs))
	return &wire.Ticket{Signer: uint32(n), ExpiresMs: expiresMs, Signature: signature}
}

// NewTagKey draws nothing, so that a seed repeats its frames. Liars never use their own keys.
func (n notary) NewTagKey() (key tags.Key) {
	binary.BigEndian.PutUint64(key[:], digest(uint32(n), ""))
	return key
}

// checker accepts what the bridges of a map have signed.
type checker struct{ *world }

func (c checker) signed(m *netmap.Map, signer uint32, signature []byte, sum uint64) bool {
	return c.editions[m.Version].signers[signer] && len(signature) == 8 && binary.BigEndian.Uint64(signature) == sum
}

func (c checker) Seal(m *netmap.Map, channel string, run chain.Run, seal *wire.Seal) bool {
	return seal != nil && c.signed(m, seal.Signer, seal.Signature, sealDigest(seal.Signer, channel, seal.Epoch, run))
}

func (c checker) Ticket(m *netmap.Map, channel string, shard uint32, holder identity.Key, ticket *wire.Ticket) bool {
	return ticket != nil && c.signed(m, ticket.Signer, ticket.Signature, ticketDigest(ticket.Signer, channel, shard, holder, ticket.ExpiresMs))
}

// Pass takes any signer, since every bridge there has ever been is in the map or retired.
func (checker) Pass(shard uint32, holder identity.Key, pass *wire.Ticket) bool {
	return len(pass.GetSignature()) == 8 && binary.BigEndian.Uint64(pass.Signature) == ticketDigest(pass.Signer, "", shard, access.PassBearer(holder, pass.User), pass.ExpiresMs)
}
