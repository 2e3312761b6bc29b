package operate

import (
	"testing"

	"github.com/shardline/shardline/internal/bridge"
	"github.com/shardline/shardline/internal/home/replica"
	"github.com/shardline/shardline/internal/proto/netmap"
)

func TestTheRivalThatLosesItsSeatIsTheOneWithMostToHandIn(t *testing.T) {
	var survey Survey
	for name, index := range map[string]uint64{"behind": 5, "ahead": 9, "level": 8, "chosen": 3} {
		survey = append(survey, Report{Name: name, Status: &bridge.Status{Copies: map[uint32]replica.Copy{0: {Epoch: 1, Term: 2, Index: index}}}})
	}
	m := &netmap.Map{Shards: []netmap.Shard{{Seats: [3]string{"behind", "ahead", "level"}, Contested: true}}}
	if survey.seatChosenSide(m, 0, []string{"chosen"}); m.Shards[0].Seats != [3]string{"behind", "chosen", "level"} {
		t.Errorf("the seats are %q", m.Shards[0].Seats)
	}
}
