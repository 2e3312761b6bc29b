package client_test

import (
	"context"
	"crypto/ed25519"
	"encoding/binary"
	"fmt"
	"io"
	"net"
	"net/http"
	"net/http/httptest"
	"runtime"
	"testing"
	"time"

	"github.com/coder/websocket"
	"golang.org/x/sync/errgroup"

	"github.com/shardline/shardline/internal/link"
	"github.com/shardline/shardline/internal/proto/access"
	"github.com/shardline/shardline/internal/proto/identity"
	"github.com/shardline/shardline/internal/proto/wire"
	"github.com/shardline/shardline/test/rig/heap"
	"github.com/shardline/shardline/test/rig/testnet"
)

// visitor is a device's link to a bridge, of any kind.
type visitor struct {
	device identity.Key
	tcp    *net.TCPConn
	send   func(wire.Message)
	read   func() (*wire.Frame, error)
	// leave ends it as its protocol wants, and free releases this end whatever has happened.
	leave, free func()
}

func (v *visitor) dial(ctx context.Context, address string) (net.Conn, error) {
	conn, err := new(net.Dialer).DialContext(ctx, "tcp", address)
	v.tcp, _ = conn.(*net.TCPConn)
	return conn, err
}

func (v *visitor) await(wanted func(*wire.Frame) bool) error {
	for {
		if frame, err := v.read(); err != nil || wanted(frame) {
			return err
		}
	}
}

// churn is a bridge that many devices visit.
type churn struct {
	*testnet.Network
	t     *testing.T
	users int
}

func (c *churn) overTLS() (*visitor, error) {
	key := identity.Generate()
	v := &visitor{device: identity.Of(key)}
	endpoint, _ := link.NewEndpoint(key, v.dial)
	l, err := endpoint.Dial(c.t.Context(), c.Map.Bridges[0].Address, c.Map.Bridges[0].Key)
	v.send, v.read, v.leave, v.free = l.Send, l.Read, l.Close, l.Close
	return v, err
}

func (c *churn) overWebSocket(start func(*httptest.Server)) func() (*visitor, error) {
	server := httptest.NewUnstartedServer(c.Bridges[0].WebHandler())
	server.Listener = c.Bridges[0].WebListener(server.Listener)
	start(server)
	c.t.Cleanup(server.Close)
	trusting, _ := server.Client().Transport.(*http.Transport)
	return func() (*visitor, error) {
		key := identity.Generate()
		v := &visitor{device: identity.Of(key)}
		transport := &http.Transport{
			TLSClientConfig: trusting.TLSClientConfig,
			DialContext:     func(ctx context.Context, _, address string) (net.Conn, error) { return v.dial(ctx, address) },
		}
		socket, _, err := websocket.Dial(c.t.Context(), server.URL, &websocket.DialOptions{HTTPClient: &http.Client{Transport: transport}}) //nolint:bodyclose // Dial does.
		if err != nil {
			return nil, err
		}
		v.speakOver(websocket.NetConn(context.Background(), socket, websocket.MessageBinary))
		v.leave, v.free = func() { _ = socket.Close(websocket.StatusNormalClosure, "") }, func() { _ = socket.CloseNow() }
		frame, err := v.read()
		if err == nil {
			v.send(&wire.Proof{Identity: v.device[:], Signature: ed25519.Sign(key, link.ProofStatement(frame.GetChallenge()))})
		}
		return v, err
	}
}

func (v *visitor) speakOver(stream io.ReadWriter) {
	v.send = func(message wire.Message) {
		body, _ := wire.Wrap(message).MarshalVT()
		// The next read reports a failure.
		_, _ = stream.Write(append(binary.BigEndian.AppendUint32(nil, uint32(len(body))), body...))
	}
	v.read = func() (*wire.Frame, error) {
		var size uint32
		if err := binary.Read(stream, binary.BigEndian, &size); err != nil {
			return nil, err
		}
		body, frame := make([]byte, size), new(wire.Frame)
		if _, err := io.ReadFull(stream, body); err != nil {
			return nil, err
		}
		return frame, frame.UnmarshalVTUnsafe(body)
	}
}

func (c *churn) hello(v *visitor, role wire.Role, grants ...string) {
	v.send(&wire.Hello{Version: wire.Version, Network: c.Map.Network[:], Role: role, MapVersion: c.Map.Version, Grants: grants})
}

// chat joins a channel and reads it, as an app does when it comes to the front.
func (c *churn) chat(v *visitor, user string) error {
	grant, err := c.Grant(user, access.Everything(), time.Hour)(c.t.Context(), v.device.String())
	if err != nil {
		return err
	}
	c.hello(v, wire.Role_ROLE_PRIMARY, grant)
	v.send(&wire.Join{Wants: []*wire.Want{{Channel: "club", Eager: true}}})
	v.send(&wire.Read{Id: 1, Queries: []*wire.Query{{Channel: "club"}}, Window: 1 << 20})
	return v.await(func(frame *wire.Frame) bool { return frame.GetReadEnd() != nil })
}

// visits are the ways in which a link can end.
func (c *churn) visits() map[string]func(v *visitor, user string) error {
	after := func(end func(*visitor)) func(*visitor, string) error {
		return func(v *visitor, user string) error {
			defer end(v)
			return c.chat(v, user)
		}
	}
	return map[string]func(*visitor, string) error{
		"a goodbye":        after(func(v *visitor) { v.leave() }),
		"a closed socket":  after(func(v *visitor) { _ = v.tcp.Close() }),
		"a reset":          after(func(v *visitor) { _, _ = v.tcp.SetLinger(0), v.tcp.Close() }),
		"garbage":          after(func(v *visitor) { _, _ = v.tcp.Write(make([]byte, 64)) }),
		"no hello":         func(v *visitor, _ string) error { return v.tcp.Close() },
		"a guest's leave":  func(v *visitor, _ string) error { return c.firstAnswer(v, wire.Role_ROLE_GUEST) },
		"a lack of grants": func(v *visitor, _ string) error { return c.firstAnswer(v, wire.Role_ROLE_PRIMARY) },
	}
}

func (c *churn) firstAnswer(v *visitor, role wire.Role) error {
	c.hello(v, role)
	_, err := v.read()
	return err
}

func (c *churn) play(times int, dial func() (*visitor, error), visit func(*visitor, string) error) error {
	var visitors errgroup.Group
	visitors.SetLimit(8)
	for range times {
		c.users++
		user := fmt.Sprint("visitor-", c.users)
		visitors.Go(func() error {
			v, err := dial()
			if err != nil {
				return err
			}
			defer v.free()
			return visit(v, user)
		})
	}
	return visitors.Wait()
}

// Every visit is a new user's, from a new device. The test measures the process, so it runs alone.
func TestABridgeForgetsLinksHoweverTheyEnd(t *testing.T) {
	// A bridge keeps a budget of about 400 bytes for each of its last 65,536 users.
	const times, allowedBytesEach, allowedGoroutines = 100, 1500, 20
	c := &churn{Network: testnet.Start(t, testnet.Config{Shards: 1, Bridges: 3}), t: t}
	for kind, dial := range map[string]func() (*visitor, error){
		"TLS": c.overTLS, "ws": c.overWebSocket((*httptest.Server).Start), "wss": c.overWebSocket((*httptest.Server).StartTLS),
	} {
		// The first visits fill caches.
		must(0, c.play(times, dial, c.chat))(t)
		for ending, visit := range c.visits() {
			bytesBefore, goroutinesBefore := heap.LiveBytes(), runtime.NumGoroutine()
			must(0, c.play(times, dial, visit))(t)
			for deadline := time.Now().Add(5 * time.Second); ; time.Sleep(20 * time.Millisecond) {
				bytesEach, goroutines := (heap.LiveBytes()-bytesBefore)/times, runtime.NumGoroutine()-goroutinesBefore
				report := fmt.Sprintf("%d %s links that ended with %s hold %d bytes each, and %d goroutines", times, kind, ending, bytesEach, goroutines)
				if bytesEach <= allowedBytesEach && goroutines <= allowedGoroutines {
					t.Log(report)
					break
				}
				if time.Now().After(deadline) {
					t.Fatal(report)
				}
			}
		}
	}
}
