package operate

import (
	"context"
	"errors"
	"net"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/shardline/shardline/internal/base/keyfile"
	"github.com/shardline/shardline/internal/link"
	"github.com/shardline/shardline/internal/proto/identity"
	"github.com/shardline/shardline/internal/proto/netmap"
	"github.com/shardline/shardline/internal/proto/wire"
	"github.com/shardline/shardline/test/rig/testnet"
)

// ledBy returns a network of one shard in epoch 2, whose leader gives one order an answer and is then gone.
func ledBy(t *testing.T, answer *wire.Erased) *Network {
	return ledFor(t, 1, func(*wire.Erase) *wire.Erased { return answer })
}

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

func TestAllErasuresAreRepeatedInOneOrder(t *testing.T) {
	n := ledBy(t, &wire.Erased{Done: &wire.Erasure{Epoch: 2}})
	if err := n.noteErasures([]erasure{{"ada", 0, 1, 5, false}, {"bob", 0, 0, 7, false}}); err != nil {
		t.Fatal(err)
	}
	_, failed := n.RepeatErasures(t.Context(), nil)
	if all, err := n.readErasures(); failed != nil || err != nil || !slices.Equal(all, []erasure{{"ada", 0, 2, 5, false}, {"bob", 0, 2, 7, false}}) {
		t.Errorf("the folder has %+v: %v, %v", all, failed, err)
	}
}

func TestAnErasureIsNotedThoughItsLeaderDoesNotSayWhatItHasDone(t *testing.T) {
	n, began := ledBy(t, &wire.Erased{Deleted: 1}), time.Now()
	if _, err := n.carryOut(t.Context(), [][]*wire.Erase{{{User: "ada"}}}); err != nil {
		t.Fatal(err)
	}
	if all, err := n.readErasures(); err != nil || len(all) != 1 || all[0].User != "ada" || all[0].Epoch != 2 || all[0].ThroughMs < began.UnixMilli() {
		t.Errorf("the folder has %+v: %v", all, err)
	}
}

func TestARepeatNamesAnOlderLeaderAtOnce(t *testing.T) {
	n := ledBy(t, &wire.Erased{})
	if err := n.noteErasures([]erasure{{"ada", 0, 1, 5, false}}); err != nil {
		t.Fatal(err)
	}
	if _, err := n.RepeatErasures(t.Context(), nil); !errors.Is(err, ErrOlderLeader) {
		t.Error(err)
	}
}

// The shard has three pages of messages, and a force undoes the first page's deletions.
func TestAnErasureBeginsAgainWhenAForceOvertakesIt(t *testing.T) {
	for _, order := range []*wire.Erase{{User: "ada"}, {Again: []*wire.Erasure{{User: "ada", ThroughMs: 5}}}} {
		var mu sync.Mutex
		epoch, erasedIn := uint32(2), [3]uint32{}
		n := ledFor(t, 10, func(order *wire.Erase) *wire.Erased {
			mu.Lock()
			defer mu.Unlock()
			page := len(order.From)
			answer := &wire.Erased{Next: make([]byte, (page+1)%len(erasedIn)), Done: &wire.Erasure{User: "ada", Epoch: epoch}}
			erasedIn[page], epoch = epoch, 3
			return answer
		})
		_, err := n.carryOut(t.Context(), [][]*wire.Erase{{order}})
		mu.Lock()
		if err != nil || erasedIn != [3]uint32{3, 3, 3} {
			t.Errorf("the pages were last erased in epochs %v: %v", erasedIn, err)
		}
		mu.Unlock()
	}
}

func TestAnOlderLeaderExcusesNoOtherShardsFailure(t *testing.T) {
	n := ledBy(t, &wire.Erased{})
	silent := testnet.Listen(t)
	defer silent.Close()
	n.Map.Bridges[1].Address, n.Map.Bridges[2].Address = silent.Addr().String(), silent.Addr().String()
	n.Map.Shards = append(n.Map.Shards, netmap.Shard{Seats: [netmap.Seats]string{"b1", "b2", "b1"}, Epoch: 2})
	if err := n.noteErasures([]erasure{{"ada", 0, 1, 5, false}, {"ada", 1, 1, 5, false}}); err != nil {
		t.Fatal(err)
	}
	ctx, cancel := context.WithTimeout(t.Context(), time.Second)
	defer cancel()
	if _, err := n.RepeatErasures(ctx, nil); err == nil || errors.Is(err, ErrOlderLeader) || !strings.Contains(err.Error(), "shard 1") {
		t.Error(err)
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
	if _, err := n.carryOut(ctx, [][]*wire.Erase{{{User: "ada"}}}); err == nil || !strings.Contains(err.Error(), "b0: short of disk") {
		t.Error(err)
	}
}
