package operate

import (
	"slices"
	"testing"

	"github.com/shardline/shardline/internal/proto/netmap"
)

func TestASecondForceAsksTheBridgesThatEitherHasUnseated(t *testing.T) {
	shard := netmap.Shard{Seats: [netmap.Seats]string{"b0", "b1", "b2"}}
	for _, seats := range [][netmap.Seats]string{{"b0", "b3", "b4"}, {"b0", "b5", "b6"}} {
		forced := netmap.Shard{Seats: seats, Epoch: shard.Epoch + 1, Survivor: "b0", Forced: shard.Forced + 1}
		Survey{}.NoteUnseated(0, shard, &forced)
		shard = forced
	}
	for _, name := range []string{"b1", "b2", "b3", "b4"} {
		if !slices.Contains(shard.Unseated[:], name) {
			t.Errorf("%s is not among %q", name, shard.Unseated)
		}
	}
}
