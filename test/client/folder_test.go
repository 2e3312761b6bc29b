package client_test

import (
	"bytes"
	"log/slog"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/shardline/shardline"
	"github.com/shardline/shardline/test/rig/testnet"
)

// harms returns a file with a bit flipped, a stretch zeroed and its end lost, at places all through it.
func harms(sound []byte) (harmed [][]byte) {
	for at := range sound {
		// The map fills the middle of its file, and is signed.
		if at > 120 && at < len(sound)-300 && at%50 != 0 {
			continue
		}
		flipped := slices.Clone(sound)
		flipped[at] ^= 1
		if harmed = append(harmed, flipped); at%10 == 0 {
			zeroed := slices.Clone(sound)
			clear(zeroed[at:min(at+512, len(sound))])
			harmed = append(harmed, zeroed, sound[:at])
		}
	}
	return harmed
}

func TestAPeersFolderStaysWhereItWasOpened(t *testing.T) {
	testnet.OnVirtualTime(t, testnet.Config{Shards: 1, Bridges: 3, RoundTrip: 2 * time.Millisecond}, func(t *testing.T, network *testnet.Network) {
		options := network.Options()
		options.Dir, options.NoWait = "device", true
		second := t.TempDir()
		t.Chdir(t.TempDir())
		must(0, os.Mkdir(filepath.Join(second, "device"), 0o700))(t)
		peer := must(shardline.Open(t.Context(), options))(t)
		must(0, os.Chdir(second))(t)
		post(t, peer, "club", 1, 1)
		must(0, peer.Close())(t)
		if strays := must(os.ReadDir("device"))(t); len(strays) > 0 {
			t.Errorf("the peer wrote %v into another's folder", strays)
		}
	})
}

func TestDamageToAPeersFolderIsReportedOrHarmless(t *testing.T) {
	testnet.OnVirtualTime(t, testnet.Config{Shards: 2, Bridges: 3, RoundTrip: 2 * time.Millisecond}, func(t *testing.T, network *testnet.Network) {
		var log bytes.Buffer
		options := network.Options()
		options.Dir, options.Logger = t.TempDir(), slog.New(slog.NewTextHandler(&log, nil))
		first := must(shardline.Open(t.Context(), options))(t)
		post(t, first, "club", 1, 1)
		self, sound := first.Status().Identity, map[string][]byte{}
		must(0, first.Close())(t)
		for _, name := range []string{"identity.pem", "network.json"} {
			sound[name] = must(os.ReadFile(filepath.Join(options.Dir, name)))(t)
		}
		for name := range sound {
			for _, harmed := range harms(sound[name]) {
				for other, content := range sound {
					if other == name {
						content = harmed
					}
					must(0, os.WriteFile(filepath.Join(options.Dir, other), content, 0o600))(t)
				}
				log.Reset()
				peer, err := shardline.Open(testnet.Context(t), options)
				if err != nil {
					if !strings.Contains(err.Error(), name) {
						t.Fatalf("with %s as %q: %v", name, harmed, err)
					}
					continue
				}
				heads, is := must(peer.Heads(t.Context(), []string{"club"}))(t), peer.Status().Identity
				if must(0, peer.Close())(t); heads[0].Seq != 1 || is != self && !strings.Contains(log.String(), self.String()) {
					t.Fatalf("with %s as %q, the peer is %s and reads %v", name, harmed, is, heads)
				}
			}
		}
	})
}
