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
	"github.com/shardline/shardline/internal/proto/netmap"
)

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
