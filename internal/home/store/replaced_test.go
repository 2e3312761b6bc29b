package store

import (
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"go.etcd.io/raft/v3/raftpb"

	"github.com/shardline/shardline/internal/home/replica"
)

func TestOnlyTheUnappliedPostsThatAWriteTakesAwayCountAsReplaced(t *testing.T) {
	t.Parallel()
	s := open(t, vfs.NewMem(), "/data")
	s.save("club", "a", nil)
	logged := []*raftpb.Entry{s.entry(1, 2, "club", "b", nil), s.entry(1, 3, "club", "c", nil)}
	ok(s.Write([]*replica.Write{{Entries: logged}}))
	for name, c := range map[string]struct {
		write *replica.Write
		want  string
	}{
		"the next entry":              {&replica.Write{Entries: []*raftpb.Entry{s.entry(1, 4, "club", "d", nil)}}, ""},
		"a later term's entry":        {&replica.Write{Entries: []*raftpb.Entry{s.entry(2, 3, "club", "d", nil)}}, "c"},
		"a snapshot":                  {&replica.Write{Rebuild: &replica.Rebuild{Manifest: &replica.Manifest{}}}, "bc"},
		"a force that saves the tail": {&replica.Write{Rebuild: &replica.Rebuild{Found: true, Tail: logged}}, ""},
		"a force that drops its end":  {&replica.Write{Rebuild: &replica.Rebuild{Found: true, Tail: logged[:1]}}, "c"},
	} {
		var keys string
		for _, post := range must(s.ReplacedBy(c.write)) {
			keys += string(post.Record.Key())
		}
		if keys != c.want {
			t.Errorf("%s replaces %q, want %q", name, keys, c.want)
		}
	}
}
