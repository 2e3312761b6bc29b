package netmap_test

import (
	"encoding/json"
	"flag"
	"math/rand/v2"
	"os"
	"slices"
	"testing"

	"github.com/shardline/shardline/internal/proto/identity"
	"github.com/shardline/shardline/internal/proto/netmap"
)

var writeFixtures = flag.Bool("write-fixtures", false, "write the present format's map, and the merges that the TypeScript client checks")

func writeFixture(t *testing.T, name string, text []byte) {
	if !*writeFixtures {
		return
	}
	if err := os.WriteFile("testdata/"+name, append(text, '\n'), 0o644); err != nil {
		t.Fatal(err)
	}
}

func TestMapsOfEveryFormatOpen(t *testing.T) {
	base := firstMap(t, true)
	writeFixture(t, "format-3.map", []byte(must(change(base, 20, force(0)).Merge(change(base, 30, func(m *netmap.Map) {
		m.Issuers, m.Retired, m.Limits.RetentionSeconds = []identity.Key{{7}}, []identity.Key{{8}}, 60
		m.Bridges[0].Web, m.OwnLimits = "wss://b0.example", netmap.OwnLimits{{Name: "town square", SlowSeconds: 3}}
		force(0)(m)
	}))).Signed))
	read := func(name string) *netmap.Map {
		return must(netmap.ParseSelfSigned(string(must(os.ReadFile("testdata/" + name)))))
	}
	first, second, third := read("format-1.map"), read("format-2.map"), read("format-3.map")
	if shard := first.Shards[0]; first.Format != 1 || shard.Epoch != 1 || shard.Survivor != "b1" || shard != second.Shards[0] || first.Limits != second.Limits {
		t.Errorf("format 1 gives %+v", first)
	}
	if shard := second.Shards[1]; !second.Includes(first) || must(first.Merge(second)).Signed != second.Signed || !shard.Empty || shard.Forced != second.Version {
		t.Errorf("format 2 gives %+v", second)
	}
	if third.Format != 3 || third.Version != 30 || !third.Shards[0].Contested || third.Shards[1] != base.Shards[1] || third.Bridges[0].Web != "wss://b0.example" ||
		!slices.Equal(third.Issuers, []identity.Key{{7}}) || len(third.Retired) != 1 || third.Limits.RetentionSeconds != 60 || len(third.OwnLimits) != 1 {
		t.Errorf("format 3 gives %+v", third)
	}
}

func TestFormat4OpensAndARevokedCredentialStaysOut(t *testing.T) {
	kept, revoked := netmap.Credential{Name: "phones", Key: identity.Key{9}, Web: "wss://chat.example"}, netmap.Credential{Name: "old", Key: identity.Key{10}}
	both := change(firstMap(t, false), 20, func(m *netmap.Map) { m.Credentials = []netmap.Credential{kept, revoked} })
	crossing := change(both, 40, func(m *netmap.Map) { m.Credentials = []netmap.Credential{kept, {Name: "renamed", Key: revoked.Key}} })
	merged := must(change(both, 30, func(m *netmap.Map) { m.Credentials = []netmap.Credential{kept} }).Merge(crossing))
	writeFixture(t, "format-4.map", []byte(merged.Signed))
	for _, m := range []*netmap.Map{merged, must(netmap.ParseSelfSigned(string(must(os.ReadFile("testdata/format-4.map")))))} {
		if m.Format != 4 || !slices.Equal(m.Credentials, []netmap.Credential{kept}) || m.TrustsAs(both) {
			t.Errorf("it gives %+v", m)
		}
	}
}

// Format 3 has gained these since its own fixture was written. A release that does not know them passes them on.
func TestTheOptionalPartsOfFormat3Open(t *testing.T) {
	writeFixture(t, "format-3-optional.map", []byte(change(firstMap(t, false), 20, func(m *netmap.Map) {
		force(0)(m)
		m.Shards[0].Unheard, m.Shards[0].ForcedMs = netmap.Unheard{Signers: [6]uint32{m.Bridges[1].Key.Signer()}, Since: 20}, 77
		m.Shards[0].Left[2] = m.Bridges[4].Name
		m.SetLeaving(m.Bridges[3].Key, true)
	}).Signed))
	m := must(netmap.ParseSelfSigned(string(must(os.ReadFile("testdata/format-3-optional.map")))))
	shard := m.Shards[0]
	if shard.Unheard != (netmap.Unheard{Signers: [6]uint32{m.Bridges[1].Key.Signer()}, Since: 20}) || shard.ForcedMs != 77 ||
		shard.Left != [...]string{2: "b4"} || !slices.Equal(m.Leaving, []identity.Key{m.Bridges[3].Key}) {
		t.Errorf("it gives %+v", m)
	}
}

func TestASuccessorAndEarlierMovesByHandOpen(t *testing.T) {
	writeFixture(t, "format-3-successor.map", []byte(change(firstMap(t, false), 20, func(m *netmap.Map) {
		m.Shards[0].Left[2] = m.Bridges[4].Name
		m.Shards[0].Reseat(m, 2, m.Shards[0].Seats[2])
		m.SetSuccessor(m.Bridges[3].Key, m.Bridges[1].Key)
	}).Signed))
	m := must(netmap.ParseSelfSigned(string(must(os.ReadFile("testdata/format-3-successor.map")))))
	old := m.Bridges[3].Key
	if !m.IsLeaving(old) || m.Successors[old] != m.Bridges[1].Key || m.Shards[0].Left[2] != "" || !m.Relieved()["b4"] {
		t.Errorf("it gives %+v", m)
	}
}

func TestASeatThatWasTakenByHandIsNotHeldAgainstANamesake(t *testing.T) {
	added := change(firstMap(t, false), 10, func(m *netmap.Map) {
		m.Bridges = append(m.Bridges, netmap.Bridge{Name: "host", Key: identity.Key{0xf1}, Address: "h:91"})
		m.Shards[0].Left[0] = "host"
	})
	again := change(added, 20, func(m *netmap.Map) { m.Retired, m.Bridges = []identity.Key{{0xf1}}, m.Bridges[:len(m.Bridges)-1] })
	again = change(again, 30, func(m *netmap.Map) {
		m.Bridges = append(m.Bridges, netmap.Bridge{Name: "host", Key: identity.Key{0xf2}, Address: "h:92"})
	})
	if !added.Relieved()["host"] || again.Relieved()["host"] || again.Shards[0].Left[0] == "" {
		t.Errorf("the seats were left by %q, and then by %q", added.Shards[0].Left, again.Shards[0].Left)
	}
}

// The TypeScript client must come to the same text, or it would exchange maps with its bridge on every link.
func TestTheMergesThatClientsCheckStillHold(t *testing.T) {
	type merge struct {
		One, Other, Merged string
		Map                *netmap.Map
	}
	var merges []merge
	add := func(one, other *netmap.Map) {
		merged := must(one.Merge(other))
		merges = append(merges, merge{one.Signed, other.Signed, merged.Signed, merged})
	}
	for seed := range uint64(4) {
		folders, _ := drift(t, rand.New(rand.NewPCG(seed, 1)), firstMap(t, seed%2 == 0))
		add(must(folders[0].Merge(folders[1].Map)), must(folders[2].Merge(folders[3].Map)))
	}
	base := firstMap(t, true)
	forced := legacyChild(base, 10, fields{}, force(0))
	add(base, forced)
	add(forced, legacyChild(base, 11, fields{}, force(0)))
	add(change(forced, 0, force(0)), legacyChild(base, 99, fields{}, func(m *netmap.Map) { m.Shards[1].Seats, m.Shards[1].Since[0] = m.Shards[0].Seats, 99 }))
	writeFixture(t, "merges.json", must(json.Marshal(merges)))
	if err := json.Unmarshal(must(os.ReadFile("testdata/merges.json")), &merges); err != nil {
		t.Fatal(err)
	}
	for _, m := range merges {
		if got := must(must(netmap.ParseSelfSigned(m.One)).Merge(must(netmap.ParseSelfSigned(m.Other)))); got.Signed != m.Merged {
			t.Errorf("got\n%s\nand not\n%s", got.Signed, m.Merged)
		}
	}
}

func TestAnUncountedCutoffOpensAndNeverGoesBack(t *testing.T) {
	first, latest := firstMap(t, false), netmap.Cutoff{Epoch: 0, Stamp: 1<<57 + 1}
	noted := change(first, 20, func(m *netmap.Map) { m.Shards[0].Uncounted = latest })
	crossing := change(first, 30, func(m *netmap.Map) { m.Shards[0].Uncounted = netmap.Cutoff{Stamp: 5}; force(0)(m) })
	merged := must(noted.Merge(crossing))
	writeFixture(t, "format-3-uncounted.map", []byte(merged.Signed))
	for _, m := range []*netmap.Map{merged, must(netmap.ParseSelfSigned(string(must(os.ReadFile("testdata/format-3-uncounted.map")))))} {
		if m.Shards[0].Uncounted != latest || m.Shards[0].Epoch != 1 || m.Shards[1] != first.Shards[1] {
			t.Errorf("it gives %+v", m.Shards)
		}
	}
}
