package store

import (
	"errors"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/shardline/shardline/internal/proto/chain"
)

func (s *seat) recountBy(other *seat) error {
	mine, theirs := must(s.View()), must(other.View())
	defer mine.Close()
	defer theirs.Close()
	return mine.Recount(compareViews(mine, theirs), chain.Stamp(theirs.Progress.Cutoff))
}

func TestSeatsComeToTheCountThatNoDamageHasShortened(t *testing.T) {
	for ahead := range 2 {
		seats := [...]*seat{open(t, vfs.NewMem(), "/data"), open(t, vfs.NewMem(), "/data")}
		for i, s := range seats {
			ids := s.posts(2)
			if s.commit(deletion(3, "ada", false, ids[0])); i == 0 {
				s.forgetTallies()
			}
			if i == ahead {
				s.commit(deletion(4, "ada", false, ids[1]))
			}
		}
		ok(errors.Join(seats[1].recountBy(seats[0]), seats[0].recountBy(seats[1]), seats[0].recountBy(seats[1])))
		for i, s := range seats {
			if got := must(s.Summary("club", false)).Posts; got != 2 {
				t.Errorf("with seat %d ahead, seat %d counts %d posts", ahead, i, got)
			}
		}
	}
}

func TestASeatThatCountedBesideDamageIsInDoubt(t *testing.T) {
	p := newPair(t)
	p.posts(2)
	p.restart(0, nil, p.table(kindRecord))
	if ok(p.countPosts()); !must(p.Unproven()) {
		t.Error("the seat may answer before it has compared")
	}
}
