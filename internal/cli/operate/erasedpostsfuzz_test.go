package operate

import (
	"bytes"
	"testing"

	"github.com/shardline/shardline/internal/proto/chain"
	"github.com/shardline/shardline/internal/proto/wire"
)

func FuzzALineOfAnErasedPostIsReadAsWrittenOrNotAtAll(f *testing.F) {
	f.Add("chess club/%", []byte{1, 2}, uint(3), byte(1))
	f.Fuzz(func(t *testing.T, channel string, digest []byte, at uint, flip byte) {
		if channel == "" || len(digest) == 0 {
			return
		}
		id := chain.NewID(1, 2, 3, 4)
		line := []byte(erasedLine(&wire.ErasedPost{Id: id[:], Digest: digest, Channel: channel}))
		if read := parseErasedLine(string(line)); read == nil || read.Channel != channel || !bytes.Equal(read.Digest, digest) {
			t.Fatalf("%q was read as %v", line, read)
		}
		line[at%uint(len(line))] ^= flip
		if flip != 0 && parseErasedLine(string(line)) != nil {
			t.Fatalf("the damaged line %q was believed", line)
		}
	})
}
