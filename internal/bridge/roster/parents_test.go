package roster

import (
	"testing"

	"github.com/shardline/shardline/internal/proto/wire"
)

func TestAnOrphanIsOfferedOnlyAParentThatCanCarryItsSubtree(t *testing.T) {
	// Link 1 is the root, and 2 the orphan. A line of relays hangs from each.
	const root, orphan = 1, 2
	for name, c := range map[string]struct {
		rootsLine, orphansLine []wire.LinkID
		// Only this one has room. Its last report was of a depth of 2.
		free    wire.LinkID
		offered bool
	}{
		"its own child":                {nil, []wire.LinkID{3}, 3, false},
		"its grandchild":               {nil, []wire.LinkID{3, 4}, 4, false},
		"one that leaves it six hops":  {[]wire.LinkID{3, 4}, []wire.LinkID{5, 6}, 4, true},
		"one that would make it seven": {[]wire.LinkID{3, 4, 7}, []wire.LinkID{5, 6}, 7, false},
		"a deep one, with no subtree":  {[]wire.LinkID{3, 4, 5, 6}, nil, 6, true},
	} {
		r := newCircle(7)
		of := func(link wire.LinkID) *membership { return r.directory.byLink[link].joined.Get("club") }
		for top, line := range map[wire.LinkID][]wire.LinkID{root: c.rootsLine, orphan: c.orphansLine} {
			for _, link := range line {
				r.CalledBack(r.now, link, true)
				r.stand(link, &wire.Standing{After: 7, Depth: 2})
				of(link).forgetParent()
				of(link).given = of(top)
				of(top).children.Put(of(link), of(link))
				top = link
			}
		}
		r.stand(root, &wire.Standing{Eager: true, After: 7, Depth: 1})
		r.stand(c.free, &wire.Standing{After: 7, Depth: 2, Room: wire.FanOut, LeafRoom: wire.FanOut})
		if parent := r.topology.newParent(r.now, of(orphan), true); (parent == of(c.free)) != c.offered {
			t.Errorf("%s: want it offered: %v", name, c.offered)
		}
	}
}
