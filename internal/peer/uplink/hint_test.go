package uplink

import (
	"testing"
	"time"

	"github.com/shardline/shardline/internal/proto/identity"
	"github.com/shardline/shardline/internal/proto/wire"
)

func TestAHintMovesAPeerOnlyFromAPrimaryThatStaysSilent(t *testing.T) {
	own, other := identity.Key{1}, identity.Key{2}
	for name, c := range map[string]struct {
		about     identity.Key
		answering map[wire.LinkID]bool
		moves     bool
		age       time.Duration
	}{
		"the primary is silent":      {own, nil, true, 0},
		"the hint is old":            {own, nil, false, 2 * time.Second},
		"it answers":                 {own, map[wire.LinkID]bool{1: true, 2: true}, false, 0},
		"the hint is of another one": {other, map[wire.LinkID]bool{2: true}, false, 0},
	} {
		u, p := attached()
		u.primary.bridge.Key = own
		p.now += step
		u.Receive(p.now, 2, wire.Wrap(&wire.Beat{TimeMs: u.NetworkMs(p.now - c.age), Silent: c.about.Signer()}))
		for end := p.now + hintTime + 100*time.Millisecond; p.now < end; u.Tick(p.now) {
			for p.now += step; len(p.waiting) > 0; p.waiting = p.waiting[1:] {
				if link := p.waiting[0].link; c.answering[link] {
					u.Receive(p.now, link, wire.Wrap(&wire.Beat{Echo: 1}))
				}
			}
		}
		if primary, _ := u.Links(); (primary == 2) != c.moves {
			t.Errorf("%s: its primary is link %d", name, primary)
		}
	}
}
