package store

import (
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/shardline/shardline/internal/identity"
	"github.com/shardline/shardline/internal/replica"
)

func TestTheWitnessHasAnEpochsFirstEntryAtOnceAndNeverGoesBack(t *testing.T) {
	path, owner := filepath.Join(t.TempDir(), "witness"), identity.Key{1}
	w := must(OpenWitness(path, owner))
	for _, step := range []struct{ noted, stored replica.Witnessed }{
		{replica.Witnessed{Index: 7}, replica.Witnessed{Index: 7}},
		{replica.Witnessed{Index: 8}, replica.Witnessed{Index: 7}},
		{replica.Witnessed{Epoch: 1, Index: 3}, replica.Witnessed{Epoch: 1, Index: 3}},
		{replica.Witnessed{Epoch: 1, Index: 5}, replica.Witnessed{Epoch: 1, Index: 3}},
		{replica.Witnessed{Epoch: 1, Index: 4}, replica.Witnessed{Epoch: 1, Index: 3}},
	} {
		ok(w.Note(2, step.noted))
		if got := must(OpenWitness(path, owner)).Of(2); got != step.stored {
			t.Errorf("after %v the file has %v", step.noted, got)
		}
	}
	ok(w.Save())
	if got := must(OpenWitness(path, owner)).Of(2); got.Index != 5 {
		t.Errorf("the file has %v", got)
	}
	if got := must(OpenWitness(path, identity.Key{2})).Of(2); got.Index != 0 {
		t.Errorf("another network takes %v for its own", got)
	}
	ok(os.WriteFile(path, []byte("{"), 0o600))
	if _, err := OpenWitness(path, owner); err == nil || !strings.Contains(err.Error(), path) {
		t.Errorf("a garbled file gives %v", err)
	}
}

func TestDiscardingAShardLeavesItsNeighbours(t *testing.T) {
	s := open(t, vfs.NewMem(), "/data")
	id := s.save("club", "a", nil)
	ok(s.store.Discard(s.number - 1))
	ok(s.store.Discard(s.number + 1))
	if head := must(s.Head("club")); head.ID != id {
		t.Fatalf("the neighbour's channel ends at seq %d", head.ID.Seq())
	}
	ok(s.store.Discard(s.number))
	ok(s.store.scan(s.store.db, []byte{labelKey[0] + 1}, nil, func(key, _ []byte) (bool, error) {
		t.Errorf("key %q is left", key)
		return true, nil
	}))
}
