package link

import (
	"context"
	"crypto/ed25519"
	"crypto/rand"
	"crypto/tls"
	"crypto/x509"
	"errors"
	"fmt"
	"math/big"
	"net"
	"time"

	"github.com/shardline/shardline/internal/proto/identity"
)

// HandshakeTime bounds a dial, a handshake, and the wait for a link's first frame.
const HandshakeTime = 10 * time.Second

// connectTime is short because a new attempt finds a healed path sooner than TCP's own retries.
const connectTime = 2 * time.Second

// DialFunc opens a TCP connection to a host and port.
type DialFunc func(ctx context.Context, address string) (net.Conn, error)

// Endpoint makes links under one identity.
type Endpoint struct {
	config *tls.Config
	dial   DialFunc
}

// NewEndpoint prepares a self-signed certificate for key. A nil dial uses the system's dialler.
func NewEndpoint(key ed25519.PrivateKey, dial DialFunc) (*Endpoint, error) {
	template := &x509.Certificate{SerialNumber: big.NewInt(1)}
	certificate, err := x509.CreateCertificate(rand.Reader, template, template, key.Public(), key)
	if err != nil {
		return nil, err
	}
	if dial == nil {
		dial = func(ctx context.Context, address string) (net.Conn, error) {
			return new(net.Dialer).DialContext(ctx, "tcp", address)
		}
	}
	return &Endpoint{dial: dial, config: &tls.Config{
		MinVersion:   tls.VersionTLS13,
		Certificates: []tls.Certificate{{Certificate: [][]byte{certificate}, PrivateKey: key}},
		// The key is the identity: the handshake proves that the other end holds it, and the
		// caller compares it with the map. No authority has a say.
		InsecureSkipVerify:          true,
		ClientAuth:                  tls.RequireAnyClientCert,
		CurvePreferences:            []tls.CurveID{tls.X25519},
		SessionTicketsDisabled:      true,
		DynamicRecordSizingDisabled: true,
	}}, nil
}

// Dial opens a link to the holder of a key. The zero key accepts whoever answers.
func (e *Endpoint) Dial(ctx context.Context, address string, want identity.Key) (*Link, error) {
	ctx, cancel := context.WithTimeout(ctx, HandshakeTime)
	defer cancel()
	connecting, connected := context.WithTimeout(ctx, connectTime)
	conn, err := e.dial(connecting, address)
	connected()
	if err != nil {
		return nil, err
	}
	l, err := e.handshake(ctx, conn, tls.Client)
	if err == nil && want != (identity.Key{}) && l.Remote != want {
		l.Close()
		return nil, fmt.Errorf("%s has key %s, not %s", address, l.Remote, want)
	}
	return l, err
}

// Accept makes a link of an inbound connection, which it closes if that fails.
func (e *Endpoint) Accept(ctx context.Context, conn net.Conn) (*Link, error) {
	ctx, cancel := context.WithTimeout(ctx, HandshakeTime)
	defer cancel()
	return e.handshake(ctx, conn, tls.Server)
}

func (e *Endpoint) handshake(ctx context.Context, conn net.Conn, side func(net.Conn, *tls.Config) *tls.Conn) (*Link, error) {
	socket := newSocket(conn)
	secured := side(socket, e.config)
	err := secured.HandshakeContext(ctx)
	if err == nil {
		if key, ok := secured.ConnectionState().PeerCertificates[0].PublicKey.(ed25519.PublicKey); ok {
			l := newLink(secured, socket)
			l.Remote = identity.Key(key)
			return l, nil
		}
		err = errors.New("its certificate has no Ed25519 key")
	}
	socket.fail(err)
	return nil, fmt.Errorf("handshake with %s: %w", conn.RemoteAddr(), err)
}
