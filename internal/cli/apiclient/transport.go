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

// maxSilence marks a frozen peer. History can wait longer than that for the peer's link, so the
// last askTime of it goes to another request, which a peer that runs answers at once.
const (
	maxSilence = 45 * time.Second
	askTime    = 10 * time.Second
)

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
			return watchedConn{conn, func() bool { return answers(&http.Transport{DialContext: dial, DisableKeepAlives: true}, address) }}, nil
		},
	}}
}

// answers has no token, since a refusal shows life too.
func answers(transport *http.Transport, address string) bool {
	answer, err := (&http.Client{Transport: transport, Timeout: askTime}).Get("http://" + address + "/v1/status")
	return err == nil && answer.Body.Close() == nil
}

// watchedConn counts only the time spent waiting for the peer, so a slow reader is never cut off.
type watchedConn struct {
	net.Conn
	peerAnswers func() bool
}

func (c watchedConn) Read(p []byte) (int, error) {
	for {
		count, err := c.watch(c.Conn.Read, p, maxSilence-askTime)
		if !errors.Is(err, errSilent) || !c.peerAnswers() {
			return count, err
		}
	}
}

func (c watchedConn) Write(p []byte) (int, error) {
	count, err := c.watch(c.Conn.Write, p, maxSilence)
	// The read of the answer is waiting already.
	_ = c.SetReadDeadline(time.Now().Add(maxSilence - askTime))
	return count, err
}

func (c watchedConn) watch(transfer func([]byte) (int, error), p []byte, limit time.Duration) (int, error) {
	_ = c.SetDeadline(time.Now().Add(limit))
	count, err := transfer(p)
	if errors.Is(err, os.ErrDeadlineExceeded) {
		err = errSilent
	}
	return count, err
}
