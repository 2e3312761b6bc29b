package store

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"go.etcd.io/raft/v3/raftpb"

	"github.com/shardline/shardline/internal/home/apply"
	"github.com/shardline/shardline/internal/home/replica"
	"github.com/shardline/shardline/internal/home/replica/savepb"
	"github.com/shardline/shardline/internal/home/stranded"
	"github.com/shardline/shardline/internal/proto/chain"
	"github.com/shardline/shardline/internal/proto/expiry"
	"github.com/shardline/shardline/internal/proto/keyed"
	"github.com/shardline/shardline/internal/proto/wire"
)

func (s *stateSeat) lastWrite() (chain.Record, keyed.Slot) {
	write := must(s.Find(apply.Name{Channel: clubLog, ID: must(s.Head(clubLog)).ID}))
	slot, _ := keyed.SlotOfRecord(write)
	return write, slot
}

// wantWithdrawn checks both a copy that runs and one that is idle.
func (s *stateSeat) wantWithdrawn(t *testing.T, value chain.Record) {
	t.Helper()
	if gone := must(Deletions{s.Shard}.IsGone(stranded.Post{Channel: clubLog, Record: value}, expiry.Cutoff{})); !gone {
		t.Error("an idle copy would keep the value")
	}
	ok(s.AddWithdrawn(t.Context()))
	if !covered(must(s.Tombstones(apply.NameOfRecord(clubLog, value))), value) {
		t.Error("the shard would keep the value")
	}
}

// editOfADisplacedMessage leaves a copy from before the message was recovered, which has heard of that.
func editOfADisplacedMessage(t *testing.T) (s *stateSeat, recovered chain.ID) {
	s = &stateSeat{seat: open(t, vfs.NewMem(), "/data"), level: 2}
	id := s.send("ada", &wire.Content{Channel: "club", Key: "a"}).ID
	s.write("ada", keyed.Write{Name: "edit", About: id, Value: []byte("text")})
	recovered = chain.NewID(stampOf(1000), s.number, 1, 5)
	ok(Deletions{s.Shard}.Add(apply.AliasesOf("club", must(s.Find(apply.Name{Channel: "club", ID: id})), recovered)...))
	return s, recovered
}

func TestAClearingReachesAValueThatAForceHasTakenFromTheLog(t *testing.T) {
	t.Parallel()
	s := &stateSeat{seat: open(t, vfs.NewMem(), "/data"), level: 2}
	s.send("ada", &wire.Content{Channel: "club", Key: "a"})
	logged, stamp := s.entryOf("ada", keyed.Write{Name: "phone", Value: []byte("secret")}.Content(clubLog, "k")), s.now()
	force := &replica.Rebuild{Found: true, Logged: uint64(stamp) + 1, Tail: []*raftpb.Entry{logged}, LoggedStamps: []chain.Stamp{stamp}}
	must(s.Rebuild(&replica.Write{Hard: &savepb.Hard{Epoch: 1, BaseTerm: 1, BaseIndex: s.last + 2}, Rebuild: force}))
	value, slot := s.lastWrite()
	if value.FirstID().Epoch() != 1 {
		t.Fatalf("the force has left the value as %v", value.FirstID())
	}
	ok(Deletions{s.Shard}.Add(apply.NewClearing(clubLog, slot, chain.NewID(stampOf(1000), s.number, 0, 2))))
	s.wantWithdrawn(t, value)
}

func TestAClearingReachesAValueThatNamesAnEarlierIDOfItsMessage(t *testing.T) {
	t.Parallel()
	s, recovered := editOfADisplacedMessage(t)
	value, slot := s.lastWrite()
	slot.About = recovered
	ok(Deletions{s.Shard}.Add(apply.NewClearing(clubLog, slot, chain.NewID(stampOf(2000), s.number, 1, 2))))
	s.wantWithdrawn(t, value)
}

func TestAValueAboutARecoveredMessageEndsWithItsLatestID(t *testing.T) {
	t.Parallel()
	s, recovered := editOfADisplacedMessage(t)
	value, _ := s.lastWrite()
	isGone := func(cutoff chain.Stamp) bool {
		return must(Deletions{s.Shard}.IsGone(stranded.Post{Channel: clubLog, Record: value}, expiry.Cutoff{All: cutoff}))
	}
	if isGone(recovered.Stamp()) || !isGone(recovered.Stamp()+1) {
		t.Error("the value does not expire with the recovered message")
	}
	ok(Deletions{s.Shard}.Add(apply.NewTombstone("club", chain.AppendRecord(nil, chain.Fields{ID: recovered, User: "ada", Key: "a"}), nil)))
	if !isGone(0) {
		t.Error("the value outlasts the deletion of the recovered message")
	}
}

func TestAStrandedClearingThatIsSettledBeforeItsMessageReturnsEndsAValueAboutAnyOfItsIDs(t *testing.T) {
	t.Parallel()
	for _, clearsFirstID := range []bool{false, true} {
		between, s := open(t, vfs.NewMem(), "/data"), open(t, vfs.NewMem(), "/data")
		between.found(1)
		s.found(2)
		s.save("other", "first", nil)
		s.save("club", "in its place", nil)
		message := between.strandedAt(0, "k")
		ids := []chain.ID{message.ID(), between.saveAgain(message).ID()}
		if clearsFirstID {
			slices.Reverse(ids)
		}
		write := func(at uint64, w keyed.Write) chain.Record {
			send := w.Content(clubLog, fmt.Sprint(at))
			return chain.AppendRecord(nil, chain.Fields{ID: chain.NewID(stampOf(at), s.number, 1, at), Kind: send.Kind, User: "bob", Key: send.Key, Payload: send.Payload})
		}
		value, clearing := write(100, keyed.Write{Name: "like", About: ids[0]}), write(101, keyed.Write{Name: "like", About: ids[1], Clears: true})
		if !must(s.Outdates(t.Context(), clubLog, clearing, true)) {
			t.Error("it waits for a message that may never return")
		}
		ok(between.EachTombstone(func(t apply.Tombstone) error { return Deletions{s.Shard}.Add(t) }))
		if s.saveAgain(message); !must(s.Outdates(t.Context(), clubLog, value, false)) {
			t.Error("the value that it had cleared would be recovered")
		}
	}
}

func TestAStrandedClearingWithNothingToClearHoldsUnderItsMessagesNewID(t *testing.T) {
	t.Parallel()
	s := open(t, vfs.NewMem(), "/data")
	s.found(1)
	message := s.strandedAt(0, "k")
	recovered := s.saveAgain(message)
	send := keyed.Write{Name: "like", About: message.ID(), Clears: true}.Content(clubLog, "k")
	first := chain.NewID(message.ID().Stamp()+2, s.number, 0, 2)
	clearing := chain.AppendRecord(nil, chain.Fields{ID: first, Kind: send.Kind, User: "bob", Key: send.Key, Payload: send.Payload})
	slot, _ := keyed.SlotOfRecord(clearing)
	slot.About = recovered.ID()
	if !must(s.Outdates(t.Context(), clubLog, clearing, true)) || !must(s.judge().Cleared(clubLog, slot, first)) {
		t.Error("a value that names a third ID of the message could still be recovered")
	}
}

func TestAClearingOrAnErasureEndsWhatWasStrandedInAHigherEpochOnlyIfThatWasARivals(t *testing.T) {
	t.Parallel()
	// The shard's epoch 0 has gone on after epoch 1 had these, or else has ended before, with clocks that had been ahead.
	for _, c := range []struct{ erases, rival bool }{{false, false}, {false, true}, {true, false}, {true, true}} {
		s := &stateSeat{seat: open(t, vfs.NewMem(), "/data"), level: 2, passed: map[bool]time.Duration{true: time.Hour}[c.rival]}
		s.send("bob", &wire.Content{Channel: "club", Key: "last"})
		s.found(2)
		id, later := chain.NewID(stampOf(500), s.number, 1, 5), chain.NewID(stampOf(1000), s.number, 0, 2)
		send := keyed.Write{Name: "phone", Value: []byte("secret")}.Content(clubLog, "k")
		value := chain.Record(chain.AppendRecord(nil, chain.Fields{ID: id, Kind: send.Kind, User: "ada", Key: send.Key, Payload: send.Payload}))
		slot, _ := keyed.SlotOfRecord(value)
		ok(Deletions{s.Shard}.Add(map[bool]apply.Tombstone{false: apply.NewClearing(clubLog, slot, later), true: apply.NewErasure("ada", later)}[c.erases]))
		holder := stranded.Holder{Find: s.Find, Erased: s.Erased, Outdates: func(log string, write chain.Record, clears bool) (bool, error) {
			return s.Outdates(t.Context(), log, write, clears)
		}}
		for _, post := range []stranded.Post{{Channel: clubLog, Record: value}, {Channel: "club", Record: chain.AppendWithID(nil, s.strandedAt(0, "k"), id)}} {
			post.Standing = stranded.Saved
			settled, _, err := holder.Has(post.Question())
			gone := must(Deletions{s.Shard}.IsGone(post, expiry.Cutoff{}))
			if want := c.rival && (c.erases || post.Channel == clubLog); err != nil || settled != want || gone && !want {
				t.Errorf("%+v: what %q has stranded is settled: %v, and gone: %v: %v", c, post.Channel, settled, gone, err)
			}
		}
	}
}

func TestTheRepeatOfAWriteIsKnownByAnyIDOfItsMessage(t *testing.T) {
	t.Parallel()
	s := &stateSeat{seat: open(t, vfs.NewMem(), "/data"), level: 2}
	s.found(1)
	post := s.saveAgain(s.strandedAt(0, "k"))
	for i, ids := range [][2]chain.ID{{post.ID(), post.FirstID()}, {post.FirstID(), post.ID()}} {
		write := keyed.Write{Name: "edit", About: ids[0], Value: []byte("text")}
		saved := s.send("ada", write.Content(clubLog, fmt.Sprint(i))).ID
		write.About = ids[1]
		repeat := write.Content(clubLog, fmt.Sprint(i))
		if repeat.User = "ada"; saved.IsZero() || must(s.judge().UsedKey(repeat)).ID != saved {
			t.Errorf("a write about %v counts as new when it names %v", ids[0], ids[1])
		}
	}
}

func TestAReadFindsTheEntriesOfARecoveredMessageByItsFirstID(t *testing.T) {
	t.Parallel()
	s := &stateSeat{seat: open(t, vfs.NewMem(), "/data"), level: 2}
	s.found(1)
	message := s.strandedAt(0, "k")
	first, present := message.ID(), s.saveAgain(message).ID()
	s.write("ada", keyed.Write{Name: "edit", About: first, Value: []byte("text")})
	for _, asked := range [][]chain.ID{{first}, {present}, {first, present}, {present, first}} {
		query, named := &wire.StateQuery{}, present
		for _, id := range asked {
			query.About = append(query.About, id[:])
		}
		if len(asked) == 1 {
			named = asked[0]
		}
		if read, _, _ := s.readAll(query); len(read) != 1 || read[entry{about: named, name: "edit", owner: "ada"}] != "text" {
			t.Errorf("a read about %v gave %v", asked, read)
		}
	}
}
