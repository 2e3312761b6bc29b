package roster

import (
	"fmt"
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
	for link := range wire.LinkID(2 * mostDevices) {
		join(1+link, "mallory")
	}
	if join(200, "ada"); r.Audience("club") != mostDevices+1 || r.Peers() != 2*mostDevices+1 {
		t.Errorf("%d of %d peers count", r.Audience("club"), r.Peers())
	}
	for link := range wire.LinkID(2 * mostDevices) {
		r.LinkDown(1 + link)
	}
	if join(201, "mallory"); r.Audience("club") != 2 {
		t.Errorf("with one device each, two users count as %d", r.Audience("club"))
	}
}

// joinSidebar has one of a user's devices join all the channels that it may, numbered from first.
func joinSidebar(r *rig, link wire.LinkID, user string, first int) {
	everywhere := grant("club", 1000)
	everywhere.Read, everywhere.Subject = access.Everything(), user
	rights, _ := access.Rights{}.With(everywhere, 0)
	r.Admit(r.now, link, Arrival{Key: identity.Key{byte(link)}, Rights: rights}, true)
	for i := range wire.MaxChannels {
		r.join(link, fmt.Sprint("c", first+i))
	}
}

func TestEveryChannelOfTheLargestSidebarCounts(t *testing.T) {
	r := newRig(netmap.DefaultLimits())
	joinSidebar(r, 1, "ada", 0)
	joinSidebar(r, 2, "ada", 0)
	joinSidebar(r, 3, "bob", 0)
	r.LinkDown(1)
	for i := range wire.MaxChannels {
		if got := r.Audience(fmt.Sprint("c", i)); got != 2 {
			t.Fatalf("the two subscribers of channel %d count as %d", i, got)
		}
	}
}

func TestOneUsersDevicesCountForAboutOneSidebar(t *testing.T) {
	const devices = 8
	for name, step := range map[string]int{"the same channels": 0, "different channels": wire.MaxChannels} {
		r, total := newRig(netmap.DefaultLimits()), 0
		for device := range devices {
			joinSidebar(r, wire.LinkID(1+device), "mallory", device*step)
		}
		for i := range devices * wire.MaxChannels {
			total += r.Audience(fmt.Sprint("c", i))
		}
		if total > wire.MaxChannels+mostDevices {
			t.Errorf("in %s, they count for %d members", name, total)
		}
	}
}
