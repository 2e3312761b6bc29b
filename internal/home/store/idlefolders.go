package store

import (
	"cmp"
	"context"
	"errors"
	"io/fs"
	"math"
	"slices"

	"github.com/shardline/shardline/internal/home/replica/savepb"
	"github.com/shardline/shardline/internal/home/store/rawfile"
	"github.com/shardline/shardline/internal/home/stranded"
	"github.com/shardline/shardline/internal/proto/expiry"
	"github.com/shardline/shardline/internal/proto/netmap"
	"github.com/shardline/shardline/internal/proto/wire"
)

// IdleFolders reads the posts in a bridge's damaged-N folders. It changes nothing there.
type IdleFolders struct {
	store  *Store
	netmap *netmap.Map
}

// IdleFolders returns those of a map's network.
func (s *Store) IdleFolders(m *netmap.Map) IdleFolders { return IdleFolders{s, m} }

// IdleFile is a table or a write-ahead log in such a folder. A purge leaves it the same.
type IdleFile struct {
	Path  string
	Bytes int64
	// revivals makes it another file once sectors have come back that a reading has gone without.
	revivals int
}

// Names returns those of the damaged-N folders, sorted.
func (f IdleFolders) Names() ([]string, error) {
	names, err := f.store.folder.fs.List(f.store.folder.dir)
	slices.Sort(names)
	return slices.DeleteFunc(names, func(name string) bool { return !asideName.MatchString(name) }), err
}

// Files lists those of all the folders.
func (f IdleFolders) Files() ([]IdleFile, error) {
	// No folder is half made meanwhile.
	f.store.linking.Lock()
	defer f.store.linking.Unlock()
	paths, _, err := f.store.folder.listAsides(f.netmap)
	files, statErr := f.store.folder.idleFiles(paths)
	return files, cmp.Or(err, statErr)
}

func (f *Folder) idleFiles(paths []string) (files []IdleFile, failure error) {
	for _, path := range paths {
		if info, err := f.fs.Stat(path); err == nil {
			files = append(files, IdleFile{path, info.Size(), f.sectors.revivalsOf(path)})
		} else if !errors.Is(err, fs.ErrNotExist) {
			failure = cmp.Or(failure, err)
		}
	}
	return files, failure
}

// EachPost visits every record and every logged post that can be read in a file, even one that a later write has replaced.
// It reports whether the file is a table without any damage.
func (f IdleFolders) EachPost(ctx context.Context, file IdleFile, visit func(shard uint32, post stranded.Post)) (wholeTable bool, _ error) {
	read, err := f.store.folder.readRaw(file.Path)
	if err != nil {
		return false, err
	}
	for w := range f.store.writesOf(file.Path, read.data) {
		if ctx.Err() != nil {
			return false, ctx.Err()
		}
		for _, post := range postsIn(w) {
			if shard := post.Record.ID().Shard(); int(shard) < len(f.netmap.Shards) && !blanked(post.Record) {
				visit(shard, post)
			}
		}
	}
	if _, isLog := logNumber(f.store.folder.fs.PathBase(file.Path)); isLog || len(read.unread) > 0 {
		return false, nil
	}
	parts := rawfile.Parts(read.data, f.store.tables.MakeReaderOptions())
	return !slices.ContainsFunc(parts, func(part rawfile.Part) bool { return !part.Sound }), nil
}

func postsIn(w rawfile.Write) []stranded.Post {
	if w.Op != rawfile.Set || len(w.Key) <= prefixBytes {
		return nil
	} else if w.Key[0] == kindLog {
		return doubtfulPostsIn(shardOf(w.Key), slices.Clone(w.Value))
	}
	channel := channelOfRecordKey(w.Key)
	if record, _, err := decodeRecord(w.Value); channel != "" && err == nil && stranded.HasContent(record) {
		return []stranded.Post{{Channel: channel, Record: record, Standing: stranded.Saved}}
	}
	return nil
}

// channelOfRecordKey also takes a key of format 1, and returns "" for any that is no record's.
func channelOfRecordKey(key []byte) string {
	const seqBytes = 8
	if rest := key[prefixBytes:]; key[0] == kindRecord1 && len(rest) == 1+int(rest[0])+seqBytes {
		return string(rest[1 : len(rest)-seqBytes])
	} else if key[0] != kindRecord {
		return ""
	}
	_, channel, _, _ := parseRecordKey(key)
	return channel
}

// EachDue puts a shard's copy in each folder together, with all the folders as sources, which takes twice its size in free disk.
// It visits the records that this gives, and the posts that the log of an ended epoch would save.
func (f IdleFolders) EachDue(ctx context.Context, number uint32, commits Commits, visit func(stranded.Post) error) error {
	live := f.store.shard(number)
	all, _, err := f.store.folder.listAsides(f.netmap)
	if err != nil {
		return err
	}
	for _, paths := range f.store.folder.byFolder(all) {
		found, err := live.remainsIn(ctx, paths)
		if err != nil {
			return err
		} else if found.newest == 0 {
			continue
		} else if f.store.folder.spaceAfter(2*found.bytes) != savepb.Space_SPACE_AMPLE {
			return errNoRoom
		}
		err = live.inScratch(f.netmap, func(scratch *Shard) error {
			if _, err := scratch.assembleFrom(ctx, found, sources{paths: all}, live, math.MaxUint32); err != nil {
				return err
			} else if err := scratch.Prove(ctx); err != nil {
				return err
			}
			return eachDueIn(ctx, IdleCopy{shard: scratch, commits: commits}, found, visit)
		})
		if err != nil && !errors.Is(err, ErrNoRemains) {
			return err
		}
	}
	return nil
}

func eachDueIn(ctx context.Context, assembled IdleCopy, found *remains, visit func(stranded.Post) error) error {
	// With nothing but some entries, which shared a table with another shard's, nobody can tell what they would save.
	onlyEntries := found.newest == 1 && found.newestHead == 0 && !found.hasProgress
	return assembled.EachPost(ctx, func(post stranded.Post) error {
		if !post.Due() || onlyEntries && post.Standing == stranded.Logged {
			return nil
		}
		if deleted, err := post.IsGone(expiry.Cutoff{}, assembled.shard.Tombstones); deleted || err != nil {
			return err
		}
		return visit(post)
	})
}

// Settle is IsGone, and first adds what has to outlast such a post.
func (d Deletions) Settle(post stranded.Post, cutoff expiry.Cutoff) (bool, error) {
	gone, err := d.IsGone(post, cutoff)
	if gone && err == nil && post.Record.ID().Stamp() >= cutoff.In(post.Channel) {
		err = d.Add(post.Remains()...)
	}
	return gone && err == nil, err
}

// IsGone reports whether the set covers a post, or a cutoff has passed it.
func (d Deletions) IsGone(post stranded.Post, cutoff expiry.Cutoff) (bool, error) {
	if wire.IsStateLog(post.Channel) {
		return d.shard.endedValues(cutoff).hasRecord(post.Channel, post.Record)
	}
	if gone, err := post.IsGone(cutoff, d.shard.Tombstones); gone || err != nil || post.Record.Erased() {
		return gone, err
	}
	return d.shard.traces.cover(d, cutoff.All, post.Channel, post.Record)
}
