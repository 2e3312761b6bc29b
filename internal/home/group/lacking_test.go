package group

import (
	"fmt"
	"slices"
	"testing"

	"github.com/shardline/shardline/internal/proto/chain"
)

func TestARecoveryBringsBackWhatAForceGaveUpForDamage(t *testing.T) {
	t.Parallel()
	c := stalled{cluster: startOnDisk(t, 5), ids: map[string][]chain.ID{}}
	c.survivor = c.nodes[0]
	for _, channel := range []string{"ants", "bees", "cats"} {
		for seq := 1; seq <= 12; seq++ {
			c.ids[channel] = append(c.ids[channel], c.save(channel, fmt.Sprint(seq), textOf(channel, seq)))
		}
	}
	c.wantAll(c.nodes[:3]...)
	c.stop(c.nodes...)
	c.start(c.survivor)
	c.stop(c.survivor)
	c.spoilBees(5)
	c.forceOnto(c.survivor, c.nodes[3], c.nodes[4])
	if !c.history(c.survivor, "bees")[4].Lost() {
		t.Fatal("the force gave nothing up")
	}
	away := c.nodes[1:3]
	c.start(away...)
	c.recover(away...)
	for channel := range c.ids {
		copies := map[string]int{}
		for _, record := range c.history(c.survivor, channel) {
			copies[string(record.Payload())]++
			// A reader that had the post before the damage knows it by that ID.
			if first := record.FirstID(); !record.Lost() && !slices.Contains(c.ids[channel], first) {
				t.Errorf("%s has a post with the first ID %v, which none was saved under", channel, first)
			}
		}
		for seq := 1; seq <= 12; seq++ {
			if got := copies[string(textOf(channel, seq))]; got != 1 {
				t.Errorf("%s has post %d %d times", channel, seq, got)
			}
		}
	}
}
