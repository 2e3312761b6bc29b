package client_test

import (
	"testing"
	"time"

	"github.com/shardline/shardline"
	"github.com/shardline/shardline/internal/proto/chain"
	"github.com/shardline/shardline/test/rig/testnet"
)

func TestAStalledChannelThatBeganAfterAFutureIDResumesExactly(t *testing.T) {
	t.Parallel()
	testnet.OnVirtualTime(t, fourBridges, func(t *testing.T, n *testnet.Network) {
		peer, positions := n.Peer(t), map[string]shardline.Position{}
		for _, channel := range channelsInEveryHome(n) {
			positions[channel] = shardline.AfterID(chain.FirstIDAt(time.Now().Add(time.Hour)))
		}
		for _, b := range n.Bridges[:2] {
			must(0, b.Close())(t)
		}
		time.Sleep(10 * time.Second)
		first := must(peer.Subscribe(t.Context(), positions))(t)
		positions = first.Positions()
		first.Close()
		n.Restart(t, 0)
		n.Restart(t, 1)
		n.AwaitReady(t)
		skipped := 0
		for channel, position := range positions {
			post(t, peer, channel, 1, 1)
			if subscribe(t, peer, channel, position).Cursors()[channel].Seq > 0 {
				skipped++
			}
		}
		if skipped > 0 {
			t.Errorf("%d of %d channels skipped a post", skipped, len(positions))
		}
	})
}

// A stalled channel is known to have saved less than its reader has had.
func TestAStalledChannelThatBeganAfterAPastIDRepeatsNothing(t *testing.T) {
	t.Parallel()
	testnet.OnVirtualTime(t, fourBridges, func(t *testing.T, n *testnet.Network) {
		poster, positions := n.Peer(t), map[string]shardline.Position{}
		for _, channel := range channelsInEveryHome(n) {
			positions[channel] = shardline.AfterID(post(t, poster, channel, 1, 1)[0].ID)
		}
		for _, b := range n.Bridges[:2] {
			must(0, b.Close())(t)
		}
		time.Sleep(5 * time.Second)
		for channel, position := range must(poster.Subscribe(t.Context(), positions))(t).Positions() {
			if cursor, placed := position.Cursor(); position != positions[channel] && (!placed || cursor.Seq != 1) {
				t.Errorf("%s goes on from %+v", channel, position)
			}
		}
	})
}
