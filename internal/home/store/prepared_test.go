package store

import (
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/shardline/shardline/internal/proto/chain"
)

func TestPreparedAnswersHaveEachMessageOnceWhateverIsAskedFor(t *testing.T) {
	t.Parallel()
	random, s, c := rand.New(rand.NewPCG(2, 2)), open(t, vfs.NewMem(), "/data"), tailFrom(0)
	c.prepares = true
	var all []chain.ID
	for range 30 {
		all = append(all, s.postBatch(random, 1+random.IntN(800))...)
		if !c.ask(s, random.IntN(1+random.IntN(100_000))) && len(c.ids) != len(all) {
			t.Fatalf("it was caught up with %d messages of %d", len(c.ids), len(all))
		}
	}
	if c.catchUp(s); !slices.Equal(c.ids, all) {
		t.Errorf("it has %d messages of %d", len(c.ids), len(all))
	}
}

func TestAPreparedAnswerHasNoPayloadThatWasDeletedSince(t *testing.T) {
	s, c := open(t, vfs.NewMem(), "/data"), tailFrom(0)
	ids := s.posts(5)
	c.prepares = true
	c.ask(s, 1)
	ids = append(ids, s.commit(deletion(6, "ada", false, ids[4])).ID)
	c.ask(s, 1)
	if c.catchUp(s); !slices.Equal(c.ids, ids) || c.erased != 1 {
		t.Errorf("it has %d records, of which %d are erased", len(c.ids), c.erased)
	}
}
