package netmap_test

import (
	"fmt"
	"net/netip"
	"slices"
	"strings"
	"testing"

	"github.com/golang-jwt/jwt/v5"

	"github.com/shardline/shardline/internal/proto/identity"
	"github.com/shardline/shardline/internal/proto/netmap"
)

func draft(t testing.TB, shards, bridges int) netmap.Map {
	t.Helper()
	m := netmap.Map{
		Version: 1, Issuers: []identity.Key{{1}}, Limits: netmap.DefaultLimits(),
		DialRanges: []netip.Prefix{netip.MustParsePrefix("192.0.2.0/24")},
	}
	for i := range bridges {
		m.Bridges = append(m.Bridges, netmap.Bridge{Name: fmt.Sprint("b", i), Key: identity.Key{byte(i), 1}, Address: "h:1", Zone: fmt.Sprint(i % 3)})
	}
	var err error
	if m.Shards, err = netmap.Layout(m.Bridges, shards); err != nil {
		t.Fatal(err)
	}
	return m
}

func TestLayoutIsEvenAndSpansZones(t *testing.T) {
	for _, size := range [][2]int{{1, 3}, {16, 12}, {128, 192}} {
		m, err := netmap.Sign(draft(t, size[0], size[1]), identity.Generate())
		if err != nil {
			t.Fatal(err)
		}
		for _, bridge := range m.Bridges {
			if seats := len(m.ShardsOf(bridge.Name)); seats != 3*size[0]/size[1] {
				t.Errorf("%v: %s has %d seats", size, bridge.Name, seats)
			}
		}
		for shard := range uint32(size[0]) {
			if s := m.Seated(shard); s[0].Zone == s[1].Zone || s[1].Zone == s[2].Zone || s[0].Zone == s[2].Zone {
				t.Errorf("%v: shard %d has two seats in one zone", size, shard)
			}
		}
	}
}

func TestABadMapNamesItsFault(t *testing.T) {
	for want, spoil := range map[string]func(*netmap.Map){
		"twice":                 func(m *netmap.Map) { m.Shards[0].Seats[1] = m.Shards[0].Seats[0] },
		"not a bridge":          func(m *netmap.Map) { m.Shards[0].Seats[1] = "nobody" },
		"begin alike":           func(m *netmap.Map) { m.Bridges[1].Key = m.Bridges[0].Key },
		"missing port":          func(m *netmap.Map) { m.Bridges[0].Address = "host" },
		"no grant issuer":       func(m *netmap.Map) { m.Issuers = nil },
		"with one bridge down":  func(m *netmap.Map) { m.Limits.BridgeLinks = 9_999 },
		"limit must be positiv": func(m *netmap.Map) { m.Limits.UserMessageRate = 0 },
	} {
		m := draft(t, 2, 3)
		spoil(&m)
		if _, err := netmap.Sign(m, identity.Generate()); err == nil || !strings.Contains(err.Error(), want) {
			t.Errorf("want an error with %q, got %v", want, err)
		}
	}
}

func TestOnlyTheNetworksKeyMakesAMap(t *testing.T) {
	m, _ := netmap.Sign(draft(t, 2, 3), identity.Generate())
	if again, err := netmap.Parse("\ufeff"+m.Signed+"\r\n", m.Network); err != nil || again.Signed != m.Signed {
		t.Errorf("a map as an editor saves it: %v", err)
	}
	if _, err := netmap.Parse(m.Signed, identity.Key{9}); err == nil {
		t.Error("another network's map was taken")
	}
	other, _ := netmap.Sign(draft(t, 2, 3), identity.Generate())
	forged := m.Signed[:strings.LastIndex(m.Signed, ".")] + other.Signed[strings.LastIndex(other.Signed, "."):]
	if _, err := netmap.Parse(forged, m.Network); err == nil {
		t.Error("a map with another key's signature was taken")
	}
}

func TestPlacementPrefersTheSmallestChannelsHome(t *testing.T) {
	m := draft(t, 16, 12)
	order := m.Placement(identity.Key{5}, []string{"club", "town-square"})
	if order[0] != m.Home("club") || order[1] != m.Home("town-square") || len(slices.Compact(slices.Sorted(slices.Values(order)))) != 16 {
		t.Errorf("homes %d and %d gave the order %v", m.Home("club"), m.Home("town-square"), order)
	}
}

func TestOnlyAddressesInRangeMayBeDialled(t *testing.T) {
	m := draft(t, 1, 3)
	for address, want := range map[string]bool{
		"192.0.2.7:80": true, "[::ffff:192.0.2.7]:80": true, "198.51.100.1:80": false, "example.org:80": false, "192.0.2.7": false,
	} {
		if m.MayDial(address) != want {
			t.Errorf("MayDial(%q) is %v", address, !want)
		}
	}
}

func TestAStrangersMapIsTurnedAwayUnchecked(t *testing.T) {
	key := identity.Generate()
	claims := jwt.MapClaims{"iss": identity.Of(key).String(), "map": netmap.Map{}}
	signed, err := jwt.NewWithClaims(jwt.SigningMethodEdDSA, claims).SignedString(key)
	if err != nil {
		t.Fatal(err)
	}
	if _, err := netmap.Parse(signed, identity.Key{9}); err == nil || !strings.Contains(err.Error(), "belongs to network") {
		t.Errorf("got %v", err)
	}
}
