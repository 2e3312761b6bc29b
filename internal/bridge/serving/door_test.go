package serving

import (
	"testing"

	"github.com/shardline/shardline/internal/base/memory"
)

func TestTheDoorKeepsNoMoreCallersThanMemoryHoldsHoweverManyFilesMayBeOpen(t *testing.T) {
	const callerBytes = 64 << 10
	for _, budget := range []memory.Budget{memory.Least, memory.Ample} {
		shares := shareFiles(1<<20, 3).withinMemory(budget.Callers())
		if peers := shares.door - shares.forBridges; peers <= budget.Links() || shares.door*callerBytes > int(budget) {
			t.Errorf("with %d MiB it keeps %d connections, for %d links", budget>>20, shares.door, budget.Links())
		}
	}
}
