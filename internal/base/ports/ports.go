// Package ports keeps loopback ports for nodes that stop and start. Every test that must know a port before it
// listens gets it here, or from sdk/js/test/support/ports.ts, which keeps to the same scheme.
package ports

import (
	"errors"
	"fmt"
	"io"
	"math/rand/v2"
	"net"
	"os"
	"runtime"
	"syscall"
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
	if runtime.GOOS == "linux" {
		// A process that is started meanwhile would keep a copy of the probe, and so the port, until it runs its program.
		// Package os also starts one without the lock, to test for pidfds at its first use. So that comes first.
		if self, err := os.FindProcess(os.Getpid()); err == nil {
			_ = self.Release()
		}
		syscall.ForkLock.RLock()
		defer syscall.ForkLock.RUnlock()
	}
	probe, err := net.Listen("tcp", address)
	if err != nil {
		return nil, errors.Join(err, marker.Close())
	}
	return marker, probe.Close()
}
