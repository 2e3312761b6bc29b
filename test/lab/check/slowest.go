package check

import (
	"maps"
	"slices"

	"github.com/shardline/shardline/test/lab/record"
)

// listSlowest leaves out a delivery whose sender has moved its clock since, which only seemed slow.
func (c *checker) listSlowest(slowest record.Slowest) {
	for _, heading := range slices.Sorted(maps.Keys(slowest)) {
		for _, trace := range slowest[heading] {
			if post := c.ledger(trace.Channel).post(trace.Seq); post == nil || clockOf(post) <= trace.Clock {
				c.report.Slowest = append(c.report.Slowest, trace)
			}
		}
	}
}
