package store

import (
	"bytes"
	"testing"

	"github.com/shardline/shardline/internal/proto/chain"
)

func FuzzRowsOfTheIndex(f *testing.F) {
	f.Add(entry{about: chain.NewID(1, 2, 3, 4), name: "edit", owner: "ada"}.encode())
	f.Fuzz(func(t *testing.T, row []byte) {
		if e, known := decodeEntry("log", row); known && !bytes.Equal(e.encode(), row) {
			t.Error("a change does not encode as it was read")
		}
		if e, err := parseEntryKey(row); err == nil && !bytes.Contains(row, []byte(e.log+e.name)) {
			t.Errorf("the key does not hold %+v", e)
		}
		if post, err := parseMissing(row, row); err == nil && !bytes.Contains(row, []byte(post.Channel)) {
			t.Errorf("the key does not hold %+v", post)
		}
	})
}
