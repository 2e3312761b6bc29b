package bridge

import (
	"bytes"
	"crypto/sha256"
	"slices"

	"github.com/shardline/shardline/internal/home/replica/savepb"
	"github.com/shardline/shardline/internal/proto/identity"
	"github.com/shardline/shardline/internal/proto/wire"
)

// holdersNote has a SHA-256 of the network's key and the rest, and then the healer's memory. Without it, a starting
// bridge goes by the signed seats until another has answered.
const holdersNote = "holders.1"

func holdersText(network identity.Key, memory *wire.Vitals) []byte {
	return withChecksum(network, savepb.Encode(memory))
}

func withChecksum(network identity.Key, body []byte) []byte {
	sum := sha256.Sum256(slices.Concat(network[:], body))
	return slices.Concat(sum[:], body)
}

// recallHolders joins those of the note's two copies that are sound.
func (n notebook) recallHolders(network identity.Key) *wire.Vitals {
	memory := new(wire.Vitals)
	inside, outside := n.read(holdersNote)
	for _, text := range [][]byte{inside, outside} {
		body, kept := text[min(len(text), sha256.Size):], new(wire.Vitals)
		if err := kept.UnmarshalVTUnsafe(body); err == nil && bytes.Equal(text, withChecksum(network, body)) {
			memory.Healed, memory.Words = append(memory.Healed, kept.Healed...), append(memory.Words, kept.Words...)
		}
	}
	return memory
}

// keepHolders returns the text if it is now stored.
func (n notebook) keepHolders(text []byte) []byte {
	if err := n.write(holdersNote, text); err != nil {
		n.logger.Error("the shards' holders cannot be stored", "error", err)
		return nil
	}
	return text
}
