package healsim

import (
	"slices"
	"testing"
	"time"

	"github.com/shardline/shardline/internal/proto/netmap"
)

func TestAnOperatorsSuccessorIsNotBlamedForTheVacancyBeforeIt(t *testing.T) {
	t.Parallel()
	w := newWorld(t, 1, 9, 3, 1)
	s, dead := w.shards[0], w.bridges[2]
	w.run(healAfter)
	w.kill(dead)
	w.run(healAfter * 3 / 4)
	w.publish(func(m *netmap.Map) {
		seat := slices.Index(m.Shards[0].Seats[:], dead.Name)
		m.Shards[0].Seats[seat], m.Shards[0].Since[seat] = w.bridges[5].Name, m.Version
		m.Limits.HealAfterSeconds /= 2
	})
	if w.run(3 * time.Second); s.move.UnderWay() {
		t.Errorf("healing gives the seat to %s", w.withKey(s.move.To).Name)
	}
	w.wantMoves(0)
}
