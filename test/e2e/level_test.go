package e2e

import (
	"crypto/rand"
	"fmt"
	"net/url"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"testing"

	"github.com/shardline/shardline"
	"github.com/shardline/shardline/internal/cli/httpapi"
	"github.com/shardline/shardline/test/e2e/cluster"
)

// upgrade is a network whose bridges can run the next release. Its peers never do.
type upgrade struct {
	*cluster.Cluster
	t          *testing.T
	tool, next string
}

// building has later builds of the next release wait for the first, and take its work from the cache.
var building sync.Mutex

func newUpgrade(t *testing.T, peers int) upgrade {
	u := upgrade{t: t, tool: cluster.Build(t, "github.com/shardline/shardline/test/rig/nextrelease"), next: filepath.Join(t.TempDir(), "next")}
	// The compiler gets no deadline, since with a cold cache it builds most of the program.
	building.Lock()
	output, err := exec.CommandContext(t.Context(), u.tool, "build", u.next).CombinedOutput()
	if building.Unlock(); err != nil {
		t.Fatalf("%v\n%s", err, output)
	}
	u.Cluster = cluster.Up(t, cluster.Size{Shards: 1, Bridges: 3, Peers: peers})
	return u
}

func (u upgrade) restart(bridge *cluster.Node, program string) {
	bridge.Terminate()
	bridge.Argv[0] = program
	bridge.Launch()
}

func (u upgrade) sendLaterKind(through *cluster.Node, key string) cluster.Result {
	return cluster.TryProgram(u.t, "", u.tool, "send", u.Dir, through.Name, "talk", key)
}

func (u upgrade) saveLaterKind() (seq uint64) {
	key := rand.Text()
	cluster.Eventually(u.t, func() error {
		result := u.sendLaterKind(u.Bridges[0], key)
		if _, err := fmt.Sscan(result.Stdout, &seq); err != nil {
			return fmt.Errorf("it was not saved: %s", result.Stderr)
		}
		return nil
	})
	return seq
}

func (u upgrade) wantRefused(through ...*cluster.Node) {
	for _, bridge := range through {
		cluster.Eventually(u.t, func() error { return containing(u.sendLaterKind(bridge, "early").Stderr, "upgrade all the bridges") })
	}
}

func (u upgrade) awaitStop(bridge *cluster.Node) {
	cluster.Eventually(u.t, func() error {
		status, _ := bridge.Get("/status")
		return containing(status, "upgrade this bridge")
	})
	wantText(u.t, cluster.Try(u.t, "", "status", "--dir", u.Dir).Stdout, "upgrade this bridge")
}

// rollOut upgrades the bridges in turn. The last is first away for long enough to lose its seat, and comes back as it was.
func (u upgrade) rollOut(ledger *cluster.Ledger) {
	for i, bridge := range u.Bridges {
		if i == len(u.Bridges)-1 {
			bridge.Terminate()
			cluster.Eventually(u.t, func() error { return containing(cluster.Try(u.t, "", "status", "--dir", u.Dir).Stdout, "vacant") })
			ledger.AwaitPosts(30)
			u.wantRefused(u.Bridges[:i]...)
			bridge.Start()
		}
		u.wantRefused(u.Bridges...)
		u.restart(bridge, u.next)
		bridge.AwaitReady()
		u.AwaitHealthy()
	}
}

func TestAShardIsUpgradedUnderLoadToAKindThatItsClientsSkip(t *testing.T) {
	t.Parallel()
	u := newUpgrade(t, 4)
	ledger := cluster.NewLedger(t)
	subscribeAll(ledger, u.Peers[1:], "talk")
	traveller := ledger.Subscribe(u.Peers[0], "talk")
	stop := ledger.Load(u.Peers[:2], []string{"talk"}, pace)
	u.rollOut(ledger)
	var skipped []uint64
	for i := range 12 {
		skipped = append(skipped, u.saveLaterKind(), u.saveLaterKind())
		traveller.Leave()
		ledger.AwaitPosts(3)
		traveller.Resume(u.Peers[i%len(u.Peers)])
	}

	u.restart(u.Bridges[2], cluster.Binary(t))
	u.awaitStop(u.Bridges[2])
	skipped = append(skipped, u.saveLaterKind())
	u.restart(u.Bridges[2], u.next)
	u.AwaitHealthy()

	newcomer := u.AddBridge("newcomer")
	move := exec.CommandContext(t.Context(), cluster.Binary(t), "network", "move", "0", u.Bridges[1].Name, newcomer.Name, "--dir", u.Dir)
	must(move.Start())
	u.awaitStop(newcomer)
	skipped = append(skipped, u.saveLaterKind())
	u.restart(newcomer, u.next)
	newcomer.AwaitReady()
	must(move.Wait())
	u.AwaitHealthy()
	stop()
	skipped = append(skipped, u.saveLaterKind())
	ledger.Skip("talk", skipped...)
	ledger.Check(u.Peers...)
	wantSkippedByEveryRead(t, u.Cluster, slices.Max(skipped))
}

func TestARestoreFromBeforeALevelWaitsForEveryBridgeAgain(t *testing.T) {
	t.Parallel()
	u, backup := newUpgrade(t, 1), filepath.Join(t.TempDir(), "backup")
	survivor, peer, ledger := u.Bridges[0], u.Peers[0], cluster.NewLedger(t)
	ledger.Post(peer, "talk")
	cluster.Run(t, "backup", "--admin", survivor.Admin, "--key", filepath.Join(u.Dir, "config", survivor.Name+".pem"), backup)
	for _, bridge := range u.Bridges {
		u.restart(bridge, u.next)
		bridge.AwaitReady()
		u.AwaitHealthy()
	}
	u.saveLaterKind()
	ledger.Post(peer, "talk")
	before, _ := cluster.History(t, peer, url.Values{"channel": {"talk"}})
	for _, bridge := range u.Bridges {
		bridge.Kill()
		bridge.Wipe()
	}
	must(os.CopyFS(survivor.Dir, os.DirFS(backup)))
	survivor.Argv[0] = cluster.Binary(t)
	for _, bridge := range u.Bridges {
		bridge.Launch()
	}
	awaitStall(t, u.Cluster, "an operator")
	u.Operate("network", "force", "all", "--survivor", survivor.Name, "--yes")
	u.AwaitHealthy()
	u.wantRefused(u.Bridges...)
	u.restart(survivor, u.next)
	for range 3 {
		ledger.Post(peer, "talk")
		u.saveLaterKind()
	}
	// The skipped records make the peer ask again for the rest of its limit, and the home tells of the reset each time.
	for order, want := range map[string][]uint64{"asc": {1, 2}, "desc": {6, 4}} {
		got, end := cluster.History(t, peer, url.Values{"channel": {"talk"}, "after": {fmt.Sprint(before[1].ID)}, "limit": {"2"}, "order": {order}})
		if end.Reset == nil || !slices.EqualFunc(got, want, func(m httpapi.Message, seq uint64) bool { return m.Seq == seq }) {
			t.Errorf("in order %s, the history after a lost message is %v, %+v", order, got, end)
		}
	}
}

func wantSkippedByEveryRead(t *testing.T, c *cluster.Cluster, head uint64) {
	t.Helper()
	all, _ := cluster.History(t, c.Peers[0], url.Values{"channel": {"talk"}})
	sameID := func(a, b httpapi.Message) bool { return a.ID == b.ID }
	for _, limit := range []int{1, len(all) - 1} {
		oldest, end := cluster.History(t, c.Peers[0], url.Values{"channel": {"talk"}, "limit": {fmt.Sprint(limit)}})
		newest, _ := cluster.History(t, c.Peers[0], url.Values{"channel": {"talk"}, "limit": {fmt.Sprint(limit)}, "order": {"desc"}})
		slices.Reverse(newest)
		if !end.More || !slices.EqualFunc(oldest, all[:limit], sameID) || !slices.EqualFunc(newest, all[len(all)-limit:], sameID) {
			t.Errorf("a limit of %d gave %d from the start and %d from the end", limit, len(oldest), len(newest))
		}
	}
	wantText(t, c.Operate("export"), fmt.Sprintf(`{"end":true,"messages":%d}`, len(all)))
	if text := c.Operate("export", "--user", "later"); strings.Count(text, "\n") != 1 {
		t.Errorf("a tail has given %s", text)
	}
	subscription := cluster.Must(c.Open(c.Options("ada")).Subscribe(patient(t), map[string]shardline.Position{"talk": shardline.Start()}))
	defer subscription.Close()
	for event, err := range subscription.Events(patient(t)) {
		if must(err); event.Kind == shardline.EventCaughtUp {
			if event.Cursor.Seq != head {
				t.Errorf("a subscription has caught up at seq %d of %d", event.Cursor.Seq, head)
			}
			return
		}
	}
}

func TestABackupThatLacksTheShardsLevelWaitsForItsUpgrade(t *testing.T) {
	t.Parallel()
	u := newUpgrade(t, 1)
	follower := newFollower(t, u.Cluster, "--tail")
	follower.Start()
	for _, bridge := range u.Bridges {
		u.restart(bridge, u.next)
		bridge.AwaitReady()
		u.AwaitHealthy()
	}
	u.saveLaterKind()
	cluster.Eventually(t, func() error { return containing(string(cluster.Must(os.ReadFile(follower.Log))), "upgrade the backup") })
	u.restart(follower, u.next)
	awaitFollowed(t, follower)
}
