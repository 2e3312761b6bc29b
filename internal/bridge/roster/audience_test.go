package roster

import (
	"testing"

	"github.com/shardline/shardline/internal/proto/access"
	"github.com/shardline/shardline/internal/proto/identity"
	"github.com/shardline/shardline/internal/proto/netmap"
	"github.com/shardline/shardline/internal/proto/wire"
)

func TestOneUsersDevicesDoNotPassForACrowd(t *testing.T) {
	r := newRig(netmap.DefaultLimits())
	join := func(link wire.LinkID, user string) {
		rights, _ := access.Rights{}.With(grant("club", 1000), 0)
		rights.User = user
		r.Admit(r.now, link, Arrival{Key: identity.Key{byte(link)}, Rights: rights}, true)
		r.join(link, "club")
	}
	for link := range wire.LinkID(2 * countedEach) {
		join(1+link, "mallory")
	}
	if join(200, "ada"); r.Audience("club") != countedEach+1 || r.Peers() != 2*countedEach+1 {
		t.Errorf("%d of %d peers count", r.Audience("club"), r.Peers())
	}
	for link := range wire.LinkID(2 * countedEach) {
		r.LinkDown(1 + link)
	}
	if join(201, "mallory"); r.Audience("club") != 2 {
		t.Errorf("with one device each, two users count as %d", r.Audience("club"))
	}
}
