package netcli

import (
	"io"
	"path/filepath"
	"strings"
	"testing"

	"github.com/shardline/shardline/internal/base/keyfile"
	"github.com/shardline/shardline/internal/cli/operate"
	"github.com/shardline/shardline/internal/proto/identity"
	"github.com/shardline/shardline/internal/proto/netmap"
	"github.com/shardline/shardline/test/rig/testnet"
)

func TestRevokeRefusesWhatGrantReadsAsAPrefix(t *testing.T) {
	running, dir := testnet.Start(t, testnet.Config{Shards: 1, Bridges: 3}), t.TempDir()
	issuer, err := keyfile.ReadOrCreate(filepath.Join(dir, operate.IssuerKeyFile))
	if err != nil {
		t.Fatal(err)
	}
	draft := *running.Map
	draft.Version, draft.Issuers = 2, []identity.Key{identity.Of(issuer)}
	if running.Map, err = netmap.Sign(draft, running.Key); err == nil {
		err = operate.WriteMap(filepath.Join(dir, operate.MapFile), running.Map)
	}
	if err != nil {
		t.Fatal(err)
	}
	for i := range running.Bridges {
		running.Restart(t, i)
	}
	running.AwaitReady(t)
	for channel, refused := range map[string]bool{"club/*": true, "*": true, "5*5": false} {
		cmd := revokeCommand()
		cmd.SetArgs([]string{"eve", "--dir", dir, "--channel", channel})
		cmd.SetOut(io.Discard)
		if err := cmd.ExecuteContext(t.Context()); refused != (err != nil) || refused && !strings.Contains(err.Error(), "prefix") {
			t.Errorf("%s gave %v", channel, err)
		}
	}
}
