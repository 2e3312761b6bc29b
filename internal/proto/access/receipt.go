package access

import (
	"bytes"
	"crypto/ed25519"
	"fmt"
	"slices"

	"google.golang.org/protobuf/proto"

	"github.com/shardline/shardline/internal/proto/identity"
	"github.com/shardline/shardline/internal/proto/netmap"
	"github.com/shardline/shardline/internal/proto/wire"
)

// A bridge may have missed its issuer's drop, so a ban is at first pending, and counts only while that issuer is trusted.
// A bridge adds the final ban once two holders of every shard have signed receipts for the pending one. After two
// holders of any shard have heard of the drop, the dropped key can therefore make no ban that lasts.

// Pending reports whether a ban ends with its issuer.
func Pending(ban *wire.Ban) bool { return len(ban.GetIssuer()) > 0 }

// Counts reports whether a ban is in force for somebody who trusts those issuers.
func Counts(ban *wire.Ban, trusted []identity.Key) bool {
	return !Pending(ban) || slices.ContainsFunc(trusted, func(key identity.Key) bool { return bytes.Equal(key[:], ban.Issuer) })
}

// LosesToPending reports whether a pending ban takes something from the rights that no final one does, and no later grant has come since.
func (r Rights) LosesToPending(bans []*wire.Ban) bool {
	if !slices.ContainsFunc(bans, Pending) {
		return false
	}
	left, _ := r.Under(slices.DeleteFunc(slices.Clone(bans), Pending))
	return slices.ContainsFunc(bans, func(ban *wire.Ban) bool {
		takesFrom := func(g *Grant) bool {
			confirms := func(final *wire.Ban) bool { return AsWide(final, ban) && Reaches(final, g.IssuedAt.UnixMilli()) }
			return furthestBan([]*wire.Ban{ban}, g) != nil && !slices.ContainsFunc(left.bans, confirms)
		}
		return Pending(ban) && Reaches(ban, left.IssuedMs()) && slices.ContainsFunc(left.grants, takesFrom)
	})
}

// Final returns the ban that outlasts a pending one's issuer.
func Final(pending *wire.Ban) *wire.Ban {
	final := proto.CloneOf(pending)
	final.Issuer = nil
	return final
}

// SignReceipt takes a bridge's name and key, or no name and the network's key.
func SignReceipt(network identity.Key, name string, key ed25519.PrivateKey, pending *wire.Ban) *wire.BanReceipt {
	return &wire.BanReceipt{Bridge: name, Signature: ed25519.Sign(key, receiptText(network, pending))}
}

// SignBoundReceipt is for a bridge that is out of touch with a shard. Its receipt counts only where the map lists the same bridges,
// since a bridge that knows of fewer would overlook some that may be running the shard.
func SignBoundReceipt(m *netmap.Map, name string, key ed25519.PrivateKey, pending *wire.Ban) *wire.BanReceipt {
	return &wire.BanReceipt{Bridge: name, Signature: ed25519.Sign(key, boundText(m, pending))}
}

func boundText(m *netmap.Map, ban *wire.Ban) []byte {
	names := make([]string, len(m.Bridges))
	for i, bridge := range m.Bridges {
		names[i] = bridge.Name
	}
	slices.Sort(names)
	return fmt.Appendf(receiptText(m.Network, ban), " %x", names)
}

func receiptText(network identity.Key, ban *wire.Ban) []byte {
	text := fmt.Appendf(nil, "shardline ban receipt\x00%s %x %x %x %d %d", network, ban.Issuer, ban.User, ban.Channel, ban.ThroughMs, ban.UntilMs)
	if ban.Prefix {
		text = append(text, " prefix"...)
	}
	return text
}

// MayFinalize reports whether the network's key, or two holders of every shard, have signed for a pending ban.
func (s Seatings) MayFinalize(m *netmap.Map, pending *wire.Ban, receipts []*wire.BanReceipt) bool {
	text, bound, signed := receiptText(m.Network, pending), boundText(m, pending), Bridges{}
	for _, receipt := range receipts {
		if _, checked := signed[receipt.Bridge]; checked {
			continue
		}
		if bridge := m.Named(receipt.Bridge); bridge != nil {
			signed[bridge.Name] = bridge.Key.Verify(text, receipt.Signature) || bridge.Key.Verify(bound, receipt.Signature)
		} else if receipt.Bridge == "" {
			signed[""] = m.Network.Verify(text, receipt.Signature)
		}
	}
	return signed[""] || len(s.withoutQuorum(m, s.OrMap(m), signed)) == 0
}

// MisreadBy names the bridges whose receipts show that they have taken a ban's prefix for one channel's name.
func MisreadBy(m *netmap.Map, pending *wire.Ban, receipts []*wire.BanReceipt) (names []string) {
	if !pending.Prefix {
		return nil
	}
	misread := proto.CloneOf(pending)
	misread.Prefix = false
	text, bound := receiptText(m.Network, misread), boundText(m, misread)
	for _, receipt := range receipts {
		if bridge := m.Named(receipt.Bridge); bridge != nil && (bridge.Key.Verify(text, receipt.Signature) || bridge.Key.Verify(bound, receipt.Signature)) {
			names = append(names, bridge.Name)
		}
	}
	return names
}
