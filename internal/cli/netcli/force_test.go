package netcli

import (
	"slices"
	"strings"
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

func TestAForcesPreviewHasOneOrderWhereverTheBridgesSit(t *testing.T) {
	for _, holders := range [][netmap.Seats]string{{"a", "b", ""}, {"", "b", "a"}, {"b", "", "a"}, {"c", "a", "b"}} {
		m, survey := surveyOfB(holders, "")
		var lines []string
		describeLoss(m, survey, 0, netmap.Shard{Epoch: 1, Survivor: "b"}, func(line string) { lines = append(lines, line) })
		want := []string{"  b has applied", "  a does not answer", "  One seat is vacant"}
		if holders[0] == "c" {
			want[2] = "  c does not answer"
		}
		if !slices.EqualFunc(lines[2:5], want, strings.HasPrefix) {
			t.Errorf("with the seats %q, the preview is:\n%s", holders, strings.Join(lines, "\n"))
		}
	}
}
