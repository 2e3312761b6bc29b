package operate

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/shardline/shardline/internal/proto/netmap"
)

func TestAForceFromAnOldFolderIsAboveTheChangesOfAMomentAgo(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		old := &netmap.Map{Version: 1}
		missed := nextVersion(old) + 3
		time.Sleep(100 * time.Millisecond)
		if version := nextVersion(old); version <= missed {
			t.Errorf("it takes version %d, and peers may hold %d", version, missed)
		}
	})
}
