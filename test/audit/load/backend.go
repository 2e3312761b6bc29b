package load

import (
	"context"
	"crypto/ed25519"
	"errors"
	"sync"
	"time"

	"github.com/golang-jwt/jwt/v5"

	"github.com/shardline/shardline/test/audit/record"
)

const (
	// GrantLifetime is short, so that grants are renewed during faults too.
	GrantLifetime = 40 * time.Second
	// A lapsing backend issues a few short grants, lets the last expire, and only later answers again.
	shortGrant      = 8 * time.Second
	grantsPerLapse  = 3
	lapseTime       = 7 * time.Second
	grantAfterLapse = time.Hour
)

// GrantFunc is how a peer asks its backend for a grant.
type GrantFunc = func(ctx context.Context, identity string) (string, error)

// Backend does what docs/access.md asks of an app's backend: it lets a user read, post and moderate under a prefix.
type Backend struct {
	Issuer       ed25519.PrivateKey
	User, Prefix string
	Lifetime     time.Duration
	// Tail adds the right to tail the network.
	Tail bool
}

// Grant is a peer's callback.
func (b Backend) Grant(_ context.Context, identity string) (string, error) {
	return b.sign(identity, time.Now())
}

// expiry is that of a grant which is signed now. A JWT counts whole seconds.
func (b Backend) expiry(now time.Time) record.Time {
	return record.TimeOf(now.Add(b.Lifetime).Truncate(time.Second))
}

func (b Backend) sign(identity string, now time.Time) (string, error) {
	scope := map[string]any{"prefixes": []string{b.Prefix}}
	return jwt.NewWithClaims(jwt.SigningMethodEdDSA, jwt.MapClaims{
		"sub": b.User, "identity": identity, "iat": now.Unix(), "exp": now.Add(b.Lifetime).Unix(), "read": scope, "post": scope, "moderate": scope, "tail": b.Tail,
	}).SignedString(b.Issuer)
}

// Lapsing is the backend of one peer, which again and again loses its access and gets it back.
type Lapsing struct {
	backend Backend
	out     *record.Writer

	mu sync.Mutex
	// lapse has a From while grants are withheld.
	lapse  record.Window
	issued int
	ended  bool
}

// Lapsing returns a backend that notes each lapse of a peer. A phone tells of one by its status.
func (b Backend) Lapsing(out *record.Writer, peer string, phone bool) *Lapsing {
	b.Lifetime = shortGrant
	return &Lapsing{backend: b, out: out, lapse: record.Window{Kind: record.Lapse, Peers: []string{peer}, Silent: phone}}
}

// Grant is the peer's callback.
func (l *Lapsing) Grant(_ context.Context, identity string) (string, error) {
	l.mu.Lock()
	defer l.mu.Unlock()
	now := time.Now()
	if l.lapse.From != 0 {
		if !l.ended && record.TimeOf(now) < l.lapse.From.Add(lapseTime) {
			return "", errors.New("the user is suspended")
		}
		l.note(record.TimeOf(now))
	}
	if l.issued++; l.issued%grantsPerLapse == 0 && !l.ended {
		l.lapse.From = l.backend.expiry(now)
	}
	return l.backend.sign(identity, now)
}

func (l *Lapsing) note(until record.Time) {
	window := l.lapse
	window.To, l.lapse.From = max(until, window.From), 0
	l.out.Write(record.Entry{Window: &window})
}

// end withholds no more grants, and waits for the peer to ask for one. If it never does, nothing excuses it.
func (l *Lapsing) end() {
	for deadline := time.Now().Add(settleTime); ; time.Sleep(50 * time.Millisecond) {
		l.mu.Lock()
		l.ended, l.backend.Lifetime = true, grantAfterLapse
		if l.lapse.From != 0 && time.Now().After(deadline) {
			l.note(l.lapse.From.Add(lapseTime))
		}
		over := l.lapse.From == 0
		l.mu.Unlock()
		if over {
			return
		}
	}
}
