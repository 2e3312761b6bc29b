package access

import (
	"crypto/sha256"
	"encoding/binary"
	"net/netip"

	"github.com/shardline/shardline/internal/proto/identity"
)

// AddressHash stands for an address in a pass. It is never 0.
func AddressHash(address netip.AddrPort) uint64 {
	sum := sha256.Sum256([]byte(address.String()))
	return binary.BigEndian.Uint64(sum[:]) | 1
}

// PassBearer is whom a pass is made out to: a device, and the address at which a bridge has reached it, if one has.
func PassBearer(device identity.Key, addressHash uint64) identity.Key {
	if addressHash == 0 {
		return device
	}
	return Bearer(device, addressHash)
}
