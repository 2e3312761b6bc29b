package access_test

import (
	"crypto/ed25519"
	"encoding/base64"
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/shardline/shardline/internal/proto/access"
	"github.com/shardline/shardline/internal/proto/identity"
	"github.com/shardline/shardline/internal/proto/netmap"
)

// backend signs JSON as it is written, which no JWT library would.
type backend struct {
	key    ed25519.PrivateKey
	device identity.Key
	netmap *netmap.Map
	now    time.Time
}

func newBackend() backend {
	key := identity.Generate()
	return backend{key, identity.Of(identity.Generate()), &netmap.Map{Issuers: []identity.Key{identity.Of(key)}}, time.Unix(1000, 0)}
}

func (b backend) sign(header, moreClaims string) string {
	encode := base64.RawURLEncoding.EncodeToString
	claims := fmt.Sprintf(`{"sub":"ada","identity":%q,"iat":900,"exp":2000,%s}`, b.device, moreClaims)
	text := encode([]byte(header)) + "." + encode([]byte(claims))
	return text + "." + encode(ed25519.Sign(b.key, []byte(text)))
}

const plainHeader = `{"alg":"EdDSA"}`

// RFC 7519, sections 4 and 7.3: names are compared exactly, and a claim that is not understood is ignored.
func TestAnAppsOwnClaimsChangeNothingInAGrant(t *testing.T) {
	b := newBackend()
	for _, claims := range []string{
		`"Operator":true,"TAIL":true`, `"Read":{"prefixes":[""]}`, `"read":{"Prefixes":[""],"CHANNELS":["club"]}`,
		`"poſt":{"prefixes":[""]}`, `"moderate":{"prefixeſ":[""]}`, `"Sub":"root","ſub":"root"`, `"EXP":9000,"Iat":1100,"NBF":9000,"Aud":"shop"`,
		`"Identity":"a passport"`, `"jti":4711`, `"iss":7`, `"nickname":"cut in mid-emoji \ud83d"`,
	} {
		g, err := access.ParseGrant(b.sign(plainHeader, claims), b.netmap, b.device, b.now)
		if err != nil {
			t.Errorf("%s: %v", claims, err)
		} else if g.Operator || g.Tail || g.MayRead("club") || g.MayPost("club") || g.MayModerate("club") ||
			g.Subject != "ada" || g.IssuedAt.Unix() != 900 || g.ExpiresAt.Unix() != 2000 {
			t.Errorf("%s gave %+v", claims, g)
		}
	}
}

func TestAnAppsOwnClaimsChangeNothingInARevocation(t *testing.T) {
	b := newBackend()
	if ban, err := access.ParseRevocation(b.sign(plainHeader, `"Revoke":true`), b.netmap, b.now); err == nil {
		t.Errorf("a grant passed for the revocation %v", ban)
	}
	if ban, err := access.ParseRevocation(b.sign(plainHeader, `"revoke":true,"Channel":"web","jti":4711,"iss":7`), b.netmap, b.now); err != nil || ban.Channel != "" {
		t.Errorf("a revocation in every channel gave %v, %v", ban, err)
	}
}

func TestATokenThatCanBeReadInTwoWaysIsRefused(t *testing.T) {
	b := newBackend()
	for _, c := range []struct{ header, claims, want string }{
		{plainHeader, `"sub":"root"`, "duplicate"},
		{plainHeader, `"\u0073ub":"root"`, "duplicate"},
		{plainHeader, `"read":{"prefixes":["club/"],"prefixes":[""]}`, "duplicate"},
		{plainHeader, `"read":{"channels":["\ud83d"]}`, "surrogate"},
		{plainHeader, "\"read\":{\"channels\":[\"\xff\"]}", "UTF-8"},
		{`{"alg":"none","alg":"EdDSA"}`, `"tail":false`, "duplicate"},
		{`{"alg":"none","ALG":"EdDSA"}`, `"tail":false`, "alg"},
	} {
		if _, err := access.ParseGrant(b.sign(c.header, c.claims), b.netmap, b.device, b.now); err == nil || !strings.Contains(err.Error(), c.want) {
			t.Errorf("%s with %s: want %q, got %v", c.header, c.claims, c.want, err)
		}
	}
}
