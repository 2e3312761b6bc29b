package shardline

import (
	"testing"

	"github.com/shardline/shardline/internal/proto/wire"
)

func TestALastAnswerThatAWriteHasOvertakenIsNoCatchingUp(t *testing.T) {
	tail := &Tail{shards: make([]tailedShard, 1)}
	for _, reached := range []uint64{8, 9} {
		next := &wire.TailPlace{Stamp: reached, Merged: &wire.TailPlace{Stamp: 9}}
		if tail.noteProgress(tailAnswer{Tailed: &wire.Tailed{WithState: true, Committed: 9, Next: next}}); tail.caughtUp != (reached == 9) {
			t.Errorf("at %d of 9, caught up is %v", reached, tail.caughtUp)
		}
	}
}
