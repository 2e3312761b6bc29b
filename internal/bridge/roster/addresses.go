package roster

import "net/netip"

// The first peers to arrive become the shallow relays, and they often share a machine or an uplink. Left
// alone, that one carries up to twice the packets of the others, and fills first.

// maxSurplus is how many more edges one address may serve than it takes, before other relays come first.
const maxSurplus = 96

// surplus has, for each address, the edges that its peers serve less those that they take.
type surplus map[netip.Addr]int

// count adds edges from a parent to a child.
func (s surplus) count(parent, child *member, edges int) {
	s.add(parent.Address.Addr(), edges)
	s.add(child.Address.Addr(), -edges)
}

func (s surplus) add(address netip.Addr, edges int) {
	if s[address] += edges; s[address] == 0 {
		delete(s, address)
	}
}

func (s surplus) overworked(relay *member) bool {
	return s[relay.Address.Addr()] >= maxSurplus
}
