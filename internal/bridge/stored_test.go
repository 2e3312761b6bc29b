package bridge

import (
	"log/slog"
	"maps"
	"os"
	"path/filepath"
	"slices"
	"testing"

	"github.com/prometheus/client_golang/prometheus"

	"github.com/shardline/shardline/internal/home/marks"
	"github.com/shardline/shardline/internal/home/replica"
	"github.com/shardline/shardline/internal/proto/identity"
	"github.com/shardline/shardline/internal/proto/netmap"
)

// This is the note as release 0.11.2 writes it, with a damaged line and one of an earlier epoch.
func TestStoredStopsStillRead(t *testing.T) {
	const text = "1 2 AQAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAA e008757c\n" +
		"0 2 AQAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAA 00000000\n" +
		"1 1 AQAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAA dfc30be9\n"
	config := Config{Dir: t.TempDir(), Logger: slog.New(slog.DiscardHandler)}
	if err := os.WriteFile(filepath.Join(config.Dir, "stops.1"), []byte(text), 0o600); err != nil {
		t.Fatal(err)
	}
	stops := recallStops(openNotebook(config), identity.Key{})
	if stops.of(1) != (replica.Stop{By: identity.Key{1}, Epoch: 2}) || stops.of(0) != (replica.Stop{}) {
		t.Errorf("the stops are %v and %v", stops.of(0), stops.of(1))
	}
	if stop := recallStops(openNotebook(config), identity.Key{2}).of(1); stop != (replica.Stop{}) {
		t.Errorf("another network believes %v", stop)
	}
}

// These are notes as release 0.7.0 writes them. Every later release must still read them.
func TestStoredNotesStillRead(t *testing.T) {
	config := Config{Dir: t.TempDir(), Map: &netmap.Map{Shards: make([]netmap.Shard, 2)}, Logger: slog.New(slog.DiscardHandler)}
	for name, text := range map[string]string{
		"terms.1":   "1 2 4 30 21 70185ba6\n1 2 3 20 10 d4f52fcd\n",
		"rollbacks": "AAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAA 1 2\n",
	} {
		if err := os.WriteFile(filepath.Join(config.Dir, name), []byte(text), 0o600); err != nil {
			t.Fatal(err)
		}
	}
	notes := openNotebook(config)
	terms := recallPastTerms(notes, config.Map.Network).all()[1]
	if !slices.Equal(terms, []marks.Mark{{Epoch: 2, Term: 4, Index: 30, TermStart: 21}, {Epoch: 2, Term: 3, Index: 20, TermStart: 10}}) {
		t.Errorf("the past terms are %v", terms)
	}
	if proven := newRollbackSigns(config, notes, prometheus.NewRegistry()).proven; !maps.Equal(proven, map[uint32]uint32{1: 2}) {
		t.Errorf("the proven rollbacks are %v", proven)
	}
}
