package store

import (
	"bytes"
	"errors"
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"go.etcd.io/raft/v3/raftpb"

	"github.com/shardline/shardline/internal/home/apply"
	"github.com/shardline/shardline/internal/home/replica"
	"github.com/shardline/shardline/internal/home/replica/savepb"
	"github.com/shardline/shardline/internal/proto/chain"
	"github.com/shardline/shardline/internal/proto/netmap"
	"github.com/shardline/shardline/internal/proto/wire"
	"github.com/shardline/shardline/test/rig/slow"
)

// perBlock is the most messages of an onlyCopy that a table's block or a log's page reaches.
const perBlock = 4

// onlyCopy is a seat with nobody to mend it, and all that it has saved.
type onlyCopy struct {
	*seat
	t      *testing.T
	files  *vfs.MemFS
	folder *Folder
	ids    map[string][]chain.ID
}

func label(name string, seq int) string { return fmt.Sprintf("<%s %d>", name, seq) }

func newOnlyCopy(t *testing.T) *onlyCopy {
	c := &onlyCopy{t: t, files: vfs.NewCrashableMem(), ids: map[string][]chain.ID{}}
	c.seat = open(t, c.files, "/data")
	c.store.events.compactions.allowed.Store(false)
	ok(c.Write([]*replica.Write{{Hard: &savepb.Hard{Version: 1}}}))
	return c
}

// logged returns the next entry. Its messages get adjacent stamps, and there is a new period every few entries.
func (c *onlyCopy) logged(names ...string) *raftpb.Entry {
	index := c.last + 1
	batch, seqs := &savepb.Batch{Stamp: uint64(stampOf(index << 20))}, map[string]int{}
	for _, name := range names {
		seqs[name]++
		text := label(name, len(c.ids[name])+seqs[name])
		batch.Sends = append(batch.Sends, savepb.Encode(&wire.Content{
			Channel: name, User: "ada", Key: text[1:], Payload: append([]byte(text), make([]byte, 11<<10)...),
			Sender: make([]byte, 32), Salt: bytes.Repeat([]byte{1}, 16), ExpiresMs: chain.Stamp(batch.Stamp).UnixMilli(),
		}))
	}
	return &raftpb.Entry{Term: new(uint64(1)), Index: &index, Data: savepb.Encode(batch)}
}

func (c *onlyCopy) post(entries int, names ...string) {
	for range entries {
		job := replica.Apply{Entries: []*raftpb.Entry{c.logged(names...)}}
		ok(c.Write([]*replica.Write{{Entries: job.Entries, Sync: true}}))
		for i, outcome := range must(c.Apply(job)).Outcomes[c.last] {
			c.ids[names[i]] = append(c.ids[names[i]], outcome.ID)
		}
	}
}

// tableOf returns the path of the newest table with keys of a kind.
func (c *onlyCopy) tableOf(kind byte) (path string) {
	for _, table := range must(c.store.tablesIn(c.bounds(kind))) {
		path = max(path, "/data/db/"+fileOf(table))
	}
	return path
}

// spoil flips a bit of a byte, counted from the end if at is negative.
func (c *onlyCopy) spoil(path string, at int) {
	data := readFile(c.files, path)
	data[(len(data)+at)%len(data)] ^= 1
	writeFile(c.files, path, data)
}

func (c *onlyCopy) spoilRecord(name string, seq int) {
	for _, table := range must(c.store.tablesIn(c.bounds(kindRecord))) {
		path := "/data/db/" + fileOf(table)
		if at := bytes.Index(readFile(c.files, path), []byte(label(name, seq))); at >= 0 {
			c.spoil(path, at)
		}
	}
}

// crash leaves the store as it is, and goes on with a copy of its disk.
func (c *onlyCopy) crash() {
	ok(c.store.Sync())
	c.files = c.files.CrashClone(vfs.CrashCloneCfg{})
	c.files.TestingSetDiskUsage(vfs.DiskUsage{TotalBytes: 100 << 30, AvailBytes: 50 << 30})
}

// restart opens the copy, and sets it aside as a bridge would.
func (c *onlyCopy) restart() (setAside bool) {
	c.folder = must(Lock(c.files, "/data"))
	err := c.load()
	if setAside = errors.Is(err, ErrDamaged); setAside {
		must(c.folder.SetAside())
		err = c.load()
	}
	ok(err)
	return setAside
}

func (c *onlyCopy) load() error {
	s, err := c.folder.Open(network, quiet)
	if err != nil {
		return err
	}
	shard, saved, err := s.Load(7)
	if err == nil {
		_, err = shard.CheckTables(c.t.Context())
	}
	if err != nil {
		return errors.Join(err, s.Close())
	}
	c.t.Cleanup(func() { ok(s.Close()) })
	c.seat = &seat{Shard: shard, saved: saved}
	return nil
}

func forced() *netmap.Map {
	m := &netmap.Map{Network: network.Network, Shards: slices.Clone(network.Shards)}
	m.Shards[7].Epoch = 1
	return m
}

// force does what a lone survivor does on the operator's word.
func (c *onlyCopy) force() {
	ctx := c.t.Context()
	if c.last == 0 {
		must(c.Recover(ctx, forced()))
		must(c.store.SettleSpare(c.number, 1))
		shard, saved, err := c.store.Load(c.number)
		c.seat = &seat{Shard: must(shard, err), saved: saved}
	}
	ok(c.GiveUp(ctx, must(c.FillFromAsides(ctx, forced(), must(c.Holes(ctx, must(c.Rots()))))), nil))
	for rots := must(c.Rots()); len(rots) > 0; rots = must(c.Rots()) {
		ok(c.Rewrite(ctx, rots[0]))
	}
	ok(c.Prove(ctx))
	tail := slices.DeleteFunc(c.saved.Entries, func(entry *raftpb.Entry) bool { return entry.GetIndex() <= c.progress.Index })
	must(c.Rebuild(&replica.Write{Hard: &savepb.Hard{Epoch: 1, BaseTerm: 2, BaseIndex: c.last + 1}, Rebuild: &replica.Rebuild{Found: true, Tail: tail}}))
}

// lostOf checks that each message is as it was saved or is marked as lost, also in a tail and after a refill. It returns the lost.
func (c *onlyCopy) lostOf() (lost []string) {
	c.t.Helper()
	other, all := open(c.t, vfs.NewMem(), "/data"), []chain.ID{}
	other.refillFrom(c.seat, 1000)
	for _, name := range slices.Sorted(maps.Keys(c.ids)) {
		for i, id := range c.ids[name] {
			record, text := must(other.Page(name, uint64(i), uint64(i+1))).Record(uint64(i+1)), label(name, i+1)
			byKey := must(c.Find(apply.Name{Channel: name, User: "ada", Key: text[1:]}))
			if all = append(all, record.ID()); record.Lost() && byKey == nil {
				lost = append(lost, text)
			} else if record.ID() != id || !bytes.HasPrefix(record.Payload(), []byte(text)) || !bytes.Equal(byKey, record) {
				c.t.Errorf("%s has become %.100q", text, record)
			}
		}
	}
	slices.SortFunc(all, chain.ID.Compare)
	for i, id := range all[:len(all)-1] {
		if tail := tailFrom(id.Stamp()); !tail.ask(c.seat, 1) && i < len(all)-2 || len(tail.ids) == 0 || tail.ids[0] != all[i+1] {
			c.t.Fatalf("a tail after %v goes on with %v, and not with %v", id, tail.ids, all[i+1])
		}
	}
	return lost
}

func (c *onlyCopy) span(query *wire.Query) *wire.Span {
	view := must(c.View())
	defer view.Close()
	return must(view.Spans([]*wire.Query{query}))[0]
}

func TestBadBlocksCostOnlyTheirOwnMessages(t *testing.T) {
	slow.Test(t)
	t.Parallel()
	for seed := range uint64(2) {
		random, c := rand.New(rand.NewPCG(seed, 0)), newOnlyCopy(t)
		c.post(10, "ants", "bees", "ants", "bees", "bees", "ants")
		ok(c.store.db.Flush())
		c.crash()
		spoiled := []int{1 + random.IntN(30), 1 + random.IntN(30), 1 + 29*int(seed%2)}
		c.spoilRecord("ants", spoiled[0])
		for _, seq := range spoiled {
			c.spoilRecord("bees", seq)
		}
		c.restart()
		c.force()
		if lost := c.lostOf(); len(lost) > 4*(perBlock-1) || !slices.Contains(lost, label("bees", spoiled[2])) {
			t.Errorf("seed %d: blocks with %v have cost %v", seed, spoiled, lost)
		}
		for _, id := range c.ids["bees"] {
			if span := c.span(&wire.Query{Channel: "bees", After: chain.CursorAt(id)}); span.ResetTo != nil || span.After.Seq != id.Seq() {
				t.Errorf("seed %d: a reader that had seq %d gets %v", seed, id.Seq(), span)
			}
			since, until := chain.NewID(id.Stamp(), 0, 0, 0), chain.NewID(id.Stamp()+1, 0, 0, 0)
			if span := c.span(&wire.Query{Channel: "bees", AfterId: since[:], BeforeId: until[:]}); span.Through < id.Seq() || span.After.Seq >= span.Through {
				t.Errorf("seed %d: a reader of the time of seq %d gets %v", seed, id.Seq(), span)
			}
		}
	}
}

func TestADamagedIndexCostsNoMessage(t *testing.T) {
	t.Parallel()
	c := newOnlyCopy(t)
	c.post(3, "ants", "bees", "ants")
	ok(c.store.db.Flush())
	c.crash()
	c.spoil(c.tableOf(kindRecord), -20)
	c.restart()
	c.force()
	if lost := c.lostOf(); len(lost) > 0 {
		t.Errorf("it has cost %v", lost)
	}
}

func TestAGiveUpThatIsCutShortGoesOnAfterARestart(t *testing.T) {
	slow.Test(t)
	t.Parallel()
	for _, rechained := range []bool{false, true} {
		c := newOnlyCopy(t)
		c.post(4, "ants", "ants", "ants")
		ok(c.store.db.Flush())
		c.crash()
		c.spoilRecord("ants", 5)
		c.restart()
		if rots := must(c.Rots()); rechained {
			ok(c.GiveUp(t.Context(), must(c.Holes(t.Context(), rots)), nil))
		} else {
			ok(c.cut(t.Context(), rots[0]))
		}
		c.crash()
		if c.restart() {
			t.Fatal("the copy passes for damaged")
		}
		c.force()
		if lost := c.lostOf(); len(lost) == 0 || len(lost) > perBlock {
			t.Errorf("it has cost %v", lost)
		}
	}
}

func (c *onlyCopy) newestFile(part string) (path string) {
	for _, name := range must(c.files.List("/data/db")) {
		if strings.Contains(name, part) {
			path = max(path, "/data/db/"+name)
		}
	}
	return path
}
