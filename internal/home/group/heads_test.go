package group

import (
	"bytes"
	"fmt"
	"testing"

	"github.com/shardline/shardline/internal/home/apply"
)

func TestAComparisonFindsAChannelOnAnyPage(t *testing.T) {
	t.Parallel()
	channels := []string{"ants", "bees", "cats", "dogs"}
	for _, lost := range channels {
		t.Run(lost, func(t *testing.T) {
			t.Parallel()
			c := startOnDisk(t, 3)
			c.settle(channels...)
			wrong, sound := c.nodes[0], c.nodes[1]
			wrong.lose(func(key []byte) bool { return key[0] != 'l' && bytes.Contains(key, []byte(lost)) })
			// Without the third seat, neither acts on what it finds.
			c.start(wrong, sound)
			for perPage := uint32(1); perPage <= 5; perPage++ {
				compare := func(n, with *node) (d apply.Difference) {
					c.await(fmt.Sprint("an answer from ", with.name), func() bool {
						var err error
						d, err = n.host.Load().seat(0).compareWith(c.netmap.Named(with.name), 0, perPage)
						return err == nil
					})
					return d
				}
				if got := [...]apply.Difference{compare(wrong, sound), compare(sound, wrong)}; got != [...]apply.Difference{{Lacks: lost}, {Exceeds: lost}} {
					t.Errorf("with %d heads a page: %+v", perPage, got)
				}
			}
		})
	}
}
