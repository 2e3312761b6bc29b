package chain

import (
	"bytes"
	"crypto/sha256"
	"slices"

	"github.com/shardline/shardline/internal/proto/identity"
)

// A round is the heads that a bridge seals with one signature, on the root of a Merkle tree. Each leaf
// is salted, so a proof tells its reader nothing of the round's other channels.

const (
	leafTag, nodeTag = 0, 1
	hashBytes        = len(Hash{})
	// maxProofBytes allows for more heads than a bridge can follow.
	maxProofBytes = SaltBytes + 24*hashBytes
)

func leafHash(salt, statement []byte) Hash {
	var space [320]byte
	return sha256.Sum256(append(append(append(space[:0], leafTag), salt...), statement...))
}

// nodeHash sorts the pair, so that a proof need not say on which side each sibling lies.
func nodeHash(a, b Hash) Hash {
	if bytes.Compare(a[:], b[:]) > 0 {
		a, b = b, a
	}
	var pair [1 + 2*hashBytes]byte
	pair[0] = nodeTag
	copy(pair[1:], a[:])
	copy(pair[1+hashBytes:], b[:])
	return sha256.Sum256(pair[:])
}

func roundStatement(network identity.Key, root Hash) []byte {
	return append(statement("shardline round", network, ""), root[:]...)
}

// Round returns what a bridge signs to make all the seal statements at once, and each one's proof.
// The salts are drawn from secret.
func Round(network identity.Key, secret []byte, statements [][]byte) (signed []byte, proofs [][]byte) {
	count := len(statements)
	if proofs = make([][]byte, count); count == 1 {
		return statements[0], proofs
	}
	// The children of node i are 2i and 2i+1, and the leaves begin at count.
	tree := make([]Hash, 2*count)
	for i, statement := range statements {
		salt := sha256.Sum256(slices.Concat(secret, statement))
		proofs[i] = salt[:SaltBytes:SaltBytes]
		tree[count+i] = leafHash(proofs[i], statement)
	}
	for node := count - 1; node > 0; node-- {
		tree[node] = nodeHash(tree[2*node], tree[2*node+1])
	}
	for i := range proofs {
		for node := count + i; node > 1; node /= 2 {
			proofs[i] = append(proofs[i], tree[node^1][:]...)
		}
	}
	return roundStatement(network, tree[1]), proofs
}

// Proved returns what must have been signed for a seal statement to hold, or nil if the proof is malformed.
func Proved(network identity.Key, statement, proof []byte) []byte {
	if len(proof) == 0 {
		return statement
	}
	if len(proof) > maxProofBytes || len(proof)%hashBytes != SaltBytes {
		return nil
	}
	hash := leafHash(proof[:SaltBytes], statement)
	for rest := proof[SaltBytes:]; len(rest) > 0; rest = rest[hashBytes:] {
		hash = nodeHash(hash, Hash(rest))
	}
	return roundStatement(network, hash)
}
