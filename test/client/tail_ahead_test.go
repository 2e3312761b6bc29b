package client_test

import (
	"testing"
	"time"

	"github.com/shardline/shardline"
	"github.com/shardline/shardline/test/rig/testnet"
)

// By itself an answer takes two round trips: to the bridge, and for the word of a quorum.
func TestATailThatCatchesUpAsksAheadOfItsAnswers(t *testing.T) {
	t.Parallel()
	const roundTrip, answers, perAnswer = 100 * time.Millisecond, 60, 5
	testnet.OnVirtualTime(t, testnet.Config{Shards: 1, Bridges: 3, RoundTrip: roundTrip, Limits: roomy}, func(t *testing.T, n *testnet.Network) {
		stock(t, n.Peer(t), "album", answers*perAnswer, 105_000)
		peer := tailer(t, n)
		began, seq := time.Now(), uint64(0)
		tail := must(peer.Tail(t.Context(), shardline.TailStart))(t)
		defer tail.Close()
		for event, err := range tail.Events(t.Context()) {
			if must(event, err)(t).Kind == shardline.EventCaughtUp {
				break
			} else if event.Kind != shardline.EventMessage {
				continue
			}
			if seq++; event.Message.Seq != seq {
				t.Fatalf("message %d has seq %d", seq, event.Message.Seq)
			}
		}
		if took := time.Since(began); seq != answers*perAnswer || took > answers*roundTrip*5/4 {
			t.Errorf("%d messages took %v", seq, took)
		}
	})
}
