package localnet

import (
	"fmt"
	"io"
	"os"
	"strings"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/shardline/shardline/internal/home/store"
	"github.com/shardline/shardline/internal/peer"
)

// strayTime lets the nodes of an `up` that has just been killed end too.
const strayTime = 2 * time.Second

// checkStrays fails if a node of the folder is running. Its ports would look taken by another
// program, and the network would move to new ones.
func checkStrays(plan *plan) error {
	entries, err := os.ReadDir(plan.dir)
	if err != nil {
		return err
	}
	deadline := time.Now().Add(strayTime)
	for _, entry := range entries {
		role, _, _ := strings.Cut(entry.Name(), "-")
		for entry.IsDir() && (role == RoleBridge || role == RolePeer) {
			if err = tryLock(role, plan.path(entry.Name())); err == nil {
				break
			} else if time.Now().After(deadline) {
				return fmt.Errorf("%s seems to be running without `up`, so stop it first: %w", entry.Name(), err)
			}
			time.Sleep(pollTime)
		}
	}
	return nil
}

func tryLock(role, dir string) (err error) {
	var folder io.Closer
	if role == RoleBridge {
		folder, err = store.Lock(vfs.Default, dir)
	} else {
		folder, err = peer.OpenFolder(dir)
	}
	if err != nil {
		return err
	}
	return folder.Close()
}
