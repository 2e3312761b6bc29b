package store

import (
	"errors"
	"slices"
	"testing"

	"github.com/cockroachdb/pebble/v2"
	"go.etcd.io/raft/v3/raftpb"

	"github.com/shardline/shardline/internal/home/apply"
	"github.com/shardline/shardline/internal/home/replica"
	"github.com/shardline/shardline/internal/home/replica/savepb"
	"github.com/shardline/shardline/internal/proto/wire"
)

func (c *onlyCopy) lend(_ uint32, span Rot, take func(*savepb.Pairs) error) (replica.MarkPages, error) {
	view := must(c.View())
	defer view.Close()
	return nil, view.Lend(c.t.Context(), forced(), span.Lower, span.Upper, take)
}

// setAsideWithoutKinds leaves no trace of some kinds of key, or of those that share their tables.
func (c *onlyCopy) setAsideWithoutKinds(kinds string) {
	ok(errors.Join(c.store.wipeLogs(), syncDir(c.files, "/data/db")))
	var tables []pebble.SSTableInfo
	for _, kind := range []byte(kinds) {
		tables = append(tables, must(c.store.tablesIn(c.bounds(kind)))...)
	}
	c.setAside()
	for _, table := range tables {
		ok(c.files.RemoveAll("/data/damaged-1/" + fileOf(table)))
	}
}

// recoverFor leaves the seat with the copy from which an epoch would begin.
func (c *onlyCopy) recoverFor(epoch uint32, lenders ...Fetch) {
	m := forced()
	m.Shards[c.number].Epoch = epoch
	must(c.Recover(c.t.Context(), m, lenders...))
	must(c.store.SettleSpare(c.number, epoch))
	shard, saved, err := c.store.Load(c.number)
	c.seat = &seat{Shard: must(shard, err), saved: saved}
}

func (c *onlyCopy) wantHeads(want map[string]uint64) {
	c.t.Helper()
	for name, seq := range want {
		if got := must(c.Head(name)).ID.Seq(); got != seq {
			c.t.Fatalf("%s ends at seq %d, and not %d", name, got, seq)
		}
	}
}

func TestARecoveryGivesUpOnlyWhatNoSourceHas(t *testing.T) {
	t.Parallel()
	for name, lost := range map[string]struct{ own, lenders string }{
		"a seat's records":               {"cklm", "l"},
		"a seat's records without heads": {"ckm", "ckl"},
		"a seat's log":                   {"lm", "ckm"},
		"a seat's heads, log and keys":   {"cklm", "m"},
		"its own log and keys":           {"cm", "cklm"},
		"its own log and a seat's keys":  {"ckm", "clm"},
		"its own heads and a seat's log": {"klm", "ckm"},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			c, lender := newOnlyCopy(t), newOnlyCopy(t)
			c.post(6, "ants", "bees", "ants")
			lender.post(6, "ants", "bees", "ants")
			c.setAsideWithoutKinds(lost.own)
			lender.setAsideWithoutKinds(lost.lenders)
			c.recoverFor(1, lender.lend)
			c.force()
			c.wantHeads(map[string]uint64{"ants": 12, "bees": 6})
			if lost := c.lostOf(); len(lost) > 0 {
				t.Errorf("it has cost %v", lost)
			}
		})
	}
}

func TestReadersAreToldOfMessagesOfWhichOnlyAnotherSeatsHeadIsLeft(t *testing.T) {
	t.Parallel()
	c, lender := newOnlyCopy(t), newOnlyCopy(t)
	c.post(2, "ants")
	lender.post(2, "ants")
	c.setAsideWithoutKinds("cklm")
	lender.setAsideWithoutKinds("klm")
	c.recoverFor(1, lender.lend)
	c.force()
	c.wantHeads(map[string]uint64{"ants": 2})
	if lost := c.lostOf(); len(lost) != 2 {
		t.Errorf("it has cost %v", lost)
	}
}

func TestARecoveryTakesAChannelThatOnlyAnOlderFolderHas(t *testing.T) {
	t.Parallel()
	c := newOnlyCopy(t)
	c.post(3, "ants")
	ok(errors.Join(c.store.wipeLogs(), c.store.db.Checkpoint("/data/older")))
	tables := must(c.store.listTables())
	c.post(3, "bees")
	c.setAsideWithoutKinds("")
	for _, table := range tables {
		ok(c.files.Remove("/data/damaged-1/" + fileOf(table)))
	}
	ok(c.files.Rename("/data/older", "/data/damaged-2"))
	c.force()
	c.wantHeads(map[string]uint64{"ants": 3, "bees": 3})
	if lost := c.lostOf(); len(lost) > 0 {
		t.Errorf("it has cost %v", lost)
	}
}

func TestARecoveryTakesNothingThatAnEarlierForceGaveUp(t *testing.T) {
	t.Parallel()
	for _, lost := range []string{"", "p", "cklm"} {
		t.Run("without "+lost, func(t *testing.T) {
			t.Parallel()
			c, twin, passedOver := newOnlyCopy(t), newOnlyCopy(t), newOnlyCopy(t)
			passedOver.post(3, "ants")
			passedOver.post(1, "cats")
			passedOver.setAsideWithoutKinds("")
			for _, each := range []*onlyCopy{c, twin} {
				each.post(2, "ants")
				each.force()
				entries := []*raftpb.Entry{each.logged("bees", "bees", "bees")}
				ok(each.Write([]*replica.Write{{Entries: entries}}))
				must(each.Apply(replica.Apply{Epoch: 1, Entries: entries}))
			}
			c.setAsideWithoutKinds(lost)
			c.recoverFor(2, passedOver.lend, twin.lend)
			c.wantHeads(map[string]uint64{"ants": 2, "bees": 3, "cats": 0})
		})
	}
}

func TestARecoveryTakesNoChannelFromAnotherHistory(t *testing.T) {
	t.Parallel()
	c, other := newOnlyCopy(t), newOnlyCopy(t)
	other.post(2, "cats", "ants")
	c.post(3, "ants")
	c.setAsideWithoutKinds("")
	c.recoverFor(1, other.lend)
	c.wantHeads(map[string]uint64{"ants": 3, "cats": 0})
}

func TestARecoveryTakesFirstMessagesThatWouldPassForExpired(t *testing.T) {
	t.Parallel()
	c, lender := newOnlyCopy(t), newOnlyCopy(t)
	for _, each := range []*onlyCopy{c, lender} {
		each.commit(slowEntry(1, "other", slowStamp(0)))
	}
	lender.posts(2)
	ok(errors.Join(c.store.db.Delete(c.keyOf("club", c.posts(2)[0]), nil), c.store.db.Delete(c.channelKey("club"), nil)))
	c.setAsideWithoutKinds("kl")
	c.recoverFor(1, lender.lend)
	if c.force(); c.span(&wire.Query{Channel: "club"}).ExpiredThrough > 0 || must(c.Page("club", 0, 1)).Record(1).Lost() {
		t.Error("the first message has gone")
	}
}

func TestAFailedAttemptGetsNoIDFromItsPlaceInTheLog(t *testing.T) {
	t.Parallel()
	c := newOnlyCopy(t)
	c.post(1, "ants")
	failed := []*raftpb.Entry{changeSends(c.logged("ants"), func(_ int, send *wire.Content) { send.Key, send.ExpiresMs = "failed", 1 })}
	ok(c.Write([]*replica.Write{{Entries: failed}}))
	must(c.Apply(replica.Apply{Entries: failed}))
	c.post(2, "ants")
	ok(c.store.db.Delete(c.logKey(3), nil))
	c.setAsideWithoutKinds("km")
	if c.force(); !slices.Contains(c.lostOf(), label("ants", 2)) {
		t.Error("a message that no source has is not lost")
	}
}

func TestAMessagePastALostHeadStaysDeleted(t *testing.T) {
	t.Parallel()
	for _, lost := range []string{"cjm", "cklm"} {
		c, older := newOnlyCopy(t), newOnlyCopy(t)
		older.posts(2)
		c.commit(deletion(3, "ada", false, c.posts(2)[0]))
		c.setAsideWithoutKinds(lost)
		c.recoverFor(1, older.lend)
		c.force()
		if page := must(c.Page("club", 0, 2)); !page.Record(1).Erased() || page.Record(2).Erased() || page.Record(2).Lost() {
			t.Errorf("without %s, the deleted message is %q, and the next %q", lost, page.Record(1), page.Record(2))
		}
	}
}

func TestABlankedPostDoesNotDisproveTheMessagesBeforeIt(t *testing.T) {
	t.Parallel()
	c, lender := newOnlyCopy(t), newOnlyCopy(t)
	c.post(4, "ants")
	lender.post(2, "ants")
	deleted := apply.NewTombstone("ants", must(c.Page("ants", 2, 3)).Record(3), nil)
	ok(c.store.db.Delete(c.keyOf("ants", c.ids["ants"][1]), nil))
	c.setAsideWithoutKinds("l")
	ok(Deletions{c.Shard}.Add(deleted))
	ok(c.store.AsidePurge().Run(t.Context(), network, noCutoff))
	c.recoverFor(1, lender.lend)
	c.force()
	if page := must(c.Page("ants", 0, 4)); page.Record(2).Lost() || !page.Record(3).Erased() {
		t.Errorf("the deleted message is %.80q, and the one before %.80q", page.Record(3), page.Record(2))
	}
}
