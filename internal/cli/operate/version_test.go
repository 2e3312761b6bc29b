package operate

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/shardline/shardline/internal/proto/netmap"
)

// A peer that holds another map of the same version would never show it to its bridge.
func TestAForceFromAnOldFolderIsAboveTheChangesOfAMomentAgo(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		old := &netmap.Map{Version: 1}
		missed := versionAboveAll(old) + 3
		time.Sleep(100 * time.Millisecond)
		if version := versionAboveAll(old); version <= missed {
			t.Errorf("it takes version %d, and peers may hold %d", version, missed)
		}
	})
}
