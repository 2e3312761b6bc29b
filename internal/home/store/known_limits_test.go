package store

import (
	"errors"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/shardline/shardline/internal/proto/chain"
	"github.com/shardline/shardline/internal/proto/expiry"
	"github.com/shardline/shardline/internal/proto/feature"
	"github.com/shardline/shardline/internal/proto/keyed"
	"github.com/shardline/shardline/internal/proto/wire"
)

// The clients make up for this only if they have made the later read themselves.
func TestAFollowerFromAnOlderCursorIsResetIfALaterReadIsLost(t *testing.T) {
	t.Parallel()
	var seats [2]*stateSeat
	for i := range seats {
		seats[i] = &stateSeat{seat: open(t, vfs.NewMem(), "/data"), level: feature.SpanningCursors}
		seats[i].write("ada", keyed.Write{Name: "kept"})
	}
	lost, putBack := seats[0], seats[1]
	_, older, _ := lost.readAll(&wire.StateQuery{})
	lost.write("ada", keyed.Write{Name: "lost"})
	_, later, _ := lost.readAll(&wire.StateQuery{})
	putBack.elect()
	isReset := func(cursor []byte) bool {
		return must(putBack.State(t.Context(), &wire.StateQuery{Channel: "club", After: cursor})).Lost
	}
	if !isReset(later) {
		t.Fatal("the later read's own cursor goes on")
	}
	expectToFail(t, !isReset(older), "bugs/state-from-beyond-a-cursor")
}

func TestALostCursorKeepsTheExpiredMessagesThatItShares(t *testing.T) {
	t.Parallel()
	s := rolledBack(t, vfs.NewMem())
	s.cutoff = stampOf(s.last + 1)
	s.saveInTerm()
	s.sweep()
	got := s.locate(t, &wire.Query{After: chain.CursorAt(chain.NewID(stampOf(4), 7, 0, 4))})
	if got != "reset to 0" && got != "reset to 3" {
		t.Fatalf("got %s", got)
	}
	expectToFail(t, got == "reset to 0", "bugs/clients-retention-resets-to-start")
}

func TestARunningReaderKeepsTheExpiredMessagesFromBeforeALoss(t *testing.T) {
	t.Parallel()
	got := resetAmongExpired(t, []uint64{20, 22}, []uint64{30, 32, 34, 36})
	if got != "reset to 0" && got != "reset to 4" {
		t.Fatalf("got %s", got)
	}
	expectToFail(t, got == "reset to 0", "bugs/clients-retention-resets-to-start")
}

func TestAFolderIsPurgedOnADiskThatSomethingElseHasFilled(t *testing.T) {
	t.Parallel()
	a := newAsideOn(t, filledUp{vfs.Default})
	err := a.purge.Run(t.Context(), network, func(uint32) expiry.Cutoff { return expiry.Cutoff{All: stampOf(6)} })
	if expectToFail(t, errors.Is(err, errNoRoom), "bugs/K13"); err != nil {
		t.Error(err)
	}
}

type filledUp struct{ vfs.FS }

func (filledUp) GetDiskUsage(string) (vfs.DiskUsage, error) {
	return vfs.DiskUsage{TotalBytes: 100 << 30, AvailBytes: 1 << 20}, nil
}
