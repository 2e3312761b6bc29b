package e2e

import (
	"errors"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2"

	"github.com/shardline/shardline/internal/cli/operate"
	"github.com/shardline/shardline/internal/link"
	"github.com/shardline/shardline/internal/proto/identity"
	"github.com/shardline/shardline/internal/proto/netmap"
	"github.com/shardline/shardline/internal/proto/wire"
	"github.com/shardline/shardline/test/e2e/cluster"
)

// launchContainer starts a bridge with a fresh copy of a map, in a folder that has nothing else.
func launchContainer(t *testing.T, bridge *cluster.Node, shipped string, flags ...string) {
	mapFile := filepath.Join(t.TempDir(), "network.map")
	cluster.WriteFile(mapFile, shipped)
	bridge.Argv = slices.DeleteFunc(bridge.Argv, func(arg string) bool { return strings.HasPrefix(arg, "--map=") || strings.HasPrefix(arg, "--notes=") })
	bridge.Argv = append(append(bridge.Argv, "--map="+mapFile), flags...)
	bridge.Launch()
}

// outgrowTheMap returns a map with a retention and an issuer that the network has since given up.
func outgrowTheMap(t *testing.T, c *cluster.Cluster) (shipped string, wantNothingUndone func()) {
	const retention = time.Second
	c.Operate("network", "set", "--retention", retention.String(), "--yes")
	shipped = c.Map().Signed
	c.Operate("network", "set", "--retention", "0")
	cluster.Must(c.Peers[0].Client.Send(patient(t), "talk", "kept", nil))
	c.Peers[0].Kill()
	_, eve := dropTheIssuer(t, c)
	eachNode(c.Bridges, (*cluster.Node).Kill)
	return shipped, func() {
		t.Helper()
		eachNode(c.Bridges, (*cluster.Node).AwaitReady)
		wantShutOut(t, eve)
		time.Sleep(3 * retention)
		wantText(t, c.Operate("export"), `"key":"kept"`)
	}
}

func TestBridgesWhoseMapsFolderDoesNotLastGoByTheirNewestMap(t *testing.T) {
	t.Parallel()
	c := cluster.Up(t, cluster.Size{Shards: 1, Bridges: 3, Peers: 1})
	shipped, wantNothingUndone := outgrowTheMap(t, c)
	eachNode(c.Bridges, func(bridge *cluster.Node) { launchContainer(t, bridge, shipped) })
	wantNothingUndone()
	wantText(t, c.Operate("network", "check"), "bridge-0 has lost the notes outside its data folder")
}

func TestBridgesWithNoPlaceForNotesTakeChangesAndKeepThem(t *testing.T) {
	t.Parallel()
	c := cluster.Up(t, cluster.Size{Shards: 1, Bridges: 3, Peers: 1})
	// Nobody can write in a folder that is not there, not even root.
	readOnly := "--notes=" + filepath.Join(t.TempDir(), "missing")
	eachNode(c.Bridges, (*cluster.Node).Kill)
	eachNode(c.Bridges, func(bridge *cluster.Node) { launchContainer(t, bridge, c.Map().Signed, readOnly) })
	c.AwaitHealthy()
	shipped, wantNothingUndone := outgrowTheMap(t, c)
	eachNode(c.Bridges, func(bridge *cluster.Node) { launchContainer(t, bridge, shipped, readOnly) })
	wantNothingUndone()
	wantText(t, c.Operate("network", "check"), "bridge-0 can write no notes outside its data folder")
}

func TestBridgesThatHaveOnlyTheirDatabasesLoseNoChangeToAnOldFoldersLaterMap(t *testing.T) {
	t.Parallel()
	c := cluster.Up(t, cluster.Size{Shards: 1, Bridges: 3, Peers: 1})
	old := copyOfFolder(t, c)
	shipped, wantNothingUndone := outgrowTheMap(t, c)
	cluster.WriteFile(filepath.Join(old, operate.MapFile), shipped)
	later := signAlone(old, operate.Add(nil))
	for _, bridge := range c.Bridges {
		must(os.Remove(filepath.Join(bridge.Dir, "maps")))
		launchContainer(t, bridge, later.Signed)
	}
	wantNothingUndone()
}

// showOnlyTheLastFact gives each bridge the newest version without the changes, as any guest can.
func showOnlyTheLastFact(t *testing.T, m *netmap.Map) {
	lines := strings.Split(strings.Replace(m.Signed, "shardline-map", "shardline-rest", 1), "\n")
	for _, bridge := range m.Bridges {
		l := cluster.Must(cluster.Must(link.NewEndpoint(identity.Generate(), nil)).Dial(t.Context(), bridge.Address, bridge.Key))
		t.Cleanup(l.Close)
		l.Send(&wire.Hello{Version: wire.Version, Network: m.Network[:], Role: wire.Role_ROLE_GUEST})
		l.Send(wire.SignedMap(lines[0] + "\n" + lines[len(lines)-1]))
	}
}

// Earlier releases kept no map in the data folder.
func TestBridgesThatHaveLostAMapWhichTheirDataHasSeenWaitForIt(t *testing.T) {
	t.Parallel()
	c := cluster.Up(t, cluster.Size{Shards: 1, Bridges: 3, Peers: 1})
	shipped, wantNothingUndone := outgrowTheMap(t, c)
	for _, bridge := range c.Bridges {
		db := cluster.Must(pebble.Open(filepath.Join(bridge.Dir, "db"), &pebble.Options{ErrorIfNotExists: true}))
		must(errors.Join(db.Delete([]byte("!map"), pebble.Sync), db.Close(), os.Remove(filepath.Join(bridge.Dir, "maps"))))
		launchContainer(t, bridge, shipped)
	}
	awaitAnswers(t, c.Bridges...)
	showOnlyTheLastFact(t, c.Map())
	time.Sleep(3 * time.Second)
	for _, bridge := range c.Bridges {
		reason, _ := bridge.Get("/readyz")
		wantText(t, reason, "its data has seen map version")
	}
	c.Bridges[0].Kill()
	launchContainer(t, c.Bridges[0], c.Map().Signed)
	wantNothingUndone()
}

func TestAShardThatMissedAMapExpiresNothingBeforeMostBridgesHaveAnswered(t *testing.T) {
	t.Parallel()
	c := cluster.Up(t, cluster.Size{Shards: 3, Bridges: 7, Peers: 1})
	c.AwaitHealthy()
	var seats, others []*cluster.Node
	for _, bridge := range c.Bridges {
		if c.Map().HasSeat(bridge.Name, 0) {
			seats = append(seats, bridge)
		} else {
			others = append(others, bridge)
		}
	}
	const retention = 5 * time.Second
	c.Operate("network", "set", "--retention", retention.String(), "--yes")
	shipped := c.Map().Signed
	cluster.Must(c.Peers[0].Client.Send(patient(t), c.Channels("talk")[0], "kept", nil))
	eachNode(append(seats, c.Peers[0]), (*cluster.Node).Kill)
	c.Operate("network", "set", "--retention", "0")
	eachNode(others, (*cluster.Node).Kill)
	seats[0].Wipe()
	eachNode(seats, func(bridge *cluster.Node) { launchContainer(t, bridge, shipped) })
	time.Sleep(retention + 3*time.Second)
	eachNode(others, (*cluster.Node).Launch)
	c.AwaitHealthy()
	wantText(t, c.Operate("export"), `"key":"kept"`)
}
