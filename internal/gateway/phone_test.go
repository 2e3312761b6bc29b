package gateway_test

import (
	"crypto/ed25519"
	"crypto/rand"
	"testing"
	"time"

	"github.com/shardline/shardline/internal/link"
	"github.com/shardline/shardline/internal/proto/access"
	"github.com/shardline/shardline/internal/proto/chain"
	"github.com/shardline/shardline/internal/proto/identity"
	"github.com/shardline/shardline/internal/proto/wire"
	"github.com/shardline/shardline/test/rig/testnet"
)

func must[T any](value T, err error) T {
	if err != nil {
		panic(err)
	}
	return value
}

func onNetwork(t *testing.T, config testnet.Config, test func(*testing.T, *testnet.Network)) {
	config.Shards, config.Bridges, config.RoundTrip = max(config.Shards, 1), max(config.Bridges, 3), 10*time.Millisecond
	testnet.OnVirtualTime(t, config, test)
}

// device writes its own frames, so that a test sees all that a gateway says.
type device struct {
	t       *testing.T
	network *testnet.Network
	key     ed25519.PrivateKey
	grant   string
}

func newDevice(t *testing.T, network *testnet.Network, user string) *device {
	return newDeviceAt(t, network, user, time.Now())
}

func newDeviceAt(t *testing.T, network *testnet.Network, user string, issued time.Time) *device {
	key := identity.Generate()
	grant := access.Grant{Identity: identity.Of(key), Read: access.Everything(), Post: access.Everything()}
	return &device{t, network, key, must(access.Issue(network.Issuer, user, grant, issued, time.Hour))}
}

// phone is one of a device's links.
type phone struct {
	*device
	*link.Link
	challenge *wire.Challenge
	frames    chan *wire.Frame
}

func (d *device) dial(g testnet.Gateway, hello *wire.Hello) *phone {
	l, challenge, err := link.NewWebEndpoint(d.key, d.network.Cables.Dial(testnet.Peers)).Dial(d.t.Context(), g.URL, identity.Key{}, 0)
	if err != nil {
		d.t.Fatal(err)
	}
	m := d.network.Map
	hello.Version, hello.Network, hello.MapVersion, hello.Grants = wire.Version, m.Network[:], m.Version, []string{d.grant}
	l.Send(hello)
	return d.follow(l, challenge)
}

func (d *device) follow(l *link.Link, challenge *wire.Challenge) *phone {
	d.t.Cleanup(l.Close)
	p := &phone{d, l, challenge, make(chan *wire.Frame, 1000)}
	go func() {
		defer close(p.frames)
		for frame, err := l.Read(); err == nil; frame, err = l.Read() {
			p.frames <- frame
		}
	}()
	return p
}

// attach returns a primary link that has been welcomed.
func (d *device) attach(g testnet.Gateway) *phone {
	p := d.dial(g, &wire.Hello{Role: wire.Role_ROLE_PRIMARY})
	await(p, (*wire.Frame).GetWelcome)
	return p
}

// await skips to the next frame of a kind.
func await[M any](p *phone, of func(*wire.Frame) *M) *M {
	p.t.Helper()
	for timeout := time.After(testnet.Patience); ; {
		select {
		case frame := <-p.frames:
			if message := of(frame); message != nil {
				return message
			}
			if frame == nil || frame.GetGoodbye() != nil {
				p.t.Fatalf("waiting for a %T, the link has ended: %v", new(M), frame.GetGoodbye())
			}
		case <-timeout:
			p.t.Fatalf("no %T has come", new(M))
		}
	}
}

// received returns the frames that have come and have not been looked at.
func (p *phone) received() (frames []*wire.Frame) {
	for len(p.frames) > 0 {
		frames = append(frames, <-p.frames)
	}
	return frames
}

func (p *phone) join(channel string) {
	p.Send(&wire.Join{Wants: []*wire.Want{{Channel: channel, Eager: true}}})
}

// post makes the link's first attempt.
func (p *phone) post(channel string) *wire.Ack {
	content := &wire.Content{Channel: channel, Key: rand.Text(), Salt: make([]byte, chain.SaltBytes), Payload: []byte("hello")}
	content.MadeMs, content.ExpiresMs = time.Now().UnixMilli(), time.Now().Add(5*time.Second).UnixMilli()
	p.Send(&wire.Send{Attempt: 1, Content: content, Signature: ed25519.Sign(p.key, chain.SendStatement(p.network.Map.Network, content))})
	return await(p, (*wire.Frame).GetAck)
}

// awaitMessage checks each run's seal as a client would.
func (p *phone) awaitMessage(seq uint64) {
	p.t.Helper()
	for through := uint64(0); through < seq; {
		frame := await(p, (*wire.Frame).GetRun)
		run := must(chain.ParseRun(frame))
		if through = run.Through(); !access.NewChecker().Seal(p.network.Map, frame.Channel, run, frame.Seal) {
			p.t.Fatalf("the map vouches for no such seal: %v", frame.Seal)
		}
	}
}
