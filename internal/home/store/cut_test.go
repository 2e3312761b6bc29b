package store

import (
	"errors"
	"path/filepath"
	"sync/atomic"
	"testing"

	"github.com/shardline/shardline/internal/home/apply"
	"github.com/shardline/shardline/internal/home/replica/savepb"
	"github.com/shardline/shardline/internal/proto/wire"
)

func TestATableThatWaitsForItsMendingHoldsUpNoOtherShardsPurge(t *testing.T) {
	t.Parallel()
	const secret = "another shard's secret"
	for _, kind := range []byte{kindRecord, kindName} {
		p := newPair(t)
		bad := p.table(kind, "ants", "club", "zoo")
		for range 8 {
			p.table(kind, "ants", "club", "zoo")
		}
		p.restart(60, nil, bad)
		shard, _, err := p.store.Load(p.number + 1)
		other := &seat{Shard: must(shard, err)}
		id := other.save("club", "a", []byte(secret))
		ok(p.store.db.Flush())
		other.commit(deletion(other.last+1, "ada", false, id))
		other.forgetLog()

		await(t, "a compaction to meet the table", p.store.HoldsUpCompactions)
		must(p.store.CutOut(t.Context(), network, must(p.store.Rots())[0]))
		var purged atomic.Bool
		go func() { purged.Store(p.store.Purge(t.Context(), must(p.store.Residue())) == nil) }()
		await(t, "the text to go", func() bool {
			p.store.events.compactions.allow()
			return purged.Load() && len(p.holders(secret)) == 0
		})
		p.mendAll()
		p.wantWhole()
	}
}

func TestWhatIsCutOutFailsEveryReadUntilItIsMended(t *testing.T) {
	t.Parallel()
	for _, kind := range []byte{kindRecord, kindName} {
		p := newPair(t)
		bad := p.table(kind, "ants", "club", "zoo")
		p.table(kind, "ants", "club", "club", "zoo")
		p.restart(60, nil, bad)
		p.store.scrubNow(filepath.Base(bad))
		must(p.store.CutOut(t.Context(), network, must(p.store.Rots())[0]))
		p.restart(0, nil)

		rot, view := must(p.store.Rots())[0], must(p.View())
		_, find := p.Find(apply.Name{Channel: "club", User: "ada", Key: "club/1"})
		_, spare := p.WriteSpare(t.Context())
		reads := map[string]error{"a send key": find, "a spare": spare, "a mending": view.Range(rot.Lower, rot.Upper, func(*savepb.Pairs) error { return nil })}
		if kind == kindRecord {
			_, reads["a page"] = p.Page("club", 0, 3)
			_, reads["a span"] = view.Spans([]*wire.Query{{Channel: "club", After: &wire.Cursor{Seq: 1}}})
		}
		view.Close()
		for what, err := range reads {
			if !errors.Is(err, ErrRotten) {
				t.Errorf("kind %c: %s gave %v", kind, what, err)
			}
		}
		if p.store.Backup(t.Context(), "/backup") == nil {
			t.Errorf("kind %c: a backup was taken", kind)
		}
		must(p.Page("club", 2, 3))
		ok(p.Audit(t.Context(), true))
		p.mendAll()
		p.restart(0, nil)
		p.wantWhole()
	}
}

func TestATableThatCanBeReadAgainAfterItsCutLosesNothing(t *testing.T) {
	t.Parallel()
	c := newOnlyCopy(t)
	c.post(1, "ants", "bees", "ants", "bees")
	ok(c.store.db.Flush())
	c.crash()
	path := c.tableOf(kindRecord)
	sound := readFile(c.files, path)
	c.spoil(path, 100)
	c.restart()
	aside := must(c.store.CutOut(t.Context(), network, must(c.Rots())[0]))
	writeFile(c.files, aside+"/"+filepath.Base(path), sound)
	c.force()
	if lost := c.lostOf(); len(lost) > 0 {
		t.Errorf("it has cost %v", lost)
	}
}

func TestACutKeepsWhatARefillHasStaged(t *testing.T) {
	t.Parallel()
	p := newPair(t)
	bad := p.table(kindRecord, "ants", "club", "zoo")
	staged := p.helper.save("club", "later", []byte("text"))
	ok(p.Stage(0, "club", must(p.helper.Page("club", 1, 2))))
	p.restart(60, nil, bad)
	p.store.scrubNow(filepath.Base(bad))
	must(p.store.CutOut(t.Context(), network, must(p.store.Rots())[0]))
	if record, _, err := p.record("club", staged); record == nil {
		t.Errorf("the staged record is gone: %v", err)
	}
}
