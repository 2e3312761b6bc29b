package store

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"math"
	"runtime"
	"slices"
	"sync"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/shardline/shardline/internal/home/apply"
	"github.com/shardline/shardline/internal/home/replica/savepb"
	"github.com/shardline/shardline/internal/home/store/blank"
	"github.com/shardline/shardline/internal/proto/chain"
	"github.com/shardline/shardline/internal/proto/expiry"
	"github.com/shardline/shardline/internal/proto/netmap"
)

// draftSuffix marks a file of a damaged-N folder that is being written again.
const draftSuffix = ".purging"

// maxAsideReaders each have one file in memory. Their work is nearly all look-ups in the sets, and they take half the processors.
const maxAsideReaders = 8

// AsidePurge takes deleted and expired text out of the databases that have been set aside, and nothing else. It remembers
// which times each file has text of, and reads one again only for a tombstone or a cutoff that reaches those.
type AsidePurge struct {
	store *Store
	// files has the stamps of each shard's text, for every file that needs no reading yet.
	files map[string]stampsByShard
	// seen is the place in each shard's set through which those files are purged.
	seen map[uint32]Place
	// cutoffs has the one by which they are.
	cutoffs map[uint32]expiry.Cutoff
	// traces has those of each reader.
	traces []tracesByShard

	// mu guards files and the rest while the readers run. They write one file at a time, so that they need the room for only one.
	mu sync.Mutex
	// merged has the files whose own tombstones the sets have had.
	merged map[string]bool
	// clues has those of each folder.
	clues map[string]*clues
}

type stampsByShard map[uint32]textStamps

// textStamps are those of one shard's text in a file.
type textStamps struct {
	stampRange
	// newest is the ID of its last record with text.
	newest chain.ID
}

// mayBeRetriedIn reports whether a force may have lost one of the records, which a later epoch can then have under another stamp.
func (s textStamps) mayBeRetriedIn(epoch uint32, own *savepb.Progress) bool {
	for _, end := range own.Ends {
		if end.Epoch == s.newest.Epoch() && s.newest.Stamp() <= chain.Stamp(end.Stamp) {
			return false
		}
	}
	return !s.newest.IsZero() && s.newest.Epoch() < epoch
}

// AsidePurge returns one for a single goroutine.
func (s *Store) AsidePurge() *AsidePurge {
	traces := make([]tracesByShard, min(max(runtime.GOMAXPROCS(0)/2, 1), maxAsideReaders))
	return &AsidePurge{store: s, merged: map[string]bool{}, clues: map[string]*clues{}, traces: traces}
}

// Shards returns those of which the last Run has left text.
func (p *AsidePurge) Shards() map[uint32]bool {
	shards := map[uint32]bool{}
	for _, stamps := range p.files {
		for shard := range stamps {
			shards[shard] = true
		}
	}
	return shards
}

// Run purges every folder once, by the shards' sets and cutoffs. It calls cutoffOf from several goroutines.
func (p *AsidePurge) Run(ctx context.Context, m *netmap.Map, cutoffOf func(shard uint32) expiry.Cutoff) (failures error) {
	paths, drafts, listErr := p.store.folder.listAsides(m)
	for _, draft := range drafts {
		// A crash has left it, with text that may have been deleted since.
		listErr = cmp.Or(listErr, p.store.folder.fs.Remove(draft))
	}
	if len(paths) == 0 {
		p.files = nil
		clear(p.merged)
		clear(p.clues)
		clear(p.traces)
		return listErr
	}
	ends, err := p.store.DeletionEnds()
	cutoffs := map[uint32]expiry.Cutoff{}
	for shard := range uint32(len(m.Shards)) {
		cutoffs[shard] = cutoffOf(shard)
	}
	for shard := range p.Shards() {
		err = cmp.Or(err, p.forgetReached(shard, cutoffs[shard]))
	}
	if err != nil {
		return err
	}
	known := p.files
	p.files, p.seen, p.cutoffs = map[string]stampsByShard{}, ends, cutoffs
	byFolder, unread := map[string][]string{}, make(chan string, len(paths))
	for _, path := range paths {
		dir := p.store.folder.fs.PathDir(path)
		byFolder[dir] = append(byFolder[dir], path)
		if p.clues[dir] == nil {
			p.clues[dir] = newClues()
		}
		if known[path] != nil {
			p.files[path] = known[path]
		} else {
			unread <- path
		}
	}
	close(unread)
	if failures = p.purgeFiles(ctx, m, cutoffOf, unread); ctx.Err() != nil {
		return ctx.Err()
	}
	for dir, paths := range byFolder {
		failures = cmp.Or(failures, p.store.harvest(ctx, m, paths, p.clues[dir], cutoffOf))
	}
	return cmp.Or(failures, listErr)
}

// forgetReached has the files read again that may have text of a shard which must go by now.
func (p *AsidePurge) forgetReached(shard uint32, cutoff expiry.Cutoff) error {
	var progress savepb.Progress
	if err := p.store.shard(shard).read(p.store.db, kindProgress, &progress); err != nil {
		return err
	}
	for place := p.seen[shard]; ; {
		page, through, err := p.store.Deletions(shard).After(place)
		for path, stamps := range p.files {
			own, has := stamps[shard]
			reaches := func(t apply.Tombstone) bool {
				if (t.IsClearing() || t.IsErasure()) && own.last == math.MaxUint64 {
					return true
				}
				return !t.IsClearing() && own.first <= t.Stamp() && (t.Stamp() <= own.last || t.IsErasure() || own.mayBeRetriedIn(t.Message.ID().Epoch(), &progress))
			}
			if has && (own.first < cutoff.All || cutoff.Passes(p.cutoffs[shard], own.first, own.last) || slices.ContainsFunc(page, reaches)) {
				delete(p.files, path)
			}
		}
		if err != nil || through == (Place{}) {
			return err
		}
		place = through
	}
}

// purgeFiles reads them side by side, and returns one of their failures.
func (p *AsidePurge) purgeFiles(ctx context.Context, m *netmap.Map, cutoffOf func(shard uint32) expiry.Cutoff, paths <-chan string) error {
	failures := make([]error, len(p.traces))
	var readers sync.WaitGroup
	for i := range p.traces {
		if p.traces[i] == nil {
			p.traces[i] = tracesByShard{}
		}
		readers.Go(func() {
			for path := range paths {
				if ctx.Err() == nil {
					failures[i] = cmp.Or(failures[i], p.purgeFile(path, p.store.newChooser(m, cutoffOf, p.traces[i])))
				}
			}
		})
	}
	readers.Wait()
	return cmp.Or(failures...)
}

// purgeFile replaces a file and never writes into it, since a backup or the database may have a link to it.
func (p *AsidePurge) purgeFile(path string, chooser *asideChooser) error {
	folder := p.store.folder
	p.mu.Lock()
	chooser.merges, chooser.clues = !p.merged[path], newClues()
	p.mu.Unlock()
	file, readErr := folder.readRaw(path)
	if readErr != nil && !errors.Is(readErr, ErrMayComeBack) {
		return readErr
	} else if err := file.checkMostlyRead(path); err != nil {
		return err
	}
	var changed bool
	if number, isLog := logNumber(folder.fs.PathBase(path)); isLog {
		changed = blank.Log(file.data, number, chooser)
	} else {
		changed = blank.Table(file.data, p.store.tables.MakeReaderOptions(), chooser)
	}
	p.mu.Lock()
	defer p.mu.Unlock()
	p.clues[folder.fs.PathDir(path)].merge(chooser.clues)
	p.merged[path] = p.merged[path] || chooser.err == nil && len(file.unread) == 0
	err := readErr
	if err == nil && changed {
		err = folder.replaceFile(path, file)
	}
	if err = errors.Join(chooser.err, err); err == nil {
		p.files[path] = chooser.kept
	}
	return err
}

// replaceFile gives up the sectors that were unread only if they still are once the disk has shown that it works.
func (f *Folder) replaceFile(path string, content reading) error {
	if !f.HasRoomToPurge(len(content.data)) {
		return errNoRoom
	}
	draft := path + draftSuffix
	file, err := f.fs.Create(draft, vfs.WriteCategoryUnspecified)
	if err != nil {
		return err
	}
	_, err = file.Write(content.data)
	if err = errors.Join(err, file.Sync(), file.Close()); err == nil && len(content.unread) > 0 {
		if still, _ := f.readRaw(path); !slices.Equal(still.unread, content.unread) {
			err = fmt.Errorf("the unreadable sectors of %s have changed", path)
		}
	}
	if err != nil {
		return errors.Join(err, f.fs.Remove(draft))
	}
	return errors.Join(f.fs.Rename(draft, path), syncDir(f.fs, f.fs.PathDir(path)))
}
