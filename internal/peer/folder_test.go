package peer

import (
	"fmt"
	"math"
	"os"
	"reflect"
	"strings"
	"testing"

	"github.com/shardline/shardline/internal/peer/uplink"
	"github.com/shardline/shardline/internal/proto/identity"
	"github.com/shardline/shardline/internal/proto/netmap"
	"github.com/shardline/shardline/internal/proto/wire"
)

func TestAFolderOfAnotherFormatIsNotRead(t *testing.T) {
	folder := &Folder{dir: t.TempDir()}
	if err := os.WriteFile(folder.path(), []byte(`{"format":2}`), 0o600); err != nil {
		t.Fatal(err)
	}
	if _, _, err := folder.load(identity.Key{}, identity.Key{}, nil); err == nil || !strings.Contains(err.Error(), "format 2") {
		t.Errorf("got %v", err)
	}
}

func storedMap(t testing.TB, shards int, membership uplink.Membership) (*Folder, *netmap.Map, identity.Key) {
	self := identity.Of(identity.Generate())
	draft := netmap.Map{Name: "<café> \"&\"", Version: 1_800_000_000_000, Issuers: []identity.Key{self}, Limits: netmap.DefaultLimits()}
	for i := range shards * 3 / 2 {
		key := identity.Of(identity.Generate())
		draft.Bridges = append(draft.Bridges, netmap.Bridge{Name: fmt.Sprint("bridge-", i), Key: key, Address: fmt.Sprint("10.0.0.", i, ":7400")})
	}
	draft.Shards, _ = netmap.Layout(draft.Bridges, shards)
	m, err := netmap.Sign(draft, identity.Generate())
	if err != nil {
		t.Fatal(err)
	}
	folder := &Folder{dir: t.TempDir()}
	if err := folder.store(self, func() (*netmap.Map, uplink.Membership) { return m, membership }); err != nil {
		t.Fatal(err)
	}
	return folder, m, self
}

// One library writes the file, and another reads it.
func TestAFolderGivesBackWhatItStored(t *testing.T) {
	stored := uplink.Membership{
		Shard: 3, SendersPort: true, Gateways: [netmap.Seats]uplink.KnownGateway{{Web: "wss://a.example/?b&c", SendersPort: 7400}},
		Pass:  &wire.Ticket{Signer: math.MaxUint32, ExpiresMs: math.MaxInt64, Signature: []byte{0, 255}, User: math.MaxUint64},
		Token: &wire.Token{Claims: &wire.TokenClaims{}, Secrets: []*wire.TokenSecret{{}}},
	}
	folder, signed, self := storedMap(t, 4, stored)
	m, membership, err := folder.load(signed.Network, self, nil)
	if err != nil || !reflect.DeepEqual(m, signed) || !reflect.DeepEqual(membership, stored) {
		t.Errorf("got %+v and %+v: %v", m, membership, err)
	}
}

// BenchmarkAStoredMap is what a peer that returns does before it can dial.
func BenchmarkAStoredMap(b *testing.B) {
	for _, shards := range []int{4, 128} {
		b.Run(fmt.Sprint(shards, " shards"), func(b *testing.B) {
			folder, m, self := storedMap(b, shards, uplink.Membership{})
			b.ReportAllocs()
			for b.Loop() {
				if _, _, err := folder.load(m.Network, self, nil); err != nil {
					b.Fatal(err)
				}
			}
		})
	}
}
