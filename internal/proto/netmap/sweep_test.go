package netmap

import (
	"crypto/ed25519"
	"fmt"
	"os"
	"runtime"
	"slices"
	"strings"
	"testing"

	"github.com/shardline/shardline/internal/proto/identity"
)

type folder struct {
	t   *testing.T
	key ed25519.PrivateKey
}

func (f folder) ok(m *Map, err error) *Map {
	if f.t.Helper(); err != nil {
		f.t.Fatal(err)
	}
	return m
}

func newFolder(t *testing.T, shards int) (folder, *Map) {
	f, draft := folder{t, identity.Generate()}, Map{Name: "test", Limits: DefaultLimits()}
	for _, name := range []string{"a", "b", "c"} {
		draft.Bridges = append(draft.Bridges, Bridge{Name: name, Key: identity.Of(identity.Generate()), Address: "127.0.0.1:1"})
	}
	draft.Limits.ShardPeers, draft.Issuers = 1, []identity.Key{identity.Of(f.key)}
	draft.Shards = slices.Repeat([]Shard{{Seats: [Seats]string{"a", "b", "c"}}}, shards)
	return f, f.ok(Sign(draft, f.key))
}

func (f folder) limit(m *Map, names ...string) (*Map, error) {
	draft := *m
	draft.OwnLimits = nil
	for _, name := range names {
		draft.OwnLimits = append(draft.OwnLimits, ChannelLimits{Name: name, SlowSeconds: 30})
	}
	return Sign(draft, f.key)
}

func (f folder) forceAll(m *Map) (*Map, error) {
	draft := *m
	draft.Version, draft.Shards = 1_800_000_000_000, slices.Clone(m.Shards)
	for i := range draft.Shards {
		s := &draft.Shards[i]
		s.Epoch, s.Survivor, s.SurvivorDisk, s.Forced, s.ForcedMs = 1, "a", strings.Repeat("d", 26), draft.Version, int64(draft.Version)
	}
	return Sign(draft, f.key)
}

func longNames(stem string, count int) (names []string) {
	for i := range count {
		names = append(names, fmt.Sprint(strings.Repeat("<", 110), stem, i))
	}
	return names
}

func TestRemovedLimitsAreSweptAndDoNotComeBack(t *testing.T) {
	f, m := newFolder(t, 1)
	limited := f.ok(f.limit(m, append(longNames("first", 900), "kept")...))
	removed := f.ok(f.limit(limited, "kept"))
	m = f.ok(f.limit(f.ok(f.limit(removed, append(longNames("second", 900), "kept")...)), "kept"))
	if len(m.Signed) > 16<<10 || len(m.OwnLimits) != 1 || !m.SignedAsWhole() {
		t.Fatalf("the map has %d bytes and %d limits", len(m.Signed), len(m.OwnLimits))
	}
	for _, old := range []*Map{limited, removed} {
		told, _, err := old.Receive(m.NewsAfter(old.Version))
		if f.ok(told, err).Signed != m.Signed || f.ok(old.Merge(m)).Signed != m.Signed || !m.Includes(old) {
			t.Errorf("version %d does not merge into the swept map", old.Version)
		}
	}
	later := *removed
	later.Version = m.Version + 1
	if crossed := f.ok(m.Merge(f.ok(f.limit(&later, "kept", "later")))); len(crossed.OwnLimits) != 2 {
		t.Errorf("a later change that crossed the sweep leaves %v", crossed.OwnLimits)
	}
}

func TestAMapThatIsFullOfRemovedLimitsCanBeForced(t *testing.T) {
	f, m := newFolder(t, 16)
	var left facts
	for i, size := 0, len(m.Signed); size < maxSignedBytes-1000; i++ {
		left = append(left, new(signFact(subjectOf(channelKind, fmt.Sprint(strings.Repeat("%3C", 120), i)), statement{value: withdrawn}, 2, unguarded, f.key)))
		size += len(left[i].line) + 1
	}
	if forced := f.ok(f.forceAll(f.ok(m.facts().with(left).build(m.Network)))); len(forced.Signed) > 16<<10 {
		t.Errorf("the map still has %d bytes", len(forced.Signed))
	}
}

func TestLimitsLeaveRoomToForceEveryShard(t *testing.T) {
	f, m := newFolder(t, 2400)
	if _, err := f.limit(m, longNames("", 1000)...); err == nil {
		t.Error("limits have taken the room for a force")
	}
	f.ok(f.forceAll(f.ok(f.limit(m, longNames("", 400)...))))
}

func TestAnUnsignedGuardCostsLittleMemory(t *testing.T) {
	_, m := newFolder(t, 1)
	for _, id := range []string{",", "x,"} {
		line := fmt.Sprint(retentionSubject, " 0 9 ", strings.Repeat(id, 1<<19), " null ", strings.Repeat("A", 86))
		text := fmt.Sprint(newsKind, " 3 ", m.Network, " 9 1\n", line)
		var before, after runtime.MemStats
		runtime.ReadMemStats(&before)
		_, _, err := m.Receive(text)
		runtime.ReadMemStats(&after)
		if cost := after.TotalAlloc - before.TotalAlloc; err == nil || cost > 4*uint64(len(text)) {
			t.Errorf("%d bytes cost %d bytes: %v", len(text), cost, err)
		}
	}
}

// The TypeScript client reads the same two maps.
func TestAStoredSweepStillVoidsWhatItDid(t *testing.T) {
	text, err := os.ReadFile("testdata/swept.maps")
	f := folder{t: t}
	f.ok(nil, err)
	before, after, _ := strings.Cut(trim(string(text)), "\n\n")
	if merged := f.ok(f.ok(ParseSelfSigned(before)).Merge(f.ok(ParseSelfSigned(after)))); merged.Signed != after {
		t.Errorf("the two come to %s", merged.Signed)
	}
}
