package store

import (
	"errors"
	"slices"
	"syscall"
	"testing"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
	"go.etcd.io/raft/v3/raftpb"

	"github.com/shardline/shardline/internal/home/replica"
	"github.com/shardline/shardline/internal/home/replica/savepb"
	"github.com/shardline/shardline/internal/home/stranded"
	"github.com/shardline/shardline/internal/proto/wire"
)

// setAsideWithoutRecords loses every table of them.
func (c *onlyCopy) setAsideWithoutRecords() {
	ok(errors.Join(c.store.wipeLogs(), syncDir(c.files, "/data/db")))
	tables := must(c.store.tablesIn(c.bounds(kindRecord)))
	c.setAside()
	for _, table := range tables {
		ok(c.files.Remove("/data/damaged-1/" + fileOf(table)))
	}
}

func (c *onlyCopy) recoverWithoutRecords() {
	c.setAsideWithoutRecords()
	c.force()
}

func TestARecoveryCostsNoMessageThatTheLogStillHas(t *testing.T) {
	t.Parallel()
	for name, unlogged := range map[string][]int{"a whole log": nil, "its end": {1, 2}, "its middle": {1, 5, 10}} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			c := newOnlyCopy(t)
			c.post(10, "ants")
			var want []string
			for _, seq := range unlogged {
				ok(c.store.db.Delete(c.logKey(uint64(seq)), nil))
				want = append(want, label("ants", seq))
			}
			c.recoverWithoutRecords()
			if lost := c.lostOf(); !slices.Equal(lost, want) {
				t.Errorf("it has cost %v, and not %v", lost, want)
			}
		})
	}
}

func TestAFailedAttemptDoesNotStandInForALostMessage(t *testing.T) {
	t.Parallel()
	c := newOnlyCopy(t)
	c.post(1, "ants")
	failed := []*raftpb.Entry{changeSends(c.logged("ants"), func(_ int, send *wire.Content) { send.Payload, send.ExpiresMs = []byte("failed"), 1 })}
	ok(c.Write([]*replica.Write{{Entries: failed}}))
	must(c.Apply(replica.Apply{Entries: failed}))
	c.post(2, "ants")
	ok(c.store.db.Delete(c.logKey(1), nil))
	ok(c.store.db.Delete(c.logKey(3), nil))
	c.recoverWithoutRecords()
	if lost := c.lostOf(); !slices.Equal(lost, []string{label("ants", 1), label("ants", 2)}) {
		t.Errorf("it has cost %v", lost)
	}
}

func TestAMessageThatARecoveryTakesFromTheLogStaysDeleted(t *testing.T) {
	t.Parallel()
	c := newOnlyCopy(t)
	c.commit(deletion(3, "ada", false, c.posts(2)[0]))
	c.recoverWithoutRecords()
	if page := must(c.Page("club", 0, 3)); !page.Record(1).Erased() || page.Record(2).Erased() || page.Record(2).Lost() {
		t.Errorf("the deleted message is %q, and the next %q", page.Record(1), page.Record(2))
	}
}

func TestAFolderThatCannotBeListedDoesNotPassForEmpty(t *testing.T) {
	t.Parallel()
	p := newPair(t)
	p.table(kindRecord, "club")
	p.restart(0, func(op errorfs.Op) error {
		if op.Kind == errorfs.OpList && op.Path == "/data/damaged-1" {
			return syscall.EMFILE
		}
		return nil
	})
	ok(p.files.MkdirAll("/data/damaged-1", 0o700))
	view := must(p.View())
	defer view.Close()
	lower, upper := p.bounds(kindRecord)
	_, gleaning := p.Glean(t.Context(), forced(), nil)
	_, recovery := p.Recover(t.Context(), forced())
	for _, err := range []error{gleaning, recovery, view.Lend(t.Context(), forced(), lower, upper, func(*savepb.Pairs) error { return nil })} {
		if !errors.Is(err, syscall.EMFILE) {
			t.Errorf("it gave %v", err)
		}
	}
}

func TestARecoveryWithoutSendKeysCostsNoMessageThatTheLogStillHas(t *testing.T) {
	t.Parallel()
	c := newOnlyCopy(t)
	c.post(3, "ants")
	lower, upper := c.bounds(kindName)
	ok(c.store.db.DeleteRange(lower, upper, nil))
	if c.recoverWithoutRecords(); len(c.lostOf()) > 0 {
		t.Errorf("it has cost %v", c.lostOf())
	}
}

func TestARecoveryBeginsFromTheLatestCopyEvenIfAnOlderOneHasLaterRecordsLeft(t *testing.T) {
	t.Parallel()
	c := newOnlyCopy(t)
	c.post(3, "ants")
	ok(c.store.db.Checkpoint("/data/older", pebble.WithFlushedWAL()))
	c.post(3, "ants")
	c.setAsideWithoutRecords()
	ok(c.files.Rename("/data/damaged-1", "/data/damaged-2"))
	ok(c.files.Rename("/data/older", "/data/damaged-1"))
	c.force()
	if head := must(c.Head("ants")).ID; head != c.ids["ants"][5] {
		t.Fatalf("the channel ends at seq %d of 6", head.Seq())
	}
	if lost := c.lostOf(); len(lost) > 0 {
		t.Errorf("it has cost %v", lost)
	}
}

func TestARecoveryBeginsFromACopyOfWhichOnlyTheHeadsAreLeft(t *testing.T) {
	t.Parallel()
	c := newOnlyCopy(t)
	c.post(3, "ants")
	lender := open(t, vfs.NewMem(), "/data")
	lender.refillFrom(c.seat, 1000)
	lower, upper := c.bounds(kindLog)
	ok(c.store.db.DeleteRange(lower, upper, nil))
	c.setAsideWithoutRecords()
	if losses, err := c.Recover(t.Context(), forced(), (&pair{helper: lender}).fetch); err != nil || len(losses.Holes) > 0 {
		t.Errorf("it has cost %v: %v", losses.Holes, err)
	}
}

// No hash proves the IDs of those sends. See journal/bugs/operator-cut-table-loses-posts-that-log-has.md.
func TestSiftingFindsThePartOfAHoleThatOnlyTheLogHas(t *testing.T) {
	t.Parallel()
	c := newOnlyCopy(t)
	c.post(3, "ants")
	ok(c.store.db.Delete(c.logKey(1), nil))
	c.setAsideWithoutKinds("km")
	c.force()
	holder, folders := stranded.Holder{Erased: c.Erased, Find: c.Find}, c.store.IdleFolders(forced())
	var lacking []string
	for _, file := range must(folders.Files()) {
		must(folders.EachPost(t.Context(), file, func(_ uint32, post stranded.Post) {
			if held, _, err := holder.Has(post.Question()); !must(held, err) {
				lacking = append(lacking, string(post.Record.Key()))
			}
		}))
	}
	for seq := 2; seq <= 3; seq++ {
		if lost := label("ants", seq); slices.Contains(c.lostOf(), lost) != slices.Contains(lacking, lost[1:]) {
			t.Errorf("the force has given up %v, and sifting keeps %v", c.lostOf(), lacking)
		}
	}
}

func TestTheKeyOfARecordThatAForceHasDroppedVouchesForNothing(t *testing.T) {
	t.Parallel()
	survivor, ahead := open(t, vfs.NewMem(), "/data"), open(t, vfs.NewMem(), "/data")
	for _, s := range []*seat{survivor, ahead} {
		s.save("club", "shared", []byte("text"))
	}
	cutOff := ahead.save("club", "cut off", []byte("text"))
	ok(survivor.Stage(0, "club", must(ahead.Page("club", 1, 2))))
	survivor.force(1)
	for _, key := range []string{"damaged", "damaged too", "sound"} {
		survivor.save("club", key, []byte("text"))
	}
	lend := func(_ uint32, span Rot, take func(*savepb.Pairs) error) (replica.MarkPages, error) {
		view := must(ahead.View())
		defer view.Close()
		return nil, view.Lend(t.Context(), network, span.Lower, span.Upper, take)
	}
	hole := Hole{leg{"club", periodOf(cutOff.Stamp()), 2, 3}}
	if record := must(survivor.Glean(t.Context(), forced(), []Hole{hole}, lend))[slot{"club", 2}]; record == nil || record.ID() == cutOff {
		t.Errorf("the damaged post, which the log still has, has become %q", record)
	}
}

func TestARecoveryFromAFolderTakesNoRecordThatAForceHasDropped(t *testing.T) {
	t.Parallel()
	c, ahead := newOnlyCopy(t), newOnlyCopy(t)
	c.post(1, "ants")
	ahead.post(1, "ants")
	entry := changeSends(ahead.logged("ants"), func(_ int, send *wire.Content) { send.Key, send.Payload = "cut off", []byte("cut off") })
	ahead.commit(entry)
	ok(c.Stage(0, "ants", must(ahead.Page("ants", 1, 2))))
	ok(c.store.db.Flush())
	ok(c.endRefill())
	c.seat.force(1)
	for range 3 {
		c.ids["ants"] = append(c.ids["ants"], c.commit(c.logged("ants")).ID)
	}
	lower, upper := c.bounds(kindLog)
	ok(c.store.db.DeleteRange(lower, upper, nil))
	for _, id := range c.ids["ants"][1:3] {
		ok(c.store.db.Delete(c.keyOf("ants", id), nil))
	}
	ok(c.store.db.Flush())
	ok(errors.Join(c.store.wipeLogs(), syncDir(c.files, "/data/db")))
	c.crash()
	ok(c.files.Rename("/data/db", "/data/damaged-2"))
	c.restart()

	m := forced()
	m.Shards[c.number].Epoch = 2
	must(c.Recover(t.Context(), m))
	must(c.store.SettleSpare(c.number, 2))
	if record, _, err := c.recordAt("ants", 2); err != nil || !record.Lost() {
		t.Errorf("the destroyed post has become %.100q: %v", record, err)
	}
}
