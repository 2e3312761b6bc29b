package store

import (
	"errors"
	"fmt"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"go.etcd.io/raft/v3/raftpb"

	"github.com/shardline/shardline/internal/home/apply"
	"github.com/shardline/shardline/internal/home/replica"
	"github.com/shardline/shardline/internal/home/replica/savepb"
	"github.com/shardline/shardline/internal/proto/chain"
	"github.com/shardline/shardline/internal/proto/expiry"
	"github.com/shardline/shardline/internal/proto/wire"
)

// importEntry has a step with posts to the club, which are a year older than any entry.
func (s *seat) importEntry(step wire.ImportStep, after uint64, seqs ...uint64) *raftpb.Entry {
	order := &wire.Import{Shard: s.number, Step: step, File: []byte("file"), After: after}
	for _, seq := range seqs {
		id := chain.NewID(stampOf(seq)-365*24*3600_000<<16, s.number, 0, seq)
		order.Records = chain.AppendNamed(order.Records, "club", chain.AppendRecord(nil, chain.Fields{ID: id, User: "ada", Key: id.String(), Payload: []byte("old")}))
	}
	return s.entryOfOrder(order)
}

func (s *seat) entryOfOrder(order *wire.Import) *raftpb.Entry {
	batch := must(apply.ImportBatch(order, func(string) uint32 { return s.number }))
	batch.Stamp = uint64(stampOf(s.last + 1))
	return &raftpb.Entry{Term: new(uint64(1)), Index: new(s.last + 1), Data: savepb.Encode(batch)}
}

func (s *seat) importStep(step wire.ImportStep, after uint64, seqs ...uint64) {
	s.applyImport(s.importEntry(step, after, seqs...))
}

func (s *seat) applyImport(entries ...*raftpb.Entry) {
	ok(s.Write([]*replica.Write{{Entries: entries}}))
	must(s.Apply(replica.Apply{Epoch: s.epoch, Entries: entries}))
}

// importAged leaves the shard closed, with #5 and #6 of a club whose earlier messages had expired.
func (s *seat) importAged() {
	s.importStep(wire.ImportStep_IMPORT_STEP_CLOSE, 0)
	s.importStep(wire.ImportStep_IMPORT_STEP_LOAD, 0, 5, 6)
}

func TestAStepOfAnImportThatIsOutOfPlaceDoesNothing(t *testing.T) {
	s := open(t, vfs.NewMem(), "/data")
	s.importStep(wire.ImportStep_IMPORT_STEP_LOAD, 0, 1)
	s.importAged()
	s.importAged()
	s.importStep(wire.ImportStep_IMPORT_STEP_LOAD, 2, 7, 9)
	s.importStep(wire.ImportStep_IMPORT_STEP_OPEN, 0)
	if outcome := s.commit(s.entry(1, s.last+1, "club", "early", nil)); outcome.Problem == nil {
		t.Errorf("a closed shard has saved %v", outcome.ID)
	}
	s.importStep(wire.ImportStep_IMPORT_STEP_OPEN, 2)
	s.importAged()
	s.importStep(wire.ImportStep_IMPORT_STEP_LOAD, 2, 7)
	if outcome := s.commit(s.entry(1, s.last+1, "club", "later", nil)); outcome.ID.Seq() != 7 || s.Import().Records != 2 {
		t.Errorf("the first post got %+v, after %v", outcome, s.Import())
	}
	ok(s.Audit(t.Context(), true))
}

func TestSeatsDoNotCompareTheirHeadsAcrossAStepOfAnImport(t *testing.T) {
	s := open(t, vfs.NewMem(), "/data")
	s.importAged()
	before := chain.Stamp(s.progress.Stamp)
	s.importStep(wire.ImportStep_IMPORT_STEP_LOAD, 2, 7)
	view := must(s.View())
	defer view.Close()
	if _, err := view.HeadsAt(before, ""); !errors.Is(err, errImportedSince) {
		t.Errorf("the heads from before the step give %v", err)
	}
	must(view.HeadsAt(chain.Stamp(s.progress.Stamp), ""))
}

func TestAForceKeepsTheIDsOfImportedMessagesThatWereOnlyLogged(t *testing.T) {
	s := open(t, vfs.NewMem(), "/data")
	s.importAged()
	s.restore(&replica.Rebuild{Tail: []*raftpb.Entry{s.importEntry(wire.ImportStep_IMPORT_STEP_LOAD, 2, 7)}})
	s.progress.Term = 1
	s.importStep(wire.ImportStep_IMPORT_STEP_LOAD, 3, 8)
	s.importStep(wire.ImportStep_IMPORT_STEP_OPEN, 4)
	tail := tailFrom(0).catchUp(s)
	if got := s.locate(t, after(tail.ids[2])); got != "7" || len(tail.ids) != 4 || tail.ids[3].Epoch() != 0 || tail.givenUp != 0 {
		t.Errorf("a reader after #7 gets %q, and a tail %+v", got, tail)
	}
}

func TestImportedMessagesExpireOnlyOnceTheShardHasOpened(t *testing.T) {
	s := open(t, vfs.NewMem(), "/data")
	s.cutoff = stampOf(0)
	s.importAged()
	s.commit(s.entry(1, s.last+1, "club", "early", nil))
	for _, want := range []uint64{4, 6} {
		must(s.Expire(t.Context(), 0))
		if gone := must(s.channel(s.store.db, "club")).gone.ID.Seq(); gone != want {
			t.Errorf("%d are gone, not %d", gone, want)
		}
		s.importStep(wire.ImportStep_IMPORT_STEP_OPEN, 2)
	}
}

func TestASeatThatLagsKeepsTheTextOfLoggedImportsThatHaveNotExpired(t *testing.T) {
	s := open(t, vfs.NewMem(), "/data")
	s.importAged()
	ok(s.Write([]*replica.Write{{Entries: []*raftpb.Entry{s.importEntry(wire.ImportStep_IMPORT_STEP_LOAD, 2, 7, 8)}}}))
	ok(s.EraseAheadOfLog(t.Context(), Place{}, expiry.Cutoff{All: stampOf(9) - 365*24*3600_000<<16}))
	if run := must(s.unapplied(1))[0].Run; !run.Record(7).Erased() || run.Record(8).Erased() {
		t.Errorf("#7 is erased: %v, and #8: %v", run.Record(7).Erased(), run.Record(8).Erased())
	}
}

func TestAThinHistorySharesTablesAndStillExpiresFromTheDisk(t *testing.T) {
	t.Parallel()
	const periods = 1000
	s, first := open(t, vfs.NewMem(), "/data"), periodOf(stampOf(0))-periods
	s.importStep(wire.ImportStep_IMPORT_STEP_CLOSE, 0)
	order := &wire.Import{Shard: s.number, Step: wire.ImportStep_IMPORT_STEP_LOAD, File: []byte("file")}
	for i := range period(periods) {
		id := chain.NewID((first + i).start(), s.number, 0, uint64(i)+1)
		text := fmt.Appendf(nil, "<text of period %d>", first+i)
		order.Records = chain.AppendNamed(order.Records, "club", chain.AppendRecord(nil, chain.Fields{ID: id, User: "ada", Key: id.String(), Payload: text}))
	}
	s.applyImport(s.entryOfOrder(order))
	s.importStep(wire.ImportStep_IMPORT_STEP_OPEN, periods)
	ok(s.store.db.Flush())
	if tables := len(must(s.store.tablesIn(s.bounds(kindRecord)))); tables > 5 {
		t.Errorf("the records are in %d tables", tables)
	}
	for _, expired := range []period{300, 301, 700} {
		s.cutoff = (first + expired).start()
		s.applySends(stampOf(s.last+1), "other")
		s.expire()
		s.purge()
		s.awaitNoExpiredText(t)
		if kept := must(s.Page("club", uint64(expired), periods)); kept.Len() != int(periods-expired) {
			t.Errorf("%d messages are left", kept.Len())
		}
	}
}

func TestACursorAtTheLastMessageThatExpiredBeforeAnImportGoesOn(t *testing.T) {
	t.Parallel()
	s := open(t, vfs.NewMem(), "/data")
	s.importAged()
	s.importStep(wire.ImportStep_IMPORT_STEP_OPEN, 2)
	view := must(s.View())
	defer view.Close()
	firstMs := must(s.Page("club", 4, 5)).Record(5).ID().Stamp().UnixMilli()
	for cursor, resets := range map[*wire.Cursor]bool{
		{Seq: 4, TimeMs: firstMs - 1}: false, {Seq: 4, TimeMs: firstMs - 1, Epoch: 2}: false, {Seq: 3, TimeMs: firstMs - 1, Epoch: 2}: false,
		{Seq: 4, TimeMs: firstMs + 1}: true,
	} {
		if span := must(view.Spans([]*wire.Query{{Channel: "club", After: cursor}}))[0]; (span.ResetTo != nil) != resets {
			t.Errorf("after %v comes %v", cursor, span)
		}
	}
}
