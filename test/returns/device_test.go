package returns_test

import (
	"bufio"
	"bytes"
	"context"
	"crypto/ed25519"
	"crypto/tls"
	"encoding/binary"
	"errors"
	"io"
	"net"
	"net/url"
	"slices"
	"time"

	"github.com/gobwas/ws"
	"google.golang.org/protobuf/proto"

	"github.com/shardline/shardline/internal/link"
	"github.com/shardline/shardline/internal/proto/identity"
	"github.com/shardline/shardline/internal/proto/netmap"
	"github.com/shardline/shardline/internal/proto/token"
	"github.com/shardline/shardline/internal/proto/wire"
	"github.com/shardline/shardline/test/rig/testnet"
)

// device speaks the protocol by hand, so that a test decides every byte of its first flight.
type device struct {
	netmap *netmap.Map
	key    ed25519.PrivateKey
	grants []string
	pass   *wire.Ticket
	wallet token.Wallet
	// sessions, if set, has it resume TLS sessions.
	sessions tls.ClientSessionCache
}

// connection is a link on which a flight leaves in one write.
type connection struct {
	read  func() (*wire.Frame, error)
	write func(flight ...wire.Message)
	close func()
	// statement is what a WebSocket's challenge asks the device to sign.
	statement []byte
}

func (d *device) hello(role wire.Role) *wire.Hello {
	return &wire.Hello{
		Version: role.Version(), Network: d.netmap.Network[:], Role: role, MapVersion: d.netmap.Version, MapDigest: d.netmap.Digest,
		Grants: d.grants, Pass: d.pass, TakesToken: true,
	}
}

// greeting returns the frames with which an honest device begins.
func (d *device) greeting(c *connection, bridge identity.Key, hello *wire.Hello) []wire.Message {
	shown, self := d.wallet.Show(bridge, c.statement), identity.Of(d.key)
	if c.statement == nil {
		hello.Token = shown
		return []wire.Message{hello}
	}
	return []wire.Message{&wire.Proof{Identity: self[:], Signature: ed25519.Sign(d.key, c.statement), Token: shown}, hello}
}

// keep takes what a frame brings for the next return.
func (d *device) keep(frame *wire.Frame) {
	if pass := frame.GetWelcome().GetPass(); pass != nil {
		d.pass = proto.CloneOf(pass)
	}
	if made := frame.GetToken(); made != nil {
		d.wallet = token.Open(proto.CloneOf(made), d.key, d.netmap.WithSigner(made.Claims.Maker).Key)
	}
}

func (d *device) dialTLS(bridge netmap.Bridge) (*connection, error) {
	endpoint, err := link.NewEndpoint(d.key, nil)
	if err != nil {
		return nil, err
	}
	l, err := endpoint.Dial(link.ForHello(context.Background(), &wire.Hello{Urgent: true}, func() {}), bridge.Address, bridge.Key)
	if err != nil {
		return nil, err
	}
	write := func(flight ...wire.Message) {
		for _, message := range flight {
			l.Queue(message)
		}
		l.Flush()
	}
	return &connection{read: func() (*wire.Frame, error) { return l.ReadWithin(testnet.Patience) }, write: write, close: l.Close}, nil
}

// dialWeb connects as a browser does, and reads the challenge.
func (d *device) dialWeb(address string) (*connection, error) {
	// The test's certificate has no authority.
	conn, err := tls.Dial("tcp", address, &tls.Config{InsecureSkipVerify: true, ServerName: address, ClientSessionCache: d.sessions})
	if err != nil {
		return nil, err
	}
	if d.sessions != nil && d.pass != nil && !conn.ConnectionState().DidResume {
		return nil, errors.Join(errors.New("the TLS session was not resumed"), conn.Close())
	}
	stream := &messages{source: conn}
	early, _, err := ws.Dialer{}.Upgrade(conn, &url.URL{Scheme: "wss", Host: address, Path: "/"})
	if early != nil {
		stream.source = bufio.NewReader(early)
	}
	c := &connection{close: func() { _ = conn.NetConn().Close() }, write: func(flight ...wire.Message) { writeMessages(conn, flight) }}
	c.read = func() (*wire.Frame, error) {
		_ = conn.SetReadDeadline(time.Now().Add(testnet.Patience))
		return stream.next()
	}
	var first *wire.Frame
	if err == nil {
		first, err = c.read()
	}
	if err != nil {
		c.close()
		return nil, err
	}
	c.statement = link.ProofStatement(first.GetChallenge())
	return c, nil
}

func writeMessages(conn net.Conn, flight []wire.Message) {
	var all []byte
	for _, message := range flight {
		body, _ := wire.Wrap(message).MarshalVT()
		payload := append(binary.BigEndian.AppendUint32(nil, uint32(len(body))), body...)
		all = append(all, ws.MustCompileFrame(ws.MaskFrameInPlace(ws.NewBinaryFrame(payload)))...)
	}
	// A failure shows in the next read.
	_, _ = conn.Write(all)
}

// messages is the stream of bytes that a WebSocket carries.
type messages struct {
	source io.Reader
	held   bytes.Buffer
}

func (m *messages) take(size int) ([]byte, error) {
	for m.held.Len() < size {
		message, err := ws.ReadFrame(m.source) //nolint:staticcheck // It reads only from the test's own bridges.
		if err != nil {
			return nil, err
		}
		if message.Header.OpCode == ws.OpClose {
			return nil, errors.New("the WebSocket was closed")
		}
		m.held.Write(message.Payload)
	}
	return m.held.Next(size), nil
}

func (m *messages) next() (*wire.Frame, error) {
	header, err := m.take(4)
	if err != nil {
		return nil, err
	}
	body, err := m.take(int(binary.BigEndian.Uint32(header)))
	if err != nil {
		return nil, err
	}
	frame := new(wire.Frame)
	return frame, frame.UnmarshalVTUnsafe(slices.Clone(body))
}
