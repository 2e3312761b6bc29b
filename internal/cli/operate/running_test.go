package operate

import (
	"context"
	"crypto/ed25519"
	"crypto/x509"
	"encoding/pem"
	"errors"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/shardline/shardline"
	"github.com/shardline/shardline/internal/bridge"
	"github.com/shardline/shardline/internal/bridge/banfile"
	"github.com/shardline/shardline/internal/proto/access"
	"github.com/shardline/shardline/internal/proto/identity"
	"github.com/shardline/shardline/internal/proto/netmap"
	"github.com/shardline/shardline/test/rig/testnet"
)

func check(t *testing.T, err error) {
	if t.Helper(); err != nil {
		t.Fatal(err)
	}
}

// folderOf returns a copy of a running network's folder, in which the edits have been signed.
func folderOf(t *testing.T, running *testnet.Network, edits ...Edit) *Network {
	t.Helper()
	n := &Network{Dir: t.TempDir()}
	for name, key := range map[string]ed25519.PrivateKey{NetworkKeyFile: running.Key, IssuerKeyFile: running.Issuer} {
		der, err := x509.MarshalPKCS8PrivateKey(key)
		check(t, err)
		check(t, os.WriteFile(filepath.Join(n.Dir, name), pem.EncodeToMemory(&pem.Block{Type: "PRIVATE KEY", Bytes: der}), 0o600))
	}
	check(t, n.store(running.Map))
	for _, edit := range edits {
		check(t, n.Sign(edit))
	}
	return n
}

// seatless returns the index of a bridge that has no seat.
func seatless(m *netmap.Map) int {
	return slices.IndexFunc(m.Bridges, func(b netmap.Bridge) bool { return len(m.ShardsOf(b.Name)) == 0 })
}

func TestAForceThatNoBridgeTakesIsNotInTheFolder(t *testing.T) {
	t.Parallel()
	running := testnet.Start(t, testnet.Config{Shards: 1, Bridges: 3})
	n := folderOf(t, running)
	survey, err := n.Survey(t.Context(), "")
	check(t, err)
	for _, b := range running.Bridges {
		check(t, b.Close())
	}
	err = n.Force(t.Context(), survey, Force([]uint32{0}, []string{"bridge-0"}), func(string) {})
	if stored, _ := Open(n.Dir); err == nil || stored.Map.Signed != running.Map.Signed {
		t.Errorf("the folder has %+v: %v", stored.Map.Shards, err)
	}
}

func TestAForceGivesUpNothingThatWasSavedAfterItsPreview(t *testing.T) {
	t.Parallel()
	running, say := testnet.Start(t, testnet.Config{Shards: 1, Bridges: 3}), func(string) {}
	n, peer := folderOf(t, running), running.Peer(t)
	force := func(accepted Survey, survivor string) error {
		return n.Force(testnet.Context(t), accepted, Force([]uint32{0}, []string{survivor}), say)
	}
	_, err := peer.Send(t.Context(), "club", nil)
	check(t, err)
	testnet.Eventually(t, "the survivor has a copy", func() bool { return running.Bridges[2].Status("club").Channel.Head == 1 })
	running.Restart(t, 2, func(config *bridge.Config) { config.Held = true })
	preview, err := n.Survey(t.Context(), "")
	check(t, err)
	// The other two were out of the operator's reach.
	preview[0].Status, preview[1].Status = nil, nil
	_, err = peer.Send(t.Context(), "club", nil)
	check(t, err)
	if err := force(preview, "bridge-2"); err == nil || !strings.Contains(err.Error(), "would lose more") {
		t.Fatalf("the force gave %v", err)
	}
	preview, err = n.Survey(t.Context(), "")
	check(t, errors.Join(err, force(preview, "bridge-0")))
	testnet.Eventually(t, "the shard has both messages", func() bool { return running.Bridges[2].Status("club").Channel.Head == 2 })
}

func TestARetiredBridgeThatHasChangedTheMapTooLearnsThatItIsRetired(t *testing.T) {
	t.Parallel()
	running := testnet.Start(t, testnet.Config{Shards: 1, Bridges: 4})
	spare := seatless(running.Map)
	check(t, running.Bridges[spare].Close())
	n := folderOf(t, running, Remove(running.Map.Bridges[spare].Name))
	_, err := n.Publish(t.Context())
	check(t, err)
	running.Map = folderOf(t, running, func(m *netmap.Map) error { m.Bridges[spare].Zone = "later"; return nil }).Map
	running.Restart(t, spare)
	testnet.Eventually(t, "the bridge stops", func() bool {
		err := running.Bridges[spare].Err()
		return err != nil && strings.Contains(err.Error(), "has retired")
	})
}

func TestASeatedKeyStaysRetiredThoughALaterChangeStillSeatsIt(t *testing.T) {
	t.Parallel()
	running, say := testnet.Start(t, testnet.Config{Shards: 1, Bridges: 4}), func(string) {}
	spare := seatless(running.Map)
	seated := (spare + 1) % len(running.Bridges)
	retired, heir := running.Map.Bridges[seated], running.Map.Bridges[spare].Name
	retiring, n := folderOf(t, running, Replace(retired.Name, heir)), folderOf(t, running, seen([]uint32{0}, 1, Add(nil)))
	check(t, n.Learn(retiring.Map))
	_, err := n.Publish(t.Context())
	check(t, err)
	testnet.Eventually(t, "the retired bridge stops", func() bool { return running.Bridges[seated].Err() != nil })
	check(t, running.Bridges[seated].Close())
	peer := running.Peer(t)
	testnet.Eventually(t, "the other two save a post", func() bool {
		_, err := peer.Send(t.Context(), "club", nil, shardline.WithKey("k"))
		return err == nil
	})
	check(t, n.ReplaceBridge(t.Context(), n.Map.WithKey(netmap.VoidKey(retired.Key)).Name, heir, say))
	testnet.Eventually(t, "the heir has the post", func() bool { return running.Bridges[spare].Status("club").Channel.Head == 1 })
	if len(n.Map.Bridges) != netmap.Seats || n.Map.WithKey(retired.Key) != nil {
		t.Errorf("the bridges are %+v", n.Map.Bridges)
	}
}

func TestABackendsLeadOutlastsARestartOfEveryBridge(t *testing.T) {
	t.Parallel()
	running, ahead := testnet.Start(t, testnet.Config{Shards: 1, Bridges: 3}), time.Now().Add(4*time.Minute).Truncate(time.Second)
	var stored banfile.File
	running.Restart(t, 0, func(config *bridge.Config) { stored = banfile.In(vfs.Default, config.Dir) })
	running.AwaitReady(t)
	check(t, running.Peer(t, func(o *shardline.Options) {
		o.Grant = func(_ context.Context, device string) (string, error) {
			key, _ := identity.Parse(device)
			return access.Issue(running.Issuer, "ada", access.Grant{Identity: key, Read: access.Everything()}, ahead, time.Hour)
		}
	}).Close())
	for began := time.Now(); time.Since(began) < 10*time.Second; time.Sleep(10 * time.Millisecond) {
		if kept, _ := stored.Read(); len(kept) > 0 {
			break
		}
	}
	for _, b := range running.Bridges {
		check(t, b.Close())
	}
	for i := range running.Bridges {
		running.Restart(t, i)
	}
	running.AwaitReady(t)
	n := folderOf(t, running)
	if _, through, err := n.Revoke(t.Context(), "eve", access.Extent{}, 0); err != nil || through.Before(ahead) {
		t.Errorf("grants are void through %v, and the backend has issued one for %v: %v", through, ahead, err)
	}
	// A bridge may run with the folder's own map, and so share its file.
	kept, err := stored.Read()
	check(t, errors.Join(err, banfile.Beside(filepath.Join(n.Dir, MapFile)).Add(kept), n.RepeatRevocations(t.Context(), running.Map.Bridges[0])))
}

func TestRepeatingTheReplacementOfARetiredBridgeSaysHowToGoOn(t *testing.T) {
	t.Parallel()
	running, say := testnet.Start(t, testnet.Config{Shards: 1, Bridges: 4}), func(string) {}
	spare := seatless(running.Map)
	dead := (spare + 1) % len(running.Bridges)
	check(t, running.Bridges[dead].Close())
	old, successor := running.Map.Bridges[dead].Name, running.Map.Bridges[spare].Name
	n := folderOf(t, running, Replace(old, successor))
	_, err := n.handOut(t.Context())
	check(t, err)
	if err := n.ReplaceBridge(t.Context(), old, successor, say); err == nil || !strings.Contains(err.Error(), "network check --wait") {
		t.Error(err)
	}
}
