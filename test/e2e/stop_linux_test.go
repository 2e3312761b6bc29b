package e2e

import (
	"path/filepath"
	"syscall"
	"testing"
	"time"

	"github.com/shardline/shardline/internal/base/keyfile"
	"github.com/shardline/shardline/internal/cli/operate"
	"github.com/shardline/shardline/test/e2e/cluster"
)

// wantExit takes far less than a drain's default 30 s for at once.
func wantExit(t *testing.T, node *cluster.Node) {
	t.Helper()
	for began := time.Now(); node.Running(); time.Sleep(50 * time.Millisecond) {
		if time.Since(began) > 15*time.Second {
			node.Kill()
			t.Fatalf("%s went on running", node.Name)
		}
	}
}

func TestABackupToAHungDiskHoldsUpNoStop(t *testing.T) {
	t.Parallel()
	c, hung := cluster.Up(t, cluster.Size{Shards: 1, Bridges: 3}), filepath.Join(t.TempDir(), "backup")
	// Opening a pipe that has no writer never returns.
	must(syscall.Mkfifo(hung, 0o600))
	bridge := c.Bridges[0]
	bridge.Kill()
	bridge.Argv = append(bridge.Argv, "--drain-time=2s")
	bridge.Start()
	c.AwaitHealthy()
	key, backedUp := cluster.Must(keyfile.Read(filepath.Join(c.Dir, "config", bridge.Name+".pem"))), make(chan error, 1)
	go func() { backedUp <- operate.RequestBackup(t.Context(), bridge.Admin, key, hung) }()
	select {
	case err := <-backedUp:
		t.Fatalf("the backup did not hang: %v", err)
	case <-time.After(2 * time.Second):
	}
	bridge.Signal(syscall.SIGTERM)
	if wantExit(t, bridge); <-backedUp == nil {
		t.Error("the backup was reported done")
	}
}

func TestSIGINTEndsTheDrainOfAScriptsBackgroundBridge(t *testing.T) {
	t.Parallel()
	c := cluster.Up(t, cluster.Size{Shards: 1, Bridges: 3})
	bridge := c.Bridges[0]
	bridge.Kill()
	bridge.Argv = append([]string{"sh", "-c", `trap "" INT; exec "$@"`, "sh"}, bridge.Argv...)
	bridge.Start()
	c.AwaitHealthy()
	c.Bridges[1].Kill()
	bridge.Signal(syscall.SIGTERM)
	if time.Sleep(time.Second); !bridge.Running() {
		t.Fatal("the drain did not wait for the other bridge")
	}
	bridge.Signal(syscall.SIGINT)
	wantExit(t, bridge)
}
