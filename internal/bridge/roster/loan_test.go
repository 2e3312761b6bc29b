package roster

import (
	"testing"
	"time"

	"github.com/shardline/shardline/internal/proto/access"
	"github.com/shardline/shardline/internal/proto/chain"
	"github.com/shardline/shardline/internal/proto/identity"
	"github.com/shardline/shardline/internal/proto/netmap"
	"github.com/shardline/shardline/internal/proto/wire"
)

func TestOnlyAMemberBorrowsFromItsStandbyAndOnlyWhatItMayRead(t *testing.T) {
	r := newRig(netmap.DefaultLimits())
	r.admit(1, false, false)
	if r.join(1, "club"); r.Subscribers("club") != 0 {
		t.Fatal("a standby without a pass has got round the shard's cap")
	}
	r.admit(2, false, true)
	r.join(2, "club")
	r.join(2, "secret")
	if r.wait(5 * time.Second); r.Subscribers("club") != 1 || len(r.denied) != 1 || r.told != 0 {
		t.Fatalf("the club has %d members, the shard %d, and %v were denied", r.Subscribers("club"), r.told, r.denied)
	}
	if r.Receive(r.now, 2, wire.Wrap(&wire.Promote{})); r.Subscribers("club") != 0 {
		t.Error("the loan has outlasted the promotion")
	}
}

// A pass never ends, so one user can gather any number of them.
func TestAUserBorrowsOnNoMoreStandbysThanItHasPlaces(t *testing.T) {
	const places = 6
	r := newRig(netmap.DefaultLimits())
	borrow := func(link wire.LinkID, user string) {
		rights, _ := access.Rights{}.With(grant("club", 1000), 0)
		rights.User = user
		r.Admit(r.now, link, Arrival{Key: identity.Key{byte(link)}, Rights: rights, Returning: true, UserPlaces: places}, false)
		r.join(link, "club")
		r.join(link, "club")
	}
	for link := range wire.LinkID(3 * places) {
		borrow(link+1, "ada")
	}
	if borrow(100, "bob"); r.Subscribers("club") != places+1 {
		t.Fatalf("%d standbys are pushed to, though one user has all but one of them", r.Subscribers("club"))
	}
	r.LinkDown(1)
	r.Receive(r.now, 2, wire.Wrap(&wire.Promote{}))
	for link := range wire.LinkID(places) {
		borrow(link+200, "ada")
	}
	if r.Subscribers("club") != places+1 {
		t.Errorf("after two loans have ended and more were asked for, %d standbys are pushed to", r.Subscribers("club"))
	}
}

func TestALoanEndsWithItsGrant(t *testing.T) {
	for _, meshless := range []bool{false, true} {
		r := newRig(netmap.DefaultLimits())
		rights, _ := access.Rights{}.With(grant("club", 3), 0)
		rights, _ = rights.With(grant("hall", 1000), 0)
		r.Admit(r.now, 1, Arrival{Rights: rights, Returning: true, Meshless: meshless}, false)
		r.join(1, "club")
		r.wait(4 * time.Second)
		if r.Deliver(r.now, "club", chain.At(5, chain.Hash{}), false, 0); r.pushes[1] != 0 || len(r.denied) != 1 {
			t.Errorf("meshless %v: after the grant's end it got %d runs, and %v were denied", meshless, r.pushes[1], r.denied)
		}
	}
}
