package link

import (
	"net"
	"testing"
)

// meteredConn inherits all of a TCP connection's ways to write, and replaces only Write.
type meteredConn struct {
	*net.TCPConn
	written int
}

func (c *meteredConn) Write(p []byte) (int, error) {
	c.written += len(p)
	return c.TCPConn.Write(p)
}

func TestAllBytesGoThroughTheWriteOfAWrappedConnection(t *testing.T) {
	listener, err := net.ListenTCP("tcp", &net.TCPAddr{IP: net.IPv4(127, 0, 0, 1)})
	if err != nil {
		t.Fatal(err)
	}
	defer listener.Close()
	address, _ := listener.Addr().(*net.TCPAddr)
	tcp, err := net.DialTCP("tcp", nil, address)
	if err != nil {
		t.Fatal(err)
	}
	defer tcp.Close()
	conn, text := &meteredConn{TCPConn: tcp}, []byte("hello")
	s := newSocket(conn)
	if _, err := s.Write(text); err != nil {
		t.Fatal(err)
	}
	if err := s.drained(t.Context()); err != nil || conn.written != len(text) {
		t.Errorf("the wrapper saw %d of %d bytes: %v", conn.written, len(text), err)
	}
}

func TestABurstsBufferIsNotKeptForSmallWrites(t *testing.T) {
	returnBuffer(new(make([]byte, 16<<20)))
	for range 100 {
		if buffer := takeBuffer(); cap(*buffer) > pooledBytes {
			t.Fatalf("the pool has kept %d MiB", cap(*buffer)>>20)
		}
	}
}
