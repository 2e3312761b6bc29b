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
			if r.rates.admit(0, &wire.Send{Content: &wire.Content{Channel: "bots", Payload: zeros[:len(chain.ID{})], Kind: wire.Kind_KIND_DELETION, Moderates: moderates}}, u, c, 1) == nil {
				admitted++
			}
		}
		if admitted != want {
			t.Errorf("with moderates=%v, %d deletions were admitted, want %d", moderates, admitted, want)
		}
		if refusal := r.rates.admit(0, &wire.Send{Content: &wire.Content{Channel: "bots"}}, new(user), c, 1); moderates != (refusal == nil) {
			t.Errorf("with moderates=%v, the next post got %v", moderates, refusal)
		}
	}
}

func TestAModeratorsDeletionsPassAFloodThatHasSpentAChannelsBytes(t *testing.T) {
	r, moderator, c := newRig(nil), new(user), new(channel)
	r.SetOwnLimits(netmap.OwnLimits{{Name: "bots", ByteRate: 100, ByteBurst: 1000}})
	for range 100 {
		_ = r.rates.admit(0, &wire.Send{Content: &wire.Content{Channel: "bots", Payload: zeros[:100]}}, new(user), c, 1)
	}
	spent := c.bytes.spent
	for i := range 1000 {
		if refusal := r.rates.admit(0, &wire.Send{Content: &wire.Content{Channel: "bots", Payload: zeros[:len(chain.ID{})], Kind: wire.Kind_KIND_DELETION, Moderates: true}}, moderator, c, 1); refusal != nil {
			t.Fatalf("deletion %d got %v", i, refusal)
		}
	}
	if spent == 0 || c.bytes.spent != spent {
		t.Errorf("the flood had spent %v bytes, and with the deletions it is %v", spent, c.bytes.spent)
	}
}

func TestATightLimitOnUsersPostsHoldsUpNeitherAModeratorsDeletionsNorThenItsPosts(t *testing.T) {
	r, u, c, admitted := newRig(nil), new(user), new(channel), 0
	r.rates.UserMessageRate, r.rates.UserMessageBurst, r.rates.UserByteRate, r.rates.UserByteBurst = 2, 10, 100, 1000
	for range 5000 {
		if r.rates.admit(0, &wire.Send{Content: &wire.Content{Channel: "club", Payload: zeros[:len(chain.ID{})], Kind: wire.Kind_KIND_DELETION, Moderates: true}}, u, c, 1) == nil {
			admitted++
		}
	}
	if refusal := r.rates.admit(0, &wire.Send{Content: &wire.Content{Channel: "club"}}, u, c, 1); admitted != netmap.DefaultLimits().UserMessageBurst || refusal != nil {
		t.Errorf("%d deletions were admitted, and the next post got %v", admitted, refusal)
	}
}
