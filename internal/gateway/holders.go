package gateway

import (
	"slices"

	"google.golang.org/protobuf/proto"

	"github.com/shardline/shardline/internal/bridge/serving"
	"github.com/shardline/shardline/internal/proto/netmap"
	"github.com/shardline/shardline/internal/proto/wire"
)

// holders follows the shards that have healed themselves. The gateway seals whatever a holder feeds it, so it believes
// only what two bridges say: one stolen key must not be able to name its own bridge. It needs Maps.Adopting to be locked.
type holders struct {
	maps *serving.Maps
	// said has each bridge's last word, encoded for each shard.
	said     map[string][]string
	believed netmap.Hearsay
}

func newHolders(server *serving.Server) *holders {
	return &holders{maps: &server.Maps, said: map[string][]string{}, believed: netmap.Hearsay{}}
}

// HearHolders takes the lock.
func (h *holders) HearHolders(bridge string, word *wire.Holders) {
	h.maps.Adopting.Lock()
	defer h.maps.Adopting.Unlock()
	signed, agreed := h.maps.Signed(), &wire.Holders{}
	delete(h.said, bridge)
	var own []string
	for _, seating := range word.Shards {
		encoded, _ := proto.Marshal(seating) // It has been decoded.
		own = append(own, string(encoded))
		for other, theirs := range h.said {
			if signed.Named(other) != nil && slices.Contains(theirs, string(encoded)) {
				agreed.Shards = append(agreed.Shards, seating)
				break
			}
		}
	}
	if h.said[bridge] = own; h.believed.Hear(agreed, false) {
		h.maps.FollowHolders(h.believed.Over(signed))
	}
}

// StoreMap and the next two are a store that keeps nothing.
func (h *holders) StoreMap(m *netmap.Map) (*netmap.Map, error) { return h.believed.Over(m), nil }
func (h *holders) Adopted(*netmap.Map)                         {}
func (h *holders) AwaitsLostMap() bool                         { return false }
