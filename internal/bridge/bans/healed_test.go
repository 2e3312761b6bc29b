package bans

import (
	"testing"

	"github.com/shardline/shardline/internal/proto/access"
	"github.com/shardline/shardline/internal/proto/netmap"
)

// Two former holders whose disks are old or empty still take the map's seats for theirs.
func TestHoldersThatNoQuorumVouchesForConfirmNoRevocationAlone(t *testing.T) {
	m := &netmap.Map{Version: 1, Shards: threeBridges.Shards}
	for _, name := range []string{"a", "b", "c", "d", "e"} {
		m.Bridges = append(m.Bridges, netmap.Bridge{Name: name})
	}
	stale := heldBy(0, "abc")
	if len(stale.Unreached(m, access.Bridges{"a": true, "b": true})) == 0 {
		t.Error("it is confirmed, though c, d and e may be running the shard without it")
	}
	if len(stale.Unreached(m, access.Bridges{"a": true, "b": true, "d": true})) == 0 {
		t.Error("it is confirmed, though c and e may be running the shard without it")
	}
	if len(stale.Unreached(m, access.Bridges{"a": true, "b": true, "d": true, "e": true})) > 0 {
		t.Error("a stalled shard holds it up, though too few bridges are left to run it")
	}
}
