package operate

import (
	"bytes"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/shardline/shardline/internal/bridge"
	"github.com/shardline/shardline/internal/bridge/banfile"
	"github.com/shardline/shardline/internal/proto/wire"
	"github.com/shardline/shardline/test/rig/testnet"
)

func banOf(user string) []*wire.Ban {
	return []*wire.Ban{{User: user, ThroughMs: time.Now().Truncate(time.Second).UnixMilli()}}
}

func TestNoFlippedBitDropsAFoldersRevocationUnnoticed(t *testing.T) {
	n := &Network{Dir: t.TempDir()}
	file := n.revocations()
	check(t, file.Complete(func() []*wire.Ban { return slices.Concat(banOf("ada"), banOf("bob")) }))
	check(t, file.Add(banOf("eve")))
	check(t, n.CheckNotes())
	sound, err := os.ReadFile(file.Path)
	check(t, err)
	for bit := range 8 * len(sound) {
		text := bytes.Clone(sound)
		text[bit/8] ^= 1 << (bit % 8)
		check(t, os.WriteFile(file.Path, text, 0o600))
		if bans, _ := file.Read(); len(bans) < 3 && n.CheckNotes() == nil {
			t.Fatalf("%q passes with %d revocations", text, len(bans))
		}
	}
}

func surveyInStep(t *testing.T, n *Network) (survey Survey) {
	testnet.Eventually(t, "all three are in step", func() bool {
		survey, _ = n.Survey(t.Context(), "")
		return len(survey.keepingUp(0)) == 3 && !slices.ContainsFunc(survey, func(r Report) bool { return r.Seat(0).Applied == 0 })
	})
	return survey
}

func TestAForceDoesNotBeginWithoutAllThatItsFolderHasNoted(t *testing.T) {
	t.Parallel()
	for want, spoil := range map[string]func(*Network) error{
		"revocations.1 is damaged": func(n *Network) error {
			return os.WriteFile(n.revocations().Path, []byte("\n00000000 0a03657665"), 0o600)
		},
		"users who were erased": func(n *Network) error { return os.WriteFile(filepath.Join(n.Dir, erasuresFile), []byte("[{"), 0o600) },
		// No bridge takes this one.
		"this folder's erasures": func(n *Network) error { return n.noteErasures([]erasure{{User: "eve", ThroughMs: -1}}) },
		"this folder's revocations": func(n *Network) error {
			n.Map.Bridges[0].Address = n.Map.Bridges[1].Address // The link then fails.
			return n.revocations().Add(banOf("eve"))
		},
	} {
		t.Run(want, func(t *testing.T) {
			t.Parallel()
			n, survivors := folderOf(t, testnet.Start(t, testnet.Config{Shards: 1, Bridges: 3})), []string{"bridge-0"}
			choice := Choice{Accepted: surveyInStep(t, n), Edit: Force([]uint32{0}, survivors), Survivors: survivors}
			n.Map = cloneOf(n.Map)
			check(t, spoil(n))
			if err := n.ForceBest(testnet.Context(t), choice, func(string) {}); err == nil || !strings.Contains(err.Error(), want) || n.Map.Shards[0].Epoch > 0 {
				t.Errorf("the shard has epoch %d: %v", n.Map.Shards[0].Epoch, err)
			}
		})
	}
}

func TestACheckGivesItsRevocationsAfterAForceFromAnotherFolder(t *testing.T) {
	t.Parallel()
	for name, recorded := range map[string]bool{"at once": false, "after another change": true} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			running, stored := testnet.Start(t, testnet.Config{Shards: 1, Bridges: 3}), banfile.File{}
			running.Restart(t, 0, func(config *bridge.Config) { stored = banfile.In(vfs.Default, config.Dir) })
			n, other, survivors := folderOf(t, running), folderOf(t, running), []string{"bridge-0"}
			check(t, n.revocations().Add(banOf("eve")))
			choice := Choice{Accepted: surveyInStep(t, other), Edit: Force([]uint32{0}, survivors), Survivors: survivors}
			check(t, other.ForceBest(testnet.Context(t), choice, func(string) {}))
			testnet.Eventually(t, "the force is recorded, as by any change of the map", func() bool {
				return !recorded || other.Settle(t.Context(), surveyInStep(t, other), func(string) {}) == nil && other.Map.Shards[0].Begun()
			})
			testnet.Eventually(t, "the bridge has the revocation", func() bool {
				given := n.ReinstateAfter(t.Context(), surveyInStep(t, n))
				kept, _ := stored.Read()
				return given == nil && slices.ContainsFunc(kept, func(ban *wire.Ban) bool { return ban.User == "eve" })
			})
		})
	}
}
