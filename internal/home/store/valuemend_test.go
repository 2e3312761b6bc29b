package store

import (
	"errors"
	"maps"
	"testing"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/shardline/shardline/internal/home/apply"
	"github.com/shardline/shardline/internal/home/stranded"
	"github.com/shardline/shardline/internal/proto/chain"
	"github.com/shardline/shardline/internal/proto/expiry"
	"github.com/shardline/shardline/internal/proto/feature"
	"github.com/shardline/shardline/internal/proto/keyed"
	"github.com/shardline/shardline/internal/proto/wire"
)

// harm erases a write as release 0.9.0 did in a slow copy. The upgrade then has the index built afresh.
func (s *stateSeat) harm(ids ...chain.ID) {
	for _, id := range ids {
		ok(s.repair(func(batch *pebble.Batch) error { return s.eraseStored(batch, clubLog, id) }))
	}
	ok(s.dropIndex())
}

func (s *stateSeat) lender() Borrow {
	return func(wanted []Post) []OldValue { return must(s.store.LendValues(s.number, wanted)) }
}

func noLender([]Post) []OldValue { return nil }

func (s *stateSeat) mendValues(t *testing.T, borrow Borrow) (lost []Post) {
	ok(s.IndexAll(t.Context()))
	for from, more := []byte(nil), true; more; more = from != nil {
		some, next, err := s.MendValues(t.Context(), from, borrow)
		lost, from = append(lost, some...), must(next, err)
	}
	return lost
}

func (s *stateSeat) wantPicture(t *testing.T, want picture) {
	t.Helper()
	if read, _, _ := s.readAll(&wire.StateQuery{Count: true, Expand: "n"}); !maps.Equal(read, want.withCounts()) {
		t.Errorf("the state is %v, not %v", read, want.withCounts())
	}
}

func TestAHarmedCopyBorrowsItsValuesAndReportsTheRestAsLost(t *testing.T) {
	t.Parallel()
	w, want := worldWithoutRetention(t, 0), picture{}
	var ids []chain.ID
	for i := range 2*ValuesPerLoan + 1 {
		user := string(rune('À' + i))
		ids = append(ids, w.leader.write(user, keyed.Write{Name: "n", Value: []byte("old")}).ID, w.leader.write(user, keyed.Write{Name: "n", Value: []byte(user)}).ID)
		want[entry{name: "n", owner: user}] = user
	}
	ids = append(ids, w.leader.write("ada", keyed.Write{Name: "n", Value: []byte("cleared")}).ID, w.leader.write("ada", keyed.Write{Name: "n", Clears: true}).ID)
	harmed := w.refilled
	harmed.catchUpWith(w.leader)
	harmed.harm(ids...)
	if lost := harmed.mendValues(t, noLender); len(lost) != len(want) {
		t.Errorf("%d of %d values count as lost", len(lost), len(want))
	}
	if _, err := harmed.ListEntries(t.Context(), &wire.Tail{State: &wire.EntryFilter{}, Listing: &wire.Listing{}}); !errors.Is(err, ErrValueMissing) {
		t.Errorf("an export of the entries gave %v", err)
	}
	harmed.tails.restart(0, harmed.progress)
	if _, err := harmed.Tail(t.Context(), 0, &wire.Tail{State: &wire.EntryFilter{}, After: &wire.TailPlace{}, Bytes: 1 << 20}); !errors.Is(err, ErrValueMissing) {
		t.Errorf("a tail of the entries gave %v", err)
	}
	w.leader.harm(ids[1])
	if lost := harmed.mendValues(t, w.leader.lender()); len(lost) != 1 || lost[0].ID != ids[1] {
		t.Errorf("after a loan these count as lost: %v", lost)
	}
	w.leader.deleteIn(clubLog, ids[1])
	harmed.catchUpWith(w.leader)
	if lost := harmed.mendValues(t, noLender); len(lost) != 0 {
		t.Errorf("after its deletion these count as lost: %v", lost)
	}
	delete(want, entry{name: "n", owner: "À"})
	harmed.wantPicture(t, want)
	if values, _ := harmed.storedValues(); values != len(want) {
		t.Errorf("%d entries have %d values on the disk", len(want), values)
	}
}

func TestOnlyTheReadsThatWouldLeaveAMissingValueOutFail(t *testing.T) {
	t.Parallel()
	s := worldWithoutRetention(t, 0).leader
	post := s.send("ada", &wire.Content{Channel: "club", Key: "a"}).ID
	s.write("bob", keyed.Write{Name: "n"})
	_, cursor, _ := s.readAll(&wire.StateQuery{})
	s.harm(s.write("ada", keyed.Write{Name: "n"}).ID)
	for query, fails := range map[*wire.StateQuery]bool{
		{}: true, {User: "ada"}: true, {User: "bob", Count: true}: true, {After: cursor}: true,
		{User: "bob"}: false, {About: [][]byte{post[:]}}: false,
	} {
		query.Channel = "club"
		if _, err := s.State(t.Context(), query); errors.Is(err, ErrValueMissing) != fails || err != nil && !fails {
			t.Errorf("the query %v gave %v", query, err)
		}
	}
}

func TestAHolderThatMissesAValueSettlesNoStrandedCopyOfIt(t *testing.T) {
	t.Parallel()
	s := worldWithoutRetention(t, 0).leader
	id := s.write("ada", keyed.Write{Name: "n", Value: []byte("chess")}).ID
	value, _ := s.lastWrite()
	s.harm(id)
	holder := stranded.Holder{
		Find: s.Find,
		Outdates: func(log string, write chain.Record, clears bool) (bool, error) {
			return s.Outdates(t.Context(), log, write, clears)
		},
		Misses: func(log string, write chain.ID) (bool, error) { return s.Misses(t.Context(), Post{log, write}) },
	}
	for _, want := range []bool{false, true} {
		if held, _, err := holder.Has(stranded.Post{Channel: clubLog, Record: value}.Question()); must(held, err) != want {
			t.Errorf("the holder has it: %v", held)
		}
		ok(s.RestoreValue(t.Context(), OldValue{clubLog, value}))
	}
	s.wantPicture(t, picture{{name: "n", owner: "ada"}: "chess"})
}

func TestTheIndexOfFormat11IsBuiltAfresh(t *testing.T) {
	t.Parallel()
	s := worldWithoutRetention(t, 0).leader
	id := s.write("ada", keyed.Write{Name: "n"}).ID
	ok(s.TendIndex(t.Context()))
	ok(s.repair(func(batch *pebble.Batch) error {
		const rootBytes11 = 37
		return errors.Join(s.eraseStored(batch, clubLog, id), batch.Set(s.setKey(kindIndex), must(s.readRoot(s.store.db)).encode()[:rootBytes11], nil))
	}))
	if _, err := s.State(t.Context(), &wire.StateQuery{Channel: "club", Count: true}); !errors.Is(err, ErrValueMissing) {
		t.Errorf("a count gave %v", err)
	}
}

func TestNoValueCountsAsLostInASoundCopy(t *testing.T) {
	t.Parallel()
	for seed := range uint64(3) {
		w := worldWithoutRetention(t, seed)
		w.keepsAll = false
		for i := range 400 {
			if w.step(t); i%20 == 0 {
				ok(w.refilled.dropIndex())
			}
			if lost := append(w.leader.mendValues(t, noLender), w.refilled.mendValues(t, noLender)...); len(lost) > 0 {
				t.Fatalf("seed %d, step %d: these count as lost: %v", seed, i, lost)
			}
		}
	}
}

func TestASurvivorBorrowsOnlyTheValuesThatHaveNotEnded(t *testing.T) {
	t.Parallel()
	w := worldWithoutRetention(t, 0)
	replaced, current := w.leader.write("ada", keyed.Write{Name: "n"}).ID, w.leader.write("ada", keyed.Write{Name: "n", Value: []byte("chess")}).ID
	erased := w.leader.write("eve", keyed.Write{Name: "n"}).ID
	survivor := w.refilled
	survivor.catchUpWith(w.leader)
	survivor.harm(replaced, current, erased)
	ok(Deletions{survivor.Shard}.Add(apply.NewErasure("eve", erased)))
	if lost := must(survivor.MendSurvivorsValues(t.Context(), w.leader.lender())); lost != 0 {
		t.Errorf("%d values count as lost", lost)
	}
	if values, _ := survivor.storedValues(); values != 1 {
		t.Errorf("the copy has %d values", values)
	}
	survivor.wantPicture(t, picture{{name: "n", owner: "ada"}: "chess"})
}

// behindAnUnfinishedErasure returns a copy that has heard of the erasure, and of the deletion of one entry's later value.
func behindAnUnfinishedErasure(t *testing.T) *stateSeat {
	w := worldWithoutRetention(t, 0)
	w.leader.write("eve", keyed.Write{Name: "n1", Value: []byte("not reached yet")})
	w.leader.write("eve", keyed.Write{Name: "n2", Value: []byte("earlier")})
	behind := w.refilled.withRoom()
	behind.catchUpWith(w.leader)
	last := w.leader.write("eve", keyed.Write{Name: "n2", Value: []byte("later")}).ID
	ok(Deletions{w.leader.Shard}.Add(apply.NewErasure("eve", last)))
	w.leader.deleteIn(clubLog, last)
	ok(w.leader.EachTombstone(func(tombstone apply.Tombstone) error { return Deletions{behind.Shard}.Add(tombstone) }))
	return behind
}

func TestAnUnfinishedErasureEndsOnlyTheValuesWhoseDeletionsAreLogged(t *testing.T) {
	t.Parallel()
	s := behindAnUnfinishedErasure(t)
	ok(s.EraseAheadOfLog(t.Context(), Place{}, expiry.Cutoff{}))
	s.wantPicture(t, picture{{name: "n1", owner: "eve"}: "not reached yet"})
}

func TestAFormerSeatKeepsNoErasedUsersValueAndHasItsDeletionLoggedIfItReturns(t *testing.T) {
	t.Parallel()
	s := behindAnUnfinishedErasure(t)
	value := must(s.Page(clubLog, 0, 1)).Record(1)
	ok(s.store.EraseInFormerSeat(t.Context(), s.number, expiry.Cutoff{}, func(step func() error) error { return step() }))
	if values, _ := s.storedValues(); values != 0 {
		t.Errorf("the copy has %d values", values)
	}
	if lost := s.mendValues(t, noLender); len(lost) != 0 || !covered(must(s.Tombstones(apply.NameOfRecord(clubLog, value))), value) {
		t.Errorf("the shard owes no deletion, and these count as lost: %v", lost)
	}
}

func TestAnErasureDeletesAValueThatItsLeaderHasOnlyErasedInPlace(t *testing.T) {
	t.Parallel()
	s := worldWithoutRetention(t, 0).leader
	replaced, current := s.write("eve", keyed.Write{Name: "n"}).ID, s.write("eve", keyed.Write{Name: "n"}).ID
	s.harm(replaced, current)
	posts, _, err := s.PostsBy(t.Context(), "eve", nil)
	if len(must(posts, err)) != 2 || !posts[0].Deleted || posts[1].Deleted {
		t.Errorf("the erasure finds %v", posts)
	}
	// A seat that is not the leader has the deletion logged through its set.
	ok(Deletions{s.Shard}.Add(apply.NewErasure("eve", current)))
	lost, value := s.mendValues(t, noLender), must(s.Find(apply.Name{Channel: clubLog, ID: current}))
	if len(lost) != 0 || !covered(must(s.Tombstones(apply.NameOfRecord(clubLog, value))), value) {
		t.Errorf("the shard owes no deletion, and these count as lost: %v", lost)
	}
}

func (s *stateSeat) ageByWeeks(weeks int) {
	for range weeks {
		s.passed += 7 * oneDay
		s.send("author", &wire.Content{Channel: "other", Key: "always the same"})
	}
}

func (s *stateSeat) trimAll() {
	for from, more := []byte(nil), true; more; more = from != nil {
		_, next, err := s.TrimState(from)
		from = must(next, err)
	}
}

func TestATrimLeavesWhatTheIndexStillLists(t *testing.T) {
	t.Parallel()
	s := worldWithoutRetention(t, 0).leader
	deleted := s.write("eve", keyed.Write{Name: "n"}).ID
	harmed := s.write("ada", keyed.Write{Name: "n"}).ID
	s.ageByWeeks(9)
	ok(s.TendIndex(t.Context()))
	s.deleteIn(clubLog, deleted)
	s.trimAll()
	if counts, _, _ := s.readAll(&wire.StateQuery{Count: true}); !maps.Equal(counts, picture{{name: "n", owner: "#"}: "i"}) {
		t.Errorf("after a deletion beside a trim, the counts are %v", counts)
	}
	s.harm(harmed)
	ok(s.TendIndex(t.Context()))
	s.trimAll()
	if lost := s.mendValues(t, noLender); len(lost) != 1 {
		t.Errorf("after a trim these count as lost: %v", lost)
	}
}

func TestASnapshotThatSkipsAClearingErasesTheValuesThatItLeavesBehind(t *testing.T) {
	t.Parallel()
	w := worldWithoutRetention(t, 0)
	for _, clears := range []bool{false, true} {
		for i := range 2*indexSteps + 1 {
			w.leader.write(string(rune('À'+i)), keyed.Write{Name: "n", Clears: clears})
		}
		if !clears {
			w.refilled.catchUpWith(w.leader)
			ok(w.refilled.TendIndex(t.Context()))
		}
	}
	w.leader.ageByWeeks(9)
	ok(w.leader.TendIndex(t.Context()))
	w.leader.trimAll()
	w.refilled.catchUpWith(w.leader)
	for range 2 {
		ok(w.refilled.TendIndex(t.Context()))
	}
	if values, _ := w.refilled.storedValues(); values != 0 {
		t.Errorf("%d cleared values wait for a trim", values)
	}
}

func TestACopyTellsWhichCurrentValuesAnotherHasTrimmed(t *testing.T) {
	t.Parallel()
	s := worldWithoutRetention(t, 0).leader
	replaced := s.write("ada", keyed.Write{Name: "n"}).ID
	current := s.write("ada", keyed.Write{Name: "n"}).ID
	s.ageByWeeks(9)
	for trimmed, want := range map[chain.ID]int{replaced: 0, current: 1} {
		if values, _, err := s.CompareTrims(t.Context(), []Post{{clubLog, trimmed}}); len(must(values, err)) != want {
			t.Errorf("a trim through seq %d has taken %d current values", trimmed.Seq(), len(values))
		}
	}
	s.trimAll()
	if _, further, err := s.CompareTrims(t.Context(), []Post{{clubLog, chain.ID{}}}); len(must(further, err)) != 1 || further[0].ID != replaced {
		t.Errorf("its own trims are %v", further)
	}
}

func TestUnderRetentionALeapOfTheClocksFreesNoSendKeyOfAWrite(t *testing.T) {
	t.Parallel()
	s := &stateSeat{seat: open(t, vfs.NewMem(), "/data"), level: feature.State}
	s.cutoff = s.now()
	s.setTopic("first")
	before := s.Horizon()
	s.level = feature.HorizonByAges
	s.setTopic("second")
	s.passed += 40 * oneDay
	s.cutoff = s.now()
	s.setTopic("first")
	if read, _, _ := s.readAll(&wire.StateQuery{}); read[entry{name: "topic", owner: "ada"}] != "second" {
		t.Errorf("after a repeat of the first write, the state is %v", read)
	}
	if before == 0 || s.Horizon() != before {
		t.Errorf("the horizon has gone from %d to %d", before, s.Horizon())
	}
}
