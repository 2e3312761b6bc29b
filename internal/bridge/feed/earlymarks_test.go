package feed

import (
	"slices"
	"testing"
	"time"

	"github.com/shardline/shardline/internal/proto/netmap"
	"github.com/shardline/shardline/internal/proto/wire"
)

type markedLinks struct {
	jammed
	told []wire.LinkID
}

func (m *markedLinks) Send(to wire.LinkID, message wire.Message) {
	if _, is := message.(*wire.Fresh); is {
		m.told = append(m.told, to)
	}
}

func TestEarlyMarksGoToTheOutsidersThatAnswerInTurn(t *testing.T) {
	driver, m := new(markedLinks), &netmap.Map{Shards: []netmap.Shard{{Seats: [3]string{"b1", "b2", "b3"}}}}
	trunks := NewTrunks("b1", driver)
	for _, name := range []string{"b1", "b2", "b3", "b4", "silent", "b6"} {
		m.Bridges = append(m.Bridges, netmap.Bridge{Name: name})
		if trunk := trunks.To(name, wire.Role_ROLE_FEED); name != "silent" {
			trunk.Heard(0)
		}
	}
	for now := time.Duration(0); now < 3*earlyMarkGap; now += time.Millisecond {
		trunks.TellMark(now, m, new(wire.Fresh))
	}
	if !slices.Equal(driver.told, []wire.LinkID{4, 6, 4}) {
		t.Errorf("the marks went over the links %v", driver.told)
	}
}
