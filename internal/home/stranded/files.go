package stranded

import (
	"cmp"
	"crypto/rand"
	"errors"
	"fmt"
	"log/slog"
	"maps"
	"slices"
	"sync"
	"sync/atomic"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/shardline/shardline/internal/home/marks"
)

// FolderName is that of the folder beside a bridge's database, which has one of Files for each shard.
const FolderName = "stranded"

// Files are the stranded posts of one shard on one bridge. Any goroutine may use them. No text stays in memory.
type Files struct {
	folder folder
	roll   Roll
	logger *slog.Logger
	// counts is nil while the files are unread.
	counts    atomic.Pointer[Counts]
	additions atomic.Uint64
	// waiversAskedIn is one more than the last epoch in which EndServedWaivers has succeeded.
	waiversAskedIn atomic.Uint32

	mu sync.Mutex
	// spans is nil until the files have been read, and again after an error, which leaves unknown what they have.
	spans map[string]span
	// ranks has the highest of each post. An entry with a lower one has been superseded.
	ranks   map[digest]rank
	waivers map[digest]waiver
	// unread is the failure of some files that the rest leaves out.
	unread error
	// enrolled is what the roll has.
	enrolled []string
	// changed is set while the counts are out of date.
	changed bool
}

// Counts leave out the posts that have been given up.
type Counts struct {
	Due, Doubtful int
	// Vanished is set if files with due posts have gone from the data folder.
	Vanished bool
}

// span has the first and the last place in a file.
type span struct{ first, last Place }

// Open reads nothing yet.
func Open(disk vfs.FS, dataDir string, shard uint32, roll Roll, logger *slog.Logger) *Files {
	return &Files{folder: folder{disk, disk.PathJoin(dataDir, FolderName, fmt.Sprint(shard))}, roll: roll, logger: logger}
}

// Counts never waits. It reports false until the files have been read, and after any call that has failed on them.
func (f *Files) Counts() (_ Counts, known bool) {
	if counts := f.counts.Load(); counts != nil {
		return *counts, true
	}
	return Counts{}, false
}

// Load reads the files, unless that has been done. All other calls do so too.
func (f *Files) Load() error { return f.use(func() error { return nil }) }

// IsEmpty reports whether there surely is no entry, not even of a post that has been given up.
func (f *Files) IsEmpty() (empty bool) {
	return f.use(func() error { empty = len(f.spans) == 0; return nil }) == nil && empty
}

// use runs work even beside files that cannot be read, and then fails.
func (f *Files) use(work func() error) (err error) {
	f.mu.Lock()
	defer f.mu.Unlock()
	if f.spans == nil {
		err = f.load()
	}
	if err == nil {
		err = work()
	}
	if err = cmp.Or(err, f.unread); err != nil {
		f.spans = nil
		f.counts.Store(nil)
		return fmt.Errorf("stranded posts in %s: %w", f.folder.dir, err)
	}
	if f.counts.Load() != nil && !f.changed {
		return nil
	}
	counts := Counts{Vanished: slices.ContainsFunc(f.enrolled, f.hasVanished)}
	for _, best := range f.ranks {
		switch best.standing {
		case Logged, Saved:
			counts.Due++
		case Doubtful:
			counts.Doubtful++
		}
	}
	f.changed = false
	f.counts.Store(&counts)
	return nil
}

func (f *Files) load() (err error) {
	if f.enrolled, err = f.roll.read(); err != nil {
		f.logger.Error("cannot read which files had stranded posts", "error", err)
	}
	names, err := f.folder.list()
	f.spans, f.ranks, f.waivers, f.unread = map[string]span{}, map[digest]rank{}, map[digest]waiver{}, err
	for _, name := range names {
		posts, damagedBytes, err := f.folder.read(name)
		if err != nil {
			f.unread = errors.Join(f.unread, fmt.Errorf("%s: %w", name, err))
			continue
		} else if damagedBytes > 0 || len(posts) == 0 {
			// No purge could tell whether those bytes have deleted text.
			f.logger.Error("dropping the damaged part of a file of stranded posts", "in", f.folder.dir, "file", name, "bytes", damagedBytes)
			if err := f.folder.write(name, posts); err != nil {
				return err
			}
		}
		if f.note(name, posts); slices.ContainsFunc(posts, Post.Due) {
			f.setEnrolled(name, true)
		}
	}
	if len(names) == 0 {
		return nil
	}
	// The last run may have ended between a rename and its sync.
	return f.folder.sync()
}

func (f *Files) note(name string, posts []Post) {
	delete(f.spans, name)
	var places []Place
	for _, post := range posts {
		digest := post.digest()
		if places = append(places, post.Place()); f.ranks[digest].isBelow(post.rank()) {
			f.ranks[digest] = post.rank()
		}
		if post.Standing == givenUp {
			f.waivers[digest] = waiverOf(post)
		}
	}
	if f.changed = true; len(places) > 0 {
		f.spans[name] = span{slices.MinFunc(places, Place.compare), slices.MaxFunc(places, Place.compare)}
	}
}

// read fails at new damage, which the next load then takes out.
func (f *Files) read(name string) ([]Post, error) {
	posts, damagedBytes, err := f.folder.read(name)
	if err == nil && damagedBytes > 0 {
		return nil, fmt.Errorf("%s is damaged", name)
	}
	return posts, err
}

// write keeps the roll from naming a file that a crash could leave missing.
func (f *Files) write(name string, posts []Post) error {
	due := slices.ContainsFunc(posts, Post.Due)
	if f.note(name, posts); !due {
		f.setEnrolled(name, false)
	}
	if err := f.folder.write(name, posts); err != nil {
		return err
	}
	f.setEnrolled(name, due)
	return nil
}

// Add makes one file of those posts that are new or have a higher rank. They are durable when it returns.
// Files that cannot be read do not hold it up, since a running seat waits for it.
func (f *Files) Add(posts []Post) error {
	added := false
	err := f.use(func() error {
		err := f.add(posts)
		added = err == nil
		return err
	})
	if added {
		return nil
	}
	return err
}

func (f *Files) add(posts []Post) error {
	if err := f.endWaivers(posts); err != nil {
		return err
	}
	var fresh []Post
	for _, post := range posts {
		if digest := post.digest(); f.ranks[digest].isBelow(post.rank()) {
			f.ranks[digest], fresh = post.rank(), append(fresh, post)
		}
	}
	if len(fresh) == 0 {
		return nil
	}
	f.additions.Add(1)
	return f.write(rand.Text()+fileSuffix, fresh)
}

// Additions grows with each call of Add that writes.
func (f *Files) Additions() uint64 { return f.additions.Load() }

// Doubts reports whether a post is kept as doubtful.
func (f *Files) Doubts(post Post) (doubts bool, err error) {
	err = f.use(func() error { doubts = f.ranks[post.digest()].standing == Doubtful; return nil })
	return doubts, err
}

// Page returns the due and doubtful posts that follow a place, in order. It ends once their records reach a size, and is empty at the end.
func (f *Files) Page(after Place, bytes int) (page []Post, err error) {
	type placed struct {
		Post
		at Place
	}
	var best []placed
	err = f.use(func() error {
		full := false
		for _, name := range slices.SortedFunc(maps.Keys(f.spans), func(a, b string) int { return f.spans[a].first.compare(f.spans[b].first) }) {
			if in := f.spans[name]; in.last.compare(after) <= 0 || full && in.first.compare(best[len(best)-1].at) > 0 {
				continue
			}
			posts, err := f.read(name)
			if err != nil {
				return err
			}
			for _, post := range posts {
				if at := post.Place(); at.compare(after) > 0 && post.Standing != givenUp && post.rank() == f.ranks[post.digest()] {
					post.Record = slices.Clone(post.Record)
					best = append(best, placed{post, at})
				}
			}
			slices.SortFunc(best, func(a, b placed) int { return a.at.compare(b.at) })
			// A post may have been added again while its file could not be read.
			best = slices.CompactFunc(best, func(a, b placed) bool { return a.at == b.at })
			size := 0
			if end := slices.IndexFunc(best, func(p placed) bool { size += len(p.Record); return size >= bytes }); end >= 0 {
				best, full = slices.Delete(best, end+1, len(best)), true
			}
		}
		return nil
	})
	if err != nil {
		return nil, err
	}
	for _, p := range best {
		page = append(page, p.Post)
	}
	return page, nil
}

func (f *Files) revise(change func(Post) (_ Post, keep bool)) error {
	return f.use(func() error { return f.rewrite(change) })
}

// rewrite replaces each file's entries by what change makes of them. change must keep none of their memory.
func (f *Files) rewrite(change func(Post) (_ Post, keep bool)) error {
	ranks := maps.Clone(f.ranks)
	for _, name := range slices.Collect(maps.Keys(f.spans)) {
		posts, err := f.read(name)
		if err != nil {
			return err
		}
		kept, changed := posts[:0], false
		for _, post := range posts {
			digest := post.digest()
			if post.rank().isBelow(ranks[digest]) {
				changed = true
			} else if now, keep := change(post); keep {
				kept, changed, f.ranks[digest] = append(kept, now), changed || now.Standing != post.Standing, now.rank()
			} else {
				changed = true
				delete(f.ranks, digest)
				delete(f.waivers, digest)
			}
		}
		if changed {
			if err := f.write(name, kept); err != nil {
				return err
			}
		}
	}
	return nil
}

// Drop deletes the entries that are picked, with their text. An entry that has been given up has an erased record.
// No call of the Files may be made from pick.
func (f *Files) Drop(pick func(Post) bool) error {
	return f.revise(func(post Post) (Post, bool) { return post, !pick(post) })
}

// DoubtReplaced makes the logged posts doubtful whose entries some marks show to have been replaced.
func (f *Files) DoubtReplaced(terms []marks.Mark) error {
	return f.revise(func(post Post) (Post, bool) {
		if post.Standing == Logged && post.Entry.IsReplaced(terms) {
			return post.InDoubt(), true
		}
		return post, true
	})
}
