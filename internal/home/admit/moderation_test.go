package admit

import (
	"testing"

	"github.com/shardline/shardline/internal/proto/chain"
	"github.com/shardline/shardline/internal/proto/netmap"
	"github.com/shardline/shardline/internal/proto/wire"
)

func TestAModeratorsDeletionsAreNotCountedAsAChannelsPosts(t *testing.T) {
	for moderates, want := range map[bool]int{true: netmap.DefaultLimits().UserMessageBurst, false: 5} {
		r, u, c, admitted := newRig(nil), new(user), new(channel), 0
		r.SetOwnLimits(netmap.OwnLimits{{Name: "bots", MessageRate: 1, MessageBurst: 5}})
		for range 5000 {
			if r.rates.admit(0, &wire.Send{Channel: "bots", Payload: zeros[:len(chain.ID{})], Deletes: true, Moderates: moderates}, u, c, 1) == nil {
				admitted++
			}
		}
		if admitted != want {
			t.Errorf("with moderates=%v, %d deletions were admitted, want %d", moderates, admitted, want)
		}
		if refusal := r.rates.admit(0, &wire.Send{Channel: "bots"}, new(user), c, 1); moderates != (refusal == nil) {
			t.Errorf("with moderates=%v, the next post got %v", moderates, refusal)
		}
	}
}
