package operate

import (
	"context"
	"net"
	"os"
	"path/filepath"
	"strings"
	"sync"
	"testing"

	"github.com/shardline/shardline/internal/base/keyfile"
	"github.com/shardline/shardline/internal/link"
	"github.com/shardline/shardline/internal/proto/identity"
	"github.com/shardline/shardline/internal/proto/netmap"
	"github.com/shardline/shardline/internal/proto/wire"
)

// ledFor returns a network of one shard in epoch 2, whose leader answers some orders and is then gone.
func ledFor(t *testing.T, orders int, answer func(*wire.Erase) *wire.Erased) *Network {
	dir, key := t.TempDir(), identity.Generate()
	issuer, unmade := keyfile.ReadOrCreate(filepath.Join(dir, IssuerKeyFile))
	listener, taken := net.Listen("tcp", "127.0.0.1:0")
	endpoint, err := link.NewEndpoint(key, nil)
	if unmade != nil || taken != nil || err != nil {
		t.Fatal(unmade, taken, err)
	}
	t.Cleanup(func() { listener.Close() })
	go func() {
		defer listener.Close()
		for range orders {
			if conn, err := listener.Accept(); err != nil {
				return
			} else if l, err := endpoint.Accept(t.Context(), conn); err == nil {
				_ = l.Serve(func(frame *wire.Frame) error {
					if order := frame.GetErase(); order != nil {
						l.Send(answer(order))
					}
					return nil
				})
			}
		}
	}()
	draft := draftOf(3, 3, 0)
	draft.Issuers, draft.Shards = []identity.Key{identity.Of(issuer)}, []netmap.Shard{{Seats: [netmap.Seats]string{"b0", "b1", "b2"}, Epoch: 2}}
	draft.Bridges[0].Key, draft.Bridges[0].Address = identity.Of(key), listener.Addr().String()
	return &Network{Dir: dir, Map: &draft}
}

// The shard has three pages of messages, and a force undoes the first page's deletions.
func TestAnErasureBeginsAgainWhenAForceOvertakesIt(t *testing.T) {
	var mu sync.Mutex
	epoch, erasedIn := uint32(2), [3]uint32{}
	n := ledFor(t, 10, func(order *wire.Erase) *wire.Erased {
		mu.Lock()
		defer mu.Unlock()
		page := len(order.From)
		answer := &wire.Erased{Next: make([]byte, (page+1)%len(erasedIn)), Done: &wire.Erasure{Epoch: epoch}}
		erasedIn[page], epoch = epoch, 3
		return answer
	})
	_, err := n.eraseEverywhere(t.Context(), "ada")
	mu.Lock()
	defer mu.Unlock()
	if err != nil || erasedIn != [3]uint32{3, 3, 3} {
		t.Errorf("the pages were last erased in epochs %v: %v", erasedIn, err)
	}
}

func TestAFailedErasureGivesTheLeadersReason(t *testing.T) {
	ctx, giveUp := context.WithCancel(t.Context())
	defer giveUp()
	problems := make(chan *wire.Problem, 2)
	problems <- wire.Problemf(wire.Code_CODE_DISK_FULL, "short of disk")
	problems <- wire.Problemf(wire.Code_CODE_UNAVAILABLE, "does not lead")
	n := ledFor(t, 3, func(*wire.Erase) *wire.Erased {
		select {
		case problem := <-problems:
			return &wire.Erased{Problem: problem}
		default:
			giveUp()
			return &wire.Erased{Problem: wire.Problemf(wire.Code_CODE_UNAVAILABLE, "does not lead")}
		}
	})
	for i := range n.Map.Bridges {
		n.Map.Bridges[i].Key, n.Map.Bridges[i].Address = n.Map.Bridges[0].Key, n.Map.Bridges[0].Address
	}
	if _, err := n.eraseEverywhere(ctx, "ada"); err == nil || !strings.Contains(err.Error(), "b0: short of disk") {
		t.Error(err)
	}
}

func TestADamagedErasureKeepsNoSoundOneBack(t *testing.T) {
	given := make(chan []*wire.Erasure, 1)
	n := ledFor(t, 1, func(order *wire.Erase) *wire.Erased {
		given <- order.Known
		return new(wire.Erased)
	})
	const entries = `[{"user":"rob","through_ms":6,"sum":"00000000"},{"user":"ada","through_ms":5}]`
	check(t, os.WriteFile(filepath.Join(n.Dir, erasuresFile), []byte(entries), 0o600))
	if err := n.GiveErasures(t.Context(), n.Map, func(uint32) string { return "b0" }); err == nil || !strings.Contains(err.Error(), "is damaged") {
		t.Errorf("the damage is reported as %v", err)
	}
	if len(given) == 0 {
		t.Fatal("the bridge was given nothing")
	}
	if known := <-given; len(known) != 1 || known[0].User != "ada" {
		t.Errorf("the bridge was given %v", known)
	}
}
