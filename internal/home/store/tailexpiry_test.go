package store

import (
	"fmt"
	"slices"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/shardline/shardline/internal/home/apply"
	"github.com/shardline/shardline/internal/proto/chain"
	"github.com/shardline/shardline/internal/proto/keyed"
	"github.com/shardline/shardline/internal/proto/wire"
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

// A post that was saved during its user's erasure can stay, though the erasure's time covers it.
func TestAnotherPrefixsRetentionBlanksNoPostInATail(t *testing.T) {
	s := open(t, vfs.NewMem(), "/data")
	s.saveInTerm()
	ok(Deletions{s.Shard}.Add(apply.NewErasure("ada", chain.NewID(stampOf(2), s.number, 0, 0))))
	s.logCutoff(under("dm/", stampOf(3)))
	if c := tailFrom(0).catchUp(s); len(c.ids) != 1 || c.erased != 0 {
		t.Errorf("%d of %d messages are erased", c.erased, len(c.ids))
	}
}

// editedPosts has a topic, two posts, an edit of each, and a last post. Its function lets the first two posts expire.
func editedPosts(t *testing.T, byPrefix, swept bool) (s *stateSeat, ids []chain.ID, expire func()) {
	s = &stateSeat{seat: open(t, vfs.NewMem(), "/data"), level: 2}
	ids = append(ids, s.write("ada", keyed.Write{Name: "topic", Value: []byte("cats")}).ID)
	for _, key := range []string{"a", "b"} {
		ids = append(ids, s.send("ada", &wire.Content{Channel: "club", Key: key}).ID)
	}
	for _, post := range ids[1:3] {
		ids = append(ids, s.write("ada", keyed.Write{Name: "m/edit", About: post, Value: []byte("abuse")}).ID)
	}
	ids = append(ids, s.send("ada", &wire.Content{Channel: "club", Key: "c"}).ID)
	return s, ids, func() {
		if cutoff := ids[2].Stamp() + 1; byPrefix {
			s.logCutoff(under("cl", cutoff))
		} else {
			s.cutoff = cutoff
		}
		s.send("ada", &wire.Content{Channel: "club", Key: "d"})
		if swept {
			s.expire()
			ok(s.TendIndex(t.Context()))
		}
	}
}

// eachExpiry also has the home forget its walks between requests, as after a failover.
func eachExpiry(t *testing.T, test func(t *testing.T, byPrefix, swept bool, catchUp func(*stateSeat, *tailer))) {
	for i := range 8 {
		byPrefix, swept, forgets := i&1 > 0, i&2 > 0, i&4 > 0
		t.Run(fmt.Sprintf("prefix=%v,swept=%v,forgets=%v", byPrefix, swept, forgets), func(t *testing.T) {
			test(t, byPrefix, swept, func(s *stateSeat, c *tailer) {
				for c.ask(s.seat, 1) {
					if forgets {
						s.tails.walks = nil
					}
				}
			})
		})
	}
}

func TestATailOfStateIsToldWhenAPostsEditHasExpiredWithIt(t *testing.T) {
	eachExpiry(t, func(t *testing.T, byPrefix, swept bool, catchUp func(*stateSeat, *tailer)) {
		s, ids, expire := editedPosts(t, byPrefix, swept)
		c, other := tailFrom(0), tailFrom(ids[2].Stamp())
		c.state, other.state = new(wire.EntryFilter), &wire.EntryFilter{User: "bob"}
		for len(c.ids) < 3 {
			c.ask(s.seat, 1)
		}
		expire()
		if catchUp(s, c); c.expired != 1 || len(c.ids) != 5 || c.ids[3] != ids[5] {
			t.Errorf("it has %v, and %d notices", c.ids, c.expired)
		}
		if catchUp(s, other); other.expired != 0 || len(other.ids) != 2 {
			t.Errorf("a tail of another user's entries has %v, and %d notices", other.ids, other.expired)
		}
	})
}

func TestATailOfStateHearsNothingOfPostsThatExpiredBeforeItsStart(t *testing.T) {
	eachExpiry(t, func(t *testing.T, byPrefix, swept bool, catchUp func(*stateSeat, *tailer)) {
		s, ids, expire := editedPosts(t, byPrefix, swept)
		expire()
		c := tailFrom(0)
		c.state = new(wire.EntryFilter)
		if catchUp(s, c); c.expired != 0 || len(c.ids) != 3 || !slices.Equal(c.ids[:2], []chain.ID{ids[0], ids[5]}) {
			t.Errorf("it has %v, and %d notices", c.ids, c.expired)
		}
		if len(c.place.Spared) > 0 || c.place.SparedAll > 0 {
			t.Error("its place still has the cutoffs")
		}
	})
}
