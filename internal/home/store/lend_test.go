package store

import (
	"testing"

	"github.com/shardline/shardline/internal/home/apply"
	"github.com/shardline/shardline/internal/proto/chain"
)

// A survivor of 0.8.4 knows a purged post only by its zeros.
func TestALentLogHasOnlyZerosForAPurgedPost(t *testing.T) {
	t.Parallel()
	c := newOnlyCopy(t)
	c.post(2, "club")
	first := must(c.Page("club", 0, 1)).Record(1)
	c.setAside()
	c.purgeAside(first)
	purged := map[string]bool{}
	ok(c.borrowKind(c.lend, kindLog, func(_, value []byte) error {
		for _, post := range apply.LoggedRecords(value[8:]) {
			purged[string(post.Key())] = chain.AllZeros(post.Text())
		}
		return nil
	}))
	if len(purged) != 2 || !purged[label("club", 1)[1:]] || purged[label("club", 2)[1:]] {
		t.Errorf("these are all zeros: %v", purged)
	}
}
