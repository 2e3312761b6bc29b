package healer

import (
	"bytes"
	"crypto/ed25519"
	"fmt"
	"slices"

	"github.com/shardline/shardline/internal/home/replica"
	"github.com/shardline/shardline/internal/home/replica/savepb"
	"github.com/shardline/shardline/internal/proto/identity"
	"github.com/shardline/shardline/internal/proto/netmap"
	"github.com/shardline/shardline/internal/proto/wire"
)

// word is a bridge's signature on a record of a shard that has healed itself. A word by a bridge that the signed map seats vouches
// for the holders that it names, and their words for the next. So any bridge can pass the news on, and none can invent it.
type word struct {
	signer identity.Key
	record replica.Record
	signed *wire.HoldersWord
}

func wordText(network identity.Key, w *wire.HoldersWord) []byte {
	return fmt.Appendf(nil, "shardline holders\x00%s %d %x", network, w.Shard, w.Record)
}

// words has, for one shard, the latest word of each bridge that has given any.
type words []word

func (ws words) of(signer identity.Key) word {
	if i := slices.IndexFunc(ws, func(w word) bool { return w.signer == signer }); i >= 0 {
		return ws[i]
	}
	return word{}
}

func (ws words) with(w word) words {
	return append(slices.DeleteFunc(ws, func(other word) bool { return other.signer == w.signer }), w)
}

// withLater adds those words that are their signers' latest.
func (ws words) withLater(more ...word) words {
	for _, w := range more {
		if w.record.Newer(ws.of(w.signer).record) {
			ws = ws.with(w)
		}
	}
	return ws
}

func (ws words) signed() (all []*wire.HoldersWord) {
	for _, w := range ws {
		all = append(all, w.signed)
	}
	return all
}

// sign adds this bridge's own word, unless it has given a later one.
func (ws words) sign(m *netmap.Map, key ed25519.PrivateKey, shard uint32, record replica.Record) words {
	self := identity.Of(key)
	if !isHealed(m, shard, record) || !record.Newer(ws.of(self).record) {
		return ws
	}
	signed := &wire.HoldersWord{Shard: shard, Record: savepb.Encode(record.Encode()), Signer: self[:]}
	signed.Signature = ed25519.Sign(key, wordText(m.Network, signed))
	return ws.with(word{self, record, signed})
}

// hear adds a word that is news. Its signature needs no check if it has come over its signer's own link.
func (ws words) hear(m *netmap.Map, from identity.Key, heard *wire.HoldersWord) (_ words, news bool) {
	if len(heard.Signer) != len(identity.Key{}) || len(heard.Signature) != ed25519.SignatureSize {
		return ws, false
	}
	signer := identity.Key(heard.Signer)
	known := ws.of(signer)
	if bytes.Equal(heard.Record, known.signed.GetRecord()) {
		return ws, false
	}
	record, sound := replica.ParseRecord(heard.Record)
	if !sound || !isHealed(m, heard.Shard, record) || !record.Newer(known.record) || m.WithKey(signer) == nil {
		return ws, false
	}
	// Encoding the record again leaves out any padding, and the frame's memory.
	signed := &wire.HoldersWord{Shard: heard.Shard, Record: savepb.Encode(record.Encode()), Signer: signer[:], Signature: bytes.Clone(heard.Signature)}
	if signer != from && !signer.Verify(wordText(m.Network, signed), signed.Signature) {
		return ws, false
	}
	return ws.with(word{signer, record, signed}), true
}

// standing leaves out the words of retired keys and of other epochs.
func (ws words) standing(m *netmap.Map, shard uint32) words {
	return slices.DeleteFunc(ws, func(w word) bool { return !isHealed(m, shard, w.record) || m.WithKey(w.signer) == nil })
}

// trail returns the words that lead on from a record, each the latest by a bridge with a part in the shard by then, and where they end.
func (ws words) trail(m *netmap.Map, shard uint32, from replica.Record) (trail words, end replica.Record) {
	for end = from; ; {
		next := word{record: end}
		for _, w := range ws {
			if w.record.Newer(next.record) && hasPart(m, shard, end, w.signer) {
				next = w
			}
		}
		if next.signed == nil {
			return trail, end
		}
		trail, end = append(trail, next), next.record
	}
}

func isHealed(m *netmap.Map, shard uint32, record replica.Record) bool {
	return record.HeedsFrom > 0 && record.Epoch == m.Shards[shard].Epoch
}

// hasPart reports whether a record names a bridge, or the signed map seats it in a shard that has not gone its own way since.
func hasPart(m *netmap.Map, shard uint32, record replica.Record, bridge identity.Key) bool {
	if record.Names(bridge) {
		return true
	}
	listed, seats := m.WithKey(bridge), m.Shards[shard].Listed()
	return listed != nil && slices.Contains(seats[:], listed.Name) && (record.HeedsFrom == 0 || obeys(m, m.Shards[shard], record))
}
