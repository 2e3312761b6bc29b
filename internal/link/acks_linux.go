package link

import (
	"net"
	"syscall"

	"golang.org/x/sys/unix"
)

// Linux acknowledges each of a connection's first segments with a packet of its own. In a handshake
// an answer always follows, which can carry the acknowledgment. The kernel ends the delay by itself when none does.

func delayAcks(conn net.Conn) { control(conn, delayAcksOf) }

// delayFirstAcks is for a net.Dialer, so that the last step of TCP's own handshake waits too.
func delayFirstAcks(_, _ string, raw syscall.RawConn) error {
	return raw.Control(func(fd uintptr) { delayAcksOf(int(fd)) })
}

func delayAcksOf(fd int) { _ = unix.SetsockoptInt(fd, unix.IPPROTO_TCP, unix.TCP_QUICKACK, 0) }

func corkKernel(conn net.Conn, corked bool) {
	value := 0
	if corked {
		value = 1
	}
	control(conn, func(fd int) { _ = unix.SetsockoptInt(fd, unix.IPPROTO_TCP, unix.TCP_CORK, value) })
}
