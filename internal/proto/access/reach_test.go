package access_test

import (
	"fmt"
	"testing"

	"github.com/shardline/shardline/internal/proto/access"
	"github.com/shardline/shardline/internal/proto/netmap"
)

// If both were most, a bridge could start without a ban. If neither were, a split would stop both sides.
func TestOfAnySplitOfTheBridgesExactlyOneSideIsMost(t *testing.T) {
	m := &netmap.Map{Shards: []netmap.Shard{{Seats: [...]string{"0", "1", "2"}}, {Seats: [...]string{"3", "4", "5"}}, {Seats: [...]string{"1", "3", "5"}}}}
	for split := range 1 << 7 {
		sides := [2]access.Bridges{{}, {}}
		for i := range 7 {
			sides[split>>i&1][fmt.Sprint(i)] = true
		}
		if sides[0].Most(m) == sides[1].Most(m) {
			t.Fatalf("%v against %v", sides[0], sides[1])
		}
	}
}
