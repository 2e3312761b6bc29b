package roster

import (
	"fmt"
	"net/netip"
	"slices"
	"testing"
	"time"

	"github.com/golang-jwt/jwt/v5"

	"github.com/shardline/shardline/internal/proto/access"
	"github.com/shardline/shardline/internal/proto/identity"
	"github.com/shardline/shardline/internal/proto/netmap"
	"github.com/shardline/shardline/internal/proto/wire"
)

// banRig notes which users each link has been told are banned.
type banRig struct {
	*rig
	banned map[wire.LinkID][]uint64
}

func (r banRig) Send(link wire.LinkID, m wire.Message) {
	r.banned[link] = append(r.banned[link], wire.Wrap(m).GetBanned().GetUsers()...)
	r.rig.Send(link, m)
}

func newBanRig() banRig {
	r := banRig{newRig(netmap.DefaultLimits()), map[wire.LinkID][]uint64{}}
	r.Effects = r
	return r
}

func grantOf(user string, issuedAt int64) *access.Grant {
	g := &access.Grant{Read: access.Everything()}
	g.Subject, g.IssuedAt, g.ExpiresAt = user, jwt.NewNumericDate(time.Unix(issuedAt, 0)), jwt.NewNumericDate(time.Unix(9999, 0))
	return g
}

func (r banRig) admitUser(link wire.LinkID, user string, port uint16) {
	rights, _ := access.Rights{}.With(grantOf(user, 5), 0)
	address := netip.AddrPortFrom(netip.MustParseAddr("192.0.2.1"), port)
	r.Admit(r.now, link, Arrival{Key: identity.Key{byte(link), byte(link >> 8)}, Rights: rights, Returning: true, Address: address}, true)
	r.join(link, "club")
	r.join(link, "lobby")
}

func TestABanVoidsOnlyEarlierGrantsAndOnlyItsChannel(t *testing.T) {
	r := newBanRig()
	r.admitUser(1, "ada", 0)
	r.admitUser(2, "bob", 0)
	r.Ban(r.now, []*wire.Ban{{User: "ada", Channel: "club", ThroughMs: 5000}, {User: "bob", ThroughMs: 4000}})
	if r.Subscribers("club") != 1 || r.Subscribers("lobby") != 2 {
		t.Fatalf("%v were denied", r.denied)
	}
	for _, issuedAt := range []int64{5, 6} {
		_ = r.Grant(r.now, 1, grantOf("ada", issuedAt))
		if r.join(1, "club"); (r.Subscribers("club") == 2) != (issuedAt == 6) {
			t.Errorf("with a grant issued at %d, the channel has %d", issuedAt, r.Subscribers("club"))
		}
	}
}

func TestRelaysHearOfEachBanOnceAndSoon(t *testing.T) {
	r := newBanRig()
	r.admitUser(1, "leaf", 0)
	for link := range wire.LinkID(500) {
		r.admitUser(2+link, "relay", 7400)
	}
	var want []uint64
	for _, user := range []string{"ada", "bob", "cat"} {
		r.Ban(r.now, []*wire.Ban{{User: user, TakenMs: r.now.Milliseconds()}})
		want = append(want, access.UserHash(user))
		r.wait(300 * time.Millisecond)
	}
	r.wait(400 * time.Millisecond)
	r.admitUser(502, "newcomer", 7400)
	for link := range wire.LinkID(501) {
		if !slices.Equal(r.banned[2+link], want) {
			t.Fatalf("relay %d was told %v", link, r.banned[2+link])
		}
	}
	r.wait(wire.BanLife)
	if r.admitUser(503, "late", 7400); len(r.banned[1])+len(r.banned[503]) > 0 {
		t.Error("a leaf was told, or a relay that came after all tickets had ended")
	}
}

func TestChannelsEndWithinASecondOfTheirGrants(t *testing.T) {
	r := newBanRig()
	for link := range wire.LinkID(200) {
		r.admitUser(1+link, fmt.Sprint(link), 0)
		r.directory.byLink[1+link].Rights, _ = access.Rights{}.With(grant("brief", 5), 0)
		r.join(1+link, "brief")
	}
	if r.wait(4900 * time.Millisecond); r.Subscribers("brief") != 200 {
		t.Fatalf("only %d are left before the end", r.Subscribers("brief"))
	}
	if r.wait(1100 * time.Millisecond); r.Subscribers("brief") != 0 {
		t.Errorf("%d are left a second after the end", r.Subscribers("brief"))
	}
}

func TestADeviceThatHangsIsReportedUnderItsUser(t *testing.T) {
	r := newBanRig()
	var reported []Incident
	r.OnIncident = func(incident Incident) { reported = append(reported, incident) }
	r.admitUser(1, "ada", 0)
	if r.wait(20 * time.Second); r.LinksOf(r.now, "ada")[0].SilentMs < 19_000 {
		t.Errorf("its link is shown as %+v", r.LinksOf(r.now, "ada"))
	}
	if r.wait(wire.PeerSilence); len(reported) != 1 || reported[0].User != "ada" || reported[0].Reason != "the device fell silent" {
		t.Errorf("the incidents are %+v", reported)
	}
}

// The driver checks a token outside the lock, so a map can come in between.
func TestAGrantThatWasCheckedBeforeItsIssuerWasDroppedIsNotTaken(t *testing.T) {
	r, issuer := newBanRig(), identity.Generate()
	before := *r.netmap
	before.Issuers = []identity.Key{{}, identity.Of(issuer)}
	r.SetIssuers(before.Issuers)
	r.admitUser(1, "ada", 0)
	claims := access.Grant{Identity: identity.Of(issuer), Post: access.Everything()}
	token, _ := access.Issue(issuer, "ada", claims, time.Unix(5, 0), time.Hour)
	grant, err := access.ParseGrant(token, &before, claims.Identity, time.Unix(5, 0))
	if err != nil {
		t.Fatal(err)
	}
	r.SetIssuers(before.Issuers[:1])
	_ = r.Grant(r.now, 1, grant)
	if rights, _ := r.Rights(r.now, 1); rights.CheckPost("club", 5000) == nil || rights.CheckRead("club", 5000) != nil {
		t.Error("the link has the dropped issuer's rights, or has lost the other's")
	}
}

func TestRelaysHearOfABanThatSpreadsLongAfterItWasTaken(t *testing.T) {
	r := newBanRig()
	r.wait(time.Hour)
	r.admitUser(1, "relay", 7400)
	r.Ban(r.now, []*wire.Ban{{User: "eve", TakenMs: 1000}})
	if r.wait(time.Second); !slices.Equal(r.banned[1], []uint64{access.UserHash("eve")}) {
		t.Errorf("the relay was told %v", r.banned[1])
	}
}

// fastFeeds tell a time that is ahead.
type fastFeeds struct {
	*rig
	ahead time.Duration
}

func (f fastFeeds) NetworkMs(now time.Duration) int64 { return (now + f.ahead).Milliseconds() }

func TestRelaysAreRemindedOfABanWhileTicketsFromFastClocksLast(t *testing.T) {
	r := newBanRig()
	r.Feeds = fastFeeds{r.rig, time.Hour}
	r.wait(time.Second)
	r.Feeds = r.rig
	r.admitUser(1, "relay", 7400)
	r.Ban(r.now, []*wire.Ban{{User: "eve", TakenMs: r.now.Milliseconds()}})
	forgetsAt := r.now + wire.BanLife
	for r.now < min(forgetsAt, 2*time.Hour) {
		r.Receive(r.now, 1, wire.Wrap(&wire.Ping{}))
		if r.wait(5 * time.Second); len(r.banned[1]) > 0 {
			r.banned[1], forgetsAt = nil, r.now+wire.BanLife
		}
	}
	if forgetsAt < time.Hour+wire.TicketLife || forgetsAt > 2*time.Hour {
		t.Errorf("the relay forgets the ban after %v", forgetsAt)
	}
}
