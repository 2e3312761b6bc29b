package apiclient

import (
	"context"
	"errors"
	"fmt"
	"net"
	"net/http"
	"os"
	"time"
)

// maxSilence marks a frozen peer. One that runs answers, or keeps a stream alive, within 15 s.
const maxSilence = 45 * time.Second

var errSilent = fmt.Errorf("it has been silent for %v", maxSilence)

// direct never uses a proxy, which would see the token.
var direct = newHTTPClient(new(net.Dialer).DialContext)

func newHTTPClient(dial func(ctx context.Context, network, address string) (net.Conn, error)) *http.Client {
	return &http.Client{Transport: &http.Transport{
		MaxIdleConnsPerHost: 64,
		// An idle connection must be gone before its silence could fail the next request.
		IdleConnTimeout: maxSilence / 2,
		DialContext: func(ctx context.Context, network, address string) (net.Conn, error) {
			conn, err := dial(ctx, network, address)
			if err != nil {
				return nil, err
			}
			return watchedConn{conn}, nil
		},
	}}
}

// watchedConn counts only the time spent waiting for the peer, so a slow reader is never cut off.
type watchedConn struct{ net.Conn }

func (c watchedConn) Read(p []byte) (int, error)  { return c.watch(c.Conn.Read, p) }
func (c watchedConn) Write(p []byte) (int, error) { return c.watch(c.Conn.Write, p) }

func (c watchedConn) watch(transfer func([]byte) (int, error), p []byte) (int, error) {
	_ = c.SetDeadline(time.Now().Add(maxSilence))
	count, err := transfer(p)
	if errors.Is(err, os.ErrDeadlineExceeded) {
		err = errSilent
	}
	return count, err
}
