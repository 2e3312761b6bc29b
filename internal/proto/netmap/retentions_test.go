package netmap_test

import (
	"testing"

	"github.com/shardline/shardline/internal/proto/expiry"
	"github.com/shardline/shardline/internal/proto/netmap"
)

func TestOfCrossedRetentionsOfAPrefixTheLongerCountsAndAnOldMapShortensNone(t *testing.T) {
	scope := expiry.Scope{Name: "dm/", Prefix: true}
	keep := func(m *netmap.Map, now uint64, seconds int64) *netmap.Map {
		return change(m, now, func(m *netmap.Map) {
			if m.Retentions = m.Retentions.Without(scope); seconds > 0 {
				m.Retentions = append(m.Retentions, netmap.Retention{Scope: scope, Seconds: seconds})
			}
		})
	}
	old := keep(firstMap(t, false), 10, 60)
	longer, lifted, shorter := keep(old, 20, 90), keep(old, 20, 0), keep(old, 30, 5)
	for name, c := range map[string]struct {
		a, b *netmap.Map
		want int64
	}{
		"an old map and a longer one": {old, longer, 90}, "an old map and none": {old, lifted, 0}, "an old map and a shorter one": {old, shorter, 5},
		"a longer one and a later, shorter one": {longer, shorter, 90}, "none and a later one": {lifted, shorter, 0},
	} {
		for _, m := range []*netmap.Map{must(c.a.Merge(c.b)), must(c.b.Merge(c.a))} {
			if got := m.RetentionOf("dm/ada"); got != c.want || m.RetentionOf("dm") != 0 {
				t.Errorf("%s give %d, not %d", name, got, c.want)
			}
		}
	}
}
