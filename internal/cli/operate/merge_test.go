package operate

import (
	"crypto/ed25519"
	"math/rand/v2"
	"net/netip"
	"slices"
	"testing"

	"github.com/shardline/shardline/internal/bridge"
	"github.com/shardline/shardline/internal/proto/identity"
	"github.com/shardline/shardline/internal/proto/netmap"
)

// history signs the maps of one network, which begins with shards on b0, b1 and b2, and spare b3 and b4.
type history struct {
	t     *testing.T
	key   ed25519.PrivateKey
	first *netmap.Map
}

func newHistory(t *testing.T, shards int) *history {
	h, draft := &history{t: t, key: identity.Generate()}, draftOf(5, 5, 0)
	draft.Version, draft.Issuers = 1, []identity.Key{newKey(), newKey()}
	draft.Shards = slices.Repeat([]netmap.Shard{{Seats: [3]string{"b0", "b1", "b2"}, Seen: 1}}, shards)
	h.first = h.sign(&draft, nil)
	return h
}

func newKey() identity.Key { return identity.Of(identity.Generate()) }

func (h *history) sign(draft *netmap.Map, err error) (m *netmap.Map) {
	h.t.Helper()
	if err == nil {
		m, err = netmap.Sign(*draft, h.key)
	}
	if err != nil {
		h.t.Fatal(err)
	}
	return m
}

func (h *history) after(m *netmap.Map, edits ...Edit) *netmap.Map {
	h.t.Helper()
	for _, edit := range edits {
		m = h.sign((&Network{Map: m}).Preview(edit))
	}
	return m
}

// stale is an `add` from an old copy of the folder, while most bridges are down.
func (h *history) stale(m *netmap.Map) *netmap.Map {
	return h.sign((&Network{Map: m}).draft(versionAboveAll(m), addHost("late", newKey())))
}

// byRelease is after, as the tool of 0.3.0 or 0.4.0 signs it: with only the fields that it knows.
func (h *history) byRelease(minor int, m *netmap.Map, edit Edit) *netmap.Map {
	draft, err := (&Network{Map: m}).Preview(edit)
	if draft.IssuerTurned, draft.NotedSince = nil, 0; minor < 4 {
		draft.IssuerTurns, draft.Tuned = nil, 0
	}
	return h.sign(draft, err)
}

func (h *history) merge(sides ...side) *netmap.Map {
	h.t.Helper()
	return h.sign(merge(sides, func(line string) { h.t.Log(line) }), nil)
}

func addHost(name string, key identity.Key) Edit {
	return Add([]netmap.Bridge{{Name: name, Key: key, Address: "127.0.0.1:2"}})
}

func setIssuers(keys ...identity.Key) Edit {
	return func(m *netmap.Map) error { m.Issuers = keys; return nil }
}

func settle(m *netmap.Map) error { m.Shards[0].Seen = m.Version - 1; return nil }

// running is a side on which the named bridges run a shard, led by the first.
func running(m *netmap.Map, shard uint32, names ...string) side {
	s := side{Map: m}
	for _, name := range names {
		seat := bridge.ShardStatus{}
		seat.Shard, seat.Epoch, seat.Cleared, seat.Leader = shard, m.Shards[shard].Epoch, true, names[0]
		s.survey = append(s.survey, Report{Name: name, key: m.Named(name).Key, held: m, Status: &bridge.Status{MapVersion: m.Version, Shards: []bridge.ShardStatus{seat}}})
	}
	return s
}

func TestAMergeTrustsNoIssuerThatEitherSideHasDropped(t *testing.T) {
	h := newHistory(t, 1)
	own, leaked, added := h.first.Issuers[0], h.first.Issuers[1], newKey()
	dropped := h.after(h.first, setIssuers(own, added))
	for name, test := range map[string]struct {
		one, other *netmap.Map
		want       []identity.Key
	}{
		"dropped and added":      {dropped, h.stale(h.first), []identity.Key{own, added}},
		"trusted again":          {h.after(dropped, setIssuers(own, leaked)), h.stale(dropped), []identity.Key{own, leaked}},
		"added twice, and ended": {h.after(dropped, setIssuers(own)), h.after(h.stale(h.first), setIssuers(own, leaked, added)), []identity.Key{own}},
	} {
		for _, sides := range [][]side{{{Map: test.one}, {Map: test.other}}, {{Map: test.other}, {Map: test.one}}} {
			m := h.merge(sides...)
			if len(m.Issuers) != len(test.want) || slices.ContainsFunc(test.want, func(key identity.Key) bool { return !slices.Contains(m.Issuers, key) }) {
				t.Errorf("%s: the issuers are %v, not %v", name, m.Issuers, test.want)
			}
		}
	}
}

func TestTheKeptSideSettlesAnIssuerOfWhichNoSideHasARecord(t *testing.T) {
	h := newHistory(t, 1)
	own, leaked, added := h.first.Issuers[0], h.first.Issuers[1], newKey()
	other := h.after(h.byRelease(3, h.first, Add(nil)), setIssuers(own))
	for minor := 3; minor <= 4; minor++ {
		old := h.byRelease(minor, h.first, setIssuers(own, leaked, added))
		for kept, want := range map[bool][]identity.Key{false: {own}, true: {own, added}} {
			if m := h.merge(side{Map: old, kept: kept}, side{Map: other}); !slices.Equal(m.Issuers, want) {
				t.Errorf("0.%d.0, kept %v: the issuers are %v, not %v", minor, kept, m.Issuers, want)
			}
		}
	}
}

// Each side takes seeded steps with the tools of any release. The truth is what the steps did.
func TestNoMixOfToolsHidesADroppedIssuerAndTodaysHidesNoAddedOne(t *testing.T) {
	h, key := newHistory(t, 1), newKey()
	own := h.first.Issuers[0]
	for seed := range uint64(300) {
		random := rand.New(rand.NewPCG(seed, 0))
		// walk makes the edits among others, and reports whether today's tool has signed them all.
		walk := func(m *netmap.Map, name string, edits ...Edit) (_ *netmap.Map, today bool) {
			edits = append(edits, addHost(name, newKey()))
			if seed%30 == 0 && random.IntN(2) == 0 {
				edits = slices.Insert(edits, random.IntN(len(edits)), slices.Repeat([]Edit{Add(nil)}, 33)...)
			}
			today = true
			for _, edit := range edits {
				if minor := 3 + random.IntN(4); minor < 5 {
					m, today = h.byRelease(minor, m, edit), false
				} else {
					m = h.after(m, edit)
				}
			}
			return m, today
		}
		common, _ := walk(h.first, "common", setIssuers(own, key))
		kept, _ := walk(common, "keeps")
		dropped, _ := walk(common, "drops", setIssuers(own))
		if slices.Contains(kept.Heeding(dropped).Issuers, key) || slices.Contains(h.merge(side{Map: kept}, side{Map: dropped}).Issuers, key) {
			t.Errorf("seed %d: the dropped issuer is trusted", seed)
		}
		common, _ = walk(h.first, "common")
		added, _ := walk(common, "adds", setIssuers(own, key))
		idle, today := walk(common, "idles")
		if today && netmap.LastInCommon(added, idle) > 0 &&
			(!slices.Contains(added.Heeding(idle).Issuers, key) || !slices.Contains(h.merge(side{Map: idle}, side{Map: added}).Issuers, key)) {
			t.Errorf("seed %d: the added issuer is not trusted", seed)
		}
	}
}

func TestAnAddedIssuerOutlastsAForkThatIsOlderThanTheMapsLineages(t *testing.T) {
	h, key := newHistory(t, 1), newKey()
	later := slices.Repeat([]Edit{Add(nil)}, 40)
	added := h.after(h.after(h.first, setIssuers(h.first.Issuers[0], key)), later...)
	idle := h.after(h.stale(h.first), later...)
	if !slices.Contains(added.Heeding(idle).Issuers, key) || !slices.Contains(h.merge(side{Map: idle}, side{Map: added}).Issuers, key) {
		t.Error("the added issuer is not trusted")
	}
}

func TestAMergeKeepsTheSettingsThatWereMadeLast(t *testing.T) {
	h := newHistory(t, 1)
	narrowed := h.after(h.first, func(m *netmap.Map) error {
		m.DialRanges, m.Limits.UserMessageRate = []netip.Prefix{netip.MustParsePrefix("10.1.0.0/16")}, 7
		return nil
	})
	if m := h.merge(side{Map: h.stale(h.first)}, side{Map: narrowed}); !slices.Equal(m.DialRanges, narrowed.DialRanges) || m.Limits != narrowed.Limits {
		t.Errorf("the ranges are %v, and the limits %+v", m.DialRanges, m.Limits)
	}
}

func TestAMergeMakesNoSeatOfARunningShardCallTheRoll(t *testing.T) {
	h := newHistory(t, 1)
	moved := h.after(h.first, Move{From: "b2", To: "b3"}.Apply)
	if m := h.merge(side{Map: h.stale(h.first)}, running(moved, 0, "b0", "b3")); m.Shards[0] != moved.Shards[0] {
		t.Errorf("%+v has become %+v", moved.Shards[0], m.Shards[0])
	}
}

func TestAMergeGivesAStalledShardItsLatestLayout(t *testing.T) {
	h := newHistory(t, 1)
	toB3 := Move{From: "b0", To: "b3"}.Apply
	stale := h.stale(h.first)
	for name, test := range map[string]struct{ latest, other *netmap.Map }{
		"one move":                {h.after(h.first, toB3), stale},
		"two moves":               {h.after(h.first, toB3, settle, Move{From: "b1", To: "b4"}.Apply), stale},
		"a move that has settled": {h.after(h.first, toB3, settle), h.after(stale, Move{From: "b0", To: "b4"}.Apply)},
		"a force":                 {h.after(h.first, toB3, Force([]uint32{0}, []string{"b1"})), stale},
	} {
		m := h.merge(side{Map: test.other}, side{Map: test.latest})
		if got, want := m.Shards[0], test.latest.Shards[0]; got.Seats != want.Seats || got.Epoch != want.Epoch {
			t.Errorf("%s: the shard is %+v, not %+v", name, got, want)
		}
	}
}

func TestAMergeUnseatsNoBridgeForItsName(t *testing.T) {
	h := newHistory(t, 2)
	keys := []identity.Key{newKey(), newKey()}
	var sides []side
	for shard, key := range keys {
		m := h.after(h.first, addHost("new", key), Move{Shard: uint32(shard), From: "b0", To: "new"}.Apply)
		sides = append(sides, running(m, uint32(shard), "new", "b1"))
	}
	m := h.merge(sides...)
	for shard, key := range keys {
		if got := m.Seated(uint32(shard))[0]; got.Key != key {
			t.Errorf("shard %d has gone to %+v", shard, got)
		}
	}
}

func TestAnIssuerStaysDroppedThoughAnOldToolHasLeftOutTheRecordOfThat(t *testing.T) {
	h, leaked := newHistory(t, 1), newKey()
	early, added := h.stale(h.first), h.after(h.first, setIssuers(h.first.Issuers[0], leaked))
	// Release 0.3.0 signs only the fields that it knows.
	dropped := h.sign(&netmap.Map{
		Version: added.Version + 1, Lineage: netmap.LineageOf(added), Bridges: added.Bridges, Shards: added.Shards,
		Issuers: h.first.Issuers[:1], Limits: added.Limits,
	}, nil)
	stale := h.stale(added)
	for name, m := range map[string]*netmap.Map{
		"a bridge": stale.Heeding(dropped), "reconcile": h.merge(side{Map: stale}, side{Map: dropped}),
		"a bridge after another fork": h.merge(side{Map: stale}, side{Map: h.after(added, Add(nil))}).Heeding(dropped),
	} {
		if slices.Contains(m.Issuers, leaked) {
			t.Errorf("%s trusts the dropped issuer", name)
		}
	}
	if !slices.Contains(stale.Heeding(early).Issuers, leaked) {
		t.Error("a side that parted before the issuer was added has dropped it")
	}
}

func TestAMergeTrustsNoRetiredKeyEvenIfNoBridgeCanTakeItsSeat(t *testing.T) {
	h := newHistory(t, 1)
	one, other := h.after(h.first, Replace("b0", "b3")), h.after(h.first, Remove("b3"))
	if m := h.merge(running(other, 0, "b0", "b1"), side{Map: one}); len(m.Retired) != 2 || m.TrustsAny(m.Retired) {
		t.Errorf("the bridges are %+v, and %v are retired", m.Bridges, m.Retired)
	}
}

func TestAMergeStopsAShardThatBothSidesHaveForcedHoweverOften(t *testing.T) {
	h := newHistory(t, 1)
	from := func(name string) Edit { return Force([]uint32{0}, []string{name}) }
	common := h.after(h.first, from("b0"))
	twice := running(h.after(common, from("b0"), from("b0")), 0, "b0", "b2")
	if got := h.merge(twice, side{Map: h.after(common, from("b1"))}).Shards[0]; got.Epoch != 4 || got.Rivalled != 2 {
		t.Errorf("beside a rival force: %+v", got)
	}
	if got := h.merge(twice, side{Map: h.stale(common)}).Shards[0]; got.Epoch != 3 || got.Rivalled != 0 {
		t.Errorf("beside a side with only the force that both have: %+v", got)
	}
}
