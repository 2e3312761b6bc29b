package bridge_test

import (
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/shardline/shardline/internal/bridge"
	"github.com/shardline/shardline/internal/link"
	"github.com/shardline/shardline/internal/proto/identity"
	"github.com/shardline/shardline/internal/proto/wire"
	"github.com/shardline/shardline/test/rig/testnet"
)

// slowStart holds up each seat's start, as a long log does.
type slowStart struct{ vfs.FS }

func (s slowStart) GetDiskUsage(path string) (vfs.DiskUsage, error) {
	time.Sleep(200 * time.Millisecond)
	return s.FS.GetDiskUsage(path)
}

func TestABridgeWithDamagedDataBesideItsOwnStartsHoweverSlowly(t *testing.T) {
	t.Parallel()
	n := testnet.Start(t, testnet.Config{Shards: 4, Bridges: 3})
	n.Restart(t, 0, func(config *bridge.Config) {
		if config.FS = (slowStart{vfs.Default}); os.Mkdir(filepath.Join(config.Dir, "damaged-1"), 0o700) != nil {
			t.Fatal("cannot make the folder")
		}
	})
	testnet.Eventually(t, "the bridge is served", func() bool { return n.Bridges[0].Served(0) })
}

func TestAStartingBridgeHoldsOnlyANewcomerWithAnOrdinaryHello(t *testing.T) {
	t.Parallel()
	n := testnet.Start(t, testnet.Config{Shards: 1, Bridges: 3})
	n.Bridges[1].Close()
	n.Bridges[2].Close()
	n.Restart(t, 0, func(*bridge.Config) {})
	endpoint, err := link.NewEndpoint(identity.Generate(), nil)
	if err != nil {
		t.Fatal(err)
	}
	for name, hello := range map[string]*wire.Hello{
		"newcomer": {}, "member": {Pass: &wire.Ticket{}}, "sender": {Urgent: true}, "large": {Grants: []string{strings.Repeat("x", 17<<10)}},
	} {
		l, err := endpoint.Dial(t.Context(), n.Map.Bridges[0].Address, n.Map.Bridges[0].Key)
		if err != nil {
			t.Fatal(err)
		}
		hello.Version, hello.Network, hello.MapVersion, hello.Role = wire.Version, n.Map.Network[:], n.Map.Version, wire.Role_ROLE_PRIMARY
		began := time.Now()
		l.Send(hello)
		frame, err := l.ReadWithin(testnet.Patience)
		took := time.Since(began)
		l.Close()
		if held := took >= 2*time.Second; frame.GetGoodbye().GetCode() != wire.Code_CODE_UNAVAILABLE || held != (name == "newcomer") {
			t.Errorf("%s got %v, %v after %v", name, frame, err, took)
		}
	}
}
