package operate

import (
	"fmt"
	"slices"

	"github.com/shardline/shardline/internal/proto/wire"
)

var findings = map[string]string{
	wire.Finding_FINDING_SLOW.Label():      "answers far more slowly than the other two bridges of shard %d, which take over its lead, feeds and peers",
	wire.Finding_FINDING_SLOW_DISK.Label(): "has a far slower disk than the other two bridges of shard %d, which take over its lead and feeds",
	wire.Finding_FINDING_RESTING.Label():   "was lately slow in shard %d, and has yet to get its work back",
}

// SlowSeats lists what the seats of each shard hold against one of them.
func (s Survey) SlowSeats() (verdicts []string) {
	for _, report := range s {
		if report.Status == nil {
			continue
		}
		for _, seat := range report.Status.Shards {
			if finding, known := findings[seat.Finding]; known {
				verdicts = append(verdicts, seat.Slow+" "+fmt.Sprintf(finding, seat.Shard))
			}
		}
	}
	slices.Sort(verdicts)
	return slices.Compact(verdicts)
}
