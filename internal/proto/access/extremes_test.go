package access_test

import (
	"encoding/json"
	"fmt"
	"math/big"
	"math/rand/v2"
	"strings"
	"testing"
	"time"

	"github.com/golang-jwt/jwt/v5"

	"github.com/shardline/shardline/internal/proto/access"
	"github.com/shardline/shardline/internal/proto/identity"
	"github.com/shardline/shardline/internal/proto/netmap"
)

// Whatever its size, a date counts as what it is: past, near or far ahead.
func TestDatesOfAnySizeKeepTheirOrder(t *testing.T) {
	issuer, device, now := identity.Generate(), identity.Of(identity.Generate()), time.Unix(1_800_000_000, 0)
	m, random := &netmap.Map{Issuers: []identity.Key{identity.Of(issuer)}}, rand.New(rand.NewPCG(1, 1))
	date := func() json.Number {
		return []json.Number{
			json.Number(fmt.Sprint(now.Unix() + random.Int64N(1000) - 500)), json.Number(fmt.Sprint(random.Int64() >> random.IntN(12))),
			json.Number(fmt.Sprint(-random.Int64())), json.Number(fmt.Sprint("1e", random.IntN(300))), "9999999999999999", "0",
		}[random.IntN(6)]
	}
	after := func(date json.Number, seconds int64) bool {
		exact, _ := new(big.Rat).SetString(string(date))
		return exact.Cmp(big.NewRat(now.Unix()+seconds, 1)) > 0
	}
	for range 2000 {
		iat, nbf, exp := date(), date(), date()
		claims := jwt.MapClaims{"sub": "ada", "identity": device, "revoke": true, "iat": iat, "nbf": nbf, "exp": exp}
		token, _ := jwt.NewWithClaims(jwt.SigningMethodEdDSA, claims).SignedString(issuer)
		current := after(exp, 0) && !after(iat, 300) && !after(nbf, 300)
		grant, grantErr := access.ParseGrant(token, m, device, now)
		ban, banErr := access.ParseRevocation(token, m, now)
		if (grantErr == nil) != current || (banErr == nil) != current {
			t.Fatalf("%v gave %v and %v", claims, grantErr, banErr)
		}
		if !current {
			continue
		}
		rights, _ := access.Rights{}.With(grant, now.UnixMilli())
		if rights.Until() <= now.UnixMilli() || ban.UntilMs <= now.UnixMilli() || ban.ThroughMs > now.UnixMilli()+300_000 {
			t.Fatalf("%v lasts until %d as a grant, and as a revocation is %v", claims, rights.Until(), ban)
		}
	}
}

func TestMembersMatchesOnlyWholeParts(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 1))
	text := func(most int) (s string) {
		for range random.IntN(most + 1) {
			s += string("ab/"[random.IntN(3)])
		}
		return s
	}
	for range 20_000 {
		prefix, user, channel := text(3), "a"+text(1), text(7)
		want := strings.HasPrefix(channel, prefix) && !strings.Contains(user, "/") && strings.Contains(("/" + channel + "/")[len(prefix):], "/"+user+"/")
		if (access.Scope{Members: []string{prefix}}).Covers(user, channel) != want {
			t.Fatalf("%q in %q, as a member under %q: want %v", user, channel, prefix, want)
		}
	}
}

func TestAChannelWithoutANameIsNotEveryChannel(t *testing.T) {
	if (access.Scope{Channels: []string{""}}).Covers("ada", "") {
		t.Error("it passes the test for erasing users")
	}
}
