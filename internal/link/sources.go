package link

import (
	"net"
	"net/netip"
)

// hogShare is the part of a door's connections that one source's strangers may hold while others find none free.
const hogShare = 8

// sources counts a door's unproved callers by where they come from.
type sources struct {
	counts map[netip.Prefix]int
	// largest had the most when any last grew.
	largest netip.Prefix
}

// sourceOf returns a caller's address or, since one host has a whole IPv6 network, that.
func sourceOf(conn net.Conn) netip.Prefix {
	// Connections that have no such address share the zero one.
	remote, _ := netip.ParseAddrPort(conn.RemoteAddr().String())
	address := remote.Addr().Unmap()
	return netip.PrefixFrom(address, min(address.BitLen(), 64)).Masked()
}

func (s *sources) add(source netip.Prefix) {
	s.counts[source]++
	if s.counts[source] > s.counts[s.largest] {
		s.largest = source
	}
}

func (s *sources) remove(source netip.Prefix) {
	s.counts[source]--
	if s.counts[source] == 0 {
		delete(s.counts, source)
	}
}

// hog returns the oldest stranger of a source that has over its share, to make room for a caller from elsewhere. It needs the lock.
func (d *Door) hog(other *caller) *caller {
	source := d.sources.largest
	if d.sources.counts[source] <= d.limits.Connections/hogShare+d.sources.counts[other.source] {
		return nil
	}
	for place := d.unproved.Front(); place != nil; place = place.Next() {
		if c := callerAt(place); c.inside && c.source == source {
			return c
		}
	}
	return nil
}
