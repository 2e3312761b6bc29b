package link

import (
	"context"
	"crypto/tls"
	"errors"
	"net"
	"slices"
)

// errIsWeb ends an Accept whose connection has gone to the senders' listener.
var errIsWeb = errors.New("the caller wants a WebSocket")

// senders takes the browsers and phones that call at the port of TLS links.
type senders struct {
	*handover
	config *tls.Config
}

// ListenForSenders returns the connections, past their handshakes, of WebSocket clients that come to Accept. A browser
// cannot name a lane, but it can choose a port. So one that has a post calls here, and waits in LaneUrgent (journal/senders-port.md).
func (e *Endpoint) ListenForSenders(ctx context.Context, address net.Addr, config *tls.Config) net.Listener {
	s := &senders{newHandover(ctx, address, func() error { return nil }), config.Clone()}
	// Tickets would need keys from Accept's own settings, which have none.
	s.config.SessionTicketsDisabled = true
	e.senders.Store(s)
	return s
}

// takes judges a caller that has named no lane. An Endpoint names no host, and some WebSocket libraries no protocol.
func (s *senders) takes(hello *tls.ClientHelloInfo) bool {
	return s != nil && (hello.ServerName != "" || slices.Contains(hello.SupportedProtos, "http/1.1"))
}
