// Package ports keeps loopback ports for nodes that stop and start.
package ports

import (
	"errors"
	"fmt"
	"io"
	"math/rand/v2"
	"net"
)

// Ports come from below the ephemeral range, so that no outbound connection takes the port of a
// node that is down, and from above the last port that browsers refuse.
const (
	firstPort = 10_100
	lastPort  = 32_767
	portTries = 1000
)

// Reserve holds a loopback port for a TCP listener that comes and goes, until release is closed.
// It binds the UDP port of the same number, which other callers of Reserve then pass over. It
// keeps the preferred address if that is free.
func Reserve(preferred string) (address string, release io.Closer, err error) {
	address = preferred
	for range portTries {
		if address != "" {
			if release, err = reserve(address); err == nil {
				return address, release, nil
			}
		}
		address = fmt.Sprintf("127.0.0.1:%d", firstPort+rand.IntN(lastPort-firstPort+1))
	}
	return "", nil, fmt.Errorf("found no free port on loopback: %w", err)
}

func reserve(address string) (io.Closer, error) {
	marker, err := net.ListenPacket("udp", address)
	if err != nil {
		return nil, err
	}
	probe, err := net.Listen("tcp", address)
	if err != nil {
		return nil, errors.Join(err, marker.Close())
	}
	return marker, probe.Close()
}
