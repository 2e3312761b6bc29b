package identity

import (
	"slices"

	"github.com/oasisprotocol/curve25519-voi/curve"
)

// smallOrder holds the eight points for which anyone can sign. The all-zero key is one.
var smallOrder = func() (keys []Key) {
	for _, point := range curve.EIGHT_TORSION {
		keys = append(keys, Key(*curve.NewCompressedEdwardsY().SetEdwardsPoint(point)))
	}
	return keys
}()

// Weak reports whether a key is of small order, or is a second spelling, which could hide one.
func (k Key) Weak() bool {
	return slices.Contains(smallOrder, k) || !(*curve.CompressedEdwardsY)(&k).IsCanonicalVartime()
}
