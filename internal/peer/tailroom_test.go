package peer

import (
	"testing"

	"github.com/shardline/shardline/internal/proto/wire"
)

// Live messages wait behind all that a burst in every shard brings at once.
func TestMoreRequestsAtOnceBringNoLargerBurst(t *testing.T) {
	const pictureBytes = liveTailBytes - 1
	ordinary := tailRoomBytes / heldBy(&wire.Tail{Bytes: liveTailBytes})
	for shards := 1; shards <= 4096; shards++ {
		request := &wire.Tail{Bytes: liveTailBytes}
		keepToShare(request, shards)
		atOnce := min(int64(shards), tailRoomBytes/heldBy(request))
		if burst := atOnce * int64(min(request.Room, pictureBytes)); burst > (ordinary+1)*liveTailBytes || atOnce > 2*wire.MaxReads {
			t.Fatalf("with %d shards, %d requests bring %d bytes at once", shards, atOnce, burst)
		}
	}
}
