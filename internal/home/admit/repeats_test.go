package admit

import (
	"testing"
	"time"

	"github.com/shardline/shardline/internal/proto/netmap"
	"github.com/shardline/shardline/internal/proto/wire"
)

func TestEachForceGivesAUserABoundedAllowanceOfRepeats(t *testing.T) {
	for name, c := range map[string]struct {
		own         netmap.OwnLimits
		least, most int
	}{
		"slow mode":            {netmap.OwnLimits{{Name: "club", SlowSeconds: 3600}}, 17, 17},
		"a message per second": {netmap.OwnLimits{{Name: "club", MessageRate: 1, MessageBurst: 1}}, 60, 62},
		"the default limits":   {nil, 13_990, 14_010},
	} {
		r := newRig(nil)
		r.SetOwnLimits(c.own)
		for epoch := uint32(1); epoch <= 2; epoch++ {
			repeat, taken := &wire.Send{Epoch: epoch, FormerId: []byte("ID"), Content: &wire.Content{User: "ada", Channel: "club"}}, 0
			for taken <= c.most && r.rates.admit(r.clock, repeat, r.users.open("ada"), r.channels.open("club"), 1) == nil {
				taken++
			}
			if taken < c.least || taken > c.most {
				t.Errorf("%s: epoch %d took %d repeats at once, want %d to %d", name, epoch, taken, c.least, c.most)
			}
			r.clock += time.Hour
		}
	}
}
