package operate

import (
	"strings"
	"testing"

	"github.com/shardline/shardline/test/rig/testnet"
)

func TestAMoveThatIsWaitingFailsOnceItsSeatIsGivenBack(t *testing.T) {
	t.Parallel()
	running := testnet.Start(t, testnet.Config{Shards: 1, Bridges: 4})
	spare, n := seatless(running.Map), folderOf(t, running)
	former, newcomer := running.Map.Shards[0].Seats[0], running.Map.Bridges[spare].Name
	givenBack := false
	// The command waits for what it tells, which puts each step in its place.
	err := n.Change(testnet.Context(t), Move{From: former, To: newcomer}.Apply, func(line string) {
		switch {
		case strings.HasPrefix(line, "signed map"):
			check(t, running.Bridges[spare].Close())
		case strings.HasPrefix(line, "waiting") && !givenBack:
			colleague, err := Open(n.Dir)
			check(t, err)
			check(t, colleague.Change(testnet.Context(t), Move{From: newcomer, To: former}.Apply, func(string) {}))
			givenBack = true
		}
	})
	if !givenBack || err == nil || !strings.Contains(err.Error(), "another command has changed the map") {
		t.Errorf("the move gave %v, and its seat was given back: %v", err, givenBack)
	}
}
