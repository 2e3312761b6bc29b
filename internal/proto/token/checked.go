package token

import (
	"bytes"
	"crypto/sha256"
	"encoding/binary"
	"slices"

	"github.com/shardline/shardline/internal/proto/identity"
	"github.com/shardline/shardline/internal/proto/wire"
)

// Digest names something whose signature holds.
type Digest = []byte

// OfGrant names a grant with its issuer, so that it counts only while a map lists that one.
func OfGrant(issuer identity.Key, grant string) Digest {
	sum := sha256.Sum256(slices.Concat([]byte("grant\x00"), issuer[:], []byte(grant)))
	return sum[:]
}

// OfPass names a pass into a shard.
func OfPass(shard uint32, pass *wire.Ticket) Digest {
	fields := binary.BigEndian.AppendUint32([]byte("pass\x00"), shard)
	fields = binary.BigEndian.AppendUint32(fields, pass.GetSigner())
	fields = binary.BigEndian.AppendUint64(fields, uint64(pass.GetExpiresMs()))
	fields = binary.BigEndian.AppendUint64(fields, pass.GetUser())
	sum := sha256.Sum256(append(fields, pass.GetSignature()...))
	return sum[:]
}

// Accepted is a token that a bridge has found genuine and current. Nil vouches for nothing.
type Accepted struct{ claims *wire.TokenClaims }

// Vouches reports whether the token's maker has checked a signature.
func (a *Accepted) Vouches(digest Digest) bool {
	return a != nil && slices.ContainsFunc(a.claims.Checked, func(one []byte) bool { return bytes.Equal(one, digest) })
}

// Maker is the signer of the bridge whose word it is.
func (a *Accepted) Maker() uint32 { return a.claims.Maker }

// Serves reports whether a new token for these digests would be no better.
func (a *Accepted) Serves(digests []Digest, nowMs int64) bool {
	lacks := func(digest Digest) bool { return !a.Vouches(digest) }
	return a != nil && a.claims.ExpiresMs-nowMs > Lifetime.Milliseconds()/2 && !slices.ContainsFunc(Newest(digests), lacks)
}

// Newest returns as many of the last digests as a token has room for.
func Newest(digests []Digest) []Digest { return digests[max(len(digests)-mostChecked, 0):] }
