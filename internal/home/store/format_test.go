package store

import (
	"flag"
	"fmt"
	"maps"
	"os"
	"slices"
	"testing"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"
	"go.etcd.io/raft/v3/raftpb"
	"google.golang.org/protobuf/proto"

	"github.com/shardline/shardline/internal/home/apply"
	"github.com/shardline/shardline/internal/home/replica"
	"github.com/shardline/shardline/internal/home/replica/savepb"
	"github.com/shardline/shardline/internal/proto/chain"
	"github.com/shardline/shardline/internal/proto/identity"
	"github.com/shardline/shardline/internal/proto/wire"
)

var writeFixture = flag.Bool("write-fixture", false, "write the current format's fixture afresh")

func fixture(format int) string { return fmt.Sprint("testdata/format-", format) }

// sample stores a little of everything.
func sample(t *testing.T, files vfs.FS, dir string) *seat {
	s := open(t, files, dir)
	s.save("club", "a", []byte("hello"))
	s.found(1)
	ok(s.repair(func(batch *pebble.Batch) error {
		last := apply.Mark{ID: chain.NewID(stampOf(0)+2, s.number, 1, 2)}
		s.putChannel(batch, "expired", channel{head: last, gone: last, epochEnds: []chain.ID{chain.NewID(stampOf(0)+1, s.number, 0, 1)}})
		return nil
	}))
	s.save("club", "b", []byte("again"))
	ok(s.Write([]*replica.Write{{Entries: []*raftpb.Entry{s.entry(1, s.last+1, "club", "c", []byte("only in the log"))}, Sync: true}}))
	deleted := chain.NewID(stampOf(1), s.number, 1, 1)
	records := chain.AppendRecord(nil, chain.Fields{ID: deleted, User: "ada", Key: "d", Payload: []byte("deleted")})
	records = chain.AppendRecord(records, chain.Fields{ID: chain.NewID(stampOf(2), s.number, 1, 2), User: "ada", Key: "e", Payload: deleted[:], Kind: wire.Kind_KIND_DELETION})
	ok(s.Stage(1, "staged", must(chain.NewRun(0, chain.Hash{}, records))))
	ok(Deletions{s.Shard}.Merge(identity.Key{2}, []apply.Tombstone{apply.NewErasure("eve", deleted)}, Place{3}))
	// The data of a former seat, whose one logged post has expired.
	former, _, err := s.store.Load(s.number + 1)
	ok(must(former, err).Write([]*replica.Write{{Entries: []*raftpb.Entry{s.entry(1, 1, "gone", "a", []byte("expired"))}}}))
	ok(s.store.EraseInFormerSeat(t.Context(), s.number+1, stampOf(2), func(step func() error) error { return step() }))
	return s
}

// Each fixture is a data folder. Every later release must still read it.
func TestEveryFormatStillOpens(t *testing.T) {
	if *writeFixture {
		ok(os.RemoveAll(fixture(Format)))
		s := sample(t, vfs.Default, t.TempDir())
		ok(s.store.Backup(fixture(Format)))
		must(s.WriteSpare(t.Context()))
		ok(os.CopyFS(fixture(Format)+"/db/spare-7", os.DirFS(s.store.sparePath(s.number, ""))))
	}
	for format := 1; format <= Format; format++ {
		s := open(t, vfs.Default, copyOf(t, fixture(format)))
		must(s.Apply(replica.Apply{Epoch: s.saved.Hard.Epoch, Entries: s.saved.Entries[1:]}))
		run := must(s.Page("club", 0, 3))
		var got string
		for seq := range uint64(3) {
			got += fmt.Sprintf("%v %s; ", run.Record(seq+1).ID(), run.Record(seq+1).Payload())
		}
		if want := "01Q9GD6E01000G0W0000000001 hello; 01Q9GD6E03000G0W0100000002 again; 01Q9GD6E04000G0W0100000003 only in the log; "; got != want {
			t.Errorf("format %d: got %q", format, got)
		}
		if s.save("club", "a", []byte("hello")) != run.Record(1).ID() {
			t.Errorf("format %d: the first send key has been forgotten", format)
		}
	}
}

func TestEveryFormatsSpareStillComesBack(t *testing.T) {
	for format := 5; format <= Format; format++ {
		s := open(t, vfs.Default, copyOf(t, fixture(format)))
		before, run := must(s.store.Copy(s.number)), must(s.Page("club", 0, 2))
		must(s.Rebuild(&replica.Write{Hard: &savepb.Hard{Epoch: 2}, Rebuild: &replica.Rebuild{}}))
		must(s.store.SettleSpare(s.number, 3))
		shard, _, err := s.store.Load(s.number)
		ok(err)
		(&seat{Shard: shard}).wantKept(t, "club", []chain.ID{run.Record(1).ID(), run.Record(2).ID()})
		if after := must(s.store.Copy(s.number)); after.Index != before.Index || after.Epoch != before.Epoch {
			t.Errorf("format %d: a copy of %+v came back as %+v", format, before, after)
		}
	}
}

func (s *seat) content() map[string]string {
	pairs := map[string]string{}
	ok(s.store.scan(s.store.db, nil, nil, func(key, value []byte) (bool, error) {
		if key[0] == kindResidue {
			key = key[:len(key)-8]
		}
		pairs[string(key)] = string(value)
		return true, nil
	}))
	return pairs
}

// If this fails after the format has been released, raise Format, migrate, and run it with -write-fixture.
func TestWhatIsStoredIsStillItsFormat(t *testing.T) {
	now, then := sample(t, vfs.NewMem(), "/data").content(), open(t, vfs.Default, copyOf(t, fixture(Format))).content()
	if !maps.Equal(now, then) {
		t.Errorf("this build stores\n%q\nand format %d is\n%q", now, Format, then)
	}
	var fields []int
	for _, stored := range []proto.Message{new(savepb.Batch), new(savepb.Progress), new(savepb.End), new(savepb.Hard), new(savepb.Tenure), new(savepb.SeatRecord), new(savepb.Holder)} {
		fields = append(fields, stored.ProtoReflect().Descriptor().Fields().Len())
	}
	if want := []int{11, 11, 3, 14, 1, 6, 2}; !slices.Equal(fields, want) {
		t.Errorf("the stored messages have %v fields, and those of format %d have %v", fields, Format, want)
	}
}
