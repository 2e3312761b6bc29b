package store

import (
	"context"
	"errors"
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
	"github.com/shardline/shardline/internal/proto/expiry"
	"github.com/shardline/shardline/internal/proto/identity"
	"github.com/shardline/shardline/internal/proto/keyed"
	"github.com/shardline/shardline/internal/proto/wire"
)

var writeFixture = flag.Bool("write-fixture", false, "write the current format's fixture afresh")

func fixture(format int) string { return fmt.Sprint("testdata/format-", format) }

// sample stores a little of everything.
func sample(t *testing.T, files vfs.FS, dir string) *seat {
	s := open(t, files, dir)
	s.save("club", "a", []byte("hello"))
	s.found(1)
	ok(s.store.KeepMap("the signed map"))
	ok(s.repair(func(batch *pebble.Batch) error {
		last := apply.Mark{ID: chain.NewID(stampOf(0)+2, s.number, 1, 2)}
		s.putChannel(batch, "expired", channel{head: last, gone: last, tally: tally{1, 1}, epochEnds: []chain.ID{chain.NewID(stampOf(0)+1, s.number, 0, 1)}})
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
	ok(s.store.EraseInFormerSeat(t.Context(), s.number+1, expiry.Cutoff{All: stampOf(2)}, func(step func() error) error { return step() }))
	sampleSeatsAndDamage(t, s.store, s.number-1)
	other, _, err := s.store.Load(s.number - 2)
	recovering := &seat{Shard: must(other, err)}
	recovering.saveAgain(recovering.strandedAt(0, "recovered"))
	sampleState(s.store, s.number-3)
	importing, _, err := s.store.Load(s.number - 4)
	imported := &seat{Shard: must(importing, err)}
	imported.importAged()
	imported.logCutoff(under("dm/", stampOf(1)))
	return s
}

// sampleState leaves a replaced value, a cleared one, a shared one and one about a message.
func sampleState(store *Store, number uint32) {
	shard, _, err := store.Load(number)
	s := &stateSeat{seat: &seat{Shard: must(shard, err)}, level: 2}
	message := s.send("ada", &wire.Content{Channel: "club", Key: "a"}).ID
	for _, w := range []keyed.Write{
		{Name: "mood", Value: []byte("replaced")},
		{Name: "mood", Value: []byte("glad")},
		{Name: "away", Value: []byte("cleared")},
		{Name: "away", Clears: true},
		{Name: "topic", Shared: true, Value: []byte("chess")},
		{Name: "like", About: message, Value: []byte("yes")},
	} {
		s.write("ada", w)
	}
	// An index that is begun by itself has a random generation.
	root := indexRoot{Generation: 1}
	ok(s.repair(func(batch *pebble.Batch) error { return batch.Set(s.setKey(kindIndex), root.encode(), nil) }))
	ok(s.TendIndex(context.Background()))
}

func sampleHard() *savepb.Hard {
	key := func(first byte) []byte { return append([]byte{first}, make([]byte, 31)...) }
	return &savepb.Hard{Epoch: 1, BaseTerm: 1, BaseIndex: 3, Owner: key(1), LaterTerm: 9, SeatRecord: &savepb.SeatRecord{
		Epoch: 1, Term: 1, Index: 4, MapVersion: 5, HeedsFrom: 6, Away: key(3), Holders: []*savepb.Holder{{Key: key(1)}, {Key: key(2), Filled: 2}, {}},
	}}
}

// sampleSeatsAndDamage gives a shard a lost record, a postponed post, a vacant seat, and a table that is cut out.
// Its last entry, which raises the feature level, is only in the log. It is marked as a spare that was taken back.
func sampleSeatsAndDamage(t *testing.T, store *Store, number uint32) {
	shard, _, err := store.Load(number)
	s := &seat{Shard: must(shard, err)}
	s.save("damaged", "a", []byte("lost"))
	s.save("damaged", "b", []byte("kept"))
	var hole Hole
	hole.name, hole.first, hole.through, hole.period = "damaged", 1, 1, periodOf(stampOf(1))
	ok(s.GiveUp(t.Context(), []Hole{hole}, nil))
	postponed := s.entry(1, 4, "damaged", "c", []byte("postponed"))
	postponed.Index = new(s.last + 1)
	force := &replica.Rebuild{Found: true, Logged: uint64(stampOf(3)), Tail: []*raftpb.Entry{postponed}, LoggedStamps: []chain.Stamp{stampOf(3)}}
	must(s.Rebuild(&replica.Write{Hard: sampleHard(), Rebuild: force}))
	for _, batch := range []*savepb.Batch{{SeatRecord: sampleHard().SeatRecord}, {Level: 1}} {
		entry := &raftpb.Entry{Term: new(uint64(1)), Index: new(s.last + 1), Data: savepb.Encode(batch)}
		ok(s.Write([]*replica.Write{{Entries: []*raftpb.Entry{entry}, Sync: true}}))
	}
	ok(s.repair(func(batch *pebble.Batch) error { return batch.Set(s.setKey(kindCursor, fromSpareCursor), nil, nil) }))
	ok(s.setCuts([]Rot{{number, s.periodKey(1, 0), s.periodKey(2, 0)}}))
	// A store that knows of a cut makes no backup.
	s.cuts.Store(nil)
}

func TestEveryFormatsSeatsAndDamageStillRead(t *testing.T) {
	for format := 6; format <= Format; format++ {
		first := open(t, vfs.Default, copyOf(t, fixture(format)))
		s, saved, err := first.store.Load(first.number - 1)
		ok(err)
		vacate, raise := new(savepb.Batch), new(savepb.Batch)
		ok(errors.Join(proto.Unmarshal(saved.Entries[0].Data, vacate), proto.Unmarshal(saved.Entries[1].Data, raise)))
		hard := sampleHard()
		if format < 7 {
			hard.SeatRecord.HeedsFrom = 0
		}
		if !proto.Equal(saved.Hard, hard) || !proto.Equal(vacate.SeatRecord, saved.Hard.SeatRecord) || raise.Level != 1 {
			t.Errorf("format %d has %v, and has logged %v and %v", format, saved.Hard, vacate, raise)
		}
		run := must(s.Page("damaged", 0, 2))
		if !run.Record(1).Lost() || string(run.Record(2).Payload()) != "kept" || len(s.cutRanges()) != 1 {
			t.Errorf("format %d has the records %q and %q, and the cuts %v", format, run.Record(1), run.Record(2), s.cutRanges())
		}
		founded := must(s.Page("damaged", 2, 3)).Record(3).ID().Stamp()
		end := &savepb.End{Stamp: uint64(run.Record(2).ID().Stamp()), Unbegun: 1, Logged: uint64(stampOf(3)), Founded: uint64(founded)}
		if format >= 12 {
			end.Unbegun, end.Unheard = 0, end.Stamp+1
		}
		if ends := s.progress.Ends; len(ends) != 1 || !proto.Equal(ends[0], end) {
			t.Errorf("format %d has the ends %v, not %v", format, ends, end)
		}
		if logged := must(s.readPostponements(s.store.db)).loggedAt(founded); logged != stampOf(3)+1 {
			t.Errorf("format %d has the postponed post as logged at %v", format, logged)
		}
		if _, marked := first.content()[string(s.setKey(kindCursor, fromSpareCursor))]; !marked {
			t.Errorf("format %d has lost the mark of a spare that was taken back", format)
		}
	}
}

func TestEveryFormatsRecoveredPostStillReads(t *testing.T) {
	for format := 11; format <= Format; format++ {
		first := open(t, vfs.Default, copyOf(t, fixture(format)))
		shard, _, err := first.store.Load(first.number - 2)
		s := &seat{Shard: must(shard, err)}
		post, stranded := must(s.Page("club", 0, 1)).Record(1), s.strandedAt(0, "recovered")
		if !post.Displaced() || string(post.AsFirst()) != string(stranded) || s.followAliases(stranded.ID()) != post.ID() {
			t.Errorf("format %d has %q, or no alias that leads there", format, post)
		}
	}
}

func TestEveryFormatsStateStillReads(t *testing.T) {
	for format := 11; format <= Format; format++ {
		first := open(t, vfs.Default, copyOf(t, fixture(format)))
		shard, _, err := first.store.Load(first.number - 3)
		s := &stateSeat{seat: &seat{Shard: must(shard, err)}}
		message := must(s.Head("club")).ID
		got, _, _ := s.readAll(&wire.StateQuery{})
		about, _, _ := s.readAll(&wire.StateQuery{About: [][]byte{message[:]}})
		maps.Copy(got, about)
		want := picture{{name: "mood", owner: "ada"}: "glad", {name: "topic"}: "chess", {about: message, name: "like", owner: "ada"}: "yes"}
		if !maps.Equal(got, want) {
			t.Errorf("format %d has the state %v", format, got)
		}
		away := must(s.Page(clubLog, 2, 3)).Record(3)
		slot, _ := keyed.SlotOfRecord(away)
		if !must(apply.Judge{Tombstones: s.Tombstones}.Cleared(clubLog, slot, away.ID())) {
			t.Errorf("format %d has forgotten that a value was cleared", format)
		}
	}
}

// Each fixture is a data folder. Every later release must still read it.
func TestEveryFormatStillOpens(t *testing.T) {
	if *writeFixture {
		ok(os.RemoveAll(fixture(Format)))
		s := sample(t, vfs.Default, t.TempDir())
		ok(s.store.Backup(t.Context(), fixture(Format)))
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
	for _, stored := range []proto.Message{new(savepb.Batch), new(savepb.Progress), new(savepb.End), new(savepb.Hard), new(savepb.Tenure), new(savepb.SeatRecord), new(savepb.Holder), new(savepb.Import), new(savepb.ImportStep)} {
		fields = append(fields, stored.ProtoReflect().Descriptor().Fields().Len())
	}
	if want := []int{14, 15, 8, 15, 1, 7, 2, 5, 7}; !slices.Equal(fields, want) {
		t.Errorf("the stored messages have %v fields, and those of format %d have %v", fields, Format, want)
	}
}
