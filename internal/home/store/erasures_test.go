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

// meet does what a seat does with an erasure.
func (s *seat) meet(t *testing.T, erasure apply.Tombstone, atForce bool) {
	ok(Deletions{s.Shard}.Add(erasure))
	erasures := []apply.Tombstone{erasure}
	ok(s.AddErased(t.Context(), append(erasures, must(s.MeetErasures(erasures, atForce))...)))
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
		through, ordered                           chain.Stamp
		knownAtForce, knownAtRivalsForce, metEarly bool
		want                                       int
	}{
		"made on the old side":              {through: between, ordered: between, want: 2},
		"with the old side's clocks ahead":  {through: ahead, ordered: between, want: 2},
		"with the operator's clock ahead":   {through: between, ordered: ahead, want: 2},
		"met before its own time":           {through: ahead, ordered: ahead, metEarly: true, want: 2},
		"known at the old side's own force": {through: between, ordered: between, knownAtRivalsForce: true, want: 2},
		"made before, by wrong clocks":      {through: ahead, ordered: stampOf(0)},
		"known at the force":                {through: ahead, ordered: ahead, knownAtForce: true},
		"of an earlier release":             {through: ahead},
	} {
		s := open(t, vfs.NewMem(), "/data")
		erasure := apply.NewDatedErasure("ada", chain.NewID(c.through, s.number, 0, 0), c.ordered)
		if c.knownAtForce {
			// The operator's folder gives it without the operator's time.
			s.meet(t, apply.NewErasure("ada", erasure.Message.ID()), true)
		}
		s.found(1)
		ids := []chain.ID{s.save("club", "a", nil), s.save("club", "b", nil)}
		if c.metEarly {
			s.meet(t, erasure, false)
		}
		ids = append(ids, s.save("club", "c", nil))
		if c.knownAtRivalsForce {
			rival := open(t, vfs.NewMem(), "/data")
			rival.applySends(c.through + 1)
			rival.meet(t, erasure, true)
			ok(rival.EachTombstone(func(t apply.Tombstone) error { return Deletions{s.Shard}.Add(t) }))
		}
		s.meet(t, erasure, false)
		// The next force meets it again, with all that it has made.
		for _, erasure := range must(s.Tombstones(apply.Name{User: "ada"})) {
			s.meet(t, erasure, true)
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
			s.meet(t, erasure, true)
		}
		if !s.owesDeletionOf("club", before) || s.owesDeletionOf("club", post) == c.spared || s.owesDeletionOf(clubLog, value) == c.spared {
			t.Errorf("%s: a force deletes the first post: %v, the second: %v, and the value: %v",
				name, s.owesDeletionOf("club", before), s.owesDeletionOf("club", post), s.owesDeletionOf(clubLog, value))
		}
	}
}
