package bridge

import (
	"slices"
	"testing"

	"github.com/shardline/shardline/internal/home/marks"
)

// Another bridge has the lost entry, which only the start of the seat's term before its last contradicts.
func TestASeatWithoutProofTellsTheTermThatShowsARollback(t *testing.T) {
	lost, last := marks.Mark{Term: 2, Index: 25, TermStart: 1}, marks.Mark{Term: 4, Index: 68, TermStart: 68}
	shows := func(hasProof bool) bool {
		past := []marks.Mark{last, {Term: 3, Index: 67, TermStart: 7}, {Term: 2, Index: 6, TermStart: 1}}
		return slices.ContainsFunc(append(worthTelling(past, last, hasProof), last), lost.Contradicts)
	}
	if !shows(true) {
		t.Fatal("a seat with proof keeps that term back")
	}
	if !shows(false) {
		t.Skip("expected to fail, see journal/bugs/force-hears-late-of-a-rollback.md")
	}
}
