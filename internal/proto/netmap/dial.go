package netmap

import (
	"net/netip"
	"slices"
)

// localBlocks are addresses that mean something else to each node: itself, its LAN or its cloud's services.
var localBlocks = func() (blocks []netip.Prefix) {
	for _, block := range []string{
		"0.0.0.0/8", "10.0.0.0/8", "100.64.0.0/10", "127.0.0.0/8", "169.254.0.0/16", "172.16.0.0/12", "192.168.0.0/16",
		"224.0.0.0/3", "::/96", "64:ff9b::/32", "fc00::/7", "fe80::/9", "ff00::/8",
	} {
		blocks = append(blocks, netip.MustParsePrefix(block))
	}
	return blocks
}()

// MayDial reports whether a peer's address lies in the dial ranges. A local address needs a range
// within its own block, or with 0.0.0.0/0 a member could point others at their own networks.
func (m *Map) MayDial(address string) bool {
	parsed, err := netip.ParseAddrPort(address)
	host, leastBits := parsed.Addr().Unmap(), 0
	for _, block := range localBlocks {
		if block.Contains(host) {
			leastBits = block.Bits()
		}
	}
	return err == nil && slices.ContainsFunc(m.DialRanges, func(allowed netip.Prefix) bool {
		return allowed.Contains(host) && allowed.Bits() >= leastBits
	})
}
