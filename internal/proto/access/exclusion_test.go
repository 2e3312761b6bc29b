package access

import (
	"testing"
	"time"

	"github.com/golang-jwt/jwt/v5"

	"github.com/shardline/shardline/internal/proto/identity"
	"github.com/shardline/shardline/internal/proto/netmap"
	"github.com/shardline/shardline/internal/proto/wire"
)

func TestAnyExceptionEndsTheRightsThatReachEveryChannel(t *testing.T) {
	one := &Scope{Channels: Names{"staff"}}
	for name, change := range map[string]func(*Grant){
		"none":         func(*Grant) {},
		"the grant's":  func(g *Grant) { g.Except = one },
		"each scope's": func(g *Grant) { g.Read.Except, g.Moderate.Except = one, one },
	} {
		grant := &Grant{Tail: true, Operator: true, Moderate: Everything()}
		grant.IssuedAt, grant.ExpiresAt = jwt.NewNumericDate(time.Unix(1, 0)), jwt.NewNumericDate(time.Unix(9, 0))
		change(grant)
		rights, _ := Rights{}.With(grant, 0)
		if tails, erases := rights.CheckTail(0) == nil, rights.MayErase(0); tails != (name == "none") || erases != tails {
			t.Errorf("with the exception %s, it tails: %v, and erases: %v", name, tails, erases)
		}
	}
}

func TestABanOfOneChannelIsNotAsWideAsThePrefixOfThatName(t *testing.T) {
	widestFirst := []*wire.Ban{{}, {Channel: "c", Prefix: true}, {Channel: "club/", Prefix: true}, {Channel: "club/"}}
	for i, ban := range widestFirst {
		for k, other := range widestFirst {
			if AsWide(ban, other) != (i <= k) {
				t.Errorf("{%v} is as wide as {%v}: %v", ban, other, i > k)
			}
		}
	}
}

func TestABanUnderAPrefixIsSignedAgainAsOne(t *testing.T) {
	issuer, now := identity.Generate(), time.Now()
	m := &netmap.Map{}
	m.Issuers = []identity.Key{identity.Of(issuer)}
	token, _ := SignBan(issuer, &wire.Ban{User: "eve", Channel: "club/", Prefix: true, ThroughMs: now.UnixMilli()})
	if ban, err := ParseRevocation(token, m, now); err != nil || !HoldsIn(ban, "club/thread") || HoldsIn(ban, "clubs") {
		t.Errorf("it came back as {%v}, %v", ban, err)
	}
	for _, extent := range []Extent{{Prefix: new("")}, {Channel: new("a"), Prefix: new("b")}} {
		token, _ := RevokeByAnyClock(issuer, "eve", extent, now, 0)
		if ban, err := ParseRevocation(token, m, now); err == nil {
			t.Errorf("an unclear revocation gave {%v}", ban)
		}
	}
}
