package store

import (
	"cmp"
	"fmt"
	"maps"
	"math/rand/v2"
	"sync"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/shardline/shardline/internal/home/apply"
	"github.com/shardline/shardline/internal/home/replica"
	"github.com/shardline/shardline/internal/home/replica/savepb"
	"github.com/shardline/shardline/internal/proto/chain"
	"github.com/shardline/shardline/internal/proto/wire"
)

// chat applies an entry in each of some periods, with posts in random channels and now and then a deletion.
func (s *seat) chat(random *rand.Rand, periods, bytes int) {
	var posts []Post
	for range periods {
		at := (max(periodOf(chain.Stamp(s.progress.Stamp)), periodOf(stampOf(0))) + 1).start()
		var sends []*wire.Content
		for range 1 + random.IntN(5) {
			payload := append(fmt.Appendf(nil, "<text of period %d>", periodOf(at)), make([]byte, bytes)...)
			sends = append(sends, &wire.Content{Channel: clubs[random.IntN(len(clubs))], User: "ada", Payload: payload})
		}
		if len(posts) > 0 && random.IntN(8) == 0 {
			post := posts[len(posts)-1-random.IntN(min(len(posts), 20))]
			sends = append(sends, &wire.Content{Kind: wire.Kind_KIND_DELETION, Channel: post.Channel, User: "ada", Payload: post.ID[:]})
		}
		name := sends[0].Channel
		seq := must(s.Head(name)).ID.Seq() + 1
		s.applySends(at, sends...)
		posts = append(posts, Post{name, must(s.Page(name, seq-1, seq)).Record(seq).ID()})
	}
}

// pairs lists all that the shard has of some kinds.
func (s *seat) pairs(kinds ...byte) map[string]string {
	all := map[string]string{}
	for _, kind := range kinds {
		lower, upper := s.bounds(kind)
		ok(s.store.scan(s.store.db, lower, upper, func(key, value []byte) (bool, error) {
			all[string(key)] = string(value)
			return true, nil
		}))
	}
	return all
}

func (s *seat) wantSame(t *testing.T, other *seat, kinds ...byte) {
	t.Helper()
	for _, kind := range kinds {
		if got, want := s.pairs(kind), other.pairs(kind); !maps.Equal(got, want) {
			t.Fatalf("the %d keys of kind %q differ from the other seat's %d", len(got), kind, len(want))
		}
	}
}

// refillAtOnce stages a whole snapshot in one call, and returns how many records it had.
func (s *seat) refillAtOnce(leader *seat) (records int) {
	mine, view := must(s.View()), must(leader.View())
	defer mine.Close()
	defer view.Close()
	var runs []apply.ChannelRun
	marks := must(must(leader.Refill(must(mine.Marks()), func(channel string, run chain.Run) error {
		runs, records = append(runs, apply.ChannelRun{Channel: channel, Run: run}), records+run.Len()
		return nil
	})).Finish(view))
	ok(cmp.Or(s.StageRuns(view.Epoch, runs), s.CheckStaged(marks)))
	hard := &savepb.Hard{Version: 1, ClearedAt: 1, Epoch: view.Epoch, BaseIndex: view.Progress.Index, BaseTerm: 1}
	must(s.Rebuild(&replica.Write{Hard: hard, Rebuild: &replica.Rebuild{Manifest: savepb.Encode(&savepb.Manifest{Progress: view.Progress, Marks: marks})}}))
	return records
}

func TestARefillOfManyPeriodsGivesTheSameStore(t *testing.T) {
	t.Parallel()
	leader, empty := open(t, vfs.NewMem(), "/data"), open(t, vfs.NewMem(), "/data")
	random := rand.New(rand.NewPCG(1, 1))
	for _, periods := range []int{3 * trackStretches, 1, 100} {
		before := leader.count(kindRecord)
		leader.chat(random, periods, 300)
		if sent, added := empty.refillAtOnce(leader), leader.count(kindRecord)-before; sent != added {
			t.Errorf("%d records were sent for %d", sent, added)
		}
		empty.wantSame(t, leader, kindChannel, kindStretch, kindName, kindRecord)
	}
	whole := must(leader.Page("club", 0, 500))
	for seq := uint64(1); seq <= 500; seq++ {
		if got := must(empty.Page("club", seq-1, seq)); got.Hash() != whole.HashAt(seq) {
			t.Fatalf("seq %d is another record by itself", seq)
		}
	}
}

func TestADeletionErasesAPostThatCameInTheSameParcel(t *testing.T) {
	leader, empty := open(t, vfs.NewMem(), "/data"), open(t, vfs.NewMem(), "/data")
	id := leader.save("club", "a", []byte("secret"))
	post := must(leader.Page("club", 0, 1))
	leader.applySends(slowStamp(9), &wire.Content{Kind: wire.Kind_KIND_DELETION, Channel: "club", User: "ada", Payload: id[:]})
	ok(empty.StageRuns(0, []apply.ChannelRun{{Channel: "club", Run: post}, {Channel: "club", Run: must(leader.Page("club", 1, 2))}}))
	empty.wantSame(t, leader, kindStretch, kindRecord, kindTombstone)
}

func TestARefillGoesOnPastWhatRetentionTakesMeanwhile(t *testing.T) {
	t.Parallel()
	leader, empty := open(t, vfs.NewMem(), "/data"), open(t, vfs.NewMem(), "/data")
	leader.chat(rand.New(rand.NewPCG(2, 1)), 200, 4000)
	expire := sync.OnceFunc(func() {
		leader.retain(50)
		leader.sweep()
	})
	ok(must(leader.Refill(nil, func(channel string, run chain.Run) error {
		expire()
		return empty.Stage(0, channel, run)
	})).Approach())
	if again := empty.refillAtOnce(leader); again > 0 {
		t.Errorf("%d records were left to send", again)
	}
	empty.sweep()
	empty.wantSame(t, leader, kindChannel, kindName, kindRecord)
	// The oldest begin later here, where their expired records never came.
	if got, want := empty.count(kindStretch), leader.count(kindStretch); got != want {
		t.Errorf("there are %d stretches for %d", got, want)
	}
	ok(empty.Audit(t.Context(), true))
}
