package netcli

import (
	"testing"
	"time"

	"github.com/shardline/shardline/internal/proto/netmap"
)

func TestAForceUnderRetentionSignsTheOperatorsTime(t *testing.T) {
	for _, retention := range []int64{0, 60} {
		m := &netmap.Map{
			Bridges: []netmap.Bridge{{Name: "a"}, {Name: "b"}, {Name: "c"}},
			Shards:  []netmap.Shard{{Seats: [netmap.Seats]string{"a", "b", "c"}}},
			Limits:  netmap.Limits{RetentionSeconds: retention},
		}
		beganMs := time.Now().UnixMilli()
		err := forceFlags{survivors: []string{"a"}}.edit(nil, []uint32{0})(m)
		if signed := m.Shards[0].ForcedMs >= beganMs; err != nil || signed != (retention > 0) {
			t.Errorf("under a retention of %d s the force has the time %d: %v", retention, m.Shards[0].ForcedMs, err)
		}
	}
}

func TestAForceThatWasCutShortIsRepeatedWithTheSameFlags(t *testing.T) {
	for _, flags := range []forceFlags{{moves: []string{"0:d=c"}}, {replacements: map[string]string{"d": "c"}}} {
		for seen, allowed := range map[uint64]bool{0: true, 6: false} {
			m := &netmap.Map{
				Version: 7,
				Bridges: []netmap.Bridge{{Name: "a"}, {Name: "b"}, {Name: "c"}, {Name: "d"}},
				Shards:  []netmap.Shard{{Seats: [netmap.Seats]string{"a", "b", "c"}, Epoch: 1, Forced: 5, Since: [netmap.Seats]uint64{2: 5}, Seen: seen}},
			}
			flags.survivors = []string{"a"}
			if err := flags.edit(nil, []uint32{0})(m); (err == nil) != allowed {
				t.Errorf("%+v, after a check at version %d: %v", flags, seen, err)
			}
		}
	}
}
