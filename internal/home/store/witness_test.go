package store

import (
	"log/slog"
	"maps"
	"math"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/shardline/shardline/internal/home/replica"
	"github.com/shardline/shardline/internal/proto/identity"
)

var witnessNetwork, witnessBridge = identity.Key{1}, identity.Key{2}

func openWitness(path string) *Witness {
	return OpenWitness(path, witnessNetwork, witnessBridge, slog.New(slog.DiscardHandler))
}

func TestTheWitnessHasEachEntryAtOnceAndNeverGoesBack(t *testing.T) {
	path := filepath.Join(t.TempDir(), "witness")
	w := openWitness(path)
	for _, step := range []struct{ noted, stored replica.Witnessed }{
		{replica.Witnessed{Index: 7}, replica.Witnessed{Index: 7}},
		{replica.Witnessed{Index: 8}, replica.Witnessed{Index: 8}},
		{replica.Witnessed{Epoch: 1, Index: 3}, replica.Witnessed{Epoch: 1, Index: 3}},
		{replica.Witnessed{Epoch: 1, Index: 5}, replica.Witnessed{Epoch: 1, Index: 5}},
		{replica.Witnessed{Epoch: 1, Index: 4}, replica.Witnessed{Epoch: 1, Index: 5}},
	} {
		w.Note(2, step.noted)
		if got := openWitness(path).Of(2); got != step.stored {
			t.Errorf("after %v the file has %v", step.noted, got)
		}
	}
	if w.Save(); openWitness(path).Of(2).Index != 5 {
		t.Errorf("the file has %v", openWitness(path).Of(2))
	}
}

// A release that took this file for damaged would begin a new one, and so miss an old data folder.
func TestTheFirstReleasesWitnessIsStillRead(t *testing.T) {
	want := reached{0: {Index: 7}, 2: {Epoch: 1, Index: 345}, 10: {Epoch: 4095, Index: 1<<53 + 1}}
	if got := openWitness("testdata/format-1.witness").noted; !maps.Equal(got, want) {
		t.Errorf("got %v", got)
	}
}

func TestAWitnessWithALineForEachShardIsStillRead(t *testing.T) {
	want := reached{0: {Index: 7, Term: 2}, 1023: {Epoch: 4095, Index: math.MaxUint64, Term: math.MaxUint64}}
	path := filepath.Join(t.TempDir(), "witness")
	w := openWitness(path)
	w.Note(1023, want[1023])
	w.Note(0, replica.Witnessed{Index: 1, Term: 1})
	w.Note(0, want[0])
	if written := must(os.ReadFile(path)); len(written) != 2*witnessLine || !slices.Equal(written, must(os.ReadFile("testdata/format-2.witness"))) {
		t.Errorf("the format has changed to %q", written)
	}
	if got := openWitness("testdata/format-2.witness").noted; !maps.Equal(got, want) {
		t.Errorf("got %v", got)
	}
}

func TestOnlyABridgesOwnIntactWitnessIsBelieved(t *testing.T) {
	path, entry := filepath.Join(t.TempDir(), "witness"), replica.Witnessed{Epoch: 1, Index: 345}
	openWitness(path).Note(2, entry)
	ignores := func(network, bridge identity.Key) bool {
		var log strings.Builder
		w := OpenWitness(path, network, bridge, slog.New(slog.NewTextHandler(&log, nil)))
		return len(w.noted) == 0 && strings.Contains(log.String(), path)
	}
	if !ignores(identity.Key{9}, witnessBridge) || !ignores(witnessNetwork, identity.Key{9}) {
		t.Error("another network or bridge takes the file for its own")
	}
	intact := must(os.ReadFile(path))
	for bit := range 8 * len(intact) {
		flipped := slices.Clone(intact)
		flipped[bit/8] ^= 1 << (bit % 8)
		ok(os.WriteFile(path, flipped, 0o600))
		// JSON's field names ignore case, so some flips change nothing.
		if !ignores(witnessNetwork, witnessBridge) && !maps.Equal(openWitness(path).noted, reached{2: entry}) {
			t.Errorf("%s is believed", flipped)
		}
	}
	ok(os.WriteFile(path, []byte("{"), 0o600))
	if !ignores(witnessNetwork, witnessBridge) {
		t.Error("a file that is cut short goes unremarked")
	}
	if openWitness(path).Note(2, entry); openWitness(path).Of(2) != entry {
		t.Error("a damaged file was not replaced")
	}
}

func TestAWitnessThatCannotBeWrittenSaysSoOnceAndCatchesUp(t *testing.T) {
	var log strings.Builder
	path := filepath.Join(t.TempDir(), "missing", "witness")
	w := OpenWitness(path, witnessNetwork, witnessBridge, slog.New(slog.NewTextHandler(&log, nil)))
	w.Note(2, replica.Witnessed{Index: 7})
	if w.Save(); strings.Count(log.String(), "cannot be written") != 1 {
		t.Errorf("logged %q", &log)
	}
	ok(os.Mkdir(filepath.Dir(path), 0o700))
	if w.Save(); openWitness(path).Of(2).Index != 7 {
		t.Errorf("the file has %v", openWitness(path).Of(2))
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
	s.purge()
	ok(s.store.scan(s.store.db, []byte{labelKey[0] + 1}, nil, func(key, _ []byte) (bool, error) {
		if key[0] != kindBaton {
			t.Errorf("key %q is left", key)
		}
		return true, nil
	}))
	// This fails unless each writer has exactly one.
	ok(s.store.takeBatons())
}
