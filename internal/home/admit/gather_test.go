package admit

import (
	"fmt"
	"slices"
	"testing"

	"github.com/shardline/shardline/internal/proto/chain"
	"github.com/shardline/shardline/internal/proto/wire"
)

func TestPatientSendsShareAnEntryAndHoldUpNoPost(t *testing.T) {
	r, held := newRig(nil), 0
	offerPatient := func(count int) {
		for range count {
			r.keys++
			name := fmt.Sprint(r.keys)
			content := &wire.Content{User: name, Channel: name, Key: name, Salt: zeros[:chain.SaltBytes], Sender: zeros[:32], ExpiresMs: 1}
			r.Offer(r.clock, Request{Send: &wire.Send{Patient: true, Route: 1, Content: content}, Arrived: r.clock, Done: func(ack *wire.Ack) {
				if ack.Held {
					held++
				}
			}})
			r.commit()
		}
	}
	wantEntries := func(when string, want ...int) {
		t.Helper()
		var sizes []int
		for _, entry := range r.entries {
			sizes = append(sizes, len(entry))
		}
		if !slices.Equal(sizes, want) || held > 0 {
			t.Fatalf("%s the entries have %v sends, not %v, and %d senders were told to wait", when, sizes, want, held)
		}
	}
	offerPatient(4)
	r.stall(gatherTime - step)
	wantEntries("in a quiet shard", 1)
	r.stall(2 * step)
	wantEntries("after the wait", 1, 3)
	offerPatient(2)
	r.offer("ada", "club", 10, false)
	r.serve()
	wantEntries("with a post", 1, 3, 3)
}
