package netmap_test

import (
	"crypto/ed25519"
	"os"
	"slices"
	"testing"

	"github.com/shardline/shardline/internal/proto/identity"
	"github.com/shardline/shardline/internal/proto/netmap"
)

func TestMapsOfEveryFormatOpen(t *testing.T) {
	read := func(name string) *netmap.Map {
		text, _ := os.ReadFile("testdata/" + name)
		m, err := netmap.ParseSelfSigned(string(text))
		if err != nil {
			t.Fatal(name, err)
		}
		return m
	}
	first, second := read("format-1.map"), read("format-2.map")
	if shard := first.Shards[0]; first.Format != 1 || shard.Epoch != 1 || shard.Survivor != "b1" || shard != second.Shards[0] || first.Limits != second.Limits {
		t.Errorf("format 1 gives %+v", first)
	}
	if shard := second.Shards[1]; !slices.Equal(second.Lineage, []netmap.ID{first.ID()}) || !second.Replaces(first) || !shard.Empty || shard.Forced != second.Version {
		t.Errorf("format 2 gives %+v", second)
	}
}

// family signs maps with one key.
type family struct {
	*testing.T
	key ed25519.PrivateKey
}

func (f family) sign(draft netmap.Map) *netmap.Map {
	m, err := netmap.Sign(draft, f.key)
	if err != nil {
		f.Fatal(err)
	}
	return m
}

func (f family) child(name string, parents ...*netmap.Map) *netmap.Map {
	next := *parents[0]
	next.Name, next.Lineage = name, netmap.LineageOf(parents...)
	for _, parent := range parents {
		next.Version = max(next.Version, parent.Version+1)
	}
	return f.sign(next)
}

func TestAMapReplacesOnlyThoseThatItWasMadeFrom(t *testing.T) {
	f := family{t, identity.Generate()}
	root := f.sign(draft(t, 1, 4))
	ours, theirs := f.child("ours", root), f.child("theirs", root)
	further := f.child("theirs", f.child("theirs", theirs))
	if !further.Replaces(root) || !further.Replaces(theirs) || further.Replaces(ours) || theirs.Includes(ours) || root.Replaces(ours) {
		t.Error("a map replaces one from the other side of a fork, or not its own ancestors")
	}
	if tips := netmap.Tips(root, theirs, ours, further, ours, root); !slices.Equal(tips, []*netmap.Map{ours, further}) {
		t.Errorf("the fork has %d tips", len(tips))
	}
	if joined := f.child("ours", ours, further); !joined.Replaces(ours) || !joined.Replaces(further) || !joined.Replaces(theirs) {
		t.Error("a map that joins a fork does not replace all its sides")
	}
}

func TestABridgeThatHasMissedManyMapsTakesTheNewestUnlessItTrustsARetiredKey(t *testing.T) {
	f := family{t, identity.Generate()}
	root := f.sign(draft(t, 1, 4))
	retiring := *f.child("ours", root)
	retiring.Bridges, retiring.Retired = root.Bridges[:3], []identity.Key{root.Bridges[3].Key}
	newest := root
	for range 100 {
		newest = f.child("theirs", newest)
	}
	if len(newest.Signed) > len(root.Signed)+1000 || !newest.Replaces(root) || newest.Replaces(f.sign(retiring)) {
		t.Errorf("after 100 versions the map has %d bytes, and replaces the first: %v", len(newest.Signed), newest.Replaces(root))
	}
}
