package rig

import (
	"fmt"
	"net/netip"
	"os"
	"strings"
)

// established is the kernel's number for a connection that neither end has closed.
const established = 1

// clientsOf returns the addresses from which a loopback server has connections that it has not closed.
// Only the server's side shows that: its close waits behind whatever the client has yet to read.
func clientsOf(server netip.AddrPort) (clients []string) {
	for line := range strings.Lines(string(need(os.ReadFile("/proc/net/tcp")))) {
		var slot, host, state uint32
		var local, remote uint16
		_, err := fmt.Sscanf(line, "%d: %x:%x %x:%x %x", &slot, &host, &local, &host, &remote, &state)
		if err == nil && local == server.Port() && state == established {
			clients = append(clients, netip.AddrPortFrom(server.Addr(), remote).String())
		}
	}
	return clients
}
