package netmap_test

import (
	"slices"
	"testing"

	"github.com/shardline/shardline/internal/proto/identity"
	"github.com/shardline/shardline/internal/proto/netmap"
)

func TestAMapHeedsWhatItsRivalsHaveGivenUp(t *testing.T) {
	own, leaked, added := identity.Key{1}, identity.Key{2}, identity.Key{3}
	stale := &netmap.Map{Version: 1, Issuers: []identity.Key{own, leaked}, Limits: netmap.Limits{RetentionSeconds: 20}}
	for _, retention := range []int64{0, 60} {
		current := &netmap.Map{Version: 2, Issuers: []identity.Key{own, added}, Limits: netmap.Limits{RetentionSeconds: retention}}
		if current.NoteChanges(stale); current.Heeding(stale) != current {
			t.Errorf("a stale rival has changed the map to %+v", current.Heeding(stale))
		}
		if got := stale.Heeding(current); !slices.Equal(got.Issuers, []identity.Key{own}) || got.Limits.RetentionSeconds != retention {
			t.Errorf("the stale side goes by %+v", got)
		}
	}
}
