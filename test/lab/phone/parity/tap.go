//go:build linux

package main

import (
	"context"
	"crypto/tls"
	"io"
	"log"
	"net"
	"net/http"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/coder/websocket"
	"golang.org/x/sys/unix"

	"github.com/shardline/shardline/internal/proto/wire"
	"github.com/shardline/shardline/test/lab/bridgenode"
	"github.com/shardline/shardline/test/lab/phone"
)

// phonesAddress is where the lab's phones dial from, which tells them from the real clients before they have said a word.
var phonesAddress = net.IPv4(127, 0, 0, 2)

const failoverSeconds = "seconds until the promotion"

// tally is what one crowd has sent and got, by name.
type tally map[string]float64

// tap ends the clients' TLS, passes their messages on to the bridges unchanged, and counts both ways.
type tap struct {
	// unanswered has new connections wait for ever, as at a frozen bridge.
	unanswered atomic.Bool

	mu   sync.Mutex
	open []*tapped
	// hitAt is when the primaries were hit, if that was in this phase.
	hitAt   time.Time
	tallies [kinds]tally
}

func newTap() *tap { return &tap{tallies: [kinds]tally{{}, {}}} }

// tapped is a client's connection.
type tapped struct {
	*net.TCPConn
	tap             *tap
	kind            int
	primary, silent atomic.Bool
	// counted is as much of the kernel's counts as the tallies have.
	counted unix.TCPInfo
}

type tapListener struct {
	*net.TCPListener
	tap *tap
}

func (l tapListener) Accept() (net.Conn, error) {
	for {
		conn, err := l.AcceptTCP()
		if err != nil {
			return nil, err
		}
		c := &tapped{TCPConn: conn, tap: l.tap}
		if from, _ := conn.RemoteAddr().(*net.TCPAddr); from.IP.Equal(phonesAddress) {
			c.kind = labPhone
		}
		l.tap.mu.Lock()
		l.tap.open = append(l.tap.open, c)
		l.tap.tallies[c.kind]["connections"]++
		l.tap.mu.Unlock()
		if !l.tap.unanswered.Load() {
			return c, nil
		}
	}
}

type connKey struct{}

// listenBefore serves wss:// for the bridge whose plain WebSockets are at a URL.
func (t *tap) listenBefore(bridgeURL string) (net.Listener, error) {
	listener, err := net.ListenTCP("tcp4", &net.TCPAddr{IP: net.IPv4(127, 0, 0, 1)})
	if err != nil {
		return nil, err
	}
	config, err := bridgenode.WebTLS()
	if err != nil {
		return nil, err
	}
	server := &http.Server{
		ErrorLog: log.New(io.Discard, "", 0),
		ConnContext: func(ctx context.Context, conn net.Conn) context.Context {
			return context.WithValue(ctx, connKey{}, conn.(*tls.Conn).NetConn())
		},
		Handler: http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
			r.Context().Value(connKey{}).(*tapped).relay(w, r, bridgeURL)
		}),
	}
	go func() { _ = server.Serve(tls.NewListener(tapListener{listener, t}, config)) }()
	return listener, nil
}

func (c *tapped) relay(w http.ResponseWriter, r *http.Request, bridgeURL string) {
	client, err := websocket.Accept(w, r, nil)
	if err != nil {
		return
	}
	defer c.Close()
	bridge, _, err := websocket.Dial(context.Background(), bridgeURL, nil) //nolint:bodyclose // The body is the connection.
	if err != nil {
		return
	}
	go func() {
		c.pass(client, bridge, c.noteSent)
		_ = bridge.CloseNow()
	}()
	c.pass(bridge, client, func(frame *wire.Frame) { c.tap.tallies[c.kind]["got "+kindOf(frame)]++ })
}

// pass shows note each frame that a message completes, under the tap's lock.
func (c *tapped) pass(from, to *websocket.Conn, note func(*wire.Frame)) {
	var reader phone.FrameReader
	for {
		kind, message, err := from.Read(context.Background())
		if err != nil {
			return
		}
		frames, err := reader.Take(message)
		if err != nil {
			return
		}
		c.tap.mu.Lock()
		for _, frame := range frames {
			note(frame)
		}
		c.tap.mu.Unlock()
		if !c.silent.Load() {
			// A failure shows at the other way's read.
			_ = to.Write(context.Background(), kind, message)
		}
	}
}

func (c *tapped) noteSent(frame *wire.Frame) {
	own := c.tap.tallies[c.kind]
	own["sent "+shapeOf(frame)]++
	if frame.GetPromote() != nil && !c.tap.hitAt.IsZero() {
		own[failoverSeconds] += time.Since(c.tap.hitAt).Seconds()
	}
	if frame.GetPromote() != nil || frame.GetHello().GetRole() == wire.Role_ROLE_PRIMARY {
		c.primary.Store(true)
	}
}

// countSegments needs the tap's lock.
func (c *tapped) countSegments() {
	raw, err := c.SyscallConn()
	if err != nil {
		return
	}
	_ = raw.Control(func(fd uintptr) {
		if now, err := unix.GetsockoptTCPInfo(int(fd), unix.IPPROTO_TCP, unix.TCP_INFO); err == nil {
			own := c.tap.tallies[c.kind]
			own["segments sent"] += float64(now.Segs_in - c.counted.Segs_in)
			own["segments got"] += float64(now.Segs_out - c.counted.Segs_out)
			own["data segments sent"] += float64(now.Data_segs_in - c.counted.Data_segs_in)
			c.counted = *now
		}
	})
}

func (c *tapped) Close() error {
	c.tap.mu.Lock()
	c.countSegments()
	c.tap.open = slices.DeleteFunc(c.tap.open, func(other *tapped) bool { return other == c })
	c.tap.mu.Unlock()
	return c.TCPConn.Close()
}

func (t *tap) hitPrimaries(hit func(*tapped)) {
	t.mu.Lock()
	t.hitAt = time.Now()
	primaries := slices.DeleteFunc(slices.Clone(t.open), func(c *tapped) bool { return !c.primary.Load() })
	t.mu.Unlock()
	for _, c := range primaries {
		hit(c)
	}
}

// take returns the tallies since the last call.
func (t *tap) take() [kinds]tally {
	t.mu.Lock()
	defer t.mu.Unlock()
	for _, c := range t.open {
		c.countSegments()
	}
	taken := t.tallies
	t.hitAt, t.tallies = time.Time{}, [kinds]tally{{}, {}}
	return taken
}
