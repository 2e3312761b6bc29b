package netmap_test

import (
	"encoding/json"
	"fmt"
	"maps"
	"slices"
	"strings"
	"testing"

	"github.com/golang-jwt/jwt/v5"

	"github.com/shardline/shardline/internal/proto/identity"
	"github.com/shardline/shardline/internal/proto/netmap"
)

type fields = map[string]any

// signLegacy makes a map of format 2, with some of the fields that only it had.
func signLegacy(m netmap.Map, more fields) *netmap.Map {
	m.Format = 2
	var claim fields
	_ = json.Unmarshal(must(json.Marshal(m)), &claim)
	maps.Copy(claim, more)
	token := jwt.NewWithClaims(jwt.SigningMethodEdDSA, jwt.MapClaims{"iss": identity.Of(networkKey), "map": claim})
	return must(netmap.ParseSelfSigned(must(token.SignedString(networkKey))))
}

func legacyChild(parent *netmap.Map, version uint64, more fields, edit func(*netmap.Map)) *netmap.Map {
	next := *parent
	next.Version, next.Shards = version, slices.Clone(parent.Shards)
	edit(&next)
	more["lineage"] = []string{fmt.Sprintf("%d.%.11s", parent.Version, parent.Signed[strings.LastIndex(parent.Signed, ".")+1:])}
	return signLegacy(next, more)
}

// join reads the sides of a fork as a bridge of an earlier release has kept them.
func join(t *testing.T, one, other *netmap.Map) *netmap.Map {
	joined := must(netmap.ParseSelfSigned(one.Signed + "\n" + other.Signed + "\n"))
	if joined.Signed != must(one.Merge(other)).Signed || joined.Signed != must(other.Merge(one)).Signed {
		t.Error("the order of the sides matters")
	}
	return joined
}

func TestAForkOfAnEarlierReleaseKeepsWhatEitherSideHasChanged(t *testing.T) {
	first, added := firstMap(t, true), identity.Key{7}
	first = legacyChild(first, 2, fields{}, func(m *netmap.Map) { m.Limits.RetentionSeconds = 20; force(1)(m) })
	current := legacyChild(first, 3, fields{"noted_since": 1, "tuned": 3, "issuer_turned": fields{added.String(): 3, first.Issuers[0].String(): 3}},
		func(m *netmap.Map) {
			m.Issuers, m.Limits.RetentionSeconds, m.Limits.TickMs = []identity.Key{added}, 60, 100
			m.Shards[0].Seats, m.Shards[1].Seats = [3]string{"b0", "b1", "b2"}, [3]string{"b0", "b1", "b2"}
			m.Bridges, m.Retired, m.Shards[1].Since[0] = m.Bridges[:4], []identity.Key{m.Bridges[4].Key}, 3
			force(0)(m)
		})
	stale := legacyChild(first, 1_700_000_000_000, fields{"noted_since": 1}, func(m *netmap.Map) {
		m.Bridges = append(slices.Clone(m.Bridges), netmap.Bridge{Name: "late", Key: identity.Key{8}, Address: "h:2"})
	})
	m := join(t, current, stale)
	if !slices.Equal(m.Issuers, current.Issuers) || m.Limits != current.Limits || !slices.Equal(m.Shards, current.Shards) ||
		m.Named("late") == nil || m.Named("b4") != nil {
		t.Errorf("the sides come to %+v", m)
	}
}

func TestAnIssuerStaysDroppedThoughAnOldToolHasLeftNoRecordOfThat(t *testing.T) {
	own, leaked := identity.Key{9}, identity.Key{7}
	record := fields{"noted_since": 1, "issuer_turns": fields{leaked.String(): 1}, "issuer_turned": fields{leaked.String(): 2}}
	added := legacyChild(firstMap(t, true), 2, record, func(m *netmap.Map) { m.Issuers = []identity.Key{own, leaked} })
	dropped := legacyChild(added, 3, fields{}, func(m *netmap.Map) { m.Issuers = []identity.Key{own} })
	m := join(t, dropped, legacyChild(added, 1000, record, func(*netmap.Map) {}))
	if slices.Contains(m.Issuers, leaked) {
		t.Error("the dropped issuer is trusted")
	}
	if m = change(m, 0, func(m *netmap.Map) { m.Issuers = added.Issuers }); !slices.Contains(m.Issuers, leaked) {
		t.Error("it cannot be trusted again on purpose")
	}
}

func TestRivalForcesOfAnEarlierReleaseStopTheShardUntilAThird(t *testing.T) {
	first := firstMap(t, true)
	one := legacyChild(first, 10, fields{}, force(0))
	for _, m := range []*netmap.Map{join(t, one, legacyChild(first, 11, fields{}, force(0))), must(one.Merge(change(first, 11, force(0))))} {
		if shard := m.Shards[0]; !shard.Contested || shard.Epoch != 2 || shard.Rivalled != 1 {
			t.Errorf("the shard is %+v", shard)
		}
		if shard := must(change(m, 0, force(0)).Merge(one)).Shards[0]; shard.Contested || shard.Epoch != 3 || shard.Rivalled != 1 {
			t.Errorf("after a third force, it is %+v", shard)
		}
	}
}

func TestAChangeFromAnOldFolderOfAnEarlierReleaseUndoesNothing(t *testing.T) {
	old := legacyChild(firstMap(t, true), 2, fields{}, force(0))
	current := legacyChild(old, 3, fields{}, func(m *netmap.Map) { m.Issuers, m.Limits.TickMs = []identity.Key{{7}}, 100 })
	m := must(change(old, 1000, force(0)).Merge(current))
	if !slices.Equal(m.Issuers, current.Issuers) || m.Limits != current.Limits || m.Shards[0].Epoch != 2 || m.Shards[0].Contested {
		t.Errorf("they come to %+v", m)
	}
	if strings.Contains(m.Signed, old.Signed) {
		t.Error("the map still carries the older one")
	}
}

func TestAMapOfAnEarlierFormatStandsOnlyForThoseThatItWasMadeFrom(t *testing.T) {
	first := firstMap(t, true)
	lost := legacyChild(first, 20, fields{}, func(*netmap.Map) {})
	next := legacyChild(lost, 21, fields{}, func(*netmap.Map) {})
	fromOldFolder := legacyChild(first, 1_700_000_000_000, fields{}, func(m *netmap.Map) { m.Limits.RetentionSeconds = 5 })
	for name, c := range map[string]struct {
		m       *netmap.Map
		follows bool
	}{
		"the lost map":                 {lost, true},
		"its child":                    {next, true},
		"its child, changed since":     {change(next, 0, force(0)), true},
		"both sides":                   {join(t, next, fromOldFolder), true},
		"an old folder's":              {fromOldFolder, false},
		"that, changed since":          {change(fromOldFolder, 0, force(0)), false},
		"one that names no ancestors":  {signLegacy(*fromOldFolder, nil), false},
		"that with retention restated": {change(fromOldFolder, 0, func(m *netmap.Map) { m.RestatesRetention = true }), true},
	} {
		if c.m.Follows(lost.Version) != c.follows {
			t.Errorf("%s: Follows is not %t", name, c.follows)
		}
	}
}
