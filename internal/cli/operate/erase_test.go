package operate

import (
	"net"
	"path/filepath"
	"testing"
	"time"

	"github.com/shardline/shardline/internal/base/keyfile"
	"github.com/shardline/shardline/internal/link"
	"github.com/shardline/shardline/internal/proto/identity"
	"github.com/shardline/shardline/internal/proto/netmap"
	"github.com/shardline/shardline/internal/proto/wire"
)

func TestAnErasureIsNotedThoughItsLeaderDoesNotSayWhatItHasDone(t *testing.T) {
	dir, key := t.TempDir(), identity.Generate()
	issuer, unmade := keyfile.ReadOrCreate(filepath.Join(dir, IssuerKeyFile))
	listener, taken := net.Listen("tcp", "127.0.0.1:0")
	endpoint, err := link.NewEndpoint(key, nil)
	if unmade != nil || taken != nil || err != nil {
		t.Fatal(unmade, taken, err)
	}
	defer listener.Close()
	go func() {
		if conn, err := listener.Accept(); err != nil {
			return
		} else if l, err := endpoint.Accept(t.Context(), conn); err == nil {
			l.Send(&wire.Erased{Deleted: 1})
			_ = l.Serve(func(*wire.Frame) error { return nil })
		}
	}()
	draft := draftOf(3, 3, 0)
	draft.Issuers, draft.Shards = []identity.Key{identity.Of(issuer)}, []netmap.Shard{{Seats: [netmap.Seats]string{"b0", "b1", "b2"}, Epoch: 2}}
	draft.Bridges[0].Key, draft.Bridges[0].Address = identity.Of(key), listener.Addr().String()
	n, began := &Network{Dir: dir, Map: &draft}, time.Now()
	if _, err := n.carryOut(t.Context(), [][]*wire.Erase{{{User: "ada"}}}); err != nil {
		t.Fatal(err)
	}
	if all, err := n.readErasures(); err != nil || len(all) != 1 || all[0].User != "ada" || all[0].Epoch != 2 || all[0].ThroughMs < began.UnixMilli() {
		t.Errorf("the folder has %+v: %v", all, err)
	}
}
