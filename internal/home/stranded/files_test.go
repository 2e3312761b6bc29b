package stranded

import (
	"bytes"
	"fmt"
	"io"
	"log/slog"
	"math/rand/v2"
	"path/filepath"
	"slices"
	"syscall"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"

	"github.com/shardline/shardline/internal/home/apply"
	"github.com/shardline/shardline/internal/proto/chain"
)

func postOf(n int, standing Standing) Post {
	fields := chain.Fields{ID: chain.NewID(chain.Stamp(n), 0, 0, uint64(n)), User: "ann", Key: fmt.Sprint(n), Payload: fmt.Appendf(nil, "text %d.", n)}
	if standing == Doubtful {
		fields.ID = chain.NewID(chain.Stamp(n), 0, 0, 0)
	}
	return Post{Channel: "room", Record: chain.AppendRecord(nil, fields), Standing: standing}
}

func openOn(disk vfs.FS) *Files { return Open(disk, "/data", 0, Roll{}, slog.New(slog.DiscardHandler)) }

func newDisk(t *testing.T) *vfs.MemFS {
	disk := vfs.NewCrashableMem()
	must(t, disk.MkdirAll("/data", 0o700))
	root, err := disk.OpenDir("/")
	must(t, err)
	must(t, root.Sync())
	return disk
}

func must(t *testing.T, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

// expectPosts reads in pages of about two posts.
func expectPosts(t *testing.T, f *Files, want ...Post) {
	t.Helper()
	var got []Post
	for after := (Place{}); ; after = got[len(got)-1].Place() {
		page, err := f.Page(after, 100)
		if must(t, err); len(page) == 0 {
			break
		}
		got = append(got, page...)
	}
	if !slices.EqualFunc(got, want, func(a, b Post) bool { return a.Standing == b.Standing && bytes.Equal(a.Record, b.Record) }) {
		t.Fatalf("the files have %d posts, and not the %d expected in their order", len(got), len(want))
	}
	due := len(slices.DeleteFunc(got, func(p Post) bool { return p.Standing != Saved }))
	if counts, known := f.Counts(); !known || counts != (Counts{Due: due, Doubtful: len(want) - due}) {
		t.Fatalf("the counts are %+v", counts)
	}
}

func contents(t *testing.T, disk vfs.FS) map[string][]byte {
	const dir = "/data/stranded/0/"
	names, err := disk.List(dir)
	must(t, err)
	all := map[string][]byte{}
	for _, name := range names {
		file, err := disk.Open(dir + name)
		must(t, err)
		all[dir+name], err = io.ReadAll(file)
		must(t, err)
	}
	return all
}

func TestPostsOutlastAPowerCutAndComeOnceInTheirOrder(t *testing.T) {
	disk := newDisk(t)
	var want, shuffled []Post
	for n := 1; n <= 40; n++ {
		want, shuffled = append(want, postOf(n, Saved)), append(shuffled, postOf(n, Saved), postOf(n, Saved), postOf(n, Doubtful))
	}
	rand.New(rand.NewPCG(1, 2)).Shuffle(len(shuffled), func(i, j int) { shuffled[i], shuffled[j] = shuffled[j], shuffled[i] })
	f := openOn(disk)
	for some := range slices.Chunk(shuffled, 7) {
		must(t, f.Add(some))
	}
	expectPosts(t, f, want...)
	expectPosts(t, openOn(disk.CrashClone(vfs.CrashCloneCfg{})), want...)
}

func TestDroppingAndGivingUpTakeTheTextOffTheDisk(t *testing.T) {
	disk := newDisk(t)
	f, all := openOn(disk), []Post{postOf(1, Saved), postOf(2, Saved), postOf(3, Doubtful)}
	must(t, f.Add([]Post{postOf(1, Doubtful), postOf(2, Doubtful)}))
	must(t, f.Add(all))
	must(t, f.Drop(func(p Post) bool { return p.Record.ID().Seq() == 1 }))
	count, err := f.GiveUp(1, func(p Post) bool { return p.Standing == Saved })
	if must(t, err); count != 1 {
		t.Fatalf("%d posts were given up", count)
	}
	disk = disk.CrashClone(vfs.CrashCloneCfg{})
	for name, data := range contents(t, disk) {
		if bytes.Contains(data, []byte("text 1.")) || bytes.Contains(data, []byte("text 2.")) {
			t.Errorf("%s still has the text", name)
		}
	}
	for _, f := range []*Files{f, openOn(disk)} {
		must(t, f.Add(all[1:]))
		expectPosts(t, f, all[2])
	}
}

func TestADamagedByteCostsOnePostAndNoTextPassesForAnEntry(t *testing.T) {
	forged := chain.Fields{ID: chain.NewID(2, 0, 0, 2), User: "eve", Key: "k", Payload: codec(0).encode([]Post{postOf(9, Saved)})}
	all := []Post{postOf(1, Saved), {Channel: "room", Record: chain.AppendRecord(nil, forged), Standing: Saved}, postOf(3, Saved)}
	for at := len(codec(0).encode(all[:1])); at < len(codec(0).encode(all[:2])); at++ {
		disk := newDisk(t)
		must(t, openOn(disk).Add(all))
		for name, data := range contents(t, disk) {
			data[at] ^= 0x10
			file, err := disk.Create(name, vfs.WriteCategoryUnspecified)
			must(t, err)
			_, err = file.Write(data)
			must(t, err)
		}
		f := openOn(disk)
		expectPosts(t, f, all[0], all[2])
		must(t, f.Add(all))
		expectPosts(t, f, all...)
	}
}

func TestAFileThatCannotBeReadHoldsUpNeitherAnAdditionNorAPurge(t *testing.T) {
	disk := newDisk(t)
	must(t, openOn(disk).Add([]Post{postOf(1, Saved)}))
	bad, failing := contents(t, disk), true
	must(t, openOn(disk).Add([]Post{postOf(2, Saved)}))
	f := openOn(errorfs.Wrap(disk, errorfs.InjectorFunc(func(op errorfs.Op) error {
		if failing && bad[op.Path] != nil && op.Kind == errorfs.OpFileRead {
			return syscall.EIO
		}
		return nil
	})))
	must(t, f.Add([]Post{postOf(3, Doubtful)}))
	dropErr := f.Drop(func(p Post) bool { return p.Record.ID().Seq() == 2 })
	_, pageErr := f.Page(Place{}, 1<<20)
	if _, known := f.Counts(); known || dropErr == nil || pageErr == nil || f.IsEmpty() {
		t.Errorf("the file goes unnoticed: the counts are known: %v, and the errors are %v and %v", known, dropErr, pageErr)
	}
	failing = false
	expectPosts(t, f, postOf(1, Saved), postOf(3, Doubtful))
}

func TestAPostThatWasGivenUpIsStrandedAgainOnlyIfTheShardHasServedItSince(t *testing.T) {
	const givenUpIn = 2
	copyOf := func(standing Standing, stamp chain.Stamp, epoch, servedIn uint32) Post {
		post := postOf(5, standing)
		post.Record, post.ServedIn = chain.AppendWithID(nil, post.Record, chain.NewID(stamp, 0, epoch, post.Record.ID().Seq())), servedIn
		return post
	}
	for name, c := range map[string]struct {
		seen  Post
		again bool
	}{
		"the same copy":                 {seen: copyOf(Saved, 5, 0, 1)},
		"a rival's copy":                {seen: copyOf(Saved, 5, 0, givenUpIn)},
		"an earlier retry":              {seen: copyOf(Saved, 6, 1, 1)},
		"a later attempt that is lost":  {seen: copyOf(Doubtful, 7, 0, 0)},
		"a retry that was saved since":  {seen: copyOf(Saved, 7, givenUpIn, 0), again: true},
		"the post, back from a restore": {seen: copyOf(Saved, 5, 0, givenUpIn+1), again: true},
	} {
		t.Run(name, func(t *testing.T) {
			disk := newDisk(t)
			f := openOn(disk)
			must(t, f.Add([]Post{postOf(5, Saved)}))
			_, err := f.GiveUp(givenUpIn, func(Post) bool { return true })
			must(t, err)
			for _, f := range []*Files{openOn(disk.CrashClone(vfs.CrashCloneCfg{})), f} {
				must(t, f.Add([]Post{c.seen}))
				expectPosts(t, f, map[bool][]Post{true: {c.seen}}[c.again]...)
			}
		})
	}
}

func TestPostsThatGoWithADataFolderAreMissedUntilTheyReturnOrAreGivenUp(t *testing.T) {
	roll := Roll{Path: filepath.Join(t.TempDir(), "roll"), Owner: "b1"}
	misses := func(disk vfs.FS, roll Roll) bool {
		f := Open(disk, "/data", 0, roll, slog.New(slog.DiscardHandler))
		must(t, f.Load())
		counts, _ := f.Counts()
		return counts.Vanished
	}
	first, second := newDisk(t), newDisk(t)
	f := Open(first, "/data", 0, roll, slog.New(slog.DiscardHandler))
	must(t, f.Add([]Post{postOf(1, Doubtful)}))
	must(t, f.Add([]Post{postOf(2, Saved)}))
	if must(t, f.Drop(Post.Due)); misses(second, roll) {
		t.Error("it misses a post that was settled, or a doubtful one")
	}
	must(t, f.Add([]Post{postOf(3, Saved)}))
	f = Open(second, "/data", 0, roll, slog.New(slog.DiscardHandler))
	if must(t, f.Add([]Post{postOf(4, Saved)})); !misses(second, roll) {
		t.Error("a new disk misses nothing")
	}
	if must(t, f.Drop(Post.Due)); misses(first, roll) || misses(second, Roll{roll.Path, "b2"}) {
		t.Error("the old disk misses a post, or another bridge does")
	}
	_, err := f.GiveUp(1, func(Post) bool { return true })
	if counts, _ := f.Counts(); err != nil || counts.Vanished || misses(second, roll) {
		t.Errorf("it misses a post that has been given up: %v", err)
	}
}

func TestAPostThatAnEarlierReleaseGaveUpStaysSo(t *testing.T) {
	disk, post := newDisk(t), postOf(5, Saved)
	entry := Post{Channel: post.Channel, Record: chain.AppendErased(nil, post.Record), Standing: givenUp}
	must(t, folder{disk, "/data/stranded/0"}.write("old"+fileSuffix, []Post{entry}))
	f := openOn(disk)
	post.ServedIn = 1
	must(t, f.Add([]Post{post}))
	expectPosts(t, f)
}

func TestTheRetryOfAPostThatAnEarlierReleaseGaveUpIsStranded(t *testing.T) {
	disk, post := newDisk(t), postOf(5, Saved)
	entry := Post{Channel: post.Channel, Record: chain.AppendErased(nil, post.Record), Standing: givenUp}
	must(t, folder{disk, "/data/stranded/0"}.write("old"+fileSuffix, []Post{entry}))
	post.Record, post.ServedIn = chain.AppendWithID(nil, post.Record, chain.NewID(7, 0, 2, 1)), 2
	f := openOn(disk)
	must(t, f.Add([]Post{post}))
	post.ServedIn = 0
	expectPosts(t, f, post)
}

func TestAPostThatARestoreHasBroughtBackIsNoLongerGivenUp(t *testing.T) {
	restored, lost, f := postOf(5, Saved), postOf(6, Saved), openOn(newDisk(t))
	must(t, f.Add([]Post{restored, lost}))
	_, err := f.GiveUp(1, func(Post) bool { return true })
	must(t, err)
	asked, holder := 0, Holder{
		Erased: func(chain.Record) (bool, error) { return false, nil },
		Find: func(name apply.Name) (chain.Record, error) {
			if name.ID == restored.Record.ID() {
				return restored.Record, nil
			} else if name == apply.NameOfRecord(lost.Channel, lost.Record) {
				other := chain.Fields{ID: chain.NewID(9, 0, 2, 1), User: name.User, Key: name.Key, Payload: []byte("another text")}
				return chain.AppendErased(nil, chain.AppendRecord(nil, other)), nil
			}
			return nil, nil
		},
	}
	ask := func(posts []Post) (held []bool, _ error) {
		for _, post := range posts {
			has, _, err := holder.Has(post.Question())
			must(t, err)
			held, asked = append(held, has), asked+1
		}
		return held, nil
	}
	for _, epoch := range []uint32{1, 2, 2} {
		must(t, f.EndServedWaivers(epoch, ask))
	}
	// These copies do not say their epoch, as in a damaged-N folder.
	must(t, f.Add([]Post{restored, lost}))
	if expectPosts(t, f, restored); asked != 2 {
		t.Errorf("the holders got %d questions about two posts", asked)
	}
}

// Retention goes by a post's present ID, so the first one may have expired while the post has not.
func TestOfTwoSavedCopiesOfAPostTheLaterIsKept(t *testing.T) {
	first := postOf(1, Saved)
	recovered := first
	recovered.Record = first.Record.Displace(chain.NewID(9, 0, 1, 2))
	for _, additions := range [][][]Post{{{first, recovered}}, {{first}, {recovered}}, {{recovered}, {first}}} {
		disk := newDisk(t)
		f := openOn(disk)
		for _, posts := range additions {
			must(t, f.Add(posts))
		}
		for _, f := range []*Files{f, openOn(disk)} {
			expectPosts(t, f, recovered)
		}
		must(t, f.Drop(func(post Post) bool { return post.Record.ID() == first.Record.ID() }))
		expectPosts(t, f, recovered)
		must(t, f.Drop(func(Post) bool { return true }))
		must(t, f.Add([]Post{first}))
		expectPosts(t, f, first)
	}
}
