package operate

import (
	"errors"
	"os"
	"path/filepath"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/shardline/shardline/internal/bridge"
	"github.com/shardline/shardline/internal/proto/identity"
	"github.com/shardline/shardline/internal/proto/netmap"
	"github.com/shardline/shardline/test/rig/testnet"
)

func setIssuers(keys ...identity.Key) Edit {
	return func(m *netmap.Map) error { m.Issuers = keys; return nil }
}

func TestTwoFoldersThatHaveDroppedEachOthersIssuerCanTrustOneAgain(t *testing.T) {
	t.Parallel()
	running := testnet.Start(t, testnet.Config{Shards: 1, Bridges: 3})
	ours, theirs := identity.Of(running.Issuer), identity.Of(identity.Generate())
	running.Map = folderOf(t, running, setIssuers(ours, theirs)).Map
	n := folderOf(t, running, setIssuers(ours))
	check(t, n.Learn(folderOf(t, running, setIssuers(theirs)).Map))
	running.Map = n.Map
	running.Restart(t, 0)
	if err := n.Change(t.Context(), Add(nil), func(string) {}); err == nil || !strings.Contains(err.Error(), "set --issuer") {
		t.Fatalf("with the issuers %v, a change gave %v", n.Map.Issuers, err)
	}
	check(t, n.Change(t.Context(), setIssuers(ours), func(string) {}))
	running.Map = n.Map
	_, err := running.Peer(t).Send(t.Context(), "club", nil)
	check(t, err)
}

func TestAChangeThatNoBridgeTakesIsNotInTheFolder(t *testing.T) {
	t.Parallel()
	running := testnet.Start(t, testnet.Config{Shards: 1, Bridges: 3})
	n := folderOf(t, running)
	err := n.Change(t.Context(), func(m *netmap.Map) error {
		for _, b := range running.Bridges {
			check(t, b.Close())
		}
		m.Limits.RetentionSeconds = 1
		return nil
	}, func(string) {})
	if stored, _ := Open(n.Dir); err == nil || !strings.Contains(err.Error(), "no bridge has confirmed") || stored.Map.Signed != running.Map.Signed {
		t.Errorf("the folder has %+v: %v", stored.Map.Limits, err)
	}
}

func TestPublishHearsFromBridgesWhoseOldMapLacksTheFoldersIssuer(t *testing.T) {
	t.Parallel()
	running := testnet.Start(t, testnet.Config{Shards: 1, Bridges: 3})
	running.Issuer = identity.Generate()
	n := folderOf(t, running, setIssuers(identity.Of(running.Issuer)))
	survey, err := n.Publish(t.Context())
	check(t, err)
	for _, listed := range n.Map.Bridges {
		if absent := survey.Absent(n.Map, listed.Name); absent != "" {
			t.Error(absent)
		}
	}
}

// slowOnce is a disk that takes longer than a visit over one map.
type slowOnce struct {
	vfs.FS
	armed atomic.Bool
}

func (d *slowOnce) Rename(from, to string) error {
	if filepath.Base(to) == bridge.MapFileName && d.armed.Swap(false) {
		time.Sleep(visitTime + time.Second)
	}
	return d.FS.Rename(from, to)
}

func TestPublishWaitsForABridgeThatIsSlowToStoreTheMap(t *testing.T) {
	t.Parallel()
	running, disk := testnet.Start(t, testnet.Config{Shards: 1, Bridges: 3}), &slowOnce{FS: vfs.Default}
	running.Restart(t, 0, func(config *bridge.Config) { config.FS = disk })
	running.AwaitReady(t)
	n := folderOf(t, running, func(m *netmap.Map) error { m.Limits.UserMessageBurst++; return nil })
	disk.armed.Store(true)
	survey, err := n.Publish(t.Context())
	check(t, err)
	if unkept := survey.Unkept(n.Map, "bridge-0"); unkept != "" || disk.armed.Load() {
		t.Errorf("the disk was slow (%v), and the command says %q", !disk.armed.Load(), unkept)
	}
}

func TestAVacatedBridgeAndOneHolderAreTooFewForAChange(t *testing.T) {
	t.Parallel()
	n := folderOf(t, testnet.Start(t, testnet.Config{Shards: 1, Bridges: 3}))
	draft, err := n.Preview(nil, setIssuers(n.Map.Issuers[0], identity.Of(identity.Generate())))
	check(t, err)
	for down, refused := range []bool{false, true, true} {
		survey, err := n.Survey(t.Context(), "")
		check(t, err)
		survey[down].Status = nil
		check(t, n.checkChange(t.Context(), deciding, survey, draft, nil))
		for _, report := range survey {
			if seat := report.Seat(0); seat != nil {
				seat.Holders[0] = ""
			}
		}
		if err := n.checkChange(t.Context(), deciding, survey, draft, nil); (err != nil) != refused || refused && !strings.Contains(err.Error(), "hold a seat") {
			t.Errorf("with bridge-0 vacated and bridge-%d down, the change gave %v", down, err)
		}
	}
}

func TestALostMapIsNotMadeAgainWithItsKey(t *testing.T) {
	dir := t.TempDir()
	if _, err := Create(dir, netmap.Map{}); err == nil {
		t.Fatal("a map without shards was signed")
	}
	_, err := Create(dir, draftOf(3, 3, 1))
	check(t, err)
	check(t, os.Remove(filepath.Join(dir, MapFile)))
	_, unopened := Open(dir)
	_, unmade := Create(dir, draftOf(3, 3, 1))
	for _, err := range []error{unopened, unmade} {
		if err == nil || !strings.Contains(err.Error(), "from any bridge") {
			t.Errorf("got %v", err)
		}
	}
}

func TestAFolderThatCannotBeWrittenStillInspectsAndFinishesAForce(t *testing.T) {
	t.Parallel()
	running, say := testnet.Start(t, testnet.Config{Shards: 1, Bridges: 3}), func(string) {}
	_, err := running.Peer(t).Send(t.Context(), "club", nil)
	check(t, err)
	n := folderOf(t, running)
	// Not even root can open a link that leads into a folder which is not there.
	lock := filepath.Join(n.Dir, MapFile+".lock")
	check(t, errors.Join(os.Remove(lock), os.Symlink(filepath.Join(n.Dir, "missing", "lock"), lock)))
	check(t, folderOf(t, running).Change(t.Context(), func(m *netmap.Map) error { m.Limits.TickMs = 100; return nil }, say))
	survey, err := n.Survey(t.Context(), "")
	check(t, err)
	check(t, n.Force(testnet.Context(t), survey, survey.ForceFromBest([]uint32{0}, []string{"bridge-0"}), say))
	if n.Map.Limits.TickMs != 100 || n.Map.Shards[0].Epoch != 1 || n.Unstored == nil {
		t.Errorf("the map is %+v, and storing it gave %v", n.Map, n.Unstored)
	}
}
