package group

import (
	"slices"
	"strings"
	"testing"
)

func TestSeatsThatAllSetTheirDataAsideBeginNoEmptyShard(t *testing.T) {
	t.Parallel()
	for name, damaged := range map[string]int{"three are damaged": 3, "one is damaged and two are empty": 1} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			c := startOnDisk(t, 3)
			c.save("club", "a", nil)
			c.stop(c.nodes...)
			for _, n := range c.nodes[:damaged] {
				n.garble("MANIFEST", func(int64) int64 { return 10 })
			}
			for _, n := range c.nodes[damaged:] {
				n.dir += "-new"
			}
			c.start(c.nodes...)
			c.await("every seat to ask for a copy", func() bool {
				return !slices.ContainsFunc(c.nodes, func(n *node) bool {
					status := n.host.Load().Status()[0]
					if status.Cleared {
						t.Fatalf("%s answers with %d messages", n.name, len(c.history(n, "club")))
					}
					return !strings.Contains(status.Waiting, "damaged")
				})
			})
		})
	}
}
