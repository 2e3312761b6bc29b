package records

import (
	"bytes"
	"cmp"
	"context"
	"crypto/tls"
	"encoding/hex"
	"errors"
	"net"
)

// mostTickets is how many records crypto/tls may have sent under the keys for data by the end of its handshake.
const mostTickets = 4

var errUnknownNumber = errors.New("crypto/tls seals with other keys than those that it has logged")

// Acceptor does the handshakes of one server.
type Acceptor struct{ config *tls.Config }

// NewAcceptor returns one with some settings, whose KeyLogWriter is ignored.
func NewAcceptor(config *tls.Config) Acceptor {
	// This one lasts, and so keeps the tickets' keys.
	outer := config.Clone()
	outer.GetConfigForClient = func(hello *tls.ClientHelloInfo) (chosen *tls.Config, err error) {
		if config.GetConfigForClient != nil {
			chosen, err = config.GetConfigForClient(hello)
		}
		chosen = cmp.Or(chosen, config).Clone()
		h, _ := hello.Conn.(*handshake)
		chosen.KeyLogWriter = &h.secrets
		return chosen, err
	}
	return Acceptor{outer}
}

// Accept returns a Conn or, for another cipher than TLS 1.3's AES, a tls.Conn. It closes nothing.
func (a Acceptor) Accept(conn net.Conn) (net.Conn, tls.ConnectionState, error) {
	h := &handshake{Conn: conn}
	secured := tls.Server(h, a.config)
	if err := secured.HandshakeContext(context.Background()); err != nil {
		return nil, tls.ConnectionState{}, err
	}
	if own, err := h.takeOver(secured); !errors.Is(err, errOtherSuite) {
		return own, secured.ConnectionState(), err
	}
	h.secrets = secrets{}
	return secured, secured.ConnectionState(), nil
}

// handshake lies under crypto/tls. No read crosses the end of a record, so crypto/tls has none of those that follow the client's Finished.
type handshake struct {
	net.Conn
	secrets secrets
	inbound inbound
	// left is what crypto/tls has yet to get of the current record.
	left int
	// kept gets the writes in place of the network, if it is set.
	kept *bytes.Buffer
}

func (h *handshake) Read(p []byte) (int, error) {
	if h.left == 0 {
		if err := h.inbound.need(h.Conn, headerBytes); err != nil {
			return 0, err
		}
		h.left = h.inbound.recordBytes()
	}
	if err := h.inbound.need(h.Conn, 1); err != nil {
		return 0, err
	}
	count := copy(p, h.inbound.take(min(len(p), h.left, len(h.inbound.unread))))
	h.left -= count
	h.inbound.releaseIfEmpty()
	return count, nil
}

func (h *handshake) Write(p []byte) (int, error) {
	if h.kept != nil {
		return h.kept.Write(p)
	}
	return h.Conn.Write(p)
}

// takeOver leaves secured of no further use, unless it returns errOtherSuite.
func (h *handshake) takeOver(secured *tls.Conn) (*Conn, error) {
	c, suite := &Conn{Conn: h.Conn, inbound: h.inbound}, secured.ConnectionState().CipherSuite
	if c.in.begin(suite, h.secrets.client) != nil || c.out.begin(suite, h.secrets.server) != nil {
		return nil, errOtherSuite
	}
	// The number under which crypto/tls seals its next record is the first that it has not used. That record never leaves
	// this function, so the number is still free.
	h.kept = new(bytes.Buffer)
	if _, err := secured.Write([]byte{0}); err != nil {
		return nil, err
	}
	for number := range uint64(mostTickets + 1) {
		if _, err := c.out.open(bytes.Clone(h.kept.Bytes())); err == nil {
			c.out.number = number
			return c, nil
		}
	}
	return nil, errUnknownNumber
}

// secrets takes the lines of a key log.
type secrets struct{ client, server []byte }

func (s *secrets) Write(line []byte) (written int, err error) {
	switch fields := bytes.Fields(line); string(fields[0]) {
	case "CLIENT_TRAFFIC_SECRET_0":
		s.client, err = hex.AppendDecode(nil, fields[2])
	case "SERVER_TRAFFIC_SECRET_0":
		s.server, err = hex.AppendDecode(nil, fields[2])
	}
	return len(line), err
}
