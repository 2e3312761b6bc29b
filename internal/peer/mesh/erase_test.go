package mesh

import (
	"testing"

	"github.com/shardline/shardline/internal/proto/chain"
	"github.com/shardline/shardline/internal/proto/wire"
)

func TestARelayNeitherFakesADeletionNorKeepsWhatIsDeleted(t *testing.T) {
	first := chain.NewID(1, 0, 0, 1)
	records := chain.AppendRecord(nil, chain.Fields{ID: first, Payload: []byte("secret")})
	records = chain.AppendRecord(records, chain.Fields{ID: chain.NewID(2, 0, 0, 2), Payload: first[:], Kind: wire.Kind_KIND_DELETION})
	whole, err := chain.NewRun(0, chain.Hash{}, records)
	if err != nil {
		t.Fatal(err)
	}
	post, erased := whole.Slice(0, 1), whole.Erase([]chain.ID{first})
	for name, test := range map[string]struct {
		fromParent []chain.Run
		head       uint64
	}{
		"a post without its payload":      {[]chain.Run{erased.Slice(0, 1)}, 0},
		"the same, with its deletion":     {[]chain.Run{erased}, 2},
		"a whole post, then its deletion": {[]chain.Run{post, whole.Since(1)}, 2},
	} {
		r := newRig()
		r.Checker = trusting{}
		for _, run := range test.fromParent {
			r.FromNeighbour(0, parent, wire.Wrap(run.Frame("club", &wire.Seal{})))
		}
		window, _ := r.Window("club")
		if kept, held := window.Next(0); window.Head.Seq != test.head || held && !kept.Record(1).Erased() {
			t.Errorf("%s: the head is at %d, or the payload is kept", name, window.Head.Seq)
		}
	}
}
