package trace

import (
	"encoding/binary"
	"math/rand/v2"
)

// Payload returns incompressible bytes that depend only on the trace's seed and on index, which
// the player picks for each post. A shorter payload is a prefix of a longer one.
func Payload(seed int64, index uint64, size int) []byte {
	payload := make([]byte, size)
	FillPayload(payload, seed, index)
	return payload
}

// FillPayload overwrites payload with what Payload would return for its length.
func FillPayload(payload []byte, seed int64, index uint64) {
	var key [32]byte
	binary.BigEndian.PutUint64(key[:], uint64(seed))
	binary.BigEndian.PutUint64(key[8:], index)
	_, _ = rand.NewChaCha8(key).Read(payload)
}
