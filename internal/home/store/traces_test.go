package store

import (
	"encoding/binary"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/shardline/shardline/internal/home/apply"
	"github.com/shardline/shardline/internal/proto/chain"
)

func TestTheTraceOfARetryCoversThePostsFirstCopy(t *testing.T) {
	t.Parallel()
	redate := func(f *chain.Fields) { binary.BigEndian.PutUint32(f.Salt[12:], uint32(f.ID.Stamp().UnixMilli()/64-3)) }
	for name, c := range map[string]struct {
		channel string
		change  func(*chain.Fields)
		covered bool
	}{
		"a hand-in":                 {"club", func(*chain.Fields) {}, true},
		"a retry with a fresh salt": {"club", redate, true},
		"another text":              {"club", func(f *chain.Fields) { f.Payload = []byte("other") }, false},
		"another key":               {"club", func(f *chain.Fields) { f.Key = "other" }, false},
		"another device":            {"club", func(f *chain.Fields) { f.Sender[0]++ }, false},
		"another channel":           {"other", func(*chain.Fields) {}, false},
		"a new post under a key that retention has freed": {
			"club", func(f *chain.Fields) { f.ID = chain.NewID(stampOf(100_000), 7, 0, 2) }, false,
		},
	} {
		s := open(t, vfs.NewMem(), "/data")
		s.save("club", "k", []byte("text"))
		first := must(s.Find(apply.Name{Channel: "club", ID: must(s.Head("club")).ID}))
		later := chain.Fields{
			ID: chain.NewID(stampOf(100_000), 7, 1, 1), Sender: first.Sender(), User: string(first.User()),
			Key: "k", Salt: first.Salt(), Payload: first.Payload(),
		}
		c.change(&later)
		trace := apply.NewTombstone(c.channel, chain.AppendRecord(nil, later), nil).Under(stampOf(200_000))
		ok(s.AddErased(t.Context(), []apply.Tombstone{trace}))
		if got := covered(must(s.Tombstones(apply.NameOfRecord("club", first))), first); got != c.covered {
			t.Errorf("the trace of %s covers the post: %v", name, got)
		}
	}
}
