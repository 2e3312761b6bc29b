package store

import (
	"slices"
	"strings"
	"testing"

	"github.com/cockroachdb/pebble/v2"

	"github.com/shardline/shardline/internal/home/replica"
	"github.com/shardline/shardline/internal/home/replica/savepb"
	"github.com/shardline/shardline/internal/proto/wire"
	"github.com/shardline/shardline/test/rig/slow"
)

func TestABadBlockCostsNoMessageThatTheLogStillHas(t *testing.T) {
	slow.Test(t)
	t.Parallel()
	c := newOnlyCopy(t)
	c.post(10, "ants", "bees", "ants")
	ok(c.store.db.Flush())
	c.crash()
	c.spoilRecord("ants", 7)
	c.spoilRecord("bees", 10)
	c.restart()
	holes := must(c.Holes(t.Context(), must(c.Rots())))
	if left := must(c.FillFromLogs(t.Context(), forced(), holes)); len(holes) == 0 || len(left) > 0 {
		t.Fatalf("of the holes %v, %v are left", holes, left)
	}
	c.force()
	if lost := c.lostOf(); len(lost) > 0 {
		t.Errorf("it has cost %v", lost)
	}
}

// A mending takes in a table whose writes have no numbers, so an older deletion of their range seems to be the newer.
func TestARecoveryKeepsMendedRecordsBesideAnOlderDeletionOfTheirRange(t *testing.T) {
	t.Parallel()
	c := newOnlyCopy(t)
	must(c.Rebuild(&replica.Write{Hard: &savepb.Hard{Version: 1}, Rebuild: &replica.Rebuild{}}))
	ok(c.store.db.Flush())
	c.post(1, "ants", "ants", "ants")
	ok(c.store.db.Flush())
	replaced := c.tableOf(kindRecord)
	ok(c.Renew(t.Context(), Rot{c.number, c.keyOf("ants", c.ids["ants"][0]), append(c.keyOf("ants", c.ids["ants"][2]), 0)}))
	c.setAsideWithout(replaced)
	c.force()
	if lost := c.lostOf(); len(lost) > 0 {
		t.Errorf("it has cost %v", lost)
	}
}

func TestFirstMessagesThatAreLostWithTheirHeadDoNotPassForExpired(t *testing.T) {
	t.Parallel()
	c := newOnlyCopy(t)
	c.post(1, "ants", "ants")
	ok(c.store.db.Flush())
	first := c.tableOf(kindRecord)
	lower, upper := c.bounds(kindRecord)
	ok(c.store.db.Excise(t.Context(), pebble.KeyRange{Start: lower, End: upper}))
	c.post(2, "ants", "ants")
	ok(c.store.db.Delete(c.channelKey("ants"), nil))
	c.setAsideWithout(first)
	c.force()
	if span := c.span(&wire.Query{Channel: "ants"}); span.ExpiredThrough > 0 {
		t.Fatalf("%d messages have expired without any retention", span.ExpiredThrough)
	}
	if lost := c.lostOf(); len(lost) != 2 || lost[0] != label("ants", 1) {
		t.Errorf("it has cost %v", lost)
	}
}

// setAsideWithout does not wait for Pebble to delete a table that it has dropped, and the logs that it has flushed.
func (c *onlyCopy) setAsideWithout(table string) {
	ok(c.store.db.Flush())
	gone := []string{c.files.PathBase(table)}
	// The records could be made again from the log.
	for _, log := range must(c.store.listTables()) {
		if log.Smallest.UserKey[0] == kindLog {
			gone = append(gone, fileOf(log))
		}
	}
	c.setAside()
	for _, name := range must(c.files.List("/data/damaged-1")) {
		if slices.Contains(gone, name) || strings.HasSuffix(name, ".log") {
			ok(c.files.Remove("/data/damaged-1/" + name))
		}
	}
}

func TestADeletionThatIsLostWithItsChannelsHeadDoesNotCountAsAPost(t *testing.T) {
	t.Parallel()
	c := newOnlyCopy(t)
	c.posts(2)
	ok(c.store.db.Flush())
	lost := c.commit(deletion(3, "ada", false, must(c.Head("club")).ID)).ID
	ok(c.store.db.Delete(c.keyOf("club", lost), nil))
	c.posts(1)
	ok(c.store.db.Delete(c.channelKey("club"), nil))
	c.setAsideWithout("")
	c.force()
	if got := must(c.Summary("club", false)).Posts; got != 3 {
		t.Errorf("3 posts count as %d", got)
	}
}
