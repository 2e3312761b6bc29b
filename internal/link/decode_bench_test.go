package link

import (
	"testing"

	"github.com/shardline/shardline/internal/proto/wire"
)

func BenchmarkDecodeARun(b *testing.B) {
	seal := &wire.Seal{Signer: 1, Signature: make([]byte, 64), Proof: make([]byte, 176)}
	run := &wire.Run{Channel: "town-square", After: 1e6, Previous: make([]byte, 32), Records: make([]byte, 4000), Seal: seal, SentMs: 1}
	body := Share(run).encoded[headerBytes:]
	for b.Loop() {
		if _, err := decode(body); err != nil {
			b.Fatal(err)
		}
	}
}
