package store

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"go.etcd.io/raft/v3/raftpb"

	"github.com/shardline/shardline/internal/home/replica"
	"github.com/shardline/shardline/internal/home/replica/savepb"
	"github.com/shardline/shardline/internal/proto/chain"
	"github.com/shardline/shardline/internal/proto/wire"
	"github.com/shardline/shardline/test/rig/slow"
)

var clubs = [...]string{"club", "chess", "go"}

func (s *seat) purge() { ok(s.store.Purge(context.Background(), must(s.store.Residue()))) }

// slowStamp puts four entries in a period.
func slowStamp(index uint64) chain.Stamp { return stampOf(index << 20) }

func slowEntry(index uint64, channel string, cutoff chain.Stamp) *raftpb.Entry {
	send := &wire.Content{
		Channel: channel, User: "ada", Key: fmt.Sprint(index), Payload: fmt.Append(nil, "post ", index),
		Sender: make([]byte, 32), Salt: make([]byte, 16), ExpiresMs: slowStamp(index).UnixMilli(),
	}
	batch := &savepb.Batch{Stamp: uint64(slowStamp(index)), Cutoff: uint64(cutoff), Sends: [][]byte{savepb.Encode(send)}}
	return &raftpb.Entry{Term: new(uint64(1)), Index: &index, Data: savepb.Encode(batch)}
}

// wantKept checks pages and searches against all the IDs that a channel has had.
func (s *seat) wantKept(t *testing.T, name string, all []chain.ID) {
	t.Helper()
	c := must(s.channel(s.store.db, name))
	gone, head := c.gone.ID.Seq(), c.head.ID.Seq()
	if gone > 0 && (c.gone.ID != all[gone-1] || uint64(c.gone.ID.Stamp()) >= s.progress.Cutoff) {
		t.Fatalf("%q has lost seq %d before its time", name, gone)
	}
	view := must(s.View())
	defer view.Close()
	// So the searches also reach what has expired, and has yet to be swept.
	view.Progress.Cutoff = 0
	whole := must(s.Page(name, gone, head))
	for seq := gone + 1; seq <= head; seq++ {
		id := all[seq-1]
		span := must(view.Spans([]*wire.Query{{Channel: name, AfterId: new(chain.FirstIDAt(id.Time()))[:]}}))[0]
		if whole.Record(seq).ID() != id || must(s.Page(name, seq-1, seq)).Record(seq).ID() != id || span.After.Seq != seq-1 {
			t.Fatalf("%q has lost or misplaced seq %d: %v", name, seq, span)
		}
	}
}

func (s *seat) count(kind byte) (keys int) {
	lower, upper := s.bounds(kind)
	ok(s.store.scan(s.store.db, lower, upper, func(_, _ []byte) (bool, error) { keys++; return true, nil }))
	return keys
}

var errCut = errors.New("the link was cut")

// refillFrom installs a snapshot, unless it needs more than so many runs.
func (s *seat) refillFrom(leader *seat, runs int) {
	mine, view := must(s.View()), must(leader.View())
	defer mine.Close()
	defer view.Close()
	refill := must(leader.Refill(must(mine.Marks()), func(channel string, run chain.Run) error {
		if runs--; runs < 0 {
			return errCut
		}
		return s.Stage(0, channel, run)
	}))
	if err := refill.Approach(); errors.Is(err, errCut) {
		return
	}
	manifest := &replica.Manifest{Progress: view.Progress, Marks: replica.OnePage(must(refill.Finish(view)))}
	must(s.Rebuild(&replica.Write{Hard: &savepb.Hard{BaseIndex: view.Progress.Index, BaseTerm: 1}, Rebuild: &replica.Rebuild{Manifest: manifest}}))
}

// Two seats sweep at their own times. A third gets by turns the log, and snapshots of either that may be cut short.
func TestSweepsSnapshotsAndTheLogInAnyOrder(t *testing.T) {
	slow.Test(t)
	t.Parallel()
	for seed := range uint64(12) {
		random := rand.New(rand.NewPCG(seed, 1))
		seats := []*seat{open(t, vfs.NewMem(), "/data"), open(t, vfs.NewMem(), "/data"), open(t, vfs.NewMem(), "/data")}
		var log []*raftpb.Entry
		ids, behind := map[string][]chain.ID{}, seats[2]
		for index := uint64(1); index <= 150; index++ {
			name := clubs[random.IntN(1+random.IntN(len(clubs)))]
			log = append(log, slowEntry(index, name, slowStamp(index-min(index, 2+3*seed))))
			seats[0].commit(log[index-1])
			ids[name] = append(ids[name], seats[1].commit(log[index-1]).ID)
			switch choice := random.IntN(16); {
			case choice < 3:
				seats[choice].sweep()
			case choice < 5:
				behind.refillFrom(seats[choice%2], random.IntN(8))
			case choice == 5:
				for _, entry := range log[behind.last:min(behind.last+random.Uint64N(12), index)] {
					behind.commit(entry)
				}
			}
			behind.wantKept(t, name, ids[name])
		}
		behind.refillFrom(seats[0], 1000)
		for _, s := range seats {
			s.sweep()
			s.purge()
			for name, all := range ids {
				s.wantKept(t, name, all)
			}
			if records := s.count(kindRecord); records != int(3+3*seed) || s.count(kindName) != records || s.count(kindStretch) > records {
				t.Fatalf("seed %d: %d records, %d send keys and %d stretches are left", seed, records, s.count(kindName), s.count(kindStretch))
			}
		}
	}
}

func TestANewEpochKeepsNothingThatWasOnlyStaged(t *testing.T) {
	leader, survivor := open(t, vfs.NewMem(), "/data"), open(t, vfs.NewMem(), "/data")
	for index := uint64(1); index <= 20; index++ {
		if leader.commit(slowEntry(index, "club", 0)); index <= 2 {
			survivor.commit(slowEntry(index, "club", 0))
		}
	}
	survivor.refillFrom(leader, 3)
	survivor.found(1)
	if records := survivor.count(kindRecord); records != 2 {
		t.Errorf("%d records are stored", records)
	}
	first := must(survivor.Page("club", 0, 2))
	id := survivor.commit(slowEntry(survivor.last+1, "club", 0)).ID
	survivor.wantKept(t, "club", []chain.ID{first.Record(1).ID(), first.Record(2).ID(), id})
}

func TestAPurgeRewritesOnlyThePeriodsThatLostMessages(t *testing.T) {
	s := open(t, vfs.NewMem(), "/data")
	for index := uint64(1); index <= 40; index++ {
		s.commit(slowEntry(index, clubs[index%3], 0))
	}
	ok(s.store.db.Compact(t.Context(), []byte{0}, []byte{255}, false))
	recordTables := func() (names []string) {
		for _, table := range must(s.store.listTables()) {
			if table.Smallest.UserKey[0] == kindRecord {
				names = append(names, fileOf(table))
			}
		}
		return names
	}
	before := recordTables()
	s.commit(slowEntry(41, "club", slowStamp(3)))
	s.sweep()
	s.purge()
	after := recordTables()
	if replaced := slices.DeleteFunc(slices.Clone(before), func(name string) bool { return slices.Contains(after, name) }); len(replaced) == 0 || len(replaced) > 2 || len(before) < 10 {
		t.Errorf("%d of %d tables were replaced", len(replaced), len(before))
	}
}
