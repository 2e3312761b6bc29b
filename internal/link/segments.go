package link

import (
	"net"
	"sync/atomic"
)

const (
	// safeSegment fills a packet of 1,280 bytes, which every path of IPv6 must carry, and tunnels do.
	safeSegment = 1220
	// ethernetSegment is the most that a caller from the Internet asks for.
	ethernetSegment = 1460
)

// WithSafeSegments has a listener's connections use only packets that any path carries. Some paths drop larger ones
// without a word, and by default TCP repeats them for ever. A browser cannot choose its packets' size, and TCP fixes it
// before a connection is accepted. So the first caller from an ordinary network sets it for all later ones. Hosts that
// only talk over larger packets are on a private network, and keep those (journal/bugs/mtu-hole-stalls-clients.md).
func WithSafeSegments(listener net.Listener) net.Listener { return &segmentLimiter{Listener: listener} }

type segmentLimiter struct {
	net.Listener
	limited atomic.Bool
}

func (l *segmentLimiter) Accept() (net.Conn, error) {
	conn, err := l.Listener.Accept()
	if err == nil && !l.limited.Load() {
		if size := segmentOf(conn); size > safeSegment && size <= ethernetSegment {
			l.limited.Store(true)
			limitSegments(l.Listener, safeSegment)
		}
	}
	return conn, err
}
