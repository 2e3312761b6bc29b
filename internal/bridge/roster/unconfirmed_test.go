package roster

import (
	"testing"
	"time"

	"github.com/shardline/shardline/internal/proto/access"
	"github.com/shardline/shardline/internal/proto/identity"
	"github.com/shardline/shardline/internal/proto/wire"
)

type strandedFeeds struct{ *rig }

func (strandedFeeds) Stale(time.Duration) []uint32 { return []uint32{0} }

func TestAStrandedRosterSendsAwayOnlyThoseWhomAPendingBanWouldDeny(t *testing.T) {
	r, issuer := newBanRig(), identity.Key{1}
	r.SetIssuers([]identity.Key{issuer})
	users := []string{"pending", "final", "renewed", "adds an old grant", "untouched"}
	for i, user := range users {
		r.admitUser(wire.LinkID(i+1), user, 0)
	}
	pending := func(user string) *wire.Ban {
		return &wire.Ban{User: user, Channel: "club", ThroughMs: 5000, Issuer: issuer[:]}
	}
	_ = r.Grant(r.now, 3, grantOf("renewed", 6))
	r.Ban(r.now, []*wire.Ban{pending("adds an old grant")})
	r.Feeds = strandedFeeds{r.rig}
	r.Ban(r.now, []*wire.Ban{pending("pending"), pending("final"), {User: "final", Channel: "club", ThroughMs: 5000}, pending("renewed")})
	_ = r.Grant(r.now, 4, grantOf("adds an old grant", 4))
	for i, sentAway := range []bool{true, false, false, true, false} {
		if goodbye, closed := r.closed[wire.LinkID(i+1)]; closed != sentAway || closed && goodbye.Code != wire.Code_CODE_UNAVAILABLE {
			t.Errorf("%q got the goodbye %v", users[i], goodbye)
		}
	}
	if club, lobby := r.Subscribers("club"), r.Subscribers("lobby"); club != 2 || lobby != 3 {
		t.Errorf("the club has %d subscribers, and the lobby %d", club, lobby)
	}
}

func TestAStrandedRosterDeniesAnAgentOnlyForAUsersFinalBan(t *testing.T) {
	r, issuer := newBanRig(), identity.Key{1}
	r.SetIssuers([]identity.Key{issuer})
	backend := grantOf("backend", 0)
	backend.Post, backend.ActFor = access.Everything(), true
	agent, _ := access.Rights{}.With(backend, 0)
	r.Ban(r.now, []*wire.Ban{{User: "pending", ThroughMs: 5000, Issuer: issuer[:]}, {User: "final", ThroughMs: 5000}})
	want := func(user string, code wire.Code) {
		t.Helper()
		if _, problem := r.WarrantAs(r.now, agent, user, "club"); problem.GetCode() != code {
			t.Errorf("a post as %q got %v, and not %v", user, problem.GetCode(), code)
		}
	}
	want("pending", wire.Code_CODE_DENIED)
	r.Feeds = strandedFeeds{r.rig}
	want("pending", wire.Code_CODE_UNAVAILABLE)
	want("final", wire.Code_CODE_DENIED)
}
