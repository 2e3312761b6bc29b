package link

import (
	"bufio"
	"bytes"
	"context"
	"io"
	"net"
	"net/http"
	"net/http/httptest"
	"testing"

	"github.com/coder/websocket"

	"github.com/shardline/shardline/internal/proto/identity"
	"github.com/shardline/shardline/internal/proto/wire"
	"github.com/shardline/shardline/test/rig/heap"
)

func serveWebSockets(t *testing.T) *httptest.Server {
	server := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if l, err := AcceptWebSocket(t.Context(), w, r, &wire.Challenge{Bridge: make([]byte, len(identity.Key{}))}, nil); err == nil {
			l.Close()
		}
	}))
	t.Cleanup(server.Close)
	return server
}

func TestAStrangerThatReadsNoPongsStaysWithinTheQueuesLimit(t *testing.T) {
	conn, err := net.Dial("tcp", serveWebSockets(t).Listener.Addr().String())
	if err != nil {
		t.Fatal(err)
	}
	defer conn.Close()
	_, _ = io.WriteString(conn, "GET / HTTP/1.1\r\nHost: bridge\r\nUpgrade: websocket\r\nConnection: Upgrade\r\n"+
		"Sec-WebSocket-Version: 13\r\nSec-WebSocket-Key: dGhlIHNhbXBsZSBub25jZQ==\r\n\r\n")
	if _, err := bufio.NewReader(conn).ReadString('\n'); err != nil {
		t.Fatal(err)
	}
	const ping, masked, size = 0x89, 0x80, 125
	pings := bytes.Repeat(append([]byte{ping, masked | size}, make([]byte, 4+size)...), 8000)
	before := heap.LiveBytes()
	for sent := 0; sent < 32<<20 && err == nil; sent += len(pings) {
		_, err = conn.Write(pings)
	}
	if held := heap.LiveBytes() - before; held > DefaultQueueBytes {
		t.Errorf("a link that has proved no key holds %d KiB", held>>10)
	}
}

func TestAPingIsAnswered(t *testing.T) {
	conn, _, err := websocket.Dial(t.Context(), serveWebSockets(t).URL, nil) //nolint:bodyclose // The library closes it.
	if err != nil {
		t.Fatal(err)
	}
	defer func() { _ = conn.CloseNow() }()
	go func() {
		_, _ = io.Copy(io.Discard, websocket.NetConn(context.Background(), conn, websocket.MessageBinary))
	}()
	if err := conn.Ping(t.Context()); err != nil {
		t.Error(err)
	}
}

func TestAProxyMayAddAConnectionLineOfItsOwn(t *testing.T) {
	conn, err := net.Dial("tcp", serveWebSockets(t).Listener.Addr().String())
	if err != nil {
		t.Fatal(err)
	}
	defer conn.Close()
	_, _ = io.WriteString(conn, "GET / HTTP/1.1\r\nHost: bridge\r\nUpgrade: websocket\r\nConnection: keep-alive\r\nConnection: Upgrade\r\n"+
		"Sec-WebSocket-Version: 13\r\nSec-WebSocket-Key: dGhlIHNhbXBsZSBub25jZQ==\r\n\r\n")
	if status, err := bufio.NewReader(conn).ReadString('\n'); status != "HTTP/1.1 101 Switching Protocols\r\n" {
		t.Errorf("the answer is %q: %v", status, err)
	}
}
