package netmap_test

import (
	"net/netip"
	"os"
	"slices"
	"testing"

	"github.com/shardline/shardline/internal/proto/netmap"
)

var home, office = netip.MustParsePrefix("198.51.100.0/24"), netip.MustParsePrefix("2001:db8::/32")

func dialling(ranges ...netip.Prefix) func(*netmap.Map) {
	return func(m *netmap.Map) { m.DialRanges = ranges }
}

func TestAMapRemembersEachRangeThatItHasDropped(t *testing.T) {
	for _, legacy := range []bool{false, true} {
		first := firstMap(t, legacy)
		// The later change has never heard of the range that it drops.
		crossed := must(change(first, 20, dialling(home)).Merge(change(first, 30, dialling(office))))
		dropped := crossed.DroppedRanges()
		if !slices.Contains(dropped, home) || !slices.Contains(dropped, first.DialRanges[0]) || slices.Contains(dropped, office) {
			t.Errorf("a map with %v has dropped %v", crossed.DialRanges, dropped)
		}
		back := change(crossed, 40, dialling(home))
		if dropped = back.DroppedRanges(); slices.Contains(dropped, home) || !slices.Contains(dropped, office) {
			t.Errorf("a map with %v has dropped %v", back.DialRanges, dropped)
		}
		if again := change(change(back, 50, dialling(office)), 60, dialling(home)); len(again.Signed) != len(back.Signed) {
			t.Errorf("ranges that it knew took the map from %d to %d bytes", len(back.Signed), len(again.Signed))
		}
	}
}

func TestPastRangesOpen(t *testing.T) {
	writeFixture(t, "format-3-past-ranges.map", []byte(change(change(firstMap(t, false), 20, dialling(home)), 30, dialling(office)).Signed))
	m := must(netmap.ParseSelfSigned(string(must(os.ReadFile("testdata/format-3-past-ranges.map")))))
	if want := []netip.Prefix{netip.MustParsePrefix("192.0.2.0/24"), home}; !slices.Equal(m.DroppedRanges(), want) || !slices.Equal(m.DialRanges, []netip.Prefix{office}) {
		t.Errorf("it lists %v, and has dropped %v", m.DialRanges, m.DroppedRanges())
	}
}
