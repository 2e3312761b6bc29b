package healsim

import (
	"slices"
	"testing"
	"time"
)

func TestANewcomerThatWasOfferedNothingIsNotPassedOver(t *testing.T) {
	t.Parallel()
	w := newWorld(t, 1, 4, 3, 1)
	w.run(time.Minute)
	followers := slices.DeleteFunc(slices.Clone(w.bridges[:3]), func(b *bridge) bool { return b == w.shards[0].leader })
	w.kill(followers[0])
	w.run(healAfter / 2)
	stayer := w.bridges[slices.IndexFunc(w.bridges, func(b *bridge) bool { return b.up() && b != w.shards[0].leader })]
	stayer.behind = true
	w.run(2 * healAfter)
	w.wantMoves(0)
	stayer.behind = false
	w.run(2 * time.Minute)
	w.wantMoves(1)
}
