package store

import (
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/shardline/shardline/internal/proto/chain"
)

func TestOnlyASeatsMarksPutAShardInDoubt(t *testing.T) {
	ahead := open(t, vfs.NewMem(), "/data")
	ahead.save("club", "a", nil)
	theirs := must(ahead.View())
	defer theirs.Close()
	for _, outsider := range []bool{false, true} {
		s := open(t, vfs.NewMem(), "/data")
		view, refill := must(s.View()), must(s.Refill(must(theirs.Marks()), func(string, chain.Run) error { return nil }))
		if outsider {
			refill.ToOutsider()
		}
		_, err := refill.Finish(view)
		view.Close()
		if doubted := len(s.Disputes()) > 0; err == nil || doubted == outsider {
			t.Errorf("for an outsider (%v), the error is %v and the doubt %v", outsider, err, doubted)
		}
	}
}
