package operate

import (
	"errors"

	"github.com/shardline/shardline/internal/proto/netmap"
)

// checkQuorum fails unless enough bridges count for a change to know of every earlier one, and to outlast a lost disk.
func (s Survey) checkQuorum(m *netmap.Map, counts func(name string) bool) error {
	if !isMajority(s.InForce(m), counts) {
		return errors.New("more than half of the seated bridges must answer, or this could undo another change")
	}
	if !s.twoHolders(m, counts) {
		return errors.New("two bridges that still hold a seat must answer, or one lost disk could undo this change: see `shardline network check`")
	}
	return nil
}

func (s Survey) answers(name string) bool { return s.Of(name).Status != nil }

func isMajority(m *netmap.Map, counts func(name string) bool) bool {
	seated, counted := 0, 0
	for _, bridge := range m.Bridges {
		if len(m.ShardsOf(bridge.Name)) == 0 {
			continue
		}
		if seated++; counts(bridge.Name) {
			counted++
		}
	}
	return 2*counted > seated
}

// twoHolders reports whether two bridges that hold a seat count. A bridge that has lost its disk
// takes the word of the other holders for the map, and does not wait for a bridge that has been vacated.
func (s Survey) twoHolders(m *netmap.Map, counts func(name string) bool) bool {
	counted := map[string]bool{}
	for shard := range uint32(len(m.Shards)) {
		for _, name := range s.Holders(m, shard) {
			if counts(name) {
				counted[name] = true
			}
		}
	}
	return len(counted) >= 2
}
