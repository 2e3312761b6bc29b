package rig

import (
	"encoding/binary"
	"fmt"
	"net/netip"
	"os"
	"slices"
	"strings"
)

const (
	// established is the kernel's number for a connection that neither end has closed.
	established = 1
	// tableReads is several, since the kernel writes its table of sockets in pieces. It repeats or
	// skips one if others come or go between two of those.
	tableReads = 3
)

// clientsOf returns the addresses from which a loopback server has connections that it has not closed.
// Only the server's side shows that: its close waits behind whatever the client has yet to read.
func clientsOf(server netip.AddrPort) []string {
	var tables []byte
	for range tableReads {
		tables = append(tables, need(os.ReadFile("/proc/net/tcp"))...)
	}
	return clientsIn(string(tables), server)
}

func clientsIn(table string, server netip.AddrPort) (clients []string) {
	for line := range strings.Lines(table) {
		var slot, host, remoteHost, state uint32
		var local, remote uint16
		_, err := fmt.Sscanf(line, "%d: %x:%x %x:%x %x", &slot, &host, &local, &remoteHost, &remote, &state)
		if err == nil && host == binary.NativeEndian.Uint32(server.Addr().AsSlice()) && local == server.Port() && state == established {
			clients = append(clients, netip.AddrPortFrom(server.Addr(), remote).String())
		}
	}
	return slices.Compact(slices.Sorted(slices.Values(clients)))
}
