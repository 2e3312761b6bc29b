package roster

import (
	"net/netip"
	"slices"
	"testing"
	"time"

	"github.com/shardline/shardline/internal/proto/access"
	"github.com/shardline/shardline/internal/proto/identity"
	"github.com/shardline/shardline/internal/proto/wire"
)

// caller is a rig that counts its call backs and keeps the last pass.
type caller struct {
	*rig
	calls int
	pass  *wire.Ticket
	told  []wire.Reach_Finding
}

func (c *caller) CallBack(wire.LinkID, string, identity.Key) { c.calls++ }

func (c *caller) Send(_ wire.LinkID, m wire.Message) {
	if welcome, ok := m.(*wire.Welcome); ok {
		c.pass = welcome.Pass
	}
	if beat, ok := m.(*wire.Beat); ok && beat.Reach != nil {
		c.told = append(c.told, beat.Reach.Finding)
	}
}

// visit has a relay stay with a new bridge, and answers that bridge's call backs.
func visit(arrival Arrival, stay time.Duration, reachable bool) *caller {
	c := &caller{rig: newTape().rig}
	c.Effects, c.netmap.DialRanges = c, []netip.Prefix{netip.MustParsePrefix("10.0.0.0/8")}
	arrival.Rights, _ = access.Rights{}.With(grant("club", 1000), 0)
	for c.Admit(0, 1, arrival, true); c.now < stay; c.wait(time.Second) {
		if c.Receive(c.now, 1, wire.Wrap(&wire.Ping{})); c.directory.byLink[1].calling {
			c.CalledBack(c.now, 1, reachable)
		}
	}
	return c
}

func TestAPassSparesARelayTheCallBackAtTheSameAddress(t *testing.T) {
	home, away := netip.MustParseAddrPort("10.0.0.1:7400"), netip.MustParseAddrPort("10.0.0.1:22")
	reached := visit(Arrival{Address: home}, time.Minute, true).pass.User
	for name, c := range map[string]struct {
		arrival Arrival
		stay    time.Duration
		called  bool
	}{
		"it returns":              {Arrival{Address: home, Returning: true, ReachedAt: reached}, time.Minute, false},
		"it has another address":  {Arrival{Address: away, Returning: true, ReachedAt: reached}, time.Minute, true},
		"its pass is not genuine": {Arrival{Address: home, ReachedAt: reached}, time.Minute, true},
		"it stays for long":       {Arrival{Address: home, Returning: true, ReachedAt: reached}, passTrust + time.Minute, true},
	} {
		if seen := visit(c.arrival, c.stay, false); seen.calls > 0 != c.called || seen.pass.User == reached == c.called {
			t.Errorf("%s: %d call backs failed, and its pass names %x", name, seen.calls, seen.pass.User)
		}
	}
}

func TestAPeerIsToldOnceWhetherItCanRelay(t *testing.T) {
	for _, c := range []struct {
		address   string
		reachable bool
		want      []wire.Reach_Finding
	}{
		{"10.0.0.1:7400", true, []wire.Reach_Finding{wire.Reach_FINDING_REACHED}},
		{"10.0.0.1:7400", false, []wire.Reach_Finding{wire.Reach_FINDING_UNREACHED}},
		{"192.0.2.1:7400", true, []wire.Reach_Finding{wire.Reach_FINDING_FORBIDDEN}},
		{"10.0.0.1:0", true, nil},
	} {
		if told := visit(Arrival{Address: netip.MustParseAddrPort(c.address)}, time.Minute, c.reachable).told; !slices.Equal(told, c.want) {
			t.Errorf("at %s it was told %v, want %v", c.address, told, c.want)
		}
	}
}
