package store

import (
	"bytes"
	"testing"

	"github.com/cockroachdb/pebble/v2"
	"go.etcd.io/raft/v3/raftpb"

	"github.com/shardline/shardline/internal/home/apply"
	"github.com/shardline/shardline/internal/home/replica"
	"github.com/shardline/shardline/internal/home/replica/savepb"
	"github.com/shardline/shardline/internal/proto/chain"
	"github.com/shardline/shardline/internal/proto/netmap"
	"github.com/shardline/shardline/internal/proto/wire"
)

// logDeletion adds a user's deletion to the log, and returns its entry.
func (c *onlyCopy) logDeletion(user string, id chain.ID) []*raftpb.Entry {
	index := c.last + 1
	stamp := stampOf(index << 20)
	send := &wire.Content{
		Kind: wire.Kind_KIND_DELETION, Channel: "club", User: user, Key: id.String(), Payload: id[:],
		Sender: make([]byte, 32), Salt: make([]byte, 16), ExpiresMs: stamp.UnixMilli(),
	}
	data := savepb.Encode(&savepb.Batch{Stamp: uint64(stamp), Sends: [][]byte{savepb.Encode(send)}})
	entries := []*raftpb.Entry{{Term: new(uint64(1)), Index: &index, Data: data}}
	ok(c.Write([]*replica.Write{{Entries: entries}}))
	return entries
}

func (c *onlyCopy) setAside() {
	c.crash()
	ok(c.files.Rename("/data/db", "/data/damaged-1"))
	c.restart()
}

func (c *onlyCopy) wantDeleted(purge *AsidePurge, m *netmap.Map, want ...bool) {
	c.t.Helper()
	ok(purge.Run(c.t.Context(), m, noCutoff))
	for i, want := range want {
		if got := len(must(c.Tombstones(apply.Name{Channel: "club", User: "ada", Key: label("club", i+1)[1:]}))) > 0; got != want {
			c.t.Errorf("in epoch %d, seq %d is deleted: %v", m.Shards[c.number].Epoch, i+1, got)
		}
	}
}

func TestAForceFindsTheDeletionsThatAFolderHasOnlyLogged(t *testing.T) {
	t.Parallel()
	c := newOnlyCopy(t)
	c.post(3, "club")
	ok(c.Write([]*replica.Write{{Entries: []*raftpb.Entry{c.logged("club")}}}))
	c.logDeletion("ada", must(c.unapplied(1))[0].Run.Record(4).ID())
	c.logDeletion("ada", c.ids["club"][0])
	c.logDeletion("eve", c.ids["club"][1])
	c.setAside()
	purge := c.store.AsidePurge()
	c.wantDeleted(purge, network, false, false, false, false)
	c.wantDeleted(purge, forced(), true, false, false, true)
}

// The sender of each of these can have been told that it has failed.
func TestAFoldersLoggedDeletionThatFailedStaysVoid(t *testing.T) {
	t.Parallel()
	behind := func(key string, salt byte) func(*wire.Content) {
		return func(send *wire.Content) {
			send.Behind = &wire.Behind{Key: key, Salt: bytes.Repeat([]byte{salt}, chain.SaltBytes)}
		}
	}
	for name, test := range map[string]struct {
		change  func(*wire.Content)
		deletes bool
	}{
		"the author's":                     {func(*wire.Content) {}, true},
		"a moderator's":                    {func(send *wire.Content) { send.User, send.Moderates = "eve", true }, true},
		"behind a purged post":             {behind("club 2>", 1), true},
		"another user's":                   {func(send *wire.Content) { send.User = "eve" }, false},
		"another channel's moderator's":    {func(send *wire.Content) { send.Channel, send.Moderates = "den", true }, false},
		"expired":                          {func(send *wire.Content) { send.ExpiresMs-- }, false},
		"under a used key":                 {func(send *wire.Content) { send.Key = "club 1>" }, false},
		"behind a refused post":            {behind("refused", 1), false},
		"behind a repeat of a purged post": {behind("club 2>", 2), false},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			c := newOnlyCopy(t)
			c.post(2, "club")
			purged := apply.NewTombstone("club", must(c.Page("club", 0, 2)).Record(2), nil)
			deletion := changeSends(c.logged("club"), func(_ int, send *wire.Content) {
				send.Kind, send.Key, send.Payload = wire.Kind_KIND_DELETION, "deletion", c.ids["club"][0][:]
				test.change(send)
			})
			ok(c.Write([]*replica.Write{{Entries: []*raftpb.Entry{deletion}, Sync: true}}))
			c.setAside()
			ok(Deletions{c.Shard}.Add(purged))
			purge := c.store.AsidePurge()
			c.wantDeleted(purge, network, false)
			c.wantDeleted(purge, forced(), test.deletes)
		})
	}
}

func TestAFoldersLoggedDeletionIsVoidBehindAPostWhoseSaltIsUnknown(t *testing.T) {
	t.Parallel()
	for _, erased := range []bool{true, false} {
		c := newOnlyCopy(t)
		c.post(1, "club")
		first := must(c.Page("club", 0, 1)).Record(1)
		repeat := chain.Fields{ID: chain.NewID(stampOf(9<<20), c.number, 1, 1), User: "ada", Key: "club 1>", Salt: first.Salt(), Payload: first.Payload()}
		repeat.Salt[chain.SaltBytes-1]++
		tombstone := apply.NewTombstone("club", chain.AppendRecord(nil, repeat), nil)
		if erased {
			tombstone = apply.NewErasure("ada", first.ID())
		}
		c.post(1, "club")
		deletion := changeSends(c.logged("club"), func(_ int, send *wire.Content) {
			send.Kind, send.Key, send.Payload = wire.Kind_KIND_DELETION, "deletion", c.ids["club"][1][:]
			send.Behind = &wire.Behind{Key: repeat.Key, Salt: repeat.Salt[:]}
		})
		ok(c.Write([]*replica.Write{{Entries: []*raftpb.Entry{deletion}, Sync: true}}))
		c.setAside()
		ok(Deletions{c.Shard}.Add(tombstone))
		purge := c.store.AsidePurge()
		c.wantDeleted(purge, network)
		c.wantDeleted(purge, forced())
		if len(must(c.Tombstones(apply.Name{Channel: "club", User: "ada", Key: "club 2>"}))) > 0 {
			t.Errorf("by an erasure: %v: the deletion was carried out", erased)
		}
	}
}

func TestAFoldersLoggedDeletionIsVoidIfTheShardWentOnWithoutIt(t *testing.T) {
	t.Parallel()
	c := newOnlyCopy(t)
	c.post(1, "club")
	c.logDeletion("ada", c.ids["club"][0])
	c.setAside()
	clear(c.ids)
	c.post(3, "club")
	c.wantDeleted(c.store.AsidePurge(), forced(), false)
	c.found(1)
	c.wantDeleted(c.store.AsidePurge(), forced(), false)
}

func TestTheDeletionsOfAFolderWithoutASetAreFound(t *testing.T) {
	t.Parallel()
	c := newOnlyCopy(t)
	c.post(3, "club")
	must(c.Apply(replica.Apply{Entries: c.logDeletion("ada", c.ids["club"][1])}))
	ok(c.repair(func(batch *pebble.Batch) error { return c.eraseStored(batch, "club", c.ids["club"][2]) }))
	old := c.content()
	old[string(labelKey)] = string(labelOf(5, network))

	c = newOnlyCopy(t)
	db := must(pebble.Open("/data/damaged-1", &pebble.Options{FS: c.files, Logger: c.store.tables.Logger}))
	for key, value := range old {
		if key[0] != kindTombstone && key[0] != kindByPlace && key[0] != kindByStamp {
			ok(db.Set([]byte(key), []byte(value), pebble.Sync))
		}
	}
	ok(db.Close())
	c.crash()
	c.restart()
	c.wantDeleted(c.store.AsidePurge(), network, false, true, true)
}
