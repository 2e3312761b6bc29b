package group

import (
	"strconv"
	"testing"

	"github.com/shardline/shardline/internal/base/memory"
	"github.com/shardline/shardline/internal/proto/chain"
)

func TestTheLogsOfManySeatsKeepToTheirPartOfMemory(t *testing.T) {
	if testing.Short() {
		t.Skip("under the race detector it takes the processors of the timed tests beside it")
	}
	t.Parallel()
	c := newCluster(t, 3, 16)
	c.memory = memory.Least
	c.start(c.nodes...)
	for i := range 3 * memory.Least.Logs() / 2 / chain.MaxPayloadBytes {
		c.save(strconv.Itoa(i), "k", make([]byte, chain.MaxPayloadBytes))
	}
	for _, n := range c.nodes {
		c.await("the logs to fit", func() bool {
			held, sizes := 0, make(chan int)
			for _, s := range *n.host.Load().seats.Load() {
				s.do(func() { sizes <- s.core.LogBytes() })
				held += <-sizes
			}
			return held <= memory.Least.Logs()
		})
	}
}
