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

// HandshakeBytes bounds what the other end sends in a handshake, of which crypto/tls would hold 256 KiB. A browser's
// greeting has about 2 KB and may come twice, and a node's certificate has 200 bytes.
const HandshakeBytes = 8 << 10

// dataRecordBytes is the largest record of TLS 1.2, with room for a change of keys before it.
const dataRecordBytes = 19 << 10

// ErrLongHandshake ends one that would pass HandshakeBytes.
var ErrLongHandshake = errors.New("the other end's part of the handshake is too long")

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

// Accept returns a Conn or, for another cipher than TLS 1.3's AES, that of crypto/tls. It closes nothing.
func (a Acceptor) Accept(conn net.Conn) (net.Conn, tls.ConnectionState, error) {
	h := &handshake{Conn: conn, most: HandshakeBytes}
	secured := tls.Server(h, a.config)
	if err := secured.HandshakeContext(context.Background()); err != nil {
		return nil, tls.ConnectionState{}, err
	}
	if own, err := h.takeOver(secured); !errors.Is(err, errOtherSuite) {
		return own, secured.ConnectionState(), err
	}
	return h.leaveTo(secured), secured.ConnectionState(), nil
}

func (h *handshake) leaveTo(secured *tls.Conn) otherSuite {
	h.secrets, h.announced, h.most = secrets{}, 0, dataRecordBytes
	return otherSuite{secured, h}
}

// otherSuite bounds the messages that may follow a handshake, which crypto/tls would gather as it does a certificate.
type otherSuite struct {
	*tls.Conn
	below *handshake
}

func (o otherSuite) Read(p []byte) (int, error) {
	count, err := o.Conn.Read(p)
	if count > 0 {
		o.below.announced = 0
	}
	return count, err
}

// handshake lies under crypto/tls. No read crosses the end of a record, so crypto/tls has none of those that follow the client's Finished.
type handshake struct {
	net.Conn
	secrets secrets
	inbound inbound
	// left is what crypto/tls has yet to get of the current record.
	left int
	// announced is the size of the records that have brought no data yet, and most is its bound, or 0.
	announced, most int
	// kept gets the writes in place of the network, if it is set.
	kept *bytes.Buffer
}

func (h *handshake) Read(p []byte) (int, error) {
	if h.left == 0 {
		if err := h.inbound.need(h.Conn, headerBytes); err != nil {
			return 0, err
		}
		h.left = h.inbound.recordBytes()
		if err := h.countRecord(); err != nil {
			return 0, err
		}
	}
	if err := h.inbound.need(h.Conn, 1); err != nil {
		return 0, err
	}
	count := copy(p, h.inbound.take(min(len(p), h.left, len(h.inbound.unread))))
	h.left -= count
	h.inbound.releaseIfEmpty()
	return count, nil
}

// countRecord leaves it to crypto/tls to refuse one that begins with a letter, since a caller in plain HTTP gets an answer.
func (h *handshake) countRecord() error {
	if h.most == 0 || h.announced == 0 && h.inbound.unread[0] >= 'A' {
		return nil
	}
	if h.announced += h.left; h.announced > h.most {
		return ErrLongHandshake
	}
	return nil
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
