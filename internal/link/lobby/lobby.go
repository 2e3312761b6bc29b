// Package lobby bounds the memory that strangers' requests hold in an HTTP server.
package lobby

import (
	"bytes"
	"cmp"
	"container/list"
	"context"
	"errors"
	"net"
	"net/http"
	"sync"
	"sync/atomic"
)

// These are what net/http holds, roughly.
const (
	// lineBytes is for a header's entry in its map. So a head of short lines takes many times its size.
	lineBytes = 100
	// copies is how often a head's bytes are held while a line grows.
	copies = 2
	// freeBytes holds a browser's head, so strangers cannot get that closed.
	freeBytes = 8 << 10
	// ConnectionBytes is for a goroutine and its buffers.
	ConnectionBytes = 32 << 10
	// reusedBytes is for the lines of a further head that the server may have read along with a request, and so uncounted.
	reusedBytes = 128 << 10
)

// Limits are one server's.
type Limits struct {
	// Bytes is what all strangers may hold together. To make room, connections that are between requests are closed, and
	// then others, the oldest first.
	Bytes int
	// PerConnection is ConnectionBytes, or 0 if something else bounds the number of connections.
	PerConnection int
}

type lobby struct {
	Limits

	mu    sync.Mutex
	taken int
	// These list the visitors that hold something.
	idle, busy list.List
}

// visitor is a connection. The lobby's lock guards line, place, held and shownOut.
type visitor struct {
	net.Conn
	lobby    *lobby
	line     *list.List
	place    *list.Element
	held     int
	shownOut bool
	// The server's watch for a hang-up reads beside the handler.
	admitted atomic.Bool
	state    http.ConnState
	// headBytes is what the head that the server waits for has cost so far.
	headBytes int
}

type visitorKey struct{}

// Guard sets a server up, and returns the listener that it must serve. A request counts from its first byte until its handler
// returns or calls Admit.
func Guard(server *http.Server, listener net.Listener, limits Limits) net.Listener {
	handler, onState := server.Handler, server.ConnState
	server.ConnContext = func(ctx context.Context, conn net.Conn) context.Context {
		return context.WithValue(ctx, visitorKey{}, conn)
	}
	server.ConnState = func(conn net.Conn, state http.ConnState) {
		if v, ok := conn.(*visitor); ok {
			v.enter(state)
		}
		if onState != nil {
			onState(conn, state)
		}
	}
	server.Handler = http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		v, _ := r.Context().Value(visitorKey{}).(*visitor)
		v.hold(limits.PerConnection + bytesOf(r))
		defer v.leaveIfHijacked()
		handler.ServeHTTP(w, r)
	})
	return guarded{listener, &lobby{Limits: limits}}
}

// Admit ends the counting for a connection whose request has shown a right to be there.
func Admit(r *http.Request) {
	if v, ok := r.Context().Value(visitorKey{}).(*visitor); ok {
		v.hold(0)
		v.admitted.Store(true)
	}
}

// DropHeaders frees a request's headers, so that a handler that waits for its caller is not charged for cookies.
func DropHeaders(r *http.Request) {
	emptiedMap := lineBytes * len(r.Header)
	clear(r.Header)
	if v, ok := r.Context().Value(visitorKey{}).(*visitor); ok {
		v.hold(v.lobby.PerConnection + emptiedMap + bytesOf(r))
	}
}

// Unwrap returns a hijacked connection as its listener has made it.
func Unwrap(conn net.Conn) net.Conn {
	if v, ok := conn.(*visitor); ok {
		return v.Conn
	}
	return conn
}

func bytesOf(r *http.Request) int {
	size := copies * (len(r.Method) + len(r.RequestURI) + len(r.Host))
	for name, values := range r.Header {
		for _, value := range values {
			size += lineBytes + len(name) + len(value)
		}
	}
	return size + lineBytes*len(r.Trailer)
}

type guarded struct {
	net.Listener
	lobby *lobby
}

func (g guarded) Accept() (net.Conn, error) {
	conn, err := g.Listener.Accept()
	if err != nil {
		return nil, err
	}
	return &visitor{Conn: conn, lobby: g.lobby}, nil
}

func (v *visitor) enter(state http.ConnState) {
	v.state = state
	switch state {
	case http.StateNew:
		v.headBytes = v.lobby.PerConnection
	case http.StateIdle:
		v.hold(0)
		v.headBytes = reusedBytes
	case http.StateClosed:
		v.hold(0)
	default:
	}
}

// leaveIfHijacked is due because the server tells of no state after that.
func (v *visitor) leaveIfHijacked() {
	if v.state == http.StateHijacked {
		v.hold(0)
	}
}

// Read charges for the earlier reads, since only a further one shows that they had no part of a body.
func (v *visitor) Read(p []byte) (int, error) {
	if inHead := v.state == http.StateNew || v.state == http.StateIdle; !inHead || v.admitted.Load() {
		return v.Conn.Read(p)
	}
	if !v.hold(v.headBytes) {
		return 0, net.ErrClosed
	}
	count, err := v.Conn.Read(p)
	v.headBytes += copies*count + lineBytes*bytes.Count(p[:count], []byte{'\n'})
	return count, err
}

// CloseWrite lets the server's last answer reach a client that is still sending.
func (v *visitor) CloseWrite() error {
	if half, ok := v.Conn.(interface{ CloseWrite() error }); ok {
		return half.CloseWrite()
	}
	return errors.ErrUnsupported
}

// hold sets what the visitor holds, and reports whether it is still there.
func (v *visitor) hold(size int) bool {
	if v.admitted.Load() {
		return true
	} else if size <= freeBytes {
		size = 0
	}
	l := v.lobby
	l.mu.Lock()
	defer l.mu.Unlock()
	line := &l.busy
	if v.state == http.StateIdle {
		line = &l.idle
	}
	if !v.shownOut {
		l.set(v, line, size)
	}
	for l.taken > l.Bytes {
		oldest, _ := cmp.Or(l.idle.Front(), l.busy.Front()).Value.(*visitor)
		l.set(oldest, nil, 0)
		oldest.shownOut = true
		// Closing TLS can wait on the network.
		go oldest.Close()
	}
	return !v.shownOut
}

func (l *lobby) set(v *visitor, line *list.List, size int) {
	if v.place != nil && (size == 0 || line != v.line) {
		v.line.Remove(v.place)
		v.place = nil
	}
	if v.place == nil && size > 0 {
		v.line, v.place = line, line.PushBack(v)
	}
	l.taken, v.held = l.taken+size-v.held, size
}
