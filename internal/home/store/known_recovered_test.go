package store

import (
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/shardline/shardline/internal/home/apply"
	"github.com/shardline/shardline/internal/home/stranded"
	"github.com/shardline/shardline/internal/proto/chain"
	"github.com/shardline/shardline/internal/proto/keyed"
	"github.com/shardline/shardline/internal/proto/wire"
)

// A restored copy has a post and its value under their first IDs. The post has expired there, and its recovered copy is stranded.
func TestTheValueOfAStrandedPostOutlastsThePostsFirstID(t *testing.T) {
	t.Parallel()
	s := &stateSeat{seat: open(t, vfs.NewMem(), "/data"), level: 2}
	id := s.send("ada", &wire.Content{Channel: "club", Key: "post", Payload: []byte("text")}).ID
	post := must(s.Find(apply.Name{Channel: "club", ID: id}))
	write := must(s.Find(apply.Name{Channel: clubLog, ID: s.write("ada", keyed.Write{Name: "react", About: id, Value: []byte("value")}).ID}))
	recovered := chain.NewID(stampOf(1000), s.number, 1, 1)
	ok(Deletions{s.Shard}.Add(apply.AliasesOf("club", post, recovered)...))
	s.cutoff = id.Stamp() + 1
	s.save("other", "later", nil)
	ok(s.TendIndex(t.Context()))

	holder := stranded.Holder{
		Find: s.Find, Erased: s.Erased, Cutoff: s.Cutoff(),
		Outdates: func(log string, write chain.Record, clears bool) (bool, error) {
			return s.Outdates(t.Context(), log, write, clears)
		},
		Misses: func(log string, write chain.ID) (bool, error) { return s.Misses(t.Context(), Post{log, write}) },
	}
	settled, _, err := holder.Has(stranded.Post{Channel: clubLog, Record: write, Standing: stranded.Saved}.Question())
	ok(err)
	if !must(s.Find(apply.NameOfRecord(clubLog, write))).Erased() {
		t.Fatal("the test needs a copy that has erased the value")
	}
	judge := apply.Judge{Find: s.Find, Tombstones: s.Tombstones, Cutoff: s.Cutoff()}
	keyIsUsed := must(judge.Repeat(must(judge.SendAgain(clubLog, write)))).Decided()
	expectToFail(t, settled || keyIsUsed, "bugs/operator-recovered-post-loses-its-state")
}
