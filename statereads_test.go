package shardline

import (
	"testing"

	"github.com/shardline/shardline/internal/proto/chain"
)

func TestOneFollowersResetLeavesALostReadForTheChannelsOthers(t *testing.T) {
	older, lost := chain.NewID(10, 0, 0, 1), chain.NewID(20, 0, 0, 2)
	header, notes := StateQuery{Channel: "club", Prefix: "topic"}, StateQuery{Channel: "club", Prefix: "m/"}
	var reads stateReads
	reads.note("club", lost)
	reads.spend(header)
	reads.note("club", older)
	if spent, left := reads.beyond(header, older), reads.beyond(notes, older); len(spent) != 0 || len(left) != 1 {
		t.Errorf("the follower that was reset checks %v, and the other %v", spent, left)
	}
	if reads.note("club", lost); len(reads.beyond(header, older)) != 1 {
		t.Error("a read that was made again stays spent")
	}
}
