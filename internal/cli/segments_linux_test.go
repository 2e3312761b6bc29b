package cli

import (
	"net"
	"syscall"
	"testing"

	"golang.org/x/sys/unix"
)

// segmentsOfACall returns the largest segment that either end sends, if the caller's network allows so many bytes.
func segmentsOfACall(t *testing.T, listener net.Listener, allowed int) (largest int) {
	t.Helper()
	dialer := net.Dialer{Control: func(_, _ string, raw syscall.RawConn) error {
		return raw.Control(func(fd uintptr) { _ = unix.SetsockoptInt(int(fd), unix.IPPROTO_TCP, unix.TCP_MAXSEG, allowed) })
	}}
	for _, open := range []func() (net.Conn, error){func() (net.Conn, error) { return dialer.Dial("tcp", listener.Addr().String()) }, listener.Accept} {
		conn, err := open()
		if err != nil {
			t.Fatal(err)
		}
		t.Cleanup(func() { _ = conn.Close() })
		tcp, _ := conn.(*net.TCPConn)
		raw, _ := tcp.SyscallConn()
		_ = raw.Control(func(fd uintptr) {
			bytes, _ := unix.GetsockoptInt(int(fd), unix.IPPROTO_TCP, unix.TCP_MAXSEG)
			largest = max(largest, bytes)
		})
	}
	return largest
}

func TestCallersFromOrdinaryNetworksGetPacketsThatAnyPathCarries(t *testing.T) {
	listener, err := Listen("listen", "127.0.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	defer listener.Close()
	const jumbo, ethernet, safe = 8960, 1460, 1220
	segmentsOfACall(t, listener, jumbo)
	if bytes := segmentsOfACall(t, listener, jumbo); bytes <= ethernet {
		t.Errorf("a private network's segments have %d bytes", bytes)
	}
	segmentsOfACall(t, listener, ethernet)
	if bytes := segmentsOfACall(t, listener, ethernet); bytes > safe {
		t.Errorf("an ordinary network's segments have %d bytes", bytes)
	}
}
