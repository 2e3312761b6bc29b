package group

import (
	"fmt"
	"testing"
	"time"

	"github.com/shardline/shardline/internal/proto/netmap"
	"github.com/shardline/shardline/internal/proto/wire"
)

func TestSlowModesWaitsOutlastARestart(t *testing.T) {
	t.Parallel()
	c := startCluster(t, 1)
	for i := range 5 {
		c.save("club", fmt.Sprint("a page before ", i), make([]byte, 100<<10))
	}
	c.publish(func(m *netmap.Map) { m.OwnLimits = netmap.OwnLimits{{Name: "club", SlowSeconds: 3600}} })
	c.saveAs("eve", "one")
	c.stop(c.nodes...)
	c.start(c.nodes...)
	second := newSend("club", "two", []byte("two"))
	second.Content.User = "eve"
	if problem := c.send(second).Problem; problem.GetCode() != wire.Code_CODE_OVERLOADED || problem.Retry() < 50*time.Minute {
		t.Errorf("a second post got %v", problem)
	}
	if c.saveAs("newcomer", "hello").IsZero() {
		t.Error("a user who has not posted must wait")
	}
}
