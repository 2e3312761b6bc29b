package operate

import (
	"bytes"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"testing"

	"github.com/shardline/shardline/internal/proto/netmap"
)

// ordersIn describes the erasures that a folder would give.
func ordersIn(n *Network) (orders []string, err error) {
	all, err := n.readErasures()
	for _, e := range all {
		orders = append(orders, fmt.Sprintf("%s %d %d %d %t", e.User, e.Shard, e.Epoch, e.ThroughMs, e.Undone))
	}
	slices.Sort(orders)
	return orders, err
}

func TestNoFlippedBitChangesAnErasure(t *testing.T) {
	n := &Network{Dir: t.TempDir()}
	check(t, n.noteErasures([]erasure{{User: "user1040", Shard: 2, Epoch: 4, ThroughMs: 1000, Undone: true}}))
	path, want := filepath.Join(n.Dir, erasuresFile), []string{"user1040 2 4 1000 true"}
	sound, err := os.ReadFile(path)
	check(t, err)
	file, err := os.OpenFile(path, os.O_WRONLY, 0)
	check(t, err)
	defer file.Close()
	for bit := range len(sound) * 8 {
		text := slices.Clone(sound)
		text[bit/8] ^= 1 << (bit % 8)
		_, err := file.WriteAt(text, 0)
		check(t, err)
		if got, err := ordersIn(n); !slices.Equal(got, want) && (err == nil || len(got) > 0) {
			t.Fatalf("%s gives %q, %v", text, got, err)
		}
	}
}

func TestAnEarlierReleasesErasuresAreReadWholeAndThenGuarded(t *testing.T) {
	const released = `[{"user":"ada","shard":1,"epoch":2,"through_ms":5,"undone":true},{"user":"bob","shard":0,"epoch":0,"through_ms":6}]`
	n := &Network{Dir: t.TempDir()}
	path := filepath.Join(n.Dir, erasuresFile)
	check(t, os.WriteFile(path, []byte(released), 0o600))
	for range 2 {
		if got, err := ordersIn(n); err != nil || !slices.Equal(got, []string{"ada 1 2 5 true", "bob 0 0 6 false"}) {
			t.Fatalf("the folder gives %q, %v", got, err)
		}
		check(t, n.GiveErasures(t.Context(), &netmap.Map{}, nil))
	}
	text, err := os.ReadFile(path)
	check(t, err)
	check(t, os.WriteFile(path, bytes.Replace(text, []byte("bob"), []byte("rob"), 1), 0o600))
	check(t, n.noteErasures([]erasure{{User: "rob", ThroughMs: 3}}))
	if got, err := ordersIn(n); err == nil || !slices.Equal(got, []string{"ada 1 2 5 true", "rob 0 0 3 false"}) {
		t.Errorf("after damage to one entry and a new order, the folder gives %q, %v", got, err)
	}
}

// A force can take a shard's time back.
func TestAnErasureIsKeptUnlessAnotherReachesAsFarInTimeAndEpoch(t *testing.T) {
	n := &Network{Dir: t.TempDir()}
	for _, e := range []erasure{{Epoch: 1, ThroughMs: 9}, {Epoch: 2, ThroughMs: 5}, {Epoch: 2, ThroughMs: 6}, {Epoch: 1, ThroughMs: 8}} {
		e.User = "ada"
		check(t, n.noteErasures([]erasure{e}))
	}
	if got, err := ordersIn(n); err != nil || !slices.Equal(got, []string{"ada 0 1 9 false", "ada 0 2 6 false"}) {
		t.Errorf("the folder gives %q, %v", got, err)
	}
}
