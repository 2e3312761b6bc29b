package store

import (
	"slices"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/shardline/shardline/internal/home/apply"
	"github.com/shardline/shardline/internal/proto/chain"
	"github.com/shardline/shardline/internal/proto/keyed"
	"github.com/shardline/shardline/internal/proto/wire"
)

// meet does what a seat does with an erasure that comes at a time.
func (s *seat) meet(t *testing.T, erasure apply.Tombstone, now chain.Stamp) {
	ok(Deletions{s.Shard}.Add(erasure))
	erasures := []apply.Tombstone{erasure}
	ok(s.AddErased(t.Context(), append(erasures, must(s.MeetErasures(erasures, now))...)))
	ok(s.AddWithdrawn(t.Context()))
}

func (s *seat) owesDeletionOf(channel string, id chain.ID) bool {
	return slices.ContainsFunc(must(s.tombstonesAt(id.Stamp())), func(t apply.Tombstone) bool { return t.Channel == channel })
}

func TestAnErasureReachesAHigherEpochOnlyIfThatBeganWithoutItAndAsFarAsAllClocksAgree(t *testing.T) {
	t.Parallel()
	// The forced side has posts at the times 2, 3 and 4.
	between, ahead := stampOf(3)+100, stampOf(1000)
	for name, c := range map[string]struct {
		through, ordered, met chain.Stamp
		knownAtForce          bool
		want                  int
	}{
		"made on the old side":             {through: between, ordered: between, met: ahead, want: 2},
		"with the old side's clocks ahead": {through: ahead, ordered: between, met: ahead, want: 2},
		"with the operator's clock ahead":  {through: between, ordered: ahead, met: ahead, want: 2},
		"met before its own time":          {through: ahead, ordered: ahead, met: between, want: 2},
		"made before, by wrong clocks":     {through: ahead, ordered: stampOf(0), met: ahead},
		"known at the force":               {through: ahead, ordered: ahead, met: ahead, knownAtForce: true},
		"of an earlier release":            {through: ahead, met: ahead},
	} {
		s := open(t, vfs.NewMem(), "/data")
		through := chain.NewID(c.through, s.number, 0, 0)
		if c.knownAtForce {
			// The operator's folder gives it without the operator's time.
			s.meet(t, apply.NewErasure("ada", through), EndOfCopy)
		}
		s.found(1)
		ids := []chain.ID{s.save("club", "a", nil), s.save("club", "b", nil), s.save("club", "c", nil)}
		// A refill and the next force meet it again, with all that it has made.
		s.meet(t, apply.NewDatedErasure("ada", through, c.ordered), c.met)
		for _, erasure := range must(s.Tombstones(apply.Name{User: "ada"})) {
			s.meet(t, erasure, EndOfCopy)
		}
		for i, id := range ids {
			if got := s.owesDeletionOf("club", id); got != (i < c.want) {
				t.Errorf("%s: post %d is erased: %v", name, i+1, got)
			}
		}
	}
}

func TestAForceKeepsWhatWasSavedDuringAnOldErasure(t *testing.T) {
	t.Parallel()
	for name, c := range map[string]struct{ dated, copyIsOlder, spared bool }{
		"release 0.9.0 has noted its end":  {spared: true},
		"the copy is from before the note": {copyIsOlder: true},
		"a second erasure has begun":       {dated: true},
	} {
		s := worldWithoutRetention(t, 0).leader
		before := s.send("eve", &wire.Content{Channel: "club", Key: "before"}).ID
		ok(Deletions{s.Shard}.Add(apply.NewErasure("eve", before)))
		post := s.send("eve", &wire.Content{Channel: "club", Key: "meanwhile", Payload: []byte("text")}).ID
		value := s.write("eve", keyed.Write{Name: "n", Value: []byte("chess")}).ID
		end := s.send("ada", &wire.Content{Channel: "other", Key: "last step"}).ID
		if c.copyIsOlder {
			end = chain.NewID(end.Stamp()+1, s.number, 0, 0)
		}
		if c.dated {
			ok(Deletions{s.Shard}.Add(apply.NewDatedErasure("eve", end, end.Stamp())))
		}
		for _, erasure := range append(must(s.Tombstones(apply.Name{User: "eve"})), apply.NewErasure("eve", end)) {
			s.meet(t, erasure, EndOfCopy)
		}
		if !s.owesDeletionOf("club", before) || s.owesDeletionOf("club", post) == c.spared || s.owesDeletionOf(clubLog, value) == c.spared {
			t.Errorf("%s: a force deletes the first post: %v, the second: %v, and the value: %v",
				name, s.owesDeletionOf("club", before), s.owesDeletionOf("club", post), s.owesDeletionOf(clubLog, value))
		}
	}
}
