package admit

import (
	"testing"
	"time"

	"github.com/shardline/shardline/internal/proto/access"
	"github.com/shardline/shardline/internal/proto/identity"
	"github.com/shardline/shardline/internal/proto/netmap"
	"github.com/shardline/shardline/internal/proto/wire"
)

func TestAHomeStopsASendWhoseBridgeHasMissedTheGrantsEnd(t *testing.T) {
	issuer, device, issued := identity.Generate(), identity.Of(identity.Generate()), time.Unix(3600, 0)
	token, _ := access.Issue(issuer, "ada", access.Grant{Identity: device, Post: access.Everything()}, issued, time.Minute)
	grant, err := access.ParseGrant(token, &netmap.Map{Issuers: []identity.Key{identity.Of(issuer)}}, device, issued)
	if err != nil {
		t.Fatal(err)
	}
	rights, _ := access.Rights{}.With(grant, issued.UnixMilli())
	for _, c := range []struct {
		paused, skew time.Duration
		stopped      bool
	}{
		{paused: time.Minute},
		{paused: time.Minute + 2*time.Second, stopped: true},
		{paused: 24 * time.Hour, skew: 24 * time.Hour},
	} {
		r := newRig(nil)
		r.clock = time.Hour
		o := r.offer("ada", "club", 1, false)
		r.young[0].Send.Warrant = rights.Warrant("club", false, issued.UnixMilli())
		// The leader makes up its pause while the attempt waits.
		r.paused = c.paused
		r.SetSkew(c.skew)
		if r.commit(); o.saved() == c.stopped || c.stopped && o.GetProblem().GetCode() != wire.Code_CODE_UNAVAILABLE {
			t.Errorf("with %+v the home says %v", c, o.Ack)
		}
	}
}
