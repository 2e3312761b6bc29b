package netcli

import (
	"crypto/ed25519"
	"errors"
	"fmt"
	"log/slog"
	"net"
	"os"
	"path/filepath"
	"testing"

	"github.com/shardline/shardline/internal/base/keyfile"
	"github.com/shardline/shardline/internal/cli/operate"
	"github.com/shardline/shardline/internal/proto/identity"
	"github.com/shardline/shardline/internal/proto/netmap"
	"github.com/shardline/shardline/test/rig/testnet"
)

func TestABridgeThatIsGivenAnOlderMapListensAtThePortOfItsOwn(t *testing.T) {
	check := func(err error) {
		if t.Helper(); err != nil {
			t.Fatal(err)
		}
	}
	dir, network := t.TempDir(), identity.Generate()
	flags := bridgeFlags{dir: filepath.Join(dir, "data"), key: filepath.Join(dir, "key"), mapFile: filepath.Join(dir, "map"), memory: "4GiB"}
	key, err := keyfile.ReadOrCreate(flags.key)
	check(err)
	// The older map's port stays taken, and the newer one's is only found free.
	ports := [2]net.Listener{testnet.Listen(t), testnet.Listen(t)}
	defer ports[0].Close()
	draft := netmap.Map{Version: 1, Issuers: []identity.Key{identity.Of(network)}, Limits: netmap.DefaultLimits()}
	draft.Shards = []netmap.Shard{{Seats: [netmap.Seats]string{"b0", "b1", "b2"}}}
	draft.Bridges = []netmap.Bridge{{Name: "b0", Key: identity.Of(key), Address: ports[0].Addr().String()}}
	for i := 1; i < netmap.Seats; i++ {
		draft.Bridges = append(draft.Bridges, netmap.Bridge{Name: fmt.Sprint("b", i), Key: identity.Of(identity.Generate()), Address: fmt.Sprint("127.0.0.1:", i)})
	}
	older, err := netmap.Sign(draft, network)
	check(err)
	moved, err := (&operate.Network{Map: older}).Preview(nil, func(m *netmap.Map) error {
		m.Bridges[0].Address = ports[1].Addr().String()
		return nil
	})
	check(err)
	newer, err := netmap.Sign(*moved, network)
	check(err)
	check(operate.WriteMap(flags.mapFile, older))
	check(os.WriteFile(flags.mapFile+".forks", []byte(newer.Signed), 0o600))
	check(ports[1].Close())
	config, err := flags.config(slog.New(slog.DiscardHandler))
	check(err)
	defer config.Listener.Close()
	if _, port, _ := net.SplitHostPort(config.Listener.Addr().String()); "127.0.0.1:"+port != ports[1].Addr().String() {
		t.Errorf("it listens at port %s, not at %s", port, ports[1].Addr())
	}
}

func TestABridgeWhoseMapFileIsDamagedGoesByItsOwnCopy(t *testing.T) {
	dir := t.TempDir()
	flags := bridgeFlags{dir: dir, key: filepath.Join(dir, "key"), mapFile: filepath.Join(dir, operate.MapFile), memory: "4GiB", listen: "127.0.0.1:0"}
	key, err := keyfile.ReadOrCreate(flags.key)
	if err != nil {
		t.Fatal(err)
	}
	draft := netmap.Map{Limits: netmap.DefaultLimits(), Shards: []netmap.Shard{{Seats: [netmap.Seats]string{"b0", "b1", "b2"}}}}
	for i, key := range []ed25519.PrivateKey{key, identity.Generate(), identity.Generate()} {
		draft.Bridges = append(draft.Bridges, netmap.Bridge{Name: fmt.Sprint("b", i), Key: identity.Of(key), Address: fmt.Sprint("127.0.0.1:", i+1)})
	}
	network, err := operate.Create(dir, draft)
	if err = errors.Join(err, os.Truncate(flags.mapFile, 500)); err != nil {
		t.Fatal(err)
	}
	if _, err := flags.config(slog.New(slog.DiscardHandler)); err == nil {
		t.Fatal("it starts without any sound map")
	}
	err = operate.WriteMap(filepath.Join(dir, "maps"), network.Map)
	config, unstarted := flags.config(slog.New(slog.DiscardHandler))
	if err = errors.Join(err, unstarted); err != nil {
		t.Fatal(err)
	}
	defer config.Listener.Close()
	if config.Map.Signed != network.Map.Signed {
		t.Errorf("it goes by %s", config.Map.Signed)
	}
}
