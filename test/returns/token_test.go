package returns_test

import (
	"crypto/ed25519"
	"errors"
	"fmt"
	"net/http"
	"net/http/httptest"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/shardline/shardline/internal/bridge"
	"github.com/shardline/shardline/internal/proto/access"
	"github.com/shardline/shardline/internal/proto/chain"
	"github.com/shardline/shardline/internal/proto/identity"
	"github.com/shardline/shardline/internal/proto/netmap"
	"github.com/shardline/shardline/internal/proto/token"
	"github.com/shardline/shardline/internal/proto/wire"
	"github.com/shardline/shardline/test/rig/testnet"
)

// shard is one shard's three bridges, and perhaps a spare.
type shard struct {
	*testnet.Network
	t   *testing.T
	web []string
}

func startShard(t *testing.T, bridges int) *shard {
	t.Parallel()
	s := &shard{Network: testnet.Start(t, testnet.Config{Shards: 1, Bridges: bridges}), t: t}
	s.serveWeb()
	return s
}

func (s *shard) serveWeb() {
	s.web = nil
	for _, b := range s.Bridges {
		s.web = append(s.web, serveWeb(s.t, b))
	}
}

func (s *shard) seat(n int) int {
	return slices.IndexFunc(s.Map.Bridges, func(b netmap.Bridge) bool { return b.Name == s.Map.Shards[0].Seats[n] })
}

func (s *shard) issue(user string, key ed25519.PrivateKey, lifetime time.Duration) []string {
	return []string{must(s.Grant(user, access.Everything(), lifetime)(s.t.Context(), identity.Of(key).String()))(s.t)}
}

// member returns a device that has been there, and has a token.
func (s *shard) member(user string) *device {
	d := &device{netmap: s.Map, key: identity.Generate()}
	d.grants = s.issue(user, d.key, time.Hour)
	must(0, s.enter(d, s.seat(0), honest))(s.t)
	return d
}

func honest(*connection, []wire.Message) {}

// unsigned leaves a token to prove the key by itself.
func unsigned(_ *connection, greeting []wire.Message) { greeting[0].(*wire.Proof).Signature = nil }

var errHungUp = errors.New("the bridge has hung up")

// enter returns nil if a WebSocket is welcomed, after a change to its greeting.
func (s *shard) enter(d *device, at int, change func(*connection, []wire.Message)) error {
	c, err := s.open(d, at, change)
	if err == nil {
		c.close()
	}
	return err
}

// open waits for a bridge that is starting.
func (s *shard) open(d *device, at int, change func(*connection, []wire.Message), requests ...wire.Message) (c *connection, err error) {
	testnet.Eventually(s.t, "the bridge has started", func() bool {
		c = must(d.dialWeb(s.web[at]))(s.t)
		s.t.Cleanup(c.close)
		greeting := d.greeting(c, s.Map.Bridges[at].Key, d.hello(wire.Role_ROLE_PRIMARY))
		change(c, greeting)
		c.write(slices.Concat(greeting, []wire.Message{&wire.Ping{Stamp: 1}}, requests)...)
		err = d.awaitEcho(c)
		problem, _ := errors.AsType[*wire.Problem](err)
		return problem.GetCode() != wire.Code_CODE_UNAVAILABLE
	})
	return c, err
}

func (d *device) awaitEcho(c *connection) error {
	for {
		frame, err := c.read()
		switch {
		case err != nil:
			return errHungUp
		case frame.GetGoodbye() != nil:
			return frame.GetGoodbye()
		case frame.GetBeat().GetEcho() != 0:
			return nil
		}
		d.keep(frame)
	}
}

// tokens returns how many the bridges have counted with an outcome.
func (s *shard) tokens(outcome string) (total int) {
	for _, b := range s.Bridges {
		page, count := httptest.NewRecorder(), 0
		b.AdminHandler().ServeHTTP(page, httptest.NewRequestWithContext(s.t.Context(), http.MethodGet, "http://127.0.0.1/metrics", nil))
		_, rest, _ := strings.Cut(page.Body.String(), fmt.Sprintf("shardline_tokens_total{outcome=%q}", outcome))
		must(fmt.Sscan(rest, &count))(s.t)
		total += count
	}
	return total
}

// publish returns once the seats have a changed map.
func (s *shard) publish(change func(draft *netmap.Map)) {
	draft := *s.Map
	draft.Version++
	change(&draft)
	s.Map = must(netmap.Sign(draft, s.Key))(s.t)
	for _, name := range s.Map.Shards[0].Seats {
		s.Visit(s.t, name)
	}
	testnet.Eventually(s.t, "the seats have the map", func() bool {
		return !slices.ContainsFunc(s.Bridges, func(b *bridge.Bridge) bool {
			status := b.Status("")
			return s.Map.HasSeat(status.Name, 0) && status.MapVersion != s.Map.Version
		})
	})
}

// keyOf restarts a bridge, to learn its key as an intruder would.
func (s *shard) keyOf(at int) (key ed25519.PrivateKey) {
	s.Restart(s.t, at, func(c *bridge.Config) { key = c.Key })
	s.AwaitReady(s.t)
	s.serveWeb()
	return key
}

// mint gives a device a token that the holder of a bridge's key has made.
func (s *shard) mint(maker ed25519.PrivateKey, d *device, at time.Time) {
	seats := s.Map.Seated(0)
	digests := []token.Digest{token.OfGrant(identity.Of(s.Issuer), d.grants[0])}
	made, _ := token.NewMint(s.Map.Network, maker).For(identity.Of(d.key)).Make(digests, seats[:], at.UnixMilli())
	d.wallet = token.Open(made, d.key, identity.Of(maker))
}

func isDenied(err error) bool {
	problem, _ := errors.AsType[*wire.Problem](err)
	return problem.GetCode() == wire.Code_CODE_DENIED
}

func TestATokenWorksAtEachBridgeOfTheShardAndAfterARestart(t *testing.T) {
	s := startShard(t, 3)
	d := s.member("ada")
	pass := d.pass
	s.keyOf(0)
	for at, bridge := range s.Map.Bridges {
		must(0, s.enter(d, at, unsigned))(t)
		c := must(d.dialTLS(bridge))(t)
		c.write(append(d.greeting(c, bridge.Key, d.hello(wire.Role_ROLE_STANDBY)), &wire.Ping{Stamp: 1})...)
		must(0, d.awaitEcho(c))(t)
		if c.close(); s.tokens("accepted") != 2*(at+1) || d.pass.Signer != pass.Signer {
			t.Errorf("%s has not accepted it twice, or has signed a new pass", bridge.Name)
		}
	}
}

func TestAStolenTokenOrAReplayedFlightLetsNobodyIn(t *testing.T) {
	s := startShard(t, 3)
	d := s.member("ada")
	var recorded wire.Proof
	must(0, s.enter(d, 1, func(_ *connection, greeting []wire.Message) {
		proof := greeting[0].(*wire.Proof)
		recorded.Signature, recorded.Token = proof.Signature, proof.Token
	}))(t)
	replay := func(_ *connection, greeting []wire.Message) {
		proof := greeting[0].(*wire.Proof)
		proof.Signature, proof.Token = recorded.Signature, recorded.Token
	}
	if err := s.enter(d, 1, replay); !errors.Is(err, errHungUp) {
		t.Errorf("a replayed flight gives %v", err)
	}
	// This thief has even the decrypted secrets, but uses a key of its own.
	thief := &device{netmap: s.Map, key: identity.Generate(), grants: d.grants, pass: d.pass, wallet: d.wallet}
	if err := s.enter(thief, 1, honest); !isDenied(err) {
		t.Errorf("a thief on a WebSocket gets %v", err)
	}
	c := must(thief.dialTLS(s.Map.Bridges[1]))(t)
	defer c.close()
	c.write(thief.greeting(c, s.Map.Bridges[1].Key, thief.hello(wire.Role_ROLE_PRIMARY))...)
	if err := thief.awaitEcho(c); !isDenied(err) {
		t.Errorf("a thief over TLS gets %v", err)
	}
}

func TestATokenVouchesForNoOtherGrantAndSignsNoSend(t *testing.T) {
	s := startShard(t, 3)
	d := s.member("ada")
	content := &wire.Content{Channel: "club", Key: "1", Salt: make([]byte, 16), ExpiresMs: time.Now().Add(10 * time.Second).UnixMilli()}
	c := must(s.open(d, 1, unsigned, &wire.Send{Attempt: 1, Content: content}))(t)
	if ack := await(t, c, (*wire.Frame).GetAck); ack.Problem.GetCode() != wire.Code_CODE_INVALID {
		t.Errorf("an unsigned send gets %v", ack)
	}
	d.grants = []string{must(access.Issue(identity.Generate(), "ada", access.Grant{Identity: identity.Of(d.key), Tail: true}, time.Now(), time.Hour))(t)}
	if err := s.enter(d, 1, unsigned); !isDenied(err) {
		t.Errorf("a forged grant gives %v", err)
	}
}

func await[T any](t *testing.T, c *connection, get func(*wire.Frame) *T) *T {
	t.Helper()
	for {
		if found := get(must(c.read())(t)); found != nil {
			return found
		}
	}
}

func TestAnExpiredTokenCostsNoRoundTripAndIsReplaced(t *testing.T) {
	s := startShard(t, 3)
	d := s.member("ada")
	s.mint(s.keyOf(0), d, time.Now().Add(-token.Lifetime-time.Minute))
	if err := s.enter(d, 1, unsigned); !errors.Is(err, errHungUp) {
		t.Errorf("by itself it gives %v", err)
	}
	must(0, s.enter(d, 1, honest))(t)
	must(0, s.enter(d, 2, unsigned))(t)
}

func TestATokenOutlastsNoGrant(t *testing.T) {
	s := startShard(t, 3)
	d := s.member("ada")
	d.grants = s.issue("ada", d.key, -time.Minute)
	s.mint(s.keyOf(0), d, time.Now())
	if err := s.enter(d, 1, unsigned); !isDenied(err) {
		t.Errorf("an expired grant gives %v", err)
	}
}

func TestATokenEscapesNoBanAndNoDropOfAnIssuer(t *testing.T) {
	s := startShard(t, 3)
	ada, eve := s.member("ada"), s.member("eve")
	revocation := must(access.RevokeByAnyClock(s.Issuer, "eve", access.Extent{}, time.Now(), 0))(t)
	must(s.Peer(t).Revoke(testnet.Context(t), revocation))(t)
	for at := range 3 {
		testnet.Eventually(t, "the revoked user is denied", func() bool { return isDenied(s.enter(eve, at, unsigned)) })
		must(0, s.enter(ada, at, unsigned))(t)
	}
	s.publish(func(draft *netmap.Map) { draft.Issuers = []identity.Key{identity.Of(identity.Generate())} })
	ada.netmap = s.Map
	for at := range 3 {
		if err := s.enter(ada, at, unsigned); !isDenied(err) {
			t.Errorf("a dropped issuer's grant gives %v", err)
		}
	}
}

func TestABridgesTokensStandForNoBridgeAndEndWithItsRetirement(t *testing.T) {
	s := startShard(t, 4)
	spare := s.spare()
	intruder, at := s.keyOf(spare), s.seat(1)
	fellow := &device{netmap: s.Map, key: s.keyOf(s.seat(0))}
	d := s.member("ada")
	fellow.grants = d.grants
	for name, poser := range map[string]*device{"a bridge": fellow, "an operator": d} {
		s.mint(intruder, poser, time.Now())
		err := s.enter(poser, at, func(c *connection, greeting []wire.Message) {
			unsigned(c, greeting)
			greeting[1].(*wire.Hello).Role = wire.Role_ROLE_FEED
		})
		if problem, _ := errors.AsType[*wire.Problem](err); problem.GetCode() != wire.Code_CODE_INVALID {
			t.Errorf("posing as %s gives %v", name, err)
		}
	}
	must(0, s.enter(d, at, unsigned))(t)
	s.mint(intruder, d, time.Now())
	listed := s.Map.Bridges
	s.publish(func(draft *netmap.Map) {
		draft.Bridges, draft.Retired = slices.Delete(slices.Clone(listed), spare, spare+1), []identity.Key{listed[spare].Key}
	})
	s.web = slices.Delete(s.web, spare, spare+1)
	if err := s.enter(d, s.seat(1), unsigned); !errors.Is(err, errHungUp) {
		t.Errorf("a retired bridge's token gives %v", err)
	}
	must(0, s.enter(d, s.seat(1), honest))(t)
}

// withAllStopped restarts the bridges, and meanwhile has each one's folder used.
func (s *shard) withAllStopped(use func(at int, dir string)) {
	for _, b := range s.Bridges {
		must(0, b.Close())(s.t)
	}
	for at := range s.Bridges {
		use(at, s.Dir(at))
		s.Restart(s.t, at)
	}
	s.AwaitReady(s.t)
	s.serveWeb()
}

func TestAJoinConfirmsNoPlaceThatARollbackHasLost(t *testing.T) {
	s := startShard(t, 3)
	d, copies := s.member("ada"), t.TempDir()
	post := func(text string) {
		writer := s.Peer(t)
		must(writer.Send(testnet.Context(t), "club", []byte(text)))(t)
		must(0, writer.Close())(t)
	}
	head := func() *wire.Want {
		c := must(s.open(d, 0, unsigned, &wire.Join{Wants: []*wire.Want{{Channel: "club", Eager: true}}}))(t)
		for {
			if run := must(chain.ParseRun(await(t, c, (*wire.Frame).GetRun)))(t); run.Through() == 2 {
				return &wire.Want{Channel: "club", Eager: true, After: new(run.Through()), Hash: run.Hash().Short()}
			}
		}
	}
	confirms := func(want *wire.Want) bool {
		c := must(s.open(d, 0, unsigned, &wire.Join{Wants: []*wire.Want{want}, Returns: true, Confirm: 1}))(t)
		return len(await(t, c, (*wire.Frame).GetConfirmed).Places) > 0
	}
	copyOf := func(at int) string { return filepath.Join(copies, s.Map.Bridges[at].Name) }
	post("kept")
	s.withAllStopped(func(at int, dir string) { must(0, os.CopyFS(copyOf(at), os.DirFS(dir)))(t) })
	post("lost")
	lost := head()
	testnet.Eventually(t, "the place is confirmed", func() bool { return confirms(lost) })
	s.withAllStopped(func(at int, dir string) {
		must(0, errors.Join(os.RemoveAll(dir), os.CopyFS(dir, os.DirFS(copyOf(at)))))(t)
	})
	if confirms(lost) {
		t.Error("a place past the head is confirmed")
	}
	post("in its place")
	present := head()
	testnet.Eventually(t, "the new place is confirmed", func() bool { return confirms(present) })
	if confirms(lost) {
		t.Error("the lost place is confirmed")
	}
}
