package operate

import (
	"strings"
	"testing"

	"github.com/shardline/shardline/internal/home/replica"
)

func TestASurvivorWithNeitherSeatNorCopyIsRefused(t *testing.T) {
	h := newHistory(t, 1)
	survey := running(h.first, 0, "b0", "b1", "b2")
	status := survey.Of("b0").Status
	status.Shards, status.Copies = nil, map[uint32]replica.Copy{}
	err := survey.CheckSurvivors(h.first, h.after(h.first, Force([]uint32{0}, []string{"b0"})), []uint32{0})
	if err == nil || !strings.Contains(err.Error(), "b0 holds nothing") {
		t.Errorf("the check gave %v", err)
	}
}
