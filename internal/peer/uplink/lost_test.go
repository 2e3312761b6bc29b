package uplink

import (
	"math/rand/v2"
	"testing"
	"time"

	"github.com/shardline/shardline/internal/proto/identity"
	"github.com/shardline/shardline/internal/proto/netmap"
	"github.com/shardline/shardline/internal/proto/wire"
)

// addressBook keeps where each link leads.
type addressBook struct {
	dialler
	addresses []string
}

func (b *addressBook) Dial(address string, key identity.Key) wire.LinkID {
	b.addresses = append(b.addresses, address)
	return b.dialler.Dial(address, key)
}

func TestAPeerOnWebSocketsLeavesAShardWhoseOnlyURLIsFrozen(t *testing.T) {
	for _, frozenAt := range []time.Duration{0, time.Second} {
		b := &addressBook{}
		u := New(Config{Effects: b, Web: true, Seeds: []string{"wss://a"}, Membership: Membership{Pass: &wire.Ticket{}}, Rand: rand.New(rand.NewPCG(1, 0))})
		u.SetMap(0, &netmap.Map{
			Bridges: []netmap.Bridge{{Name: "a", Address: "a", Web: "wss://a"}, {Name: "b", Address: "b"}, {Name: "c", Address: "c"}, {Name: "d", Address: "d", Web: "wss://d"}},
			Shards:  []netmap.Shard{{Seats: [netmap.Seats]string{"a", "b", "c"}}, {Seats: [netmap.Seats]string{"b", "c", "d"}}},
		})
		u.SetGrants([]string{"grant"})
		for now, answered := step, 0; now < frozenAt+3*time.Second; now += step {
			for u.Tick(now); answered < len(b.addresses); answered++ {
				switch link, address := wire.LinkID(answered+1), b.addresses[answered]; {
				case address == "d", address == "a" && now < frozenAt:
					u.Receive(now, link, wire.Wrap(&wire.Welcome{}))
				case address == "b", address == "c":
					u.LinkDown(now, link)
				}
			}
		}
		if primary, _ := u.Bridges(); primary != "d" || u.Membership.Shard != 1 {
			t.Errorf("frozen at %v: it is at %q in shard %d, having dialled %v", frozenAt, primary, u.Membership.Shard, b.addresses)
		}
	}
}
