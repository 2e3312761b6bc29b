package client_test

import (
	"testing"
	"time"

	"github.com/shardline/shardline"
	"github.com/shardline/shardline/test/rig/testnet"
)

func TestAQuietTailHasNothingBufferedWhenItResumes(t *testing.T) {
	t.Parallel()
	testnet.OnVirtualTime(t, testnet.Config{Shards: 1, Bridges: 3, RoundTrip: 2 * time.Millisecond}, func(t *testing.T, n *testnet.Network) {
		tail := must(tailer(t, n).Tail(t.Context(), shardline.TailNow))(t)
		defer tail.Close()
		for event, err := range tail.Events(testnet.Context(t)) {
			switch must(event, err)(t).Kind {
			case shardline.EventCaughtUp:
				n.Cables.Cut(func(string, string) bool { return true })
			case shardline.EventStalled:
				n.Cables.Heal()
			case shardline.EventResumed:
				if tail.Buffered() {
					t.Error("it promises an event, and none will come")
				}
				return
			}
		}
	})
}
