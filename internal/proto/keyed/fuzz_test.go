package keyed

import (
	"bytes"
	"strings"
	"testing"

	"github.com/shardline/shardline/internal/proto/chain"
)

func FuzzAParsedWriteIsSentAsItCame(f *testing.F) {
	for _, write := range []Write{{About: chain.NewID(1, 2, 3, 4), Name: "edit", Shared: true, Value: []byte("text")}, {Name: "read", Clears: true}} {
		sent := write.Content("club", "k")
		f.Add(sent.Key, sent.Payload)
	}
	f.Fuzz(func(t *testing.T, key string, payload []byte) {
		write, err := Parse(key, payload)
		if err != nil {
			return
		}
		// An ID may be spelled in either case.
		again, entry := write.Content("club", "k"), len(key)-hashChars
		if !bytes.Equal(again.Payload, payload) || len(again.Key) != len(key) || !strings.EqualFold(again.Key[:entry], key[:entry]) {
			t.Fatalf("it would be sent as %q, %q", again.Key, again.Payload)
		}
	})
}
