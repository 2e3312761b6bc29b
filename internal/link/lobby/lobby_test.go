package lobby

import (
	"bufio"
	"fmt"
	"io"
	"net"
	"net/http"
	"strings"
	"sync/atomic"
	"testing"
	"testing/synctest"
)

const testBytes = 1 << 20

// port is a guarded server on pipes. Its handler admits the path /admitted, drops the headers of /dropping, and waits for any body.
type port struct {
	t     *testing.T
	conns chan net.Conn
	open  atomic.Int64
}

func (p *port) Addr() net.Addr { return new(net.TCPAddr) }
func (p *port) Close() error   { close(p.conns); return nil }

func (p *port) Accept() (net.Conn, error) {
	if conn, open := <-p.conns; open {
		return conn, nil
	}
	return nil, net.ErrClosed
}

func newPort(t *testing.T, limits Limits) *port {
	p := &port{t: t, conns: make(chan net.Conn)}
	server := &http.Server{Handler: http.HandlerFunc(func(_ http.ResponseWriter, r *http.Request) {
		switch r.URL.Path {
		case "/admitted":
			Admit(r)
		case "/dropping":
			DropHeaders(r)
		}
		_, _ = io.Copy(io.Discard, r.Body)
	})}
	listener := Guard(server, p, limits)
	go func() { _ = server.Serve(listener) }()
	t.Cleanup(func() { _ = server.Close() })
	return p
}

// call sends a text on a new connection, and returns once the server has taken all that it will.
func (p *port) call(text string) net.Conn {
	near, far := net.Pipe()
	p.t.Cleanup(func() { _ = near.Close() })
	p.conns <- far
	go func() { _, _ = io.WriteString(near, text) }()
	synctest.Wait()
	return near
}

// leave is call for a stranger, whose connection counts as open until the server closes it.
func (p *port) leave(text string) {
	conn := p.call(text)
	p.open.Add(1)
	go func() {
		_, _ = io.Copy(io.Discard, conn)
		p.open.Add(-1)
	}()
	synctest.Wait()
}

func (p *port) finish(conn net.Conn, rest string) {
	p.t.Helper()
	_, _ = io.WriteString(conn, rest)
	answer, err := http.ReadResponse(bufio.NewReader(conn), nil)
	if err != nil {
		p.t.Fatal(err)
	}
	if answer.Body.Close(); answer.StatusCode != http.StatusOK {
		p.t.Fatal(answer.Status)
	}
}

func lines(count int) string {
	var text strings.Builder
	for i := range count {
		fmt.Fprintf(&text, "%x:\n", i)
	}
	return text.String()
}

const get, post = "GET / HTTP/1.1\r\nHost: h\r\n", "POST / HTTP/1.1\r\nHost: h\r\nContent-Length: 1\r\n"

var cookies = "Cookie: " + strings.Repeat("c", freeBytes) + "\r\n"

func TestStrangersTogetherHoldNoMoreThanTheLimitAndABrowserIsLeftAlone(t *testing.T) {
	for name, c := range map[string]struct {
		text string
		// holds is at least what the server keeps of it.
		holds int
	}{
		"short lines":              {get + lines(2000), 2000 * 60},
		"a long line":              {get + "a: " + strings.Repeat("a", 60_000), 60_000},
		"lines, and then no body":  {post + lines(700) + "\r\n", 700 * 60},
		"lines behind one request": {get + "\r\n" + get + lines(700), 700 * 60},
	} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				p := newPort(t, Limits{Bytes: testBytes})
				browser := p.call(get + lines(20) + "Cookie: " + strings.Repeat("c", 1000))
				for range 100 {
					p.leave(c.text)
				}
				if open := int(p.open.Load()); open == 0 || open*c.holds > testBytes {
					t.Errorf("%d are open, with %d bytes each", open, c.holds)
				}
				p.finish(browser, "\r\n\r\n")
			})
		})
	}
}

func TestSilentConnectionsMakeWayAndAnAdmittedOneStays(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		p := newPort(t, Limits{Bytes: testBytes, PerConnection: ConnectionBytes})
		admitted := p.call(strings.Replace(post, "/", "/admitted", 1) + lines(700) + "\r\n")
		for range 100 {
			p.leave("")
		}
		if open := p.open.Load(); open != testBytes/ConnectionBytes {
			t.Errorf("%d are open", open)
		}
		p.finish(p.call(get), "\r\n")
		p.finish(admitted, "b")
	})
}

func TestTheLinesOfABodyDoNotCount(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		p := newPort(t, Limits{Bytes: freeBytes})
		p.finish(p.call("POST /admitted HTTP/1.1\r\nHost: h\r\nContent-Length: 9001\r\n\r\n"+strings.Repeat("\n", 9000)), "b")
	})
}

func TestAnsweredRequestsOnIdleConnectionsDoNotCloseOneThatIsUnderWay(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		p := newPort(t, Limits{Bytes: testBytes})
		browser := p.call(get + cookies)
		for range 100 {
			p.leave(get + "\r\n")
		}
		p.finish(browser, "\r\n")
	})
}

func TestCookiesThatTheHandlerHasDroppedCountNoMoreButLinesDo(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		p := newPort(t, Limits{Bytes: testBytes})
		dropping := strings.Replace(post, "/", "/dropping", 1)
		browser := p.call(dropping + cookies + "\r\n")
		for range 100 {
			p.leave(dropping + lines(700) + "\r\n")
		}
		if open := int(p.open.Load()); open*700*60 > testBytes {
			t.Errorf("%d are open", open)
		}
		p.finish(browser, "b")
	})
}
