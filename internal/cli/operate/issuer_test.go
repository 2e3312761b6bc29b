package operate

import (
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"github.com/shardline/shardline/internal/base/keyfile"
	"github.com/shardline/shardline/internal/proto/identity"
	"github.com/shardline/shardline/test/rig/testnet"
)

func TestTheNetworksKeyAloneReplacesALostIssuer(t *testing.T) {
	t.Parallel()
	running, say := testnet.Start(t, testnet.Config{Shards: 1, Bridges: 3}), func(string) {}
	n := folderOf(t, running)
	wantRefusal := func(edit Edit) {
		t.Helper()
		if err := n.Change(t.Context(), edit, say); err == nil || !strings.Contains(err.Error(), "set --issuer") || n.Map.Signed != running.Map.Signed {
			t.Fatalf("the issuers are %v, and the change gave %v", n.Map.Issuers, err)
		}
	}
	running.Issuer = identity.Generate()
	path, next := filepath.Join(n.Dir, IssuerKeyFile), identity.Of(running.Issuer)
	check(t, os.Remove(path))
	wantRefusal(setIssuers(next))
	check(t, keyfile.Create(path, running.Issuer))
	wantRefusal(Add(nil))
	wantRefusal(setIssuers(identity.Of(identity.Generate())))

	check(t, n.Change(t.Context(), setIssuers(next), say))
	if !slices.Equal(n.Map.Issuers, []identity.Key{next}) {
		t.Errorf("the issuers are %v", n.Map.Issuers)
	}
	running.Map = n.Map
	_, err := running.Peer(t).Send(t.Context(), "club", nil)
	check(t, err)
}

func TestAnOldFolderCannotNameItsDroppedIssuerAgain(t *testing.T) {
	t.Parallel()
	running, say := testnet.Start(t, testnet.Config{Shards: 1, Bridges: 3}), func(string) {}
	old, leaked := folderOf(t, running), identity.Of(running.Issuer)
	running.Issuer = identity.Generate()
	_, err := folderOf(t, running, setIssuers(identity.Of(running.Issuer))).Publish(t.Context())
	check(t, err)
	err = old.Change(t.Context(), setIssuers(leaked), say)
	if err == nil || !strings.Contains(err.Error(), "not the key of an issuer") || slices.Contains(old.Map.Issuers, leaked) {
		t.Errorf("the issuers are %v, and the change gave %v", old.Map.Issuers, err)
	}
}
