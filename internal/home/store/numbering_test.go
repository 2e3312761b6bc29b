package store

import (
	"errors"
	"testing"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/shardline/shardline/internal/proto/netmap"
)

func TestAManifestThatIsCutAfterAnIdleStartIsDamage(t *testing.T) {
	t.Parallel()
	// With more shards, a new label's batons happen to bring the hidden ones into sight.
	files, oneShard := vfs.NewMem(), &netmap.Map{Network: network.Network, Shards: network.Shards[:1]}
	folder := must(Lock(files, "/data"))
	store := must(folder.Open(oneShard, quiet))
	shard, _, err := store.Load(0)
	for range 30 {
		(&seat{Shard: must(shard, err)}).saveInTerm()
	}
	ok(store.Close())
	// A start begins a manifest with its tables, and only the next record has the number of the last write.
	ok(must(pebble.Open("/data/db", tuned(files, newEvents(quiet, nil)))).Close())
	manifest := lastNamed(files, "MANIFEST-")
	whole := readFile(files, manifest)
	must(must(files.Create(manifest, vfs.WriteCategoryUnspecified)).Write(whole[:len(whole)-10]))
	if opened, err := folder.Open(oneShard, quiet); !errors.Is(err, ErrDamaged) {
		t.Errorf("it opens as sound: %v", errors.Join(err, opened.Close()))
	}
}
