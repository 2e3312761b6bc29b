package link

import (
	"context"
	"crypto/tls"
	"crypto/x509"
	"errors"
	"io"
	"net"
	"net/http"
	"net/http/httptest"
	"net/url"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/coder/websocket"

	"github.com/shardline/shardline/internal/proto/identity"
	"github.com/shardline/shardline/internal/proto/wire"
)

// webBridge echoes pings over wss://.
type webBridge struct {
	*httptest.Server
	key identity.Key
	url string
}

func startWebBridge(t *testing.T) webBridge {
	b := webBridge{key: identity.Of(identity.Generate())}
	b.Server = httptest.NewTLSServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if l, err := AcceptWebSocket(t.Context(), w, r, &wire.Challenge{Bridge: b.key[:]}, nil); err == nil {
			_ = l.Serve(func(frame *wire.Frame) error {
				l.Send(frame.GetPing())
				return nil
			})
		}
	}))
	t.Cleanup(b.Close)
	b.url = strings.Replace(b.URL, "https", "wss", 1)
	return b
}

func (b webBridge) endpoint(dial DialFunc) *WebEndpoint {
	e := NewWebEndpoint(identity.Generate(), dial)
	e.Roots = x509.NewCertPool()
	e.Roots.AddCert(b.Certificate())
	return e
}

func wantEcho(t *testing.T, l *Link, _ *wire.Challenge, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
	defer l.Close()
	padding := strings.Repeat("several messages ", 3*messageBytes)
	l.Send(&wire.Ping{Padding: []byte(padding)})
	if frame, err := l.Read(); err != nil || string(frame.GetPing().GetPadding()) != padding {
		t.Errorf("the echo differs: %v", err)
	}
}

func TestAWebDialChecksTheCertificateAndTheKey(t *testing.T) {
	b := startWebBridge(t)
	l, challenge, err := b.endpoint(nil).Dial(t.Context(), b.url, b.key, 0)
	wantEcho(t, l, challenge, err)
	if _, _, err := b.endpoint(nil).Dial(t.Context(), b.url, identity.Of(identity.Generate()), 0); err == nil || !strings.Contains(err.Error(), "it has key") {
		t.Errorf("another bridge's key: %v", err)
	}
	stranger := b.endpoint(nil)
	stranger.Roots = x509.NewCertPool()
	if _, _, err := stranger.Dial(t.Context(), b.url, b.key, 0); !errors.As(err, new(*tls.CertificateVerificationError)) {
		t.Errorf("an unknown authority: %v", err)
	}
}

func TestCleartextNeedsLoopbackOrTrust(t *testing.T) {
	for address, want := range map[string]string{
		"wss://chat.example/b1": "", "ws://localhost:1": "", "ws://127.0.0.2": "", "ws://[::1]:80/": "",
		"ws://chat.example": "anyone on the path", "ws://localhost.example": "anyone on the path",
		"ws://localhost@chat.example": "is not a", "https://chat.example": "is not a", "wss://": "is not a", "wss://chat.example:0": "the port",
	} {
		if _, err := ParseURL(address, false); (err == nil) != (want == "") || err != nil && !strings.Contains(err.Error(), want) {
			t.Errorf("%s: got %v, want %q", address, err, want)
		}
	}
	if _, err := ParseURL("ws://chat.example", true); err != nil {
		t.Error(err)
	}
}

func TestAWebDialPassesAProxy(t *testing.T) {
	b := startWebBridge(t)
	proxy := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if r.Header.Get("Proxy-Authorization") != "Basic YWRhOnNlY3JldA==" || r.Host != "example.com:443" {
			w.WriteHeader(http.StatusProxyAuthRequired)
			return
		}
		far, err := net.Dial("tcp", b.Listener.Addr().String())
		near, _, badHijack := http.NewResponseController(w).Hijack()
		if err := errors.Join(err, badHijack); err != nil {
			t.Error(err)
			return
		}
		defer far.Close()
		defer near.Close()
		_, _ = io.WriteString(near, "HTTP/1.1 200 OK\r\n\r\n")
		go func() { _, _ = io.Copy(near, far) }()
		_, _ = io.Copy(far, near)
	}))
	defer proxy.Close()
	e, through := b.endpoint(nil), &url.URL{Scheme: "http", Host: proxy.Listener.Addr().String(), User: url.UserPassword("ada", "secret")}
	e.proxy = http.ProxyURL(through)
	// Only the proxy is dialled, and the name is that of the test server's certificate.
	l, challenge, err := e.Dial(t.Context(), "wss://example.com/b1", b.key, 0)
	wantEcho(t, l, challenge, err)
	through.User = url.UserPassword("ada", "guess")
	if _, _, err := e.Dial(t.Context(), "wss://example.com/b1", b.key, 0); err == nil || !strings.Contains(err.Error(), "407") || strings.Contains(err.Error(), "guess") {
		t.Errorf("a wrong password: %v", err)
	}
}

func TestASenderGetsThroughIfEitherPortAnswers(t *testing.T) {
	b := startWebBridge(t)
	const sendersPort = 7
	silent := func(ctx context.Context) (net.Conn, error) { <-ctx.Done(); return nil, ctx.Err() }
	refused := func(context.Context) (net.Conn, error) { return nil, net.ErrClosed }
	open := func(ctx context.Context) (net.Conn, error) { return connectTCP(ctx, b.Listener.Addr().String()) }
	for name, ports := range map[string][2]func(context.Context) (net.Conn, error){
		"a crowd": {open, silent}, "a firewall that drops": {silent, open}, "a firewall that refuses": {refused, open}, "both": {open, open},
	} {
		t.Run(name, func(t *testing.T) {
			e := b.endpoint(func(ctx context.Context, address string) (net.Conn, error) {
				if strings.HasSuffix(address, ":7") {
					return ports[0](ctx)
				}
				return ports[1](ctx)
			})
			l, challenge, err := e.Dial(t.Context(), b.url, b.key, sendersPort)
			wantEcho(t, l, challenge, err)
		})
	}
}

func TestAShortcutThatHasConnectedGetsTheTimeForItsHandshake(t *testing.T) {
	const step = 200 * time.Millisecond
	for connects, want := range map[bool]time.Duration{true: headStart + 2*step, false: headStart} {
		synctest.Test(t, func(t *testing.T) {
			ctx, cancel := context.WithCancel(t.Context())
			defer cancel()
			began, usualAfter := time.Now(), make(chan time.Duration, 1)
			e := NewWebEndpoint(identity.Generate(), func(ctx context.Context, address string) (net.Conn, error) {
				if !strings.HasSuffix(address, ":7") {
					usualAfter <- time.Since(began)
					cancel()
				} else if connects {
					time.Sleep(step)
					silent, _ := net.Pipe()
					return silent, nil
				}
				<-ctx.Done()
				return nil, ctx.Err()
			})
			_, _, _ = e.Dial(ctx, "wss://192.0.2.1", identity.Key{}, 7)
			if got := <-usualAfter; got != want {
				t.Errorf("the usual port was dialled after %v, and not %v", got, want)
			}
		})
	}
}

func TestAGoodbyeEndsInANormalClosure(t *testing.T) {
	server := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if l, err := upgrade(w, r); err == nil {
			l.Goodbye(wire.Problemf(wire.Code_CODE_DRAINING, "goodbye"))
			l.Send(&wire.Beat{})
		}
	}))
	defer server.Close()
	conn, _, err := websocket.Dial(t.Context(), server.URL, nil) //nolint:bodyclose // The library closes it.
	if err != nil {
		t.Fatal(err)
	}
	defer func() { _ = conn.CloseNow() }()
	if _, message, err := conn.Read(t.Context()); err != nil || !strings.Contains(string(message), "goodbye") {
		t.Fatalf("got %q, %v", message, err)
	}
	if _, _, err := conn.Read(t.Context()); websocket.CloseStatus(err) != websocket.StatusNormalClosure {
		t.Errorf("it ended with %v", err)
	}
}
