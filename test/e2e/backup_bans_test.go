package e2e

import (
	"errors"
	"os"
	"path/filepath"
	"testing"

	"github.com/shardline/shardline"
	"github.com/shardline/shardline/test/e2e/cluster"
)

func TestABackupThatHasLostItsFileOfRevocationsStillRestoresThem(t *testing.T) {
	t.Parallel()
	for name, follows := range map[string]bool{"of one moment": false, "following": true} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			c, backup := cluster.Up(t, cluster.Size{Shards: 1, Bridges: 3, Peers: 1}), filepath.Join(t.TempDir(), "backup")
			eve := withOneGrant(c, "eve", 0)
			cluster.NewLedger(t).Post(c.Peers[0], "talk")
			c.Operate("revoke", "eve")
			if source := c.Bridges[0]; follows {
				follower := newFollower(t, c, "--tail")
				follower.Start()
				awaitFollowed(t, follower)
				follower.Kill()
				backup = follower.Dir
			} else {
				cluster.Run(t, "backup", "--admin", source.Admin, "--key", filepath.Join(c.Dir, "config", source.Name+".pem"), backup)
			}
			// The network's folder knows nothing of a backend's revocation.
			must(errors.Join(os.Remove(filepath.Join(backup, "revocations.1")), os.Remove(filepath.Join(c.Dir, "network.map.revocations.1"))))
			restoreOnNewHosts(c, backup)
			peer, err := shardline.Open(patient(t), eve)
			if err == nil {
				defer peer.Close()
			}
			if _, denied := errors.AsType[*shardline.DeniedError](err); !denied {
				t.Errorf("the revoked user got %v", err)
			}
		})
	}
}
