package load

import (
	"context"
	"errors"
	"sync"
	"time"

	"github.com/shardline/shardline/test/audit/record"
)

// renewTime is how soon a peer that is back must have asked for the grant that it lacks.
const renewTime = 3 * time.Second

// Outage is what a call to a backend comes to in a cut.
type Outage int

const (
	fails Outage = iota
	// hangs loses the request, so that no answer comes even after the cut.
	hangs
	// failsOnceMore fails the first call after the cut too, as a connection that died in it would.
	failsOnceMore
)

// Outages are all of them.
var Outages = []Outage{fails, hangs, failsOnceMore}

var errUnreachable = errors.New("the backend cannot be reached")

// Tethered is a backend that its peer loses whenever it loses the network. It never withholds a grant.
type Tethered struct {
	backend Backend
	out     *record.Writer
	peer    string
	outage  Outage

	mu sync.Mutex
	// stale says that the next call after the cut fails.
	cut, stale      bool
	expires, healed record.Time
}

// Tethered returns a backend of short grants, which notes each that runs out in a cut.
func (b Backend) Tethered(out *record.Writer, peer string, outage Outage) *Tethered {
	b.Lifetime = shortGrant
	return &Tethered{backend: b, out: out, peer: peer, outage: outage}
}

// Cut takes the backend away, and returns the function that brings it back.
func (t *Tethered) Cut() (heal func()) {
	t.mu.Lock()
	defer t.mu.Unlock()
	t.cut = true
	return func() {
		t.mu.Lock()
		defer t.mu.Unlock()
		t.cut, t.stale, t.healed = false, t.outage == failsOnceMore, record.Now()
	}
}

// Grant is the peer's callback.
func (t *Tethered) Grant(ctx context.Context, identity string) (string, error) {
	token, err := t.issue(identity)
	if errors.Is(err, errUnreachable) && t.outage == hangs {
		<-ctx.Done()
	}
	return token, err
}

func (t *Tethered) issue(identity string) (string, error) {
	t.mu.Lock()
	defer t.mu.Unlock()
	if t.cut || t.stale {
		t.stale = false
		return "", errUnreachable
	}
	now := time.Now()
	if t.expires < t.healed {
		lapse := record.Window{Kind: record.Lapse, Peers: []string{t.peer}, Silent: true}
		lapse.From, lapse.To = t.expires, min(record.TimeOf(now), t.healed.Add(renewTime))
		t.out.Write(record.Entry{Window: &lapse})
	}
	t.expires = t.backend.expiry(now)
	return t.backend.sign(identity, now)
}
