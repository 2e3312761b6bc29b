package store

import (
	"bytes"
	"errors"
	"fmt"
	"maps"
	"math/rand/v2"
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"testing"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"
	"go.etcd.io/raft/v3/raftpb"

	"github.com/shardline/shardline/internal/home/apply"
	"github.com/shardline/shardline/internal/home/replica"
	"github.com/shardline/shardline/internal/home/replica/savepb"
	"github.com/shardline/shardline/internal/proto/chain"
	"github.com/shardline/shardline/internal/proto/expiry"
	"github.com/shardline/shardline/test/rig/slow"
)

// aside is a store beside a copy of another, which has half its posts in tables and half in its write-ahead log.
type aside struct {
	*seat
	source *seat
	dir    string
	texts  [][]byte
	purge  *AsidePurge
}

func newAside(t *testing.T) *aside { return newAsideOn(t, vfs.Default) }

func newAsideOn(t *testing.T, disk vfs.FS) *aside {
	root, sourceDir, random := t.TempDir(), t.TempDir(), rand.NewChaCha8([32]byte{})
	a := &aside{seat: open(t, disk, root), source: open(t, vfs.Default, sourceDir), dir: filepath.Join(root, "damaged-1")}
	for i := range 40 {
		text := make([]byte, []int{32, 900, 70_000}[i%3])
		must(random.Read(text))
		// A payload may well look like a record that has expired.
		text = chain.AppendRecord(text, chain.Fields{ID: chain.NewID(stampOf(0), 7, 0, 1), User: "eve", Key: "k", Payload: slices.Clone(text[:16])})
		a.texts = append(a.texts, text)
		if a.source.save("club", fmt.Sprint(i), text); i == 19 {
			ok(a.source.store.db.Flush())
		}
	}
	ok(a.source.store.Sync())
	ok(os.CopyFS(a.dir, os.DirFS(filepath.Join(sourceDir, databaseName))))
	a.purge = a.store.AsidePurge()
	return a
}

func TestAFolderIsPurgedOnADiskWhoseReserveIsNearlyGone(t *testing.T) {
	t.Parallel()
	a := newAsideOn(t, nearlyFull{vfs.Default})
	a.purge.traces = make([]tracesByShard, maxAsideReaders)
	a.wantTexts(t, a.run(t))
}

type nearlyFull struct{ vfs.FS }

func (nearlyFull) GetDiskUsage(string) (vfs.DiskUsage, error) {
	return vfs.DiskUsage{TotalBytes: 100 << 30, AvailBytes: 40 << 20}, nil
}

// run deletes every fourth post and lets the first five expire, each after a purge that has seen all the files.
func (a *aside) run(t *testing.T) (goes func(i int) bool) {
	cutoff := chain.Stamp(0)
	purge := func() {
		ok(a.purge.Run(t.Context(), network, func(uint32) expiry.Cutoff { return expiry.Cutoff{All: cutoff} }))
	}
	purge()
	for seq := uint64(1); seq <= 40; seq += 4 {
		ok(Deletions{a.Shard}.Add(apply.NewTombstone("club", must(a.source.Page("club", seq-1, seq)).Record(seq), nil)))
	}
	purge()
	cutoff = stampOf(6)
	purge()
	return func(i int) bool { return i%4 == 0 || i < 5 }
}

func (a *aside) wantTexts(t *testing.T, goes func(i int) bool) {
	var all []byte
	for _, name := range must(filepath.Glob(a.dir + "/*")) {
		all = append(all, must(os.ReadFile(name))...)
	}
	for i, text := range a.texts {
		// A page of the log can end anywhere in it, but not in both halves.
		for _, part := range [][]byte{text[:32], text[len(text)/2:][:32]}[:min(len(text)/500+1, 2)] {
			if has := bytes.Contains(all, part[:16]) || bytes.Contains(all, part[16:]); has == goes(i) {
				t.Errorf("post %d is in the folder: %v", i, has)
			}
		}
	}
}

func TestAPurgedFolderOpensWithAllElseThatItHad(t *testing.T) {
	t.Parallel()
	a := newAside(t)
	linked, table := filepath.Join(t.TempDir(), "backup.sst"), slices.Max(must(filepath.Glob(a.dir+"/*.sst")))
	for _, name := range must(filepath.Glob(a.dir + "/*.sst")) {
		if bytes.Contains(must(os.ReadFile(name)), a.texts[0]) {
			table = name
		}
	}
	ok(os.Link(table, linked))
	goes := a.run(t)
	a.wantTexts(t, goes)
	if !bytes.Contains(must(os.ReadFile(linked)), a.texts[0]) {
		t.Error("the purge has changed a backup's table")
	}
	back := t.TempDir()
	ok(os.Rename(a.dir, filepath.Join(back, databaseName)))
	want := a.source.content()
	for key, value := range want {
		for i, text := range a.texts {
			if goes(i) {
				value = string(bytes.ReplaceAll([]byte(value), text, make([]byte, len(text))))
			}
		}
		want[key] = value
	}
	if got := open(t, vfs.Default, back).content(); !maps.Equal(got, want) {
		t.Errorf("the folder has %d keys, which are not the %d that it had, less the text", len(got), len(want))
	}
}

func TestTextLeavesFilesWhoseIndexAndChecksumsAreDamaged(t *testing.T) {
	t.Parallel()
	a := newAside(t)
	for _, name := range must(filepath.Glob(a.dir + "/*")) {
		if data := must(os.ReadFile(name)); len(data) > 100 {
			data[0]++
			data[len(data)-1]++
			ok(os.WriteFile(name, data, 0o600))
		}
	}
	a.wantTexts(t, a.run(t))
}

// A power cut leaves a log that ends within a post, and a log that is reused ends with the rest of an older one.
func TestPiecesOfTextLeaveTheEndsOfFiles(t *testing.T) {
	t.Parallel()
	a := newAside(t)
	torn, headless, inTable := a.texts[28], a.texts[32][100:], a.texts[16]
	for _, name := range must(filepath.Glob(a.dir + "/*")) {
		data := must(os.ReadFile(name))
		if at := bytes.Index(data, torn[:100]); at >= 0 {
			ok(os.WriteFile(name, append(data[:at+100], headless[:1000]...), 0o600))
		} else if record := must(a.source.Page("club", 16, 17)).Record(17); bytes.Contains(data, record) {
			ok(os.WriteFile(name, data[:bytes.Index(data, record)+300], 0o600))
		}
	}
	a.run(t)
	var all []byte
	for _, name := range must(filepath.Glob(a.dir + "/*")) {
		all = append(all, must(os.ReadFile(name))...)
	}
	for i, piece := range [][]byte{torn, headless, inTable, a.texts[27]} {
		if has := bytes.Contains(all, piece[:16]); has != (i == 3) {
			t.Errorf("piece %d is in the folder: %v", i, has)
		}
	}
}

func TestAnErasureReachesAFolder(t *testing.T) {
	t.Parallel()
	a := newAside(t)
	goes := a.run(t)
	ok(Deletions{a.Shard}.Add(apply.NewErasure("ada", chain.NewID(stampOf(31)-1, a.number, 1, 0))))
	ok(a.purge.Run(t.Context(), network, func(uint32) expiry.Cutoff { return expiry.Cutoff{} }))
	a.wantTexts(t, func(i int) bool { return goes(i) || i < 30 })
}

// The bytes of an entry's stamp can pass for the head of a long record, which would hide the texts behind it, or take them along.
func TestNoOtherBytesPassForAMessage(t *testing.T) {
	slow.Test(t)
	t.Parallel()
	for name, spoil := range map[string]func(table []byte) []byte{
		"sound files": slices.Clone[[]byte],
		"no index":    func(table []byte) []byte { return table[:len(table)-1] },
		"two bad blocks": func(table []byte) []byte {
			for _, text := range []string{"<text 501> ", "<text 1501> "} {
				table = bytes.ReplaceAll(table, []byte(text), []byte(strings.TrimSpace(text)+"!"))
			}
			return table
		},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			const posts = 4000
			root, source, random := t.TempDir(), open(t, vfs.Default, t.TempDir()), rand.New(rand.NewPCG(1, 2))
			s, dir := open(t, vfs.Default, root), filepath.Join(root, "damaged-1")
			for index := uint64(1); index <= posts; index++ {
				entry := source.entry(1, index, "club", fmt.Sprint(index), fmt.Appendf(nil, "<text %d>%300s", index, ""))
				var batch savepb.Batch
				ok(batch.UnmarshalVTUnsafe(entry.Data))
				batch.Stamp += random.Uint64N(1 << 15)
				entry.Data = savepb.Encode(&batch)
				ok(source.Write([]*replica.Write{{Entries: []*raftpb.Entry{entry}}}))
				saved := must(source.Apply(replica.Apply{Entries: []*raftpb.Entry{entry}})).Runs[0].Run.Record(index)
				if index%2 == 0 {
					ok(Deletions{s.Shard}.Add(apply.NewTombstone("club", saved, nil)))
				}
				if index == posts/2 {
					ok(source.store.db.Flush())
				}
			}
			ok(source.store.db.Checkpoint(dir, pebble.WithFlushedWAL()))
			for _, table := range must(filepath.Glob(dir + "/*.sst")) {
				data := spoil(must(os.ReadFile(table)))
				ok(errors.Join(os.Remove(table), os.WriteFile(table, data, 0o600)))
			}
			ok(s.store.AsidePurge().Run(t.Context(), network, func(uint32) expiry.Cutoff { return expiry.Cutoff{} }))
			var counts [2]int
			for _, file := range must(filepath.Glob(dir + "/*")) {
				for _, match := range regexp.MustCompile(`<text \d*(\d)>`).FindAllSubmatch(must(os.ReadFile(file)), -1) {
					counts[match[1][0]%2]++
				}
			}
			// Each is there as a record and in an entry, and the log's pages cut a few in two.
			if counts[0] > 0 || counts[1] < posts-20 {
				t.Errorf("the folder has %d copies of deleted texts, and %d of the others", counts[0], counts[1])
			}
		})
	}
}
