//go:build unix

package operate

import (
	"os"
	"path/filepath"
	"strings"
	"syscall"
	"testing"

	"github.com/shardline/shardline/internal/bridge"
	"github.com/shardline/shardline/test/rig/testnet"
)

func TestABridgeWhoseNotesHangDoesNotCountAsHoldingAChange(t *testing.T) {
	t.Parallel()
	running, notes := testnet.Start(t, testnet.Config{Shards: 1, Bridges: 3}), filepath.Join(t.TempDir(), MapFile)
	running.Restart(t, 0, func(config *bridge.Config) { config.Notes = notes })
	running.AwaitReady(t)
	n := folderOf(t, running)
	check(t, running.Bridges[2].Close())

	// The bridge reads a note before it replaces it, and this pipe keeps it reading.
	check(t, os.Remove(notes+".forks"))
	check(t, syscall.Mkfifo(notes+".forks", 0o600))
	pipe, err := os.OpenFile(notes+".forks", os.O_RDWR, 0)
	check(t, err)
	defer pipe.Close()
	err = n.Change(t.Context(), setIssuers(n.Map.Issuers[0], newKey()), func(string) {})
	if err == nil || !strings.Contains(err.Error(), "one lost disk could undo it") {
		t.Errorf("with one bridge down and another's notes hanging, a change gave %v", err)
	}

	check(t, pipe.Close())
	testnet.Eventually(t, "the bridge holds the change", func() bool {
		survey, err := n.Publish(t.Context())
		return err == nil && survey.Unkept(n.Map, "bridge-0") == ""
	})
}

func TestABridgeWhoseNotesFailDoesNotCountAsHoldingAChange(t *testing.T) {
	t.Parallel()
	running, notes := testnet.Start(t, testnet.Config{Shards: 1, Bridges: 3}), filepath.Join(t.TempDir(), MapFile)
	running.Restart(t, 0, func(config *bridge.Config) { config.Notes = notes })
	running.AwaitReady(t)
	n := folderOf(t, running)
	check(t, running.Bridges[2].Close())

	// No file can be renamed over a folder.
	check(t, os.Remove(notes+".forks"))
	check(t, os.Mkdir(notes+".forks", 0o700))
	err := n.Change(t.Context(), setIssuers(n.Map.Issuers[0], newKey()), func(string) {})
	if err == nil || !strings.Contains(err.Error(), "one lost disk could undo it") {
		t.Errorf("with one bridge down and another's notes failing, a change gave %v", err)
	}

	check(t, os.Remove(notes+".forks"))
	testnet.Eventually(t, "the bridge holds the change", func() bool {
		survey, err := n.Publish(t.Context())
		return err == nil && survey.Unkept(n.Map, "bridge-0") == ""
	})
	if text, err := os.ReadFile(notes + ".forks"); !strings.Contains(string(text), n.Map.Signed) {
		t.Errorf("the bridge counts again, but its notes lack the map: %v", err)
	}
}
