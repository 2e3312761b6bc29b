// Package lobby bounds the memory that strangers' requests hold in an HTTP server.
package lobby

import (
	"bytes"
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
	// Bytes is what all strangers may hold together. The one that has held some for longest is closed to make room.
	Bytes int
	// PerConnection is ConnectionBytes, or 0 if something else bounds the number of connections.
	PerConnection int
}

type lobby struct {
	Limits

	mu      sync.Mutex
	taken   int
	holders list.List
}

// visitor is a connection. The lobby's lock guards place, held and shownOut.
type visitor struct {
	net.Conn
	lobby    *lobby
	place    *list.Element
	held     int
	shownOut bool
	// The server's watch for a hang-up reads beside the handler.
	admitted atomic.Bool
	hijacked bool
	// inHead is set while the server waits for a request's head, which has cost headBytes so far.
	inHead    bool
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
	v.inHead, v.hijacked = state == http.StateNew || state == http.StateIdle, state == http.StateHijacked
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
	if v.hijacked {
		v.hold(0)
	}
}

// Read charges for the earlier reads, since only a further one shows that they had no part of a body.
func (v *visitor) Read(p []byte) (int, error) {
	if !v.inHead || v.admitted.Load() {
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
	if !v.shownOut {
		l.set(v, size)
	}
	for l.taken > l.Bytes {
		oldest, _ := l.holders.Front().Value.(*visitor)
		l.set(oldest, 0)
		oldest.shownOut = true
		// Closing TLS can wait on the network.
		go oldest.Close()
	}
	return !v.shownOut
}

func (l *lobby) set(v *visitor, size int) {
	switch {
	case size > 0 && v.place == nil:
		v.place = l.holders.PushBack(v)
	case size == 0 && v.place != nil:
		l.holders.Remove(v.place)
		v.place = nil
	}
	l.taken, v.held = l.taken+size-v.held, size
}
