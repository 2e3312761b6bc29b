package netmap_test

import (
	"reflect"
	"slices"
	"strings"
	"testing"

	"github.com/shardline/shardline/internal/proto/expiry"
	"github.com/shardline/shardline/internal/proto/identity"
	"github.com/shardline/shardline/internal/proto/netmap"
)

func TestOneChangeCostsAPeerAFewHundredBytes(t *testing.T) {
	large := draft(t, 128, 192)
	for _, old := range []*netmap.Map{signLegacy(large, nil), must(netmap.Sign(large, networkKey))} {
		m := change(old, 1000, func(m *netmap.Map) { m.Bridges[7].Address = "h:2" })
		for _, news := range []string{m.NewsAfter(old.Version), m.NewsSince(old)} {
			if merged, reply, err := old.Receive(news); err != nil || reply != "" || merged.Signed != m.Signed || len(news) > 600 {
				t.Errorf("news of %d bytes, for a map of %d, got a reply of %d: %v", len(news), len(m.Signed), len(reply), err)
			}
		}
	}
}

func TestNoDamageToATextChangesWhatItSays(t *testing.T) {
	old := firstMap(t, false)
	m := change(old, 1000, func(m *netmap.Map) { m.Issuers = []identity.Key{{7}} })
	for i := range len(m.Signed) - 1 {
		if read, err := netmap.Parse(m.Signed[:i], m.Network); err == nil {
			t.Fatalf("cut short at byte %d, it is read as %+v", i, read)
		}
	}
	news := m.NewsSince(old)
	for i := range len(news) {
		damaged := []byte(news)
		damaged[i]++
		if merged, _, err := old.Receive(string(damaged)); err == nil && merged.Signed != m.Signed {
			t.Fatalf("%s\nis taken as\n%s", damaged, merged.Signed)
		}
	}
}

func TestAForgedFactCannotReplaceAnother(t *testing.T) {
	first := firstMap(t, false)
	dropped := change(first, 10, func(m *netmap.Map) { m.Issuers = []identity.Key{{7}} })
	crossing := change(first, 20, func(m *netmap.Map) { m.Limits.TickMs = 100 })
	news := crossing.NewsSince(first)
	for line := range strings.Lines(dropped.NewsSince(first)) {
		if words := strings.Fields(line); strings.HasPrefix(line, "issuer/") {
			news += "\n" + words[0] + " 0 30 forged," + words[3] + " true " + strings.Repeat("A", 86)
		}
	}
	if merged, _, err := dropped.Receive(news); err == nil {
		t.Errorf("the issuers are now %v", merged.Issuers)
	}
}

func TestARetiredKeyCannotBeListedAgain(t *testing.T) {
	listed := change(firstMap(t, false), 0, func(m *netmap.Map) {
		m.Bridges = append(m.Bridges, netmap.Bridge{Name: "late", Key: identity.Key{8}, Address: "h:2"})
	})
	again := *change(listed, 0, func(m *netmap.Map) { m.Bridges = m.Bridges[:5] })
	again.Bridges, again.Retired = listed.Bridges, nil
	if _, err := netmap.Sign(again, networkKey); err == nil || !strings.Contains(err.Error(), "final") {
		t.Errorf("got %v", err)
	}
}

func TestMapsOfDifferentSizesDoNotMerge(t *testing.T) {
	for _, other := range []*netmap.Map{signLegacy(draft(t, 1, 5), nil), must(netmap.Sign(draft(t, 1, 5), networkKey))} {
		if _, err := firstMap(t, true).Merge(other); err == nil || !strings.Contains(err.Error(), "number of shards is fixed") {
			t.Errorf("got %v", err)
		}
	}
}

// A field that is added to Map needs a subject, or signing would silently drop it.
func TestFactsCarryEveryFieldOfAMap(t *testing.T) {
	full := draft(t, 2, 5)
	full.Format, full.Name, full.Retired = netmap.Format, "a \"name\"\nof two lines", []identity.Key{{8}}
	full.OwnLimits = netmap.OwnLimits{{Name: "a b/ü\n", SlowSeconds: 3}, {Name: "a b/ü\n", Prefix: true, MessageRate: 1}}
	full.Retentions = netmap.Retentions{{Scope: expiry.Scope{Name: "a b/ü\n"}, Seconds: 2}, {Scope: expiry.Scope{Name: "a b/ü\n", Prefix: true}, Seconds: 3}}
	full.Credentials = []netmap.Credential{{Name: "phones", Key: identity.Key{9}, Web: "wss://chat.example"}}
	full.SetSuccessor(full.Bridges[0].Key, full.Bridges[3].Key)
	full.Shards[0].LeftEarlier = "01020304 0a0b0c0d"
	full.Shards[0].Left[1], full.Shards[0].Since[1], full.Shards[0].Before[1], full.Shards[0].Seen = "b4", 3, 2, 1
	m := must(netmap.Sign(full, networkKey))
	m = must(netmap.Parse(strings.ReplaceAll(m.Signed, "\n", "\r\n"), m.Network))
	want, got := reflect.ValueOf(full), reflect.ValueOf(*m)
	for i := range want.NumField() {
		field := want.Type().Field(i)
		if !field.IsExported() || field.Tag.Get("json") == "-" {
			continue
		}
		if want.Field(i).IsZero() || !reflect.DeepEqual(want.Field(i).Interface(), got.Field(i).Interface()) {
			t.Errorf("%s was %v, and is %v", field.Name, want.Field(i), got.Field(i))
		}
	}
	if m = change(m, 0, func(m *netmap.Map) { m.OwnLimits = nil }); len(m.OwnLimits) > 0 {
		t.Errorf("%v cannot be removed", m.OwnLimits)
	}
}

// An old map's signature is over its bare text, which must not be a fact with its context in front.
func TestAFactCannotBePassedOffAsAMapOfAnEarlierFormat(t *testing.T) {
	first := firstMap(t, false)
	wanted := draft(t, 2, 5)
	wanted.Issuers = []identity.Key{{66}}
	claims := strings.Split(signLegacy(wanted, nil).Signed, ".")[1]
	m := change(first, 10, func(m *netmap.Map) { m.Name = "." + claims + "." })
	line := strings.Split(m.NewsSince(first), "\n")[1]
	cut := strings.LastIndex(line, " ")
	text := "shardline-news 3 " + m.Network.String() + " 1 1\nshardline fact\x00" + line[:cut] + "." + line[cut+1:]
	if merged, _, err := m.Receive(text); err == nil {
		t.Errorf("the issuers are now %v", merged.Issuers)
	}
}

func TestABridgeThatAMergeHasRenamedKeepsThatName(t *testing.T) {
	first := firstMap(t, false)
	add := func(key byte) *netmap.Map {
		return change(first, 10*uint64(key), func(m *netmap.Map) {
			m.Bridges = append(m.Bridges, netmap.Bridge{Name: "twin", Key: identity.Key{key}, Address: "h:2"})
		})
	}
	both := must(add(77).Merge(add(88)))
	m := change(both, 0, func(m *netmap.Map) { m.Bridges = slices.Delete(m.Bridges, 5, 6) })
	if was, is := both.WithKey(identity.Key{88}).Name, m.WithKey(identity.Key{88}).Name; is != was {
		t.Errorf("%s has become %s, which stops it", was, is)
	}
}

func TestAFileThatIsNoMapIsToldWhy(t *testing.T) {
	for text, cause := range map[string]string{"\n": "empty", "\xff\xfes\x00h\x00": "UTF-8"} {
		if _, err := netmap.ParseSelfSigned(text); err == nil || !strings.Contains(err.Error(), cause) {
			t.Errorf("%q gives %v", text, err)
		}
	}
}
