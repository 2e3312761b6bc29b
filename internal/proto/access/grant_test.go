package access_test

import (
	"encoding/base64"
	"maps"
	"runtime"
	"strings"
	"testing"
	"time"

	"github.com/golang-jwt/jwt/v5"

	"github.com/shardline/shardline/internal/proto/access"
	"github.com/shardline/shardline/internal/proto/identity"
	"github.com/shardline/shardline/internal/proto/netmap"
)

type fields = map[string]any

func TestWhichGrantsAreTaken(t *testing.T) {
	issuer, device, now := identity.Generate(), identity.Of(identity.Generate()), time.Now()
	m := &netmap.Map{Name: "hall", Network: identity.Of(identity.Generate()), Issuers: []identity.Key{device, identity.Of(issuer)}}
	for name, c := range map[string]struct {
		header, claims fields
		byZeroKey      bool
		want           string
	}{
		"a plain one":                   {},
		"alg Ed25519":                   {header: fields{"alg": "Ed25519"}},
		"another alg":                   {header: fields{"alg": "HS256"}, want: "alg"},
		"crit":                          {header: fields{"crit": []string{"b64"}}, want: "crit"},
		"except, as critical":           {header: fields{"crit": []string{"except"}}, claims: fields{"except": fields{"channels": []string{"staff"}}}},
		"except, unannounced":           {claims: fields{"except": fields{"channels": []string{"staff"}}}, want: "crit"},
		"a scope's except, unannounced": {claims: fields{"post": fields{"except": fields{}}}, want: "crit"},
		"crit with more than except":    {header: fields{"crit": []string{"except", "b64"}}, want: "crit"},
		"an empty crit":                 {header: fields{"crit": []string{}}, want: "crit"},
		"no identity":                   {claims: fields{"identity": nil}, byZeroKey: true, want: "identity claim"},
		"the zero identity":             {claims: fields{"identity": identity.Key{}}, byZeroKey: true, want: "identity claim"},
		"another's identity":            {claims: fields{"identity": m.Network}, want: "is for identity"},
		"aud is the key":                {claims: fields{"aud": m.Network}},
		"aud has the name":              {claims: fields{"aud": []string{"shop", "hall"}}},
		"aud is another's":              {claims: fields{"aud": "shop"}, want: "aud"},
		"nbf a little ahead":            {claims: fields{"nbf": now.Unix() + 299}},
		"nbf far ahead":                 {claims: fields{"nbf": now.Unix() + 302}, want: "not valid before"},
		"iat far ahead":                 {claims: fields{"iat": now.Unix() + 302}, want: "in the future"},
		"exp, with no leeway":           {claims: fields{"exp": now.Unix()}, want: "expired"},
		"a scope of odd shape":          {claims: fields{"read": "club"}, want: "malformed"},
		"a null prefix":                 {claims: fields{"read": fields{"prefixes": []any{"club/", nil}}}, want: "null"},
		"a null member":                 {claims: fields{"post": fields{"members": []any{nil}}}, want: "null"},
		"a null channel":                {claims: fields{"moderate": fields{"channels": []any{nil}}}, want: "null"},
		"a null list":                   {claims: fields{"read": fields{"prefixes": nil}}},
		"aud names nobody":              {claims: fields{"aud": []string{}}, want: "aud"},
	} {
		claims := jwt.MapClaims{"sub": "ada", "identity": device, "iat": now.Unix(), "exp": now.Unix() + 600}
		maps.Copy(claims, c.claims)
		maps.DeleteFunc(claims, func(_ string, value any) bool { return value == nil })
		draft, holder := jwt.NewWithClaims(jwt.SigningMethodEdDSA, claims), device
		if maps.Copy(draft.Header, c.header); c.byZeroKey {
			holder = identity.Key{}
		}
		token, _ := draft.SignedString(issuer)
		if _, err := access.ParseGrant(token, m, holder, now); (err == nil) != (c.want == "") || err != nil && !strings.Contains(err.Error(), c.want) {
			t.Errorf("%s: want %q, got %v", name, c.want, err)
		}
		if _, err := access.Peek(token); c.want == "" && err != nil {
			t.Errorf("%s: its holder cannot read it: %v", name, err)
		}
	}
}

func TestAnUnsignedGrantCostsLittleMemory(t *testing.T) {
	m := &netmap.Map{Issuers: []identity.Key{identity.Of(identity.Generate())}}
	encode := func(text string) string { return base64.RawURLEncoding.EncodeToString([]byte(text)) }
	token := encode(`{"alg":"EdDSA"}`) + "." + encode(`{"read":{"channels":[`+strings.Repeat(`"",`, 500_000)+`""]}}`) + "." + encode(strings.Repeat("s", 64))
	var before, after runtime.MemStats
	runtime.ReadMemStats(&before)
	_, err := access.ParseGrant(token, m, identity.Key{}, time.Now())
	runtime.ReadMemStats(&after)
	if cost := after.TotalAlloc - before.TotalAlloc; err == nil || cost > 2*uint64(len(token)) {
		t.Errorf("%d bytes cost %d: %v", len(token), cost, err)
	}
}
