package access

import (
	"crypto/ed25519"
	"slices"

	"github.com/oasisprotocol/curve25519-voi/primitives/ed25519/extra/cache"

	"github.com/shardline/shardline/internal/proto/chain"
	"github.com/shardline/shardline/internal/proto/identity"
	"github.com/shardline/shardline/internal/proto/netmap"
	"github.com/shardline/shardline/internal/proto/wire"
)

// Notary signs seals and tickets for a bridge.
type Notary struct {
	Network identity.Key
	Key     ed25519.PrivateKey
}

// Seal vouches for a channel up to the run's end.
func (n Notary) Seal(channel string, epoch uint32, run chain.Run) *wire.Seal {
	signature := ed25519.Sign(n.Key, chain.SealStatement(n.Network, channel, epoch, run))
	return &wire.Seal{Signer: identity.Of(n.Key).Signer(), Epoch: epoch, Signature: signature}
}

// Ticket lets holder read a channel from the relays of a shard. For the channel "" it is a pass
// into the shard.
func (n Notary) Ticket(channel string, shard uint32, holder identity.Key, expiresMs int64) *wire.Ticket {
	signature := ed25519.Sign(n.Key, chain.TicketStatement(n.Network, channel, shard, holder, expiresMs))
	return &wire.Ticket{Signer: identity.Of(n.Key).Signer(), ExpiresMs: expiresMs, Signature: signature}
}

// Checker checks what notaries sign. Only bridges in the given map count, except for passes.
// It is safe for concurrent use.
type Checker struct{ keys *cache.Verifier }

// NewChecker returns a checker that keeps the keys of a few bridges prepared, since nearly all that
// a node checks comes from its shard's seats.
func NewChecker() Checker { return Checker{cache.NewVerifier(cache.NewLRUCache(4 * netmap.Seats))} }

// Seal reports whether the seal vouches for the run. The caller compares its epoch.
func (c Checker) Seal(m *netmap.Map, channel string, run chain.Run, seal *wire.Seal) bool {
	bridge := m.WithSigner(seal.GetSigner())
	return seal != nil && bridge != nil &&
		c.keys.Verify(bridge.Key[:], chain.SealStatement(m.Network, channel, seal.Epoch, run), seal.Signature)
}

// Ticket reports whether the ticket is genuine. The caller compares its expiry.
func (c Checker) Ticket(m *netmap.Map, channel string, shard uint32, holder identity.Key, ticket *wire.Ticket) bool {
	bridge := m.WithSigner(ticket.GetSigner())
	return bridge != nil && c.ticketBy(bridge.Key, m, channel, shard, holder, ticket)
}

func (c Checker) ticketBy(signer identity.Key, m *netmap.Map, channel string, shard uint32, holder identity.Key, ticket *wire.Ticket) bool {
	return ticket != nil && signer.Signer() == ticket.Signer &&
		c.keys.Verify(signer[:], chain.TicketStatement(m.Network, channel, shard, holder, ticket.ExpiresMs), ticket.Signature)
}

// Pass reports whether a pass is genuine. One from a bridge that has since been retired counts, or
// replacing a bridge would cost its members their places in a full shard.
func (c Checker) Pass(m *netmap.Map, shard uint32, holder identity.Key, pass *wire.Ticket) bool {
	return c.Ticket(m, "", shard, holder, pass) || slices.ContainsFunc(m.Retired, func(key identity.Key) bool {
		return c.ticketBy(key, m, "", shard, holder, pass)
	})
}
