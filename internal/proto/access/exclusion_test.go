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

// Every release that ignores the claim refuses a token with a crit header.
func TestOnlyAGrantWithAnExceptionIsIssuedWithACritHeader(t *testing.T) {
	one := &Scope{Channels: Names{"staff"}}
	for i, grant := range []Grant{{Read: Everything()}, {Except: one}, {Read: Scope{Except: one}}, {Post: Scope{Except: one}}, {Moderate: Scope{Except: one}}} {
		token, _ := Issue(identity.Generate(), "eve", grant, time.Now(), time.Hour)
		var header map[string]any
		if err := decode(token, &header, new(Grant)); err != nil || (header["crit"] != nil) != (i > 0) {
			t.Errorf("grant %d has the header %v, %v", i, header, err)
		}
	}
}

func TestAReceiptThatIsBoundToItsMapShowsWhetherAPrefixWasMisread(t *testing.T) {
	key := identity.Generate()
	m, ban := &netmap.Map{Bridges: []netmap.Bridge{{Name: "a", Key: identity.Of(key)}}}, &wire.Ban{User: "eve", Channel: "club/", Prefix: true}
	for _, understood := range []bool{true, false} {
		receipt := SignBoundReceipt(m, "a", key, &wire.Ban{User: "eve", Channel: "club/", Prefix: understood})
		if names := MisreadBy(m, ban, []*wire.BanReceipt{receipt}); (len(names) == 0) != understood {
			t.Errorf("understood: %v, and misread by %q", understood, names)
		}
	}
}
