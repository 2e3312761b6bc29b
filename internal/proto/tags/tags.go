// Package tags lets a bridge tell the peers below a relay that a seal is its own, so that they need not check
// the signature. A tag is a keyed hash that only the bridge and one peer can make (journal/seal-tags.md).
package tags

import (
	"crypto/sha256"
	"crypto/subtle"
	"encoding/binary"

	"github.com/shardline/shardline/internal/proto/chain"
	"github.com/shardline/shardline/internal/proto/identity"
	"github.com/shardline/shardline/internal/proto/wire"
)

const (
	// An entry is the start of a peer's identity, the number of entries below it, and its tag.
	nameBytes, countBytes, tagBytes = 4, 2, 10
	entryBytes                      = nameBytes + countBytes + tagBytes
	// maxBytes bounds a list, and so what a parent can make a relay pass on.
	maxBytes = 512 * entryBytes
)

// Key is a secret of one bridge and one peer.
type Key [16]byte

// Name finds a peer in a list. If two share one, the second only has to check signatures.
type Name [nameBytes]byte

// NameOf returns a peer's name.
func NameOf(peer identity.Key) Name { return Name(peer[:]) }

// Digest covers a seal and all that it vouches for.
type Digest [sha256.Size]byte

// DigestOf covers the signature and the proof too, since a relay passes those on to peers that check them.
func DigestOf(channel string, run chain.Run, seal *wire.Seal) Digest {
	var space [512]byte
	hash := run.Hash()
	text := binary.BigEndian.AppendUint64(append(space[:0], hash[:]...), run.Through())
	text = binary.BigEndian.AppendUint32(binary.BigEndian.AppendUint32(text, seal.GetEpoch()), seal.GetSigner())
	for _, part := range [...][]byte{[]byte(channel), seal.GetSignature(), seal.GetProof()} {
		text = append(binary.BigEndian.AppendUint32(text, uint32(len(part))), part...)
	}
	return sha256.Sum256(text)
}

// tag needs no HMAC: its input has one length, fits one block, and most of the hash is withheld.
func (k *Key) tag(digest *Digest) [tagBytes]byte {
	var text [len(k) + len(digest)]byte
	copy(text[copy(text[:], k[:]):], digest[:])
	sum := sha256.Sum256(text[:])
	return [tagBytes]byte(sum[:])
}

// List has the entry of the peer that it is sent to, and then a List for each of that peer's children.
type List []byte

// Full reports whether the list has no room for another entry.
func (l List) Full() bool { return len(l) >= maxBytes }

// Open appends a peer's entry. Those of its subtree follow, and then Close.
func (l List) Open(peer Name, key *Key, digest *Digest) List {
	tag := key.tag(digest)
	return append(append(append(l, peer[:]...), 0, 0), tag[:]...)
}

// Close ends the subtree of the list's first entry.
func (l List) Close() { binary.BigEndian.PutUint16(l[nameBytes:], uint16(len(l)/entryBytes-1)) }

// Vouches reports whether the first entry has the key's tag for the digest.
func (l List) Vouches(key *Key, digest Digest) bool {
	tag := key.tag(&digest)
	return len(l) >= entryBytes && subtle.ConstantTimeCompare(l[nameBytes+countBytes:entryBytes], tag[:]) == 1
}

// For returns a child's part, or nil. The list may be any bytes at all.
func (l List) For(child Name) List {
	if len(l) < entryBytes || len(l) > maxBytes {
		return nil
	}
	for rest := l[entryBytes:]; len(rest) >= entryBytes; {
		size := min((1+int(binary.BigEndian.Uint16(rest[nameBytes:])))*entryBytes, len(rest))
		if Name(rest) == child {
			return rest[:size]
		}
		rest = rest[size:]
	}
	return nil
}
