package link

import (
	"net"
	"syscall"

	"golang.org/x/sys/unix"
)

func segmentOf(conn net.Conn) (bytes int) {
	control(conn, func(fd int) { bytes, _ = unix.GetsockoptInt(fd, unix.IPPROTO_TCP, unix.TCP_MAXSEG) })
	return bytes
}

// limitSegments binds both ways of the connections that are yet to come.
func limitSegments(listener net.Listener, bytes int) {
	if tcp, ok := listener.(syscall.Conn); ok {
		if raw, err := tcp.SyscallConn(); err == nil {
			_ = raw.Control(func(fd uintptr) { _ = unix.SetsockoptInt(int(fd), unix.IPPROTO_TCP, unix.TCP_MAXSEG, bytes) })
		}
	}
}
