package operate

import (
	"context"
	"errors"
	"fmt"
	"net/http/httptest"
	"os"
	"path/filepath"
	"reflect"
	"slices"
	"strings"
	"testing"

	"pgregory.net/rapid"

	"github.com/shardline/shardline/internal/bridge"
	"github.com/shardline/shardline/internal/bridge/serving"
	"github.com/shardline/shardline/internal/home/group"
	"github.com/shardline/shardline/internal/home/placement"
	"github.com/shardline/shardline/internal/home/replica"
	"github.com/shardline/shardline/internal/proto/identity"
	"github.com/shardline/shardline/internal/proto/netmap"
)

var someKey = identity.Of(identity.Generate()).String()

func TestHostsAsPeopleSaveThem(t *testing.T) {
	clean := "a a.example:7400 " + someKey + " zone=east web=wss://a.example\nb [::1]:7400 " + identity.Of(identity.Generate()).String() + "\n"
	want, err := ParseHosts(clean)
	if err != nil || len(want) != 2 || want[0].Zone != "east" || want[0].Web != "wss://a.example" || want[1].Address != "[::1]:7400" {
		t.Fatal(want, err)
	}
	messy := "\ufeff# bridges\r\n\r\n" + strings.NewReplacer("\n", " # note\r\n", " ", " \t").Replace(clean) + "\r\n\r\n"
	if got, err := ParseHosts(messy); err != nil || !reflect.DeepEqual(got, want) {
		t.Error(got, err)
	}
	for text, cause := range map[string]string{
		"":                     "names no host",
		"\xff\xfea":            "not UTF-8",
		"\na a:1":              "line 2: want NAME",
		"a a " + someKey:       "not HOST:PORT",
		"a a:70000 " + someKey: "not HOST:PORT",
		"a a:1 " + someKey + "\nb b:1 " + someKey: "line 2: an earlier line",
		"a a:1 key":                        "not a public key",
		"a a:1 " + someKey + " east":       "neither zone",
		"a a:1 " + someKey + " web=http:/": "not a ws://",
	} {
		if _, err := ParseHosts(text); err == nil || !strings.Contains(err.Error(), cause) {
			t.Errorf("%q: want %q, got %v", text, cause, err)
		}
	}
}

func FuzzParseHosts(f *testing.F) {
	f.Add("a a:1 " + someKey + " zone=z web=ws://a # b\r\n")
	f.Fuzz(func(t *testing.T, text string) {
		bridges, err := ParseHosts(text)
		if err == nil && (len(bridges) == 0 || slices.ContainsFunc(bridges, func(b netmap.Bridge) bool { return b.Name == "" || b.Address == "" })) {
			t.Errorf("%q gives %v", text, bridges)
		}
	})
}

func draftOf(bridges, zones, shards int) netmap.Map {
	draft := netmap.Map{Limits: netmap.DefaultLimits()}
	draft.Limits.ShardPeers = 100
	for i := range bridges {
		draft.Bridges = append(draft.Bridges, netmap.Bridge{
			Name: fmt.Sprint("b", i), Key: identity.Of(identity.Generate()), Address: "127.0.0.1:1", Zone: fmt.Sprint("z", i%zones),
		})
	}
	draft.Shards, _ = netmap.Layout(draft.Bridges, shards)
	return draft
}

func TestRebalancingEndsEvenAndKeepsZonesApart(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		founders, added := 3*rapid.IntRange(1, 3).Draw(t, "founders"), 3*rapid.IntRange(1, 3).Draw(t, "added")
		m := draftOf(founders+added, 3, 0)
		m.Shards, _ = netmap.Layout(m.Bridges[:founders], rapid.IntRange(1, 24).Draw(t, "shards"))
		up := func(string) bool { return true }
		for move, found := placement.Next(&m, up, Survey{}.keeps); found; move, found = placement.Next(&m, up, Survey{}.keeps) {
			if err := Move(move).Apply(&m); err != nil || zoneClashes(m.Seated(move.Shard)) > 0 {
				t.Fatalf("%+v gives %v: %v", move, m.Shards[move.Shard], err)
			}
		}
		var loads []int
		for _, b := range m.Bridges {
			loads = append(loads, len(m.ShardsOf(b.Name)))
		}
		if slices.Max(loads)-slices.Min(loads) > 1 {
			t.Fatalf("the loads are %v", loads)
		}
	})
}

func TestASeatMovesOnlyWhileTheOtherTwoAreCleared(t *testing.T) {
	m := draftOf(5, 5, 0)
	m.Version, m.Shards = 2, []netmap.Shard{{Seats: [3]string{"b0", "b1", "b2"}}}
	healthy := func() (survey Survey) {
		for _, b := range m.Bridges {
			survey = append(survey, Report{Name: b.Name, Status: &bridge.Status{MapVersion: 2, Shards: make([]bridge.ShardStatus, 1)}})
			survey[len(survey)-1].Status.Shards[0].Cleared = true
		}
		return survey
	}
	move := []Move{{From: "b0", To: "b3"}}
	for cause, spoil := range map[string]func(Survey){
		"": func(s Survey) { s[0].Status = nil },
		"b1 is not cleared": func(s Survey) {
			s[1].Status.Shards[0].Cleared, s[1].Status.Shards[0].Waiting = false, replica.WaitingForAnswers
		},
		"b2 is not cleared in shard 0: it waits for the log": func(s Survey) {
			s[0].Status, s[2].Status.Shards[0].Cleared, s[2].Status.Shards[0].Waiting = nil, false, "the log"
		},
		"b1 does not answer":     func(s Survey) { s[1].Status = nil },
		"b2 is not cleared":      func(s Survey) { s[2].Status.Shards[0].Cleared = false },
		"b2 holds map version 1": func(s Survey) { s[2].Status.MapVersion = 1 },
		"b3 is short of disk":    func(s Survey) { s[3].Status.DiskLow = true },
		"b2 is short of disk":    func(s Survey) { s[2].Status.DiskLow = true },
		"b2 is out of touch":     func(s Survey) { s[2].Status.Shards[0].OutOfTouch = true },
		"b1 is out of touch": func(s Survey) {
			s[0].Status, s[1].Status.Shards[0].OutOfTouch, s[2].Status.Shards[0].Leader = nil, true, "b2"
		},
		"b3 has no link to b1": func(s Survey) { s[3].Status.Unlinked = []string{"b1"} },
		"shard 0 waits for b0": func(s Survey) {
			s[0].Status, s[1].Status.Shards[0].Cleared, s[1].Status.Shards[0].Waiting = nil, false, replica.WaitingForAnswers
		},
		"b3 does not answer": func(s Survey) { s[3].Status = nil },
	} {
		survey := healthy()
		spoil(survey)
		if err := checkMoves(&m, survey, move); (err == nil) != (cause == "") || err != nil && !strings.Contains(err.Error(), cause) {
			t.Errorf("want %q, got %v", cause, err)
		}
	}
	if err := checkMoves(&m, healthy(), append(move, Move{From: "b1", To: "b4"})); err == nil {
		t.Error("two seats of one shard may move at once")
	}
}

func TestARefusedEditLeavesTheMapAlone(t *testing.T) {
	network, err := Create(t.TempDir(), draftOf(4, 4, 4))
	if err != nil {
		t.Fatal(err)
	}
	first := network.Map.Signed
	for cause, edit := range map[string]Edit{
		"still has seats":    Remove("b0"),
		"no bridge named":    Replace("b0", "nobody"),
		"already has a seat": Replace("b0", "b1"),
		"no shard 9":         Force([]uint32{9}, []string{"b0"}),
		"no survivor":        Force([]uint32{0, 1, 2, 3}, []string{"b0"}),
		"with another key":   Add(draftOf(3, 3, 1).Bridges),
		"must be positive":   func(m *netmap.Map) error { m.Limits.ShardPeers = 0; return nil },
	} {
		if err := network.Sign(edit); err == nil || !strings.Contains(err.Error(), cause) {
			t.Errorf("want %q, got %v", cause, err)
		}
	}
	if again, err := Open(network.Dir); err != nil || again.Map.Signed != first || !reflect.DeepEqual(again.Map, network.Map) {
		t.Errorf("the map has changed: %v", err)
	}
	if _, err := Create(network.Dir, draftOf(3, 3, 1)); err == nil {
		t.Error("a second network has overwritten the first")
	}
}

func TestTwoCommandsInOneFolderBothKeepTheirChanges(t *testing.T) {
	first, err := Create(t.TempDir(), draftOf(3, 3, 1))
	check(t, err)
	second := *first
	check(t, first.Sign(func(m *netmap.Map) error { m.Name = "renamed"; return nil }))
	check(t, second.Sign(func(m *netmap.Map) error { m.Limits.TickMs = 100; return nil }))
	if stored, err := Open(first.Dir); err != nil || stored.Map.Name != "renamed" || stored.Map.Limits.TickMs != 100 {
		t.Errorf("the folder has %+v: %v", stored.Map, err)
	}
}

func TestOnlyTheBridgesKeyOrdersABackup(t *testing.T) {
	key, destination := identity.Generate(), filepath.Join(t.TempDir(), "backup")
	server := httptest.NewServer(BackupHandler(identity.Of(key), func(_ context.Context, dir string) error { return os.Mkdir(dir, 0o700) }))
	defer server.Close()
	if err := RequestBackup(t.Context(), server.URL, identity.Generate(), destination); err == nil {
		t.Error("another key has ordered a backup")
	}
	if err := RequestBackup(t.Context(), server.URL, key, destination); err != nil {
		t.Error(err)
	}
	if err := RequestBackup(t.Context(), server.URL, key, destination); err == nil || !strings.Contains(err.Error(), "exists") {
		t.Errorf("want the bridge's own error, got %v", err)
	}
}

func TestABackupIsGivenUpWithItsCommand(t *testing.T) {
	key, ended := identity.Generate(), make(chan struct{})
	command, interrupt := context.WithCancel(t.Context())
	server := httptest.NewServer(BackupHandler(identity.Of(key), func(ctx context.Context, _ string) error {
		interrupt()
		<-ctx.Done()
		close(ended)
		return ctx.Err()
	}))
	defer server.Close()
	if err := RequestBackup(command, server.URL, key, "backup"); err == nil {
		t.Error("an interrupted backup has succeeded")
	}
	<-ended
}

// Such a seat stays cleared though it may take no entries, so restarting another would stall the shard.
func TestABridgeShortOfDiskIsNotAtFullStrength(t *testing.T) {
	m := draftOf(3, 3, 1)
	var survey Survey
	for _, b := range m.Bridges {
		seat := bridge.ShardStatus{Status: group.Status{Cleared: true, Leader: "b0", Applied: 1, DiskLow: b.Name == "b1"}}
		survey = append(survey, Report{Name: b.Name, Status: &bridge.Status{Ready: true, Shards: []bridge.ShardStatus{seat}}})
	}
	if faults := survey.Faults(&m); !slices.Equal(faults, []string{"b1 is short of disk"}) {
		t.Errorf("the faults are %q", faults)
	}
}

func TestABridgeWithoutSeatsIsCheckedLikeAnyOther(t *testing.T) {
	m := draftOf(4, 4, 0)
	m.Shards = []netmap.Shard{{Seats: [3]string{"b0", "b1", "b2"}}}
	for fault, status := range map[string]bridge.Status{
		"b3 is short of disk":                     {Ready: true, DiskLow: true},
		"b3 is not ready":                         {},
		"b3 has no link to b1":                    {Ready: true, Unlinked: []string{"b1"}},
		"b3 does not get the messages of shard 0": {Ready: true, Traffic: serving.Traffic{Feeds: []serving.FeedStatus{{Stale: true}}}},
	} {
		survey := Survey{{Name: "b3", Status: &status}}
		for _, name := range m.Shards[0].Seats {
			seat := bridge.ShardStatus{Status: group.Status{Cleared: true, Leader: "b0", Applied: 1}}
			survey = append(survey, Report{Name: name, Status: &bridge.Status{Ready: true, Shards: []bridge.ShardStatus{seat}}})
		}
		if faults := survey.Faults(&m); !slices.Equal(faults, []string{fault}) {
			t.Errorf("want %q, got %q", fault, faults)
		}
	}
}

func TestAnOldListOfHostsDoesNotBringARetiredKeyBack(t *testing.T) {
	hosts := draftOf(5, 5, 0).Bridges
	draft := draftOf(0, 1, 0)
	draft.Bridges, draft.Shards = hosts, []netmap.Shard{{Seats: [3]string{"b0", "b1", "b2"}}}
	network, err := Create(t.TempDir(), draft)
	if err == nil {
		err = errors.Join(network.Sign(Replace("b0", "b3")), network.Sign(Remove("b4")))
	}
	if err != nil {
		t.Fatal(err)
	}
	renamed := hosts[0]
	renamed.Name = "other"
	for name, edit := range map[string]Edit{
		"b0": Add(hosts), "other": Add([]netmap.Bridge{renamed}), "b4": Add(hosts[1:]),
	} {
		if err := network.Sign(edit); err == nil || !strings.Contains(err.Error(), fmt.Sprintf("%q has been retired", name)) {
			t.Errorf("want %s refused, got %v", name, err)
		}
	}
}

func TestAShardIsSettledOnlyOnceItsPresentHoldersHaveAllRecovered(t *testing.T) {
	draft := draftOf(4, 4, 0)
	draft.Shards = []netmap.Shard{{Seats: [3]string{"b0", "b1", "b2"}}}
	network, err := Create(t.TempDir(), draft)
	if err != nil {
		t.Fatal(err)
	}
	// step surveys, with one seat still recovering if one is named, and signs the edit as Change does.
	step := func(recovering string, edit Edit, wantBegun, wantSettled bool) {
		t.Helper()
		var survey Survey
		m := network.Map
		for _, b := range m.Bridges {
			seat := bridge.ShardStatus{Status: group.Status{Cleared: b.Name != recovering, Epoch: m.Shards[0].Epoch, Applied: 1}}
			survey = append(survey, Report{Name: b.Name, Status: &bridge.Status{MapVersion: m.Version, Shards: []bridge.ShardStatus{seat}}})
		}
		err := network.Sign(seen(survey.newlyWhole(m), m.Version, edit))
		if shard := network.Map.Shards[0]; err != nil || shard.Begun() != wantBegun || shard.Settled() != wantSettled {
			t.Fatalf("the shard is %+v: %v", shard, err)
		}
	}
	step("b1", Add(nil), false, false)
	step("", Move{From: "b0", To: "b3"}.Apply, true, false)
	step("b3", Add(nil), true, false)
	step("", Add(nil), true, true)
	step("", Force([]uint32{0}, []string{"b1"}), false, false)
}

func TestACheckPassesOnlyOnceItCanRecordTheEpoch(t *testing.T) {
	m := draftOf(3, 3, 1)
	var survey Survey
	for _, b := range m.Bridges {
		seat := bridge.ShardStatus{Status: group.Status{Cleared: true, Leader: "b0", Applied: 1}}
		survey = append(survey, Report{Name: b.Name, Status: &bridge.Status{Ready: true, Shards: []bridge.ShardStatus{seat}}})
	}
	if faults, whole := survey.Faults(&m), survey.newlyWhole(&m); len(faults) > 0 || len(whole) != 1 {
		t.Errorf("with the first entry applied, the faults are %q and the whole shards %v", faults, whole)
	}
	survey.Of("b2").Status.Shards[0].Applied = 0
	if faults := survey.Faults(&m); !slices.Equal(faults, []string{"b2 has yet to apply the first entry of shard 0"}) {
		t.Errorf("the faults are %q", faults)
	}
}
