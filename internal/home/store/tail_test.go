package store

import (
	"context"
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"go.etcd.io/raft/v3/raftpb"

	"github.com/shardline/shardline/internal/home/replica"
	"github.com/shardline/shardline/internal/proto/chain"
	"github.com/shardline/shardline/internal/proto/wire"
	"github.com/shardline/shardline/test/rig/slow"
)

// tailer is a client of Tail.
type tailer struct {
	place           *wire.TailPlace
	state           *wire.EntryFilter
	ids             []chain.ID
	erased          int
	undone, expired int
	givenUp         int
}

func (c *tailer) ask(s *seat, bytes int) (more bool) {
	answer := must(s.Tail(context.Background(), s.epoch, &wire.Tail{After: c.place, Bytes: uint32(bytes), State: c.state}))
	for rest := answer.Messages; len(rest) > 0; {
		_, record, next, err := chain.NextNamed(rest)
		if ok(err); record.Erased() {
			c.erased++
		}
		c.ids, rest = append(c.ids, record.ID()), next
	}
	if answer.Undone {
		c.undone++
	}
	if answer.Expired {
		c.expired++
	}
	if answer.GivenUp {
		c.givenUp++
	}
	c.place = answer.Next
	return answer.More
}

func (c *tailer) catchUp(s *seat) *tailer {
	for c.ask(s, 1000) { //nolint:revive // The condition does the work.
	}
	return c
}

func tailFrom(stamp chain.Stamp) *tailer {
	return &tailer{place: &wire.TailPlace{Stamp: uint64(stamp)}}
}

// postBatch applies some posts at once, in random channels.
func (s *seat) postBatch(random *rand.Rand, count int) (ids []chain.ID) {
	var entries []*raftpb.Entry
	for i := range uint64(count) {
		entries = append(entries, s.entry(1, s.last+1+i, fmt.Sprint(random.IntN(1+random.IntN(300))), fmt.Sprint(s.last+i), nil))
	}
	ok(s.Write([]*replica.Write{{Entries: entries}}))
	outcomes := must(s.Apply(replica.Apply{Entries: entries})).Outcomes
	for _, entry := range entries {
		ids = append(ids, outcomes[entry.GetIndex()][0].ID)
	}
	return ids
}

func TestATailHasEachMessageOnceWhateverItsPaceAndSeat(t *testing.T) {
	slow.Test(t)
	t.Parallel()
	random := rand.New(rand.NewPCG(1, 1))
	seats := []*seat{open(t, vfs.NewMem(), "/data"), open(t, vfs.NewMem(), "/data")}
	brisk, slow := tailFrom(0), tailFrom(0)
	var all []chain.ID
	for round := uint64(0); len(all) < maxLatest*5/4; round++ {
		count := 1 + random.IntN(400)
		seats[0].postBatch(rand.New(rand.NewPCG(round, 0)), count)
		all = append(all, seats[1].postBatch(rand.New(rand.NewPCG(round, 0)), count)...)
		if !brisk.ask(seats[random.IntN(2)], random.IntN(60_000)) && len(brisk.ids) != len(all) {
			t.Fatalf("a tail was caught up with %d messages of %d", len(brisk.ids), len(all))
		}
		slow.ask(seats[round/10%2], random.IntN(2000))
	}
	for name, c := range map[string]*tailer{"brisk": brisk, "slow": slow, "late": tailFrom(0)} {
		if c.catchUp(seats[0]); !slices.Equal(c.ids, all) || c.undone+c.expired > 0 {
			t.Errorf("the %s tail has %d messages of %d, and %d notices", name, len(c.ids), len(all), c.undone+c.expired)
		}
	}
}

func TestATailThatHasReadAheadServesNoDeletedPayload(t *testing.T) {
	s := open(t, vfs.NewMem(), "/data")
	var last chain.ID
	for index := uint64(1); index <= 5; index++ {
		last = s.commit(slowEntry(index, "club", 0)).ID
	}
	c := tailFrom(0)
	c.ask(s, 1)
	s.commit(deletion(6, "ada", false, last))
	if c.catchUp(s); len(c.ids) != 6 || c.erased != 1 {
		t.Errorf("it has %d records, of which %d are erased", len(c.ids), c.erased)
	}
}

func TestATailIsToldWhatRetentionHasRemoved(t *testing.T) {
	s := open(t, vfs.Default, copyOf(t, agedFixture))
	var kept []chain.ID
	for name, ids := range agedHistory(open(t, vfs.NewMem(), "/data"), 30) {
		kept = append(kept, ids[must(s.channel(s.store.db, name)).gone.ID.Seq():]...)
	}
	slices.SortFunc(kept, chain.ID.Compare)
	for from, notices := range map[chain.Stamp]int{0: 0, slowStamp(2): 1, kept[0].Stamp() - 1: 0} {
		if c := tailFrom(from).catchUp(s); len(kept) != 21 || !slices.Equal(c.ids, kept) || c.expired != notices {
			t.Errorf("from %d it has %d messages of %d, and %d notices", from, len(c.ids), len(kept), c.expired)
		}
	}
}

func TestATailThatHadBegunAtTheStartIsToldWhatHasExpired(t *testing.T) {
	s, c := open(t, vfs.Default, copyOf(t, agedFixture)), &tailer{place: &wire.TailPlace{Begun: true}}
	if c.catchUp(s); c.expired != 1 || len(c.ids) != 21 {
		t.Errorf("it has %d messages, and %d notices", len(c.ids), c.expired)
	}
}

func TestATailFromAnEpochThatTheShardNeverHadKeepsWhatBothShare(t *testing.T) {
	for name, c := range map[string]struct{ theirs, ours, again int }{
		"the same backup": {3, 3, 0}, "an older one": {3, 2, 2}, "a newer one": {2, 3, 3},
	} {
		restored := func(messages int, epoch uint32) *seat {
			s := open(t, vfs.NewMem(), "/data")
			for range messages {
				s.saveInTerm()
			}
			s.force(epoch)
			s.saveInTerm()
			return s
		}
		tail := tailFrom(0).catchUp(restored(c.theirs, 1))
		tail.ids = nil
		if tail.catchUp(restored(c.ours, 2)); tail.undone != 1 || len(tail.ids) != c.again+1 {
			t.Errorf("%s: %+v", name, tail)
		}
	}
}

func TestATailIsTakenBackToWhereItsShardForked(t *testing.T) {
	s := rolledBack(t, vfs.NewMem())
	if c := tailFrom(stampOf(4)).catchUp(s); c.undone != 1 || len(c.ids) != 5 {
		t.Errorf("after a rollback: %+v", c)
	}
	whole := tailFrom(0).catchUp(s)
	if whole.undone != 0 || len(whole.ids) != 5 {
		t.Errorf("across a rollback: %+v", whole)
	}
	s.found(1)
	s.saveInTerm()
	s.saveInTerm()
	// It has seen messages of the old epoch that were later than the first of the new one.
	ahead := tailFrom(stampOf(s.last))
	ahead.place.Term = whole.place.Term
	if c := ahead.catchUp(s); c.undone != 1 || len(c.ids) != 2 {
		t.Errorf("after a force: %+v", c)
	}
	if whole.catchUp(s); whole.undone != 0 || len(whole.ids) != 7 {
		t.Errorf("after a force that lost nothing: %+v", whole)
	}
}

func TestATailFromAnEpochThatTheShardNeverHadStartsAgain(t *testing.T) {
	s := rolledBack(t, vfs.NewMem())
	// Epoch 1 began from an older backup, so its tail lacks some of what this one holds.
	s.found(2)
	s.saveInTerm()
	c := &tailer{place: &wire.TailPlace{Stamp: uint64(stampOf(s.last)), Epoch: 1}}
	if c.catchUp(s); c.undone != 1 || !slices.Equal(c.ids, tailFrom(0).catchUp(s).ids) {
		t.Errorf("%+v", c)
	}
}

// BenchmarkTail catches up on one shard's part of the target load, and reports the time for a message.
func BenchmarkTail(b *testing.B) {
	const count = 100_000
	s, random := open(b, vfs.Default, b.TempDir()), rand.New(rand.NewPCG(1, 1))
	zipf, payload := rand.NewZipf(random, 1.01, 3, 10_000), make([]byte, 1000)
	for s.progress.Index < count {
		var entries []*raftpb.Entry
		for index := s.progress.Index + 1; len(entries) < 500; index++ {
			for i := range payload {
				payload[i] = 'a' + byte(random.IntN(26))
			}
			entries = append(entries, s.entry(1, index, fmt.Sprint(zipf.Uint64()), fmt.Sprint(index), payload))
		}
		must(s.Apply(replica.Apply{Entries: entries}))
	}
	for b.Loop() {
		for c := tailFrom(0); c.ask(s, wire.MaxTailBytes); { //nolint:revive // The condition does the work.
		}
	}
	b.ReportMetric(float64(b.Elapsed().Nanoseconds())/float64(b.N)/count, "ns/message")
}

func TestATailThatWaitedAtTheStartIsToldOnlyOfWhatExpiredMeanwhile(t *testing.T) {
	s := open(t, vfs.Default, copyOf(t, agedFixture))
	gone := must(s.Tail(context.Background(), s.epoch, &wire.Tail{After: &wire.TailPlace{Begun: true}})).Next.Stamp
	since := chain.Stamp(s.progress.Cutoff).UnixMilli() - chain.Stamp(gone).UnixMilli()
	for waited, notices := range map[int64]int{since - 1: 0, since + 1: 1} {
		c := &tailer{place: &wire.TailPlace{Begun: true, WaitedMs: uint64(waited)}}
		if c.catchUp(s); waited <= 0 || c.expired != notices || len(c.ids) != 21 {
			t.Errorf("after %d ms it has %d messages, and %d notices", waited, len(c.ids), c.expired)
		}
	}
}

func TestManyTailsThatTakeTurnsEachKeepTheirWalk(t *testing.T) {
	s := open(t, vfs.NewMem(), "/data")
	want := s.postBatch(rand.New(rand.NewPCG(1, 2)), 2000)
	s.tails.restart(s.epoch, s.progress)
	tails := make([]*tailer, 12)
	for i := range tails {
		tails[i] = tailFrom(0)
		tails[i].ask(s, 1000*(i+1))
	}
	// No tail may need a survey now.
	s.tails.surveying.Lock()
	defer time.AfterFunc(10*time.Second, func() {
		t.Error("a tail has lost its walk")
		s.tails.surveying.Unlock()
	}).Stop()
	for _, c := range tails {
		if c.catchUp(s); !slices.Equal(c.ids, want) {
			t.Errorf("a tail has %d messages of %d", len(c.ids), len(want))
		}
	}
}
