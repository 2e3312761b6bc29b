package group

import (
	"cmp"
	"context"
	"errors"
	"maps"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/shardline/shardline/internal/home/store"
	"github.com/shardline/shardline/internal/home/stranded"
	"github.com/shardline/shardline/internal/proto/netmap"
)

// folderSifting goes through the damaged-N folders file by file, which needs no free disk and no sound manifest.
// That finds every post, but cannot tell which logged ones were saved. So in a shard that has been forced and has doubtful
// posts, it also puts the folders' copies together.
type folderSifting struct {
	sifter *Sifter
	db     *store.Store
	// purgedFrom is when the last purge of stray text began that succeeded.
	purgedFrom atomic.Pointer[time.Time]

	// Only run changes the rest, under mu.
	mu sync.Mutex
	// listed is set if files has all those of the folders with these names.
	listed  bool
	folders []string
	// files has nil for one that has not been read yet.
	files map[store.IdleFile]*siftedFile
	// assembledIn has the epoch in which each shard's doubtful posts were judged, by all the files that have been sifted.
	assembledIn map[uint32]uint32
	// readAt is when a file was last read for the first time.
	readAt time.Time
}

// siftedFile is never changed.
type siftedFile struct {
	wholeTable bool
	// epochs has an entry for each shard with a post in the file: the epoch in which those were sifted, or unsifted.
	epochs map[uint32]int64
}

const unsifted = -1

func (f *siftedFile) isSifted(shard, epoch uint32) bool {
	if f == nil {
		return false
	}
	siftedIn, hasPosts := f.epochs[shard]
	return !hasPosts || siftedIn == int64(epoch)
}

// pending returns the shards whose posts have yet to be sifted in a map's epochs.
func (f *siftedFile) pending(m *netmap.Map) []uint32 {
	return slices.DeleteFunc(slices.Collect(maps.Keys(f.epochs)), func(shard uint32) bool { return f.isSifted(shard, m.Shards[shard].Epoch) })
}

func newFolderSifting(s *Sifter, db *store.Store) *folderSifting {
	return &folderSifting{sifter: s, db: db, assembledIn: map[uint32]uint32{}}
}

// hasSifted also waits for a purge, which brings the folders' deletions into the bridge's sets.
func (f *folderSifting) hasSifted(shard, epoch uint32) bool {
	folders, err := f.db.IdleFolders(f.sifter.host.netmap.Load()).Names()
	f.mu.Lock()
	defer f.mu.Unlock()
	if err != nil || len(folders) == 0 {
		return err == nil
	} else if purged := f.purgedFrom.Load(); !f.listed || !slices.Equal(folders, f.folders) || purged == nil || purged.Before(f.readAt) {
		return false
	}
	for _, file := range f.files {
		if !file.isSifted(shard, epoch) {
			return false
		}
	}
	return !f.awaitsAssembly(shard, epoch)
}

func (f *folderSifting) awaitsAssembly(shard, epoch uint32) bool {
	if epoch == 0 || f.assembledIn[shard] == epoch {
		return false
	}
	for _, file := range f.files {
		if !file.isSifted(shard, epoch+1) {
			return true // It has posts of the shard, or may have.
		}
	}
	return false
}

// siftedFiles returns the paths of those that could go in a map's epochs, and says of each whether it is a table without damage.
func (f *folderSifting) siftedFiles(m *netmap.Map) map[string]bool {
	files, _ := f.db.IdleFolders(m).Files()
	f.mu.Lock()
	defer f.mu.Unlock()
	sifted := map[string]bool{}
	for _, name := range files {
		if file := f.files[name]; file != nil && len(file.pending(m)) == 0 {
			sifted[name.Path] = file.wholeTable
		}
	}
	return sifted
}

// mayErase reports whether a file has been sifted, and can tell nothing more of any post.
func (f *folderSifting) mayErase(m *netmap.Map, name store.IdleFile) bool {
	f.mu.Lock()
	defer f.mu.Unlock()
	for number, shard := range m.Shards {
		if f.awaitsAssembly(uint32(number), shard.Epoch) {
			return false
		}
	}
	return f.files[name] != nil && len(f.files[name].pending(m)) == 0
}

func (f *folderSifting) run(ctx context.Context) (failures error) {
	m := f.sifter.host.netmap.Load()
	folders := f.db.IdleFolders(m)
	names, err := f.list(folders)
	if err != nil || len(names) == 0 {
		return err
	}
	panels := make([]*panel, len(m.Shards))
	for shard := range panels {
		panels[shard] = &panel{host: f.sifter.host, ctx: ctx, netmap: m, shard: uint32(shard)}
		defer panels[shard].close()
	}
	for _, name := range names {
		answers := func(shard uint32) bool { return panels[shard].convene() == nil }
		if file := f.files[name]; file == nil || slices.ContainsFunc(file.pending(m), answers) {
			failures = cmp.Or(failures, f.siftFile(ctx, folders, name, panels))
		}
	}
	for _, holders := range panels {
		failures = cmp.Or(failures, holders.failure)
		shard, epoch := holders.shard, m.Shards[holders.shard].Epoch
		if f.awaitsAssembly(shard, epoch) && !slices.ContainsFunc(names, func(name store.IdleFile) bool { return !f.files[name].isSifted(shard, epoch) }) {
			failures = errors.Join(failures, f.assemble(ctx, m, shard))
		}
	}
	return failures
}

func (f *folderSifting) list(folders store.IdleFolders) ([]store.IdleFile, error) {
	dirs, dirsErr := folders.Names()
	names, err := folders.Files()
	f.mu.Lock()
	defer f.mu.Unlock()
	if f.listed = err == nil && dirsErr == nil; !f.listed {
		return nil, errors.Join(err, dirsErr)
	}
	files := map[store.IdleFile]*siftedFile{}
	for _, name := range names {
		if files[name] = f.files[name]; files[name] == nil {
			clear(f.assembledIn)
		}
	}
	f.files, f.folders = files, dirs
	return names, nil
}

// siftFile goes on with the other shards if one fails.
func (f *folderSifting) siftFile(ctx context.Context, folders store.IdleFolders, name store.IdleFile, panels []*panel) (failures error) {
	before, sieves, failed := f.files[name], map[uint32]*stranded.Sieve{}, map[uint32]error{}
	epochOf := func(shard uint32) uint32 { return panels[shard].netmap.Shards[shard].Epoch }
	after := &siftedFile{epochs: map[uint32]int64{}}
	after.wholeTable, failures = folders.EachPost(ctx, name, func(shard uint32, post stranded.Post) {
		if after.epochs[shard] = int64(epochOf(shard)); before.isSifted(shard, epochOf(shard)) || failed[shard] != nil {
			return
		} else if sieves[shard] == nil {
			sieves[shard] = f.sifter.sieve(f.db, panels[shard])
		}
		failed[shard] = sieves[shard].Take(post)
	})
	if failures != nil {
		return failures
	}
	for shard, sieve := range sieves {
		if err := cmp.Or(failed[shard], sieve.Flush()); err != nil {
			after.epochs[shard], failures = unsifted, cmp.Or(failures, err)
		}
	}
	f.mu.Lock()
	defer f.mu.Unlock()
	if f.files[name] = after; before == nil {
		f.readAt = time.Now()
	}
	return failures
}

// assemble makes those doubtful posts due that a folder's copy had saved, or would have.
func (f *folderSifting) assemble(ctx context.Context, m *netmap.Map, shard uint32) error {
	s, files := f.sifter, f.sifter.files[shard]
	if counts, known := files.Counts(); !known || counts.Doubtful > 0 {
		sieve := s.sieve(f.db, &panel{shard: shard})
		// The holders have been asked about each of them already.
		sieve.Ask = func(posts []stranded.Post) ([]bool, error) { return make([]bool, len(posts)), nil }
		err := f.db.IdleFolders(m).EachDue(ctx, shard, s.commits(m, shard), func(post stranded.Post) error {
			if doubts, err := files.Doubts(post); !doubts {
				return err
			}
			return sieve.Take(post)
		})
		if err = cmp.Or(err, sieve.Flush(), s.doubtReplaced(ctx, m, shard)); err != nil {
			return err
		}
	}
	f.mu.Lock()
	defer f.mu.Unlock()
	f.assembledIn[shard] = m.Shards[shard].Epoch
	return nil
}
