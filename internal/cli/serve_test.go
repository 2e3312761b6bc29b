package cli

import (
	"bufio"
	"fmt"
	"io"
	"log/slog"
	"net"
	"net/http"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/shardline/shardline/internal/cli/httpapi"
)

// pipes is a listener whose connections, unlike sockets, let virtual time pass.
type pipes chan net.Conn

func (p pipes) Addr() net.Addr { return new(net.TCPAddr) }
func (p pipes) Close() error   { close(p); return nil }

func (p pipes) Accept() (net.Conn, error) {
	if conn, open := <-p; open {
		return conn, nil
	}
	return nil, net.ErrClosed
}

// dialAPI returns a connection to a server of its own.
func dialAPI(t *testing.T, handler http.Handler) net.Conn {
	listener := make(pipes)
	t.Cleanup(serveAPI(listener, handler, slog.New(slog.DiscardHandler)))
	near, far := net.Pipe()
	t.Cleanup(func() { _ = near.Close() })
	listener <- far
	return near
}

// postAtOnce writes the whole of a post before it reads the status.
func postAtOnce(t *testing.T, conn net.Conn, body []byte) int {
	t.Helper()
	check(conn.SetDeadline(time.Now().Add(time.Second)))
	if _, err := fmt.Fprintf(conn, "POST /v1/messages HTTP/1.1\r\nHost: localhost\r\nContent-Length: %d\r\n\r\n%s", len(body), body); err != nil {
		t.Fatal(err)
	}
	answer, err := http.ReadResponse(bufio.NewReader(conn), nil)
	if err != nil {
		t.Fatal(err)
	}
	defer answer.Body.Close()
	return answer.StatusCode
}

func TestASpareConnectionLastsAsLongAsAnyIdleOne(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		conn := dialAPI(t, http.HandlerFunc(func(_ http.ResponseWriter, r *http.Request) {
			if _, err := io.ReadAll(r.Body); err != nil {
				t.Error(err)
			}
		}))
		for range 2 {
			time.Sleep(idleTime - time.Second)
			postAtOnce(t, conn, make([]byte, 100<<10))
		}
		unused, began := dialAPI(t, http.NotFoundHandler()), time.Now()
		if _, err := io.ReadAll(unused); err != nil || time.Since(began) != idleTime {
			t.Errorf("a connection that was never used ended after %v: %v", time.Since(began), err)
		}
	})
}

func TestAClientThatWritesBeforeItReadsGetsItsRefusal(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		if status := postAtOnce(t, dialAPI(t, httpapi.New("secret")), make([]byte, 8<<20)); status != http.StatusUnauthorized {
			t.Errorf("the status is %d", status)
		}
	})
}

func TestEveryServerClosesAStrangerWhoseHeadersWouldFillItsMemory(t *testing.T) {
	const strangers = 100
	head := "GET / HTTP/1.1\r\nHost: localhost\r\n" + strings.Repeat("a:\n", 15_000)
	for name, serve := range map[string]func(net.Listener, http.Handler, *slog.Logger) func(){"admin": ServeHTTP, "web": ServeWeb, "API": serveAPI} {
		synctest.Test(t, func(t *testing.T) {
			listener, closed := make(pipes), make(chan error, strangers)
			defer serve(listener, http.NotFoundHandler(), slog.New(slog.DiscardHandler))()
			for range strangers {
				near, far := net.Pipe()
				defer near.Close()
				listener <- far
				_, _ = io.WriteString(near, head)
				go func() { _, err := io.ReadAll(near); closed <- err }()
			}
			if synctest.Wait(); len(closed) < strangers/2 {
				t.Errorf("%s: %d of %d were closed", name, len(closed), strangers)
			}
		})
	}
}
