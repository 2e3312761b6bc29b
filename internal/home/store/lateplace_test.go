package store

import (
	"slices"
	"testing"

	"github.com/shardline/shardline/internal/proto/chain"
	"github.com/shardline/shardline/internal/proto/wire"
)

// passing is the query of a reader that has had these messages, and follows the last.
func passing(ids ...chain.ID) *wire.Query {
	var footprints chain.Footprints
	for _, id := range ids {
		footprints.NoteID(id)
	}
	return &wire.Query{After: chain.CursorAt(ids[len(ids)-1]), Earlier: footprints.Encode("club")}
}

func (s *seat) connectedReader() *wire.Query { return passing(tailFrom(0).catchUp(s).ids...) }

func TestAPlaceThatAnOrdinaryForceDoesNotProveGoesBackToTheStart(t *testing.T) {
	const forcedAt, minute = 120_000, 60_000
	// A rollback has lost these, and the clocks went back with it.
	for _, last := range []uint64{103, forcedAt - 1, forcedAt + 1000, forcedAt + minute} {
		home := history(t, 10, 12, 14)
		home.force(1)
		home.goOn(forcedAt)
		lostToRollback := history(t, 100, 101, 102, last)
		wantAnswers(t, lostToRollback, home, "reset to 0", 1, 6)
		home.goOn(forcedAt + 2*minute)
		wantAnswers(t, lostToRollback, home, "reset to 0", 1, 7)
		if got := home.locate(t, lostToRollback.connectedReader()); got != "reset to 2" {
			t.Errorf("a reader with earlier places gets %q, though the histories part after #2", got)
		}
	}
}

func TestATailOfATermThatTheSurvivorNeverHeardGoesBackToItsEarlierOne(t *testing.T) {
	home, read := history(t, 10, 12), history(t, 10, 12, 14)
	earlier := tailFrom(0).catchUp(read).place
	read.goOn(20)
	home.force(1)
	tail := tailFrom(0).catchUp(read)
	tail.ids, tail.place.Earlier = nil, []*wire.TailPlace{earlier}
	if tail.catchUp(home); tail.undone != 1 || len(tail.ids) != 0 {
		t.Errorf("it gets %d resets, and %d messages again", tail.undone, len(tail.ids))
	}
}

func TestATailOfStateThatIsBehindIsResetIfWhatLayAheadIsLost(t *testing.T) {
	for _, forced := range []bool{false, true} {
		for _, loses := range []bool{false, true} {
			home, read := history(t, 10, 12), history(t, 10, 12)
			if loses {
				read.goOn(14)
			}
			ofState, ofMessages := tailFrom(0), tailFrom(0)
			ofState.state = &wire.EntryFilter{}
			ofState.ask(read, 1)
			ofMessages.ask(read, 1)
			if forced {
				home.force(1)
			}
			home.goOn(20)
			ofState.catchUp(home)
			ofMessages.catchUp(home)
			if (ofState.undone == 1) != loses || ofMessages.undone != 0 || !slices.Equal(ofState.ids, ofMessages.ids) {
				t.Errorf("forced %t, with a loss %t: one of state gets %+v, and one of messages %+v", forced, loses, ofState, ofMessages)
			}
		}
	}
}
