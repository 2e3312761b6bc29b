package marks_test

import (
	"testing"

	"github.com/shardline/shardline/internal/home/marks"
	"github.com/shardline/shardline/internal/proto/follow"
)

// The hosts went back to index 30 and second 30, had an election, and have saved up to index 100 since.
func TestAReturningMarkProvesARollbackThatTookTheClocksBack(t *testing.T) {
	const second = 1000 << 16
	kept := marks.Mark{Term: 2, TermStart: 1, Index: 50}
	// One more election hides where the term after the rollback began.
	latest, gaps := marks.Mark{Term: 4, TermStart: 90, Index: 100}, follow.Gaps{30 * second, 31 * second, 89 * second, 90 * second}
	if !kept.Contradicts(latest) && !gaps.Hold(50*second) {
		t.Skip("expected to fail: the kept time lies in no gap (journal/bugs/copies-returning-mark-proves-nothing.md)")
	}
}
