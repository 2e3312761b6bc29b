package store

import (
	"testing"

	"github.com/cockroachdb/pebble/v2"

	"github.com/shardline/shardline/internal/home/apply"
	"github.com/shardline/shardline/internal/proto/chain"
	"github.com/shardline/shardline/internal/proto/keyed"
	"github.com/shardline/shardline/internal/proto/wire"
)

// These are the open parts of bugs that are otherwise fixed. Most begin with what release 0.9.0 has stored.

func expectToFail(t *testing.T, shows bool, entry string) {
	t.Helper()
	if shows {
		t.Skipf("expected to fail, see journal/%s.md", entry)
	}
	t.Error("the bug is mended, so make this an ordinary test")
}

// harmAndTrim does to the first write of a state log what release 0.9.0 did once it had wrongly erased that.
func (s *stateSeat) harmAndTrim(id chain.ID) {
	s.harm(id)
	record, view := must(s.Find(apply.Name{Channel: clubLog, ID: id})), must(s.View())
	defer view.Close()
	ok(s.repair(func(batch *pebble.Batch) error { return s.trim(batch, view, []OldValue{{clubLog, record}}) }))
}

func TestAValueThatEveryCopyHasErasedAndTrimmedIsReportedAsLost(t *testing.T) {
	t.Parallel()
	s := worldWithoutRetention(t, 0).leader
	id := s.write("ada", keyed.Write{Name: "n", Value: []byte("chess")}).ID
	s.ageByWeeks(10)
	s.harmAndTrim(id)
	s.wantPicture(t, picture{})
	expectToFail(t, len(s.mendValues(t, noLender)) == 0, "missing-values")
}

func TestARestoredCopyKeepsAValueThatItsSenderHasWronglyTrimmed(t *testing.T) {
	t.Parallel()
	w := worldWithoutRetention(t, 0)
	id, restored := w.leader.write("ada", keyed.Write{Name: "n", Value: []byte("chess")}).ID, w.refilled
	restored.catchUpWith(w.leader)
	restored.wantPicture(t, picture{{name: "n", owner: "ada"}: "chess"})
	ok(restored.dropIndex()) // The upgrade does so.
	w.leader.ageByWeeks(10)
	w.leader.harmAndTrim(id)
	w.leader.write("bob", keyed.Write{Name: "n", Value: []byte("go")})
	restored.catchUpWith(w.leader)
	read, _, _ := restored.readAll(&wire.StateQuery{})
	expectToFail(t, read[entry{name: "n", owner: "ada"}] == "", "missing-values")
}

func TestAFollowerThatReadFromAHarmedCopyHearsOfABorrowedValue(t *testing.T) {
	t.Parallel()
	w := worldWithoutRetention(t, 0)
	id, harmed := w.leader.write("ada", keyed.Write{Name: "n", Value: []byte("chess")}).ID, w.refilled
	harmed.catchUpWith(w.leader)
	// Release 0.9.0 gave this cursor without the value.
	_, cursor, _ := harmed.readAll(&wire.StateQuery{})
	harmed.harm(id)
	if lost := harmed.mendValues(t, w.leader.lender()); len(lost) > 0 {
		t.Fatalf("after a loan these count as lost: %v", lost)
	}
	changes, _, _ := harmed.readAll(&wire.StateQuery{After: cursor})
	expectToFail(t, len(changes) == 0, "missing-values")
}
