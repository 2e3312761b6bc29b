package store

import (
	"bytes"
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"slices"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"go.etcd.io/raft/v3/raftpb"

	"github.com/shardline/shardline/internal/home/apply"
	"github.com/shardline/shardline/internal/home/replica"
	"github.com/shardline/shardline/internal/home/replica/savepb"
	"github.com/shardline/shardline/internal/home/stranded"
	"github.com/shardline/shardline/internal/proto/chain"
	"github.com/shardline/shardline/internal/proto/expiry"
	"github.com/shardline/shardline/internal/proto/wire"
)

// traceOfRetry returns what retention leaves of the deletion of a post's copy in epoch 1.
func traceOfRetry(first chain.Record, change func(*chain.Fields)) apply.Tombstone {
	later := chain.Fields{
		ID: chain.NewID(stampOf(1<<30), 7, 1, 1), Sender: first.Sender(), User: string(first.User()),
		Key: string(first.Key()), Salt: first.Salt(), Payload: first.Payload(),
	}
	change(&later)
	return apply.NewTombstone("club", chain.AppendRecord(nil, later), nil).Under(stampOf(1 << 31))
}

func redate(f *chain.Fields) {
	binary.BigEndian.PutUint32(f.Salt[12:], uint32(f.ID.Stamp().UnixMilli()/64-3))
}

// withoutClue returns a trace as releases up to 0.8.3 made it.
func withoutClue(trace apply.Tombstone) apply.Tombstone {
	fields := chain.Fields{ID: trace.Message.ID(), User: string(trace.Message.User()), Key: string(trace.Message.Key())}
	return apply.NewTombstone("", chain.AppendRecord(nil, fields), nil)
}

func TestAnOldTraceOfARetryCoversThePostsFirstCopy(t *testing.T) {
	t.Parallel()
	for name, c := range map[string]struct {
		change          func(*chain.Fields)
		atOnce, covered bool
	}{
		"a hand-in":                 {func(*chain.Fields) {}, true, true},
		"a retry with a fresh salt": {redate, false, true},
		"another text":              {func(f *chain.Fields) { redate(f); f.Payload = []byte("other") }, false, false},
		"another device":            {func(f *chain.Fields) { redate(f); f.Sender[0]++ }, false, false},
		"a post of the same epoch":  {func(f *chain.Fields) { f.ID = chain.NewID(f.ID.Stamp(), 7, 0, 200) }, false, false},
	} {
		s := open(t, vfs.NewMem(), "/data")
		ids := s.posts(searchStepPosts + 5)
		first := must(s.Find(apply.Name{Channel: "club", ID: ids[2]}))
		trace := withoutClue(traceOfRetry(first, c.change))
		wantCovered := func(when string, want bool) {
			for _, id := range ids {
				post := must(s.Find(apply.Name{Channel: "club", ID: id}))
				if got := covered(must(s.Tombstones(apply.NameOfRecord("club", post))), post); got != (want && id == first.ID()) {
					t.Errorf("%s, the trace of %s covers seq %d: %v", when, name, id.Seq(), got)
				}
			}
		}
		ok(Deletions{s.Shard}.Add(trace))
		ok(s.AddErased(t.Context(), []apply.Tombstone{trace}))
		wantCovered("at once", c.atOnce)
		// A turn without any time still takes one post.
		for search := s.TraceSearch(); must(search.Run(t.Context(), 0)); {
			continue
		}
		wantCovered("after the search", c.covered)
		if must(s.TraceSearch().Run(t.Context(), 0)) {
			t.Errorf("the search for %s begins again", name)
		}
	}
}

func TestOnlyTextThatALateTraceMayCoverIsWithheldUntilItHasBeenTried(t *testing.T) {
	t.Parallel()
	s := open(t, vfs.NewMem(), "/data")
	ids := s.posts(3)
	first := must(s.Find(apply.Name{Channel: "club", ID: ids[1]}))
	s.force(2)
	s.posts(1)
	want := func(when, served string) {
		t.Helper()
		got := ""
		for seq := range uint64(4) {
			if _, err := s.Page("club", seq, seq+1); err == nil {
				got += fmt.Sprint(seq + 1)
			} else if !errors.Is(err, errUnsearched) {
				t.Fatal(err)
			}
		}
		_, err := s.Tail(context.Background(), s.epoch, &wire.Tail{After: new(wire.TailPlace), Bytes: 1 << 20})
		if got != served || (err == nil) != (served == "1234") {
			t.Errorf("%s it serves %s, not %s, and a tail gets %v", when, got, served, err)
		}
	}
	want("without a trace", "1234")
	ok(Deletions{s.Shard}.Add(withoutClue(traceOfRetry(first, redate))))
	want("once the trace has come", "4")
	search := s.TraceSearch()
	must(search.Run(t.Context(), 0))
	must(search.Run(t.Context(), 0))
	want("when the two newest have been tried", "34")
	for must(search.Run(t.Context(), 0)) {
		continue
	}
	want("until the log deletes what was found", "134")
}

func TestAnAliasSetsOffNoSearch(t *testing.T) {
	t.Parallel()
	s := open(t, vfs.NewMem(), "/data")
	s.posts(3)
	ok(Deletions{s.Shard}.Add(apply.AliasesOf("club", must(s.Page("club", 0, 1)).Record(1), chain.NewID(stampOf(1<<30), 7, 1, 1))...))
	if must(s.TraceSearch().Run(t.Context(), 0)) {
		t.Error("the search goes on")
	}
}

func TestTheTraceOfARetryCoversAStrandedFirstCopy(t *testing.T) {
	t.Parallel()
	s := open(t, vfs.NewMem(), "/data")
	s.posts(2)
	posts, set := must(s.Page("club", 0, 2)), Deletions{s.Shard}
	ok(set.Add(traceOfRetry(posts.Record(1), redate)))
	for seq, want := range map[uint64]bool{1: true, 2: false} {
		if gone := must(set.IsGone(stranded.Post{Channel: "club", Record: posts.Record(seq), Standing: stranded.Saved}, expiry.Cutoff{})); gone != want {
			t.Errorf("seq %d is gone: %v", seq, gone)
		}
	}
}

func TestTracesReachSparesAndDamagedFolders(t *testing.T) {
	t.Parallel()
	for _, inSpare := range []bool{true, false} {
		c := newOnlyCopy(t)
		c.post(5, "club")
		ok(c.Write([]*replica.Write{{Entries: []*raftpb.Entry{c.logged("club", "club")}, Sync: true}}))
		c.crash()
		c.restart()
		posts, logged := must(c.Page("club", 0, 5)), must(c.unapplied(1))[0].Run
		left := c.textsInSpare
		if inSpare {
			must(c.WriteSpare(t.Context()))
			must(c.Rebuild(&replica.Write{Hard: &savepb.Hard{Version: 2, Epoch: 1}, Rebuild: &replica.Rebuild{}}))
		} else {
			c.setAside()
			left = c.textsInAsides
		}
		asides := c.store.AsidePurge()
		wantAfterPurge := func(want ...int) {
			ok(c.store.PurgeSpare(t.Context(), c.number, expiry.Cutoff{}))
			ok(asides.Run(t.Context(), forced(), func(uint32) expiry.Cutoff { return expiry.Cutoff{} }))
			if got := left(); !slices.Equal(got, want) {
				t.Errorf("the texts %v are left, and not %v (in a spare: %v)", got, want, inSpare)
			}
		}
		wantAfterPurge(1, 2, 3, 4, 5, 6, 7)
		own := func(post chain.Record) apply.Tombstone {
			return apply.NewTombstone("club", post, nil).Under(stampOf(1 << 31))
		}
		ok(Deletions{c.Shard}.Add(own(posts.Record(1)), own(logged.Record(7))))
		wantAfterPurge(2, 3, 4, 5, 6)
		ok(Deletions{c.Shard}.Add(traceOfRetry(posts.Record(3), redate), withoutClue(traceOfRetry(posts.Record(4), func(*chain.Fields) {}))))
		wantAfterPurge(2, 5, 6)
	}
}

// textsInAsides lists the posts of the channel "club" whose text is in any damaged-N folder.
func (c *onlyCopy) textsInAsides() (seqs []int) {
	var all []byte
	paths, _, err := c.store.folder.listAsides(network)
	for _, path := range must(paths, err) {
		all = append(all, readFile(c.files, path)...)
	}
	for seq := 1; seq <= 12; seq++ {
		if bytes.Contains(all, []byte(label("club", seq))) {
			seqs = append(seqs, seq)
		}
	}
	return seqs
}
