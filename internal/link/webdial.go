package link

import (
	"bufio"
	"bytes"
	"cmp"
	"context"
	"crypto/ed25519"
	"crypto/tls"
	"crypto/x509"
	"encoding/base64"
	"errors"
	"fmt"
	"io"
	"net"
	"net/http"
	"net/netip"
	"net/url"
	"runtime"
	"strconv"
	"strings"
	"sync/atomic"
	"time"

	"github.com/gobwas/ws"

	"github.com/shardline/shardline/internal/proto/identity"
	"github.com/shardline/shardline/internal/proto/wire"
)

// longestWebWait is longer than a peer keeps a dial.
const longestWebWait = 20 * time.Second

// ErrCleartext refuses a ws:// URL. Messages and receipts are signed, but only TLS protects the frames that say where an answer ends.
var ErrCleartext = errors.New("over ws:// anyone on the path can cut messages out of an answer: give the bridge a wss:// URL, or mark the network as trusted")

// WebEndpoint makes links to bridges over WebSockets, as a browser does.
type WebEndpoint struct {
	// Roots are the authorities that vouch for a wss:// host. Nil means the system's.
	Roots *x509.CertPool
	// TrustedNetwork allows ws:// beyond this machine.
	TrustedNetwork bool

	key      ed25519.PrivateKey
	sessions tls.ClientSessionCache
	dial     DialFunc
	proxy    func(*http.Request) (*url.URL, error)
}

// NewWebEndpoint returns one that proves key. A nil dial uses the system's dialler, and the proxy that the environment names.
func NewWebEndpoint(key ed25519.PrivateKey, dial DialFunc) *WebEndpoint {
	if dial == nil {
		return &WebEndpoint{key: key, sessions: tls.NewLRUClientSessionCache(keptSessions), dial: systemDial(), proxy: http.ProxyFromEnvironment}
	}
	return &WebEndpoint{key: key, sessions: tls.NewLRUClientSessionCache(keptSessions), dial: dial, proxy: http.ProxyURL(nil)}
}

// IsURL tells a WebSocket's address from a host and port.
func IsURL(address string) bool { return strings.Contains(address, "://") }

// ParseURL returns a URL that may be dialled.
func ParseURL(address string, trustedNetwork bool) (*url.URL, error) {
	target, err := url.Parse(address)
	if err != nil || target.Scheme != "ws" && target.Scheme != "wss" || target.Hostname() == "" || target.User != nil || target.Fragment != "" {
		return nil, fmt.Errorf("%q is not a ws:// or wss:// URL", address)
	}
	if port, err := strconv.ParseUint(cmp.Or(target.Port(), "1"), 10, 16); err != nil || port == 0 {
		return nil, fmt.Errorf("%q: the port is not a number from 1 to 65535", address)
	}
	ip, _ := netip.ParseAddr(target.Hostname())
	if target.Scheme == "ws" && !trustedNetwork && !ip.IsLoopback() && !strings.EqualFold(target.Hostname(), "localhost") {
		return nil, fmt.Errorf("%q is refused, since %w", address, ErrCleartext)
	}
	return target, nil
}

// Dial opens a link to the bridge that has a key, and returns its challenge too. The zero key accepts whoever answers.
// It tries sendersPort first, unless that is 0.
func (e *WebEndpoint) Dial(ctx context.Context, address string, want identity.Key, sendersPort uint32) (*Link, *wire.Challenge, error) {
	target, err := ParseURL(address, e.TrustedNetwork)
	if err != nil {
		return nil, nil, err
	}
	var first challenged
	if sendersPort != 0 {
		shortcut := *target
		shortcut.Host = net.JoinHostPort(target.Hostname(), fmt.Sprint(sendersPort))
		first = e.race(ctx, &shortcut, target, want)
	} else {
		first = e.open(ctx, target, want, func() {})
	}
	if first.err != nil {
		return nil, nil, first.err
	}
	self, statement := identity.Of(e.key), ProofStatement(first.challenge)
	proof := &wire.Proof{Identity: self[:], Signature: ed25519.Sign(e.key, statement)}
	if show, ok := ctx.Value(tokenKey{}).(func(identity.Key, []byte) *wire.ShownToken); ok {
		proof.Token = show(first.link.Remote, statement)
		first.link.Cork()
	}
	first.link.Send(proof)
	return first.link, first.challenge, nil
}

type tokenKey struct{}

// WithToken has a WebSocket that is dialled under the returned context show a token in its proof.
// That waits for an Uncork, so that it leaves with the Hello and all that follows.
func WithToken(ctx context.Context, show func(server identity.Key, statement []byte) *wire.ShownToken) context.Context {
	return context.WithValue(ctx, tokenKey{}, show)
}

// challenged is a link whose bridge waits for the proof, or else an error.
type challenged struct {
	link      *Link
	challenge *wire.Challenge
	err       error
}

// UnconnectedError is the failure of a dial that never had a connection, as after a lookup that has timed out.
type UnconnectedError struct{ error }

func (e UnconnectedError) Unwrap() error { return e.error }

// stepsAfterConnecting are TLS and the upgrade.
const stepsAfterConnecting = 2

// race gives the shortcut only a head start, since a firewall may drop what goes to its port.
func (e *WebEndpoint) race(ctx context.Context, shortcut, usual *url.URL, want identity.Key) challenged {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	short, long, failed := make(chan challenged, 1), make(chan challenged, 1), make(chan struct{})
	began, connectedAfter := time.Now(), new(atomic.Int64)
	go func() {
		short <- e.open(ctx, shortcut, want, func() { connectedAfter.Store(int64(time.Since(began))) })
	}()
	wait := func(span time.Duration) {
		select {
		case <-time.After(span):
		case <-failed:
		case <-ctx.Done():
		}
	}
	go func() {
		wait(headStart)
		// A starved process has yet to notice its connection, and needs as long for each further step.
		runtime.Gosched()
		wait(stepsAfterConnecting * time.Duration(connectedAfter.Load()))
		long <- e.open(ctx, usual, want, func() {})
	}()
	var first, other challenged
	select {
	case first = <-short:
		if first.err != nil {
			close(failed)
			return <-long
		}
		cancel()
		other = <-long
	case first = <-long:
		if first.err == nil {
			cancel()
		}
		if other = <-short; first.err != nil && other.err == nil {
			return other
		}
	}
	if other.err == nil {
		other.link.Close()
	}
	return first
}

func (e *WebEndpoint) open(ctx context.Context, target *url.URL, want identity.Key, connected func()) challenged {
	if ctx.Err() != nil {
		return challenged{err: ctx.Err()}
	}
	// A crowded bridge keeps a caller waiting without a word, so the peer decides when a dial has lasted too long.
	ctx, cancel := context.WithTimeout(ctx, longestWebWait)
	defer cancel()
	s, err := e.connect(ctx, target)
	if err != nil {
		return challenged{err: fmt.Errorf("no link to %s: %w", target, UnconnectedError{err})}
	}
	connected()
	defer context.AfterFunc(ctx, func() { s.fail(ctx.Err()) })()
	opened := e.upgrade(s, target)
	if opened.err == nil && want != (identity.Key{}) && opened.link.Remote != want {
		opened.err = fmt.Errorf("it has key %s, not %s", opened.link.Remote, want)
	}
	if opened.err != nil {
		s.fail(opened.err)
		return challenged{err: fmt.Errorf("no link to %s: %w", target, s.cause(opened.err))}
	}
	return opened
}

// connect returns a connection to the URL's host, or a tunnel to it.
func (e *WebEndpoint) connect(ctx context.Context, target *url.URL) (*socket, error) {
	asHTTP, port := &url.URL{Scheme: "https", Host: target.Host}, "443"
	if target.Scheme == "ws" {
		asHTTP.Scheme, port = "http", "80"
	}
	host := net.JoinHostPort(target.Hostname(), cmp.Or(target.Port(), port))
	proxy, err := e.proxy(&http.Request{URL: asHTTP})
	next := host
	switch {
	case err != nil:
		return nil, err
	case proxy != nil && proxy.Scheme != "http":
		return nil, fmt.Errorf("the proxy %s is not an http:// one", proxy.Redacted())
	case proxy != nil:
		next = net.JoinHostPort(proxy.Hostname(), cmp.Or(proxy.Port(), "80"))
	}
	conn, err := e.dial.within(ctx, next)
	if err != nil {
		return nil, err
	}
	noteConnected(ctx, conn)
	s := newSocket(conn)
	if delayAcks(s.plain); proxy != nil {
		defer context.AfterFunc(ctx, func() { s.fail(ctx.Err()) })()
		if err := tunnel(s, proxy, host); err != nil {
			s.fail(err)
			return nil, s.cause(err)
		}
	}
	return s, nil
}

func tunnel(conn io.ReadWriter, proxy *url.URL, host string) error {
	request := &http.Request{Method: http.MethodConnect, URL: &url.URL{Opaque: host}, Host: host, Header: http.Header{}}
	if proxy.User != nil {
		password, _ := proxy.User.Password()
		request.Header.Set("Proxy-Authorization", "Basic "+base64.StdEncoding.EncodeToString([]byte(proxy.User.Username()+":"+password)))
	}
	if err := request.Write(conn); err != nil {
		return err
	}
	// The client speaks first in the tunnel, so the buffer takes nothing of it.
	answer, err := http.ReadResponse(bufio.NewReader(io.LimitReader(conn, strayBytes)), request) //nolint:bodyclose // Its body is the tunnel.
	if err == nil && answer.StatusCode != http.StatusOK {
		err = fmt.Errorf("the proxy %s has answered %s", proxy.Redacted(), answer.Status)
	}
	return err
}

func (e *WebEndpoint) upgrade(s *socket, target *url.URL) challenged {
	var below io.ReadWriter = s
	if target.Scheme == "wss" {
		joined := &lastFlight{socket: s}
		secured := tls.Client(joined, &tls.Config{
			RootCAs: e.Roots, ServerName: target.Hostname(), NextProtos: []string{"http/1.1"}, VerifyConnection: joined.comesNext,
			ClientSessionCache: sessionsAt{e.sessions, target.Host},
		})
		if err := secured.HandshakeContext(context.Background()); err != nil {
			return challenged{err: err}
		}
		below = secured
	}
	buffered, _, err := ws.Dialer{}.Upgrade(below, target)
	if err != nil {
		return challenged{err: err}
	}
	if buffered != nil {
		below = afterBuffered(buffered, below)
		ws.PutReader(buffered)
	}
	s.leaveHTTP()
	l := newLink(newWebFrames(below, s, ws.StateClientSide), s)
	l.wholeBytes, l.WebSocket = 0, true
	frame, err := l.Read()
	key, ok := identity.FromBytes(frame.GetChallenge().GetBridge())
	if !ok {
		return challenged{err: cmp.Or(err, errors.New("it has sent no challenge"))}
	}
	l.Remote = key
	return challenged{link: l, challenge: frame.GetChallenge()}
}

// afterBuffered puts what an upgrade has read too far back in front of a stream.
func afterBuffered(buffered *bufio.Reader, stream io.ReadWriter) io.ReadWriter {
	early, _ := buffered.Peek(buffered.Buffered())
	if len(early) == 0 {
		return stream
	}
	return struct {
		io.Reader
		io.Writer
	}{io.MultiReader(bytes.NewReader(bytes.Clone(early)), stream), stream}
}

// lastFlight has the end of a TLS 1.3 handshake leave with the request that follows it, in one packet.
type lastFlight struct {
	*socket
	due  bool
	kept []byte
}

func (f *lastFlight) comesNext(state tls.ConnectionState) error {
	f.due = state.Version == tls.VersionTLS13
	return nil
}

func (f *lastFlight) Write(p []byte) (int, error) {
	switch {
	case f.due:
		f.due, f.kept = false, bytes.Clone(p)
		return len(p), nil
	case f.kept != nil:
		both := append(f.kept, p...) //nolint:gocritic // What was kept is given up.
		f.kept = nil
		_, err := f.socket.Write(both)
		return len(p), err
	}
	return f.socket.Write(p)
}

// keptSessions has room for both ports of a shard's bridges. To resume one spares a bridge its certificate's signature.
const keptSessions = 8

// sessionsAt files TLS sessions under the port too, since bridges may share a host and share no ticket keys.
type sessionsAt struct {
	all  tls.ClientSessionCache
	host string
}

func (s sessionsAt) Get(string) (*tls.ClientSessionState, bool)    { return s.all.Get(s.host) }
func (s sessionsAt) Put(_ string, session *tls.ClientSessionState) { s.all.Put(s.host, session) }
