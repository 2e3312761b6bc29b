package store

import (
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/shardline/shardline/internal/home/apply"
	"github.com/shardline/shardline/internal/proto/chain"
)

// unswept has four posts, of which three have expired.
func unswept(t *testing.T) *seat {
	s := open(t, vfs.NewMem(), "/data")
	for range 3 {
		s.saveInTerm()
	}
	s.cutoff = stampOf(4)
	s.saveInTerm()
	return s
}

// The force has saved no deletion again for those, so any of them may have been deleted.
func TestATailGetsNothingThatHadExpiredAtAForce(t *testing.T) {
	s := unswept(t)
	s.force(1)
	if c := tailFrom(stampOf(2) - 1).catchUp(s); len(c.ids) != 1 || c.expired != 1 {
		t.Errorf("it has %d messages, and %d notices", len(c.ids), c.expired)
	}
}

func TestATailGetsNoExpiredTextOfAnErasedUser(t *testing.T) {
	for user, want := range map[string]int{"ada": 2, "bob": 0} {
		s := unswept(t)
		ok(Deletions{s.Shard}.Add(apply.NewErasure(user, chain.NewID(stampOf(4)-1, s.number, 0, 0))))
		if c := tailFrom(stampOf(2) - 1).catchUp(s); len(c.ids) != 3 || c.erased != want {
			t.Errorf("with %s erased, %d of %d messages are", user, c.erased, len(c.ids))
		}
	}
}
