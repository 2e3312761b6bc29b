package roster

import (
	"testing"
	"time"

	"github.com/shardline/shardline/internal/proto/access"
	"github.com/shardline/shardline/internal/proto/identity"
	"github.com/shardline/shardline/internal/proto/netmap"
	"github.com/shardline/shardline/internal/proto/wire"
)

func newCappedRig() *rig { return newRig(netmap.Limits{ShardPeers: 100, BridgeLinks: 1000}) }

func (r *rig) failOver(link wire.LinkID) {
	r.admit(link, false, true)
	r.Receive(r.now, link, wire.Wrap(&wire.Promote{}))
}

func TestReturningMembersTakeOnlyTheSlack(t *testing.T) {
	r := newCappedRig()
	r.Census(0, "b", &wire.Census{Members: 100})
	for link := range wire.LinkID(20) {
		r.admit(link+1, true, true)
	}
	if last := r.closed[20]; r.Links() != 5 || last.GetCode() != wire.Code_CODE_SHARD_FULL || last.Retry() > time.Millisecond {
		t.Errorf("%d were let in, and the last was told %v", r.Links(), last)
	}
	if r.told != 5 {
		t.Errorf("the other seats have heard of %d", r.told)
	}
}

func TestMembersThatAreCountedTwiceDisplaceNobody(t *testing.T) {
	r := newCappedRig()
	// Seat b has failed with 50 members, of whom half have moved to c already.
	others := func() {
		r.Census(r.now, "b", &wire.Census{Members: 50})
		r.Census(r.now, "c", &wire.Census{Members: 75})
	}
	others()
	for link := range wire.LinkID(25) {
		r.failOver(link + 1)
	}
	if r.admit(26, true, true); len(r.closed) > 0 {
		t.Fatalf("closed %v", r.closed)
	}
	r.wait(countedTwice + time.Second)
	others()
	if r.admit(27, true, true); r.closed[27].GetCode() != wire.Code_CODE_SHARD_FULL {
		t.Error("a count that has stayed too high is still excused")
	}
}

func TestADeadSeatsPlacesAreForItsMembersThatHaveNoStandby(t *testing.T) {
	r := newCappedRig()
	r.Census(0, "b", &wire.Census{Members: 50})
	r.Census(0, "c", &wire.Census{Members: 50})
	r.BridgeDown("b")
	if r.admit(100, true, false); r.closed[100].GetCode() != wire.Code_CODE_SHARD_FULL {
		t.Error("a newcomer took one")
	}
	for link := range wire.LinkID(50) {
		r.admit(link+1, true, true)
	}
	if r.Links() != 50 {
		t.Errorf("%d of 50 were let back", r.Links())
	}
	r.Census(0, "b", &wire.Census{Members: 50})
	if r.admit(51, true, true); r.closed[51].GetCode() != wire.Code_CODE_SHARD_FULL {
		t.Error("a seat that has reported again is still taken for dead")
	}
}

func TestAMemberThatIsCutOffHoldsNoPlace(t *testing.T) {
	r := newCappedRig()
	r.admit(1, true, true)
	r.admit(2, true, true)
	expect := func(links, places int) {
		t.Helper()
		if own, total := r.Members(r.now, 0); own != links || total != places || r.told != places {
			t.Fatalf("at %v %d links take %d places, and the other seats have heard of %d", r.now, own, total, r.told)
		}
	}
	r.wait(wire.PingEvery + wire.BeatEvery)
	expect(2, 2)
	r.wait(3 * wire.BeatEvery)
	expect(2, 0)
	r.Receive(r.now, 1, wire.Wrap(&wire.Ping{}))
	r.LinkDown(2)
	r.wait(2 * wire.BeatEvery)
	expect(1, 1)
}

func TestTheCapHoldsThoughNoSeatHearsTheOthers(t *testing.T) {
	admitted := 0
	for _, name := range []string{"a", "b", "c"} {
		r := newCappedRig()
		r.Name = name
		for link := range wire.LinkID(200) {
			r.admit(link+1, true, false)
			r.wait(50 * time.Millisecond)
		}
		admitted += r.Links()
	}
	if admitted != 100 {
		t.Errorf("the seats let in %d, under a cap of 100", admitted)
	}
}

func TestTwoSeatsGiveAwayTheShareOfOneThatIsGone(t *testing.T) {
	r := newCappedRig()
	r.wait(goneTime + time.Second)
	r.Census(r.now, "b", &wire.Census{Members: 10})
	for link := range wire.LinkID(100) {
		r.admit(link+1, true, false)
	}
	if r.Links() != 50 {
		t.Errorf("one of two seats let in %d", r.Links())
	}
}

func TestALargeChannelDrawsOnlyItsShareToItsHome(t *testing.T) {
	r := newRig(netmap.Limits{ShardPeers: 9600, BridgeLinks: 10_000})
	arrive := func(link wire.LinkID, channel string) {
		r.Admit(r.now, link, Arrival{Key: identity.Key{byte(link), byte(link >> 8)}, DrawnBy: channel}, true)
	}
	for link := range wire.LinkID(1000) {
		arrive(link+1, "square")
	}
	if arrive(2000, "club"); r.Links() != 401 || r.closed[1000].GetCode() != wire.Code_CODE_SHARD_FULL {
		t.Fatalf("%d were let in, and the last was told %v", r.Links(), r.closed[1000])
	}
	r.LinkDown(1)
	if arrive(2001, "square"); r.closed[2001] != nil {
		t.Error("the place of one that left stayed taken")
	}
}

func TestPlacesThatAnotherSeatLeavesFreeAreGivenAway(t *testing.T) {
	r := newCappedRig()
	for link := range wire.LinkID(250) {
		r.Census(r.now, "b", &wire.Census{Members: 33})
		r.Census(r.now, "c", &wire.Census{})
		r.admit(link+1, true, false)
		r.wait(60 * time.Millisecond)
		for link := range r.directory.byLink {
			r.Receive(r.now, link, wire.Wrap(&wire.Ping{}))
		}
	}
	if r.Links() != 67 {
		t.Errorf("it let in %d, where the others have 33 of 100", r.Links())
	}
}

func TestOnlyASeatWithFewMembersHeedsAnothersPressure(t *testing.T) {
	r := newCappedRig()
	r.admit(1, true, false)
	if r.Census(0, "b", &wire.Census{Members: 2, Pressure: 1}); r.gauge.Pressure() != 0 {
		t.Error("a seat that sees as much took another's pressure")
	}
	if r.Census(0, "b", &wire.Census{Members: 50, Pressure: 1}); r.gauge.Pressure() != 1 || r.gauge.Own() != 0 {
		t.Errorf("the pressure is %v, of which %v would be passed on", r.gauge.Pressure(), r.gauge.Own())
	}
	if r.gauge.Add(time.Second, 0, 1); r.gauge.Pressure() != 0 {
		t.Errorf("a second after the last word the pressure is %v", r.gauge.Pressure())
	}
}

func TestAllOfAUsersDevicesCanFailOverToOneSeat(t *testing.T) {
	const places = 12
	for name, withStandby := range map[string]bool{"by a standby": true, "by a new link": false} {
		r := newCappedRig()
		rights, _ := access.Rights{}.With(grant("club", 1000), 0)
		for link := range wire.LinkID(2 * places) {
			arrival := Arrival{Key: identity.Key{byte(link)}, Rights: rights, Returning: true, Urgent: !withStandby, UserPlaces: places}
			if r.Admit(r.now, link+1, arrival, !withStandby); withStandby {
				r.Receive(r.now, link+1, wire.Wrap(&wire.Promote{}))
			}
		}
		if r.Links() != places {
			t.Errorf("%s: %d devices have a place, of a user's %d", name, r.Links(), places)
		}
	}
}
