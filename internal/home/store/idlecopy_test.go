package store

import (
	"errors"
	"maps"
	"os"
	"slices"
	"strings"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"go.etcd.io/raft/v3/raftpb"

	"github.com/shardline/shardline/internal/home/marks"
	"github.com/shardline/shardline/internal/home/replica"
	"github.com/shardline/shardline/internal/home/replica/savepb"
	"github.com/shardline/shardline/internal/home/stranded"
	"github.com/shardline/shardline/internal/proto/chain"
)

// standingsIn returns the highest standing of each post of an idle copy, by its key.
func standingsIn(t *testing.T, idle IdleCopy) map[string]stranded.Standing {
	all := map[string]stranded.Standing{}
	ok(idle.EachPost(t.Context(), func(post stranded.Post) error {
		key := string(post.Record.Key())
		all[key] = max(all[key], post.Standing)
		return nil
	}))
	return all
}

// dueKeys returns those of a seat that has applied one post and logged two more. It fails if any of the three is passed over.
func dueKeys(t *testing.T, commits Commits) (keys string) {
	s := open(t, vfs.NewMem(), "/data")
	s.save("club", "a", nil)
	ok(s.Write([]*replica.Write{{Entries: []*raftpb.Entry{s.entry(1, 2, "club", "b", nil), s.entry(1, 3, "club", "c", nil)}}}))
	all := standingsIn(t, s.store.IdleCopy(s.number, commits))
	for key := range strings.SplitSeq("abc", "") {
		if all[key] == 0 {
			t.Errorf("post %s is not even doubtful", key)
		} else if all[key] != stranded.Doubtful {
			keys += key
		}
	}
	return keys
}

func TestALoggedPostIsDueUnlessItIsKnownToBeReplaced(t *testing.T) {
	t.Parallel()
	for name, c := range map[string]struct {
		commits Commits
		want    string
	}{
		"the seat has not heard of the last commit": {Commits{Epoch: 1, Witnessed: replica.Witnessed{Term: 1, Index: 2}}, "abc"},
		"the witness is lost":                       {Commits{Epoch: 1}, "abc"},
		"a later term has replaced both":            {Commits{Epoch: 1, Witnessed: replica.Witnessed{Term: 2, Index: 2}}, "a"},
		"a later term has replaced the last":        {Commits{Epoch: 1, Witnessed: replica.Witnessed{Term: 2, Index: 3}}, "ab"},
		"the epoch has gone on without them":        {Commits{}, "a"},
	} {
		if got := dueKeys(t, c.commits); got != c.want {
			t.Errorf("%s: %q are due, want %q", name, got, c.want)
		}
	}
}

// The seat led, and the others went on without its last two entries. See journal/bugs/force-follower-keeps-back-last-posts.md.
func TestADeposedLeadersFailedPostsStayOutOfAShardThatIsForcedFromAnOlderCopy(t *testing.T) {
	t.Parallel()
	for mark, want := range map[marks.Mark]string{
		{Term: 2, Index: 9, TermStart: 2}:           "a",
		{Term: 2, Index: 9, TermStart: 3}:           "ab",
		{Epoch: 1, Term: 2, Index: 9, TermStart: 2}: "abc",
		// This one contradicts what the seat has applied.
		{Term: 2, Index: 9, TermStart: 1}: "abc",
	} {
		if got := dueKeys(t, Commits{Epoch: 1, Witnessed: replica.Witnessed{Term: 1, Index: 1}, Terms: []marks.Mark{mark}}); got != want {
			t.Errorf("beside the mark %+v, %q are due, want %q", mark.Encode(), got, want)
		}
	}
}

// The disk is the same as that of a leader which acknowledged them and then lost power.
func TestALeadersLastPostsAreDueIfNoBridgeRemembersASuccessor(t *testing.T) {
	t.Parallel()
	if got := dueKeys(t, Commits{Epoch: 1, Witnessed: replica.Witnessed{Term: 1, Index: 1}}); got != "abc" {
		t.Errorf("%q are due", got)
	}
}

func TestAHeadThatTheSurvivorHasSettlesOnlyTheRecordsUpToIt(t *testing.T) {
	t.Parallel()
	holder, c := newOnlyCopy(t), newOnlyCopy(t)
	holder.post(2, "ants", "bees", "cats")
	holder.post(1, "cats")
	c.post(2, "ants", "bees", "cats")
	ok(c.Stage(0, "cats", must(holder.Page("cats", 2, 3))))
	idle := c.store.IdleCopy(c.number, Commits{Epoch: 1})
	idle.HoldsHeads = func(heads []*savepb.Mark) (held []bool, _ error) {
		for _, head := range heads {
			held = append(held, must(holder.HasHead(head)) && head.Channel != "bees")
		}
		return held, nil
	}
	var channels []string
	ok(idle.EachPost(t.Context(), func(post stranded.Post) error { channels = append(channels, post.Channel); return nil }))
	if want := []string{"bees", "bees", "cats", "cats", "cats"}; !slices.Equal(channels, want) {
		t.Errorf("it asks about posts in %v, want %v", channels, want)
	}
}

// inFolders returns the records in the damaged-N folders, and the payloads of all their posts.
func (c *onlyCopy) inFolders() (records []chain.ID, payloads map[string]bool) {
	folders, payloads := c.store.IdleFolders(forced()), map[string]bool{}
	for _, file := range must(folders.Files()) {
		must(folders.EachPost(c.t.Context(), file, func(_ uint32, post stranded.Post) {
			if payloads[string(post.Record.Payload())] = true; post.Due() {
				records = append(records, post.Record.ID())
			}
		}))
	}
	slices.SortFunc(records, chain.ID.Compare)
	return slices.Compact(records), payloads
}

func (c *onlyCopy) dueInFolders() (due []chain.ID) {
	c.files.TestingSetDiskUsage(vfs.DiskUsage{TotalBytes: 100 << 30, AvailBytes: 50 << 30})
	ok(c.store.IdleFolders(forced()).EachDue(c.t.Context(), c.number, Commits{Epoch: 1}, func(post stranded.Post) error {
		due = append(due, post.Record.ID())
		return nil
	}))
	return due
}

func TestASurvivorWithNothingButAnUnfinishedRefillHasThatSifted(t *testing.T) {
	t.Parallel()
	holder, c := newOnlyCopy(t), newOnlyCopy(t)
	holder.post(3, "club")
	ok(c.Stage(0, "club", must(holder.Page("club", 0, 2))))
	must(c.CheckTables(t.Context()))
	c.found(1)
	if must(c.bestRemains(t.Context(), forced())) == nil {
		t.Fatal("no folder keeps the refilled messages")
	}
	if records, _ := c.inFolders(); !slices.Equal(records, holder.ids["club"][:2]) {
		t.Errorf("sifting finds %v", records)
	}
}

func TestARefillThatIsGivenUpIsKeptUntilItHasBeenSifted(t *testing.T) {
	t.Parallel()
	for name, giveUp := range map[string]func(*onlyCopy){
		"for a damaged table": func(c *onlyCopy) { ok(c.DropRefill()) },
		"for the spare":       func(c *onlyCopy) { must(c.store.SettleSpare(c.number, 2)) },
	} {
		holder, c := newOnlyCopy(t), newOnlyCopy(t)
		holder.post(3, "club")
		c.post(1, "club")
		c.files.TestingSetDiskUsage(vfs.DiskUsage{TotalBytes: 100 << 30, AvailBytes: 50 << 30})
		must(c.WriteSpare(t.Context()))
		must(c.Rebuild(&replica.Write{Hard: &savepb.Hard{Epoch: 1, Version: 1}, Rebuild: new(replica.Rebuild)}))
		ok(c.Stage(1, "club", must(holder.Page("club", 0, 3))))
		giveUp(c)
		if records, _ := c.inFolders(); !slices.Equal(records, holder.ids["club"]) {
			t.Errorf("%s: sifting finds %v", name, records)
		}
		if current, _ := c.store.folder.Asides(forced()); len(current) != 1 {
			t.Errorf("%s: the folder waits for the operator", name)
		}
	}
}

// See journal/bugs/force-from-backup-ignores-newer-folder.md.
func TestAPostIsDueWhoseSendAndKeyLieInTwoFolders(t *testing.T) {
	t.Parallel()
	c := newOnlyCopy(t)
	c.post(3, "club")
	ok(errors.Join(c.store.wipeLogs(), syncDir(c.files, "/data/db")))
	keys := must(c.store.tablesIn(c.bounds(kindName)))
	c.setAsideWithoutKinds("cm")
	if due := c.dueInFolders(); !slices.Equal(due, c.ids["club"]) {
		t.Fatalf("in one folder with both, %v are due", due)
	}
	ok(c.files.MkdirAll("/data/damaged-2", 0o700))
	for _, table := range keys {
		ok(c.files.Rename("/data/damaged-1/"+fileOf(table), "/data/damaged-2/"+fileOf(table)))
	}
	if due := c.dueInFolders(); !slices.Equal(due, c.ids["club"]) {
		t.Errorf("in two folders, %v are due", due)
	}
}

func TestOnlyATableWithoutDamageIsWhole(t *testing.T) {
	t.Parallel()
	c, tables, _ := newShedCopy(t, false)
	c.spoil(tables[0], 100)
	folders := c.store.IdleFolders(forced())
	for _, file := range must(folders.Files()) {
		whole := must(folders.EachPost(t.Context(), file, func(uint32, stranded.Post) {}))
		if whole != (strings.HasSuffix(file.Path, ".sst") && file.Path != tables[0]) {
			t.Errorf("%s passes for a whole table: %v", file.Path, whole)
		}
	}
}

func TestEveryFormatIsSiftedAsACopyAndAsAFolder(t *testing.T) {
	t.Parallel()
	for format := 1; format <= Format; format++ {
		dir := copyOf(t, fixture(format))
		ok(os.CopyFS(dir+"/damaged-1", os.DirFS(fixture(format)+"/db")))
		s := open(t, vfs.Default, dir)
		inCopy, inFolder := map[string]bool{}, map[string]bool{}
		note := func(due map[string]bool, post stranded.Post) {
			if text := string(post.Record.Payload()); post.Channel == "club" && !post.Record.Displaced() {
				due[text] = due[text] || post.Due()
			}
		}
		ok(s.store.IdleCopy(s.number, Commits{Epoch: 2}).EachPost(t.Context(), func(post stranded.Post) error { note(inCopy, post); return nil }))
		folders := s.store.IdleFolders(network)
		for _, file := range must(folders.Files()) {
			must(folders.EachPost(t.Context(), file, func(shard uint32, post stranded.Post) {
				if shard == s.number {
					note(inFolder, post)
				}
			}))
		}
		if want := map[string]bool{"hello": true, "again": true, "only in the log": true}; !maps.Equal(inCopy, want) {
			t.Errorf("format %d: the copy has %v", format, inCopy)
		}
		if want := map[string]bool{"hello": true, "again": true, "only in the log": false}; !maps.Equal(inFolder, want) {
			t.Errorf("format %d: the folder has %v", format, inFolder)
		}
	}
}

func TestADamagedCopyIsSetAsideWithTheLogThatStillHasItsPosts(t *testing.T) {
	t.Parallel()
	c := newOnlyCopy(t)
	c.post(3, "club")
	ok(c.store.db.Flush())
	c.crash()
	c.spoilRecord("club", 2)
	c.restart()
	if err := c.store.IdleCopy(c.number, Commits{Epoch: 1}).EachPost(t.Context(), func(stranded.Post) error { return nil }); err == nil {
		t.Fatal("a copy with a damaged table passes for sifted")
	}
	must(c.store.SetAsideForSifting(c.number))
	if records, payloads := c.inFolders(); len(records) == 3 || len(payloads) != 3 {
		t.Errorf("the folder has %d records and %d posts", len(records), len(payloads))
	}
}
