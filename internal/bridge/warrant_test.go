package bridge

import (
	"testing"
	"time"

	"github.com/shardline/shardline/internal/proto/access"
	"github.com/shardline/shardline/internal/proto/identity"
	"github.com/shardline/shardline/internal/proto/netmap"
	"github.com/shardline/shardline/internal/proto/wire"
)

func TestAHomeStopsASendWhoseBridgeHasMissedTheGrantsEnd(t *testing.T) {
	issuer, device, issued := identity.Generate(), identity.Of(identity.Generate()), time.Unix(1_900_000_000, 0)
	m, home := &netmap.Map{Issuers: []identity.Key{identity.Of(issuer)}}, bareBridge(t)
	home.heard.Store(m)
	token, _ := access.Issue(issuer, "ada", access.Grant{Identity: device, Post: access.Everything()}, issued, time.Minute)
	grant, err := access.ParseGrant(token, m, device, issued)
	if err != nil {
		t.Fatal(err)
	}
	rights, _ := access.Rights{}.With(grant, issued.UnixMilli())
	send := &wire.Send{Content: &wire.Content{User: "ada", Channel: "club"}, Warrant: rights.Warrant("club", false, issued.UnixMilli())}
	for after, stopped := range map[time.Duration]bool{time.Minute: false, time.Minute + 2*time.Second: true} {
		if problem := home.checkWarrant(send, issued.Add(after).UnixMilli()); (problem != nil) != stopped {
			t.Errorf("%v after the grant's date, the home says %v", after, problem)
		}
	}
}
