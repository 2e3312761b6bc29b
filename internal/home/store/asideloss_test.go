package store

import (
	"bytes"
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"sync"
	"syscall"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"

	"github.com/shardline/shardline/internal/home/apply"
	"github.com/shardline/shardline/internal/home/store/rawfile"
	"github.com/shardline/shardline/internal/proto/chain"
	"github.com/shardline/shardline/internal/proto/expiry"
)

func noCutoff(uint32) expiry.Cutoff { return expiry.Cutoff{} }

// asideWithATable returns a copy that has been set aside, and the path of its one table of records.
func asideWithATable(t *testing.T) (c *onlyCopy, records chain.Run, table string) {
	c = newOnlyCopy(t)
	c.post(1, slices.Repeat([]string{"club"}, 12)...)
	ok(c.store.wipeLogs())
	ok(syncDir(c.files, "/data/db"))
	records, table = must(c.Page("club", 0, 12)), strings.Replace(c.tableOf(kindRecord), "db", "damaged-1", 1)
	c.crash()
	c.spoil(c.tableOf(kindProgress), -20)
	c.restart()
	return c, records, table
}

func TestAPurgeOfATableWithoutItsIndexCostsNoOtherMessage(t *testing.T) {
	t.Parallel()
	c, before, table := asideWithATable(t)
	c.spoil(table, -20)
	c.purgeAside(before.Record(2))
	c.force()
	after := must(c.Page("club", 0, 12))
	for seq := uint64(1); seq <= 12; seq++ {
		if record := after.Record(seq); record.Lost() || bytes.Equal(record, before.Record(seq)) == (seq == 2) {
			t.Errorf("seq %d has become %.80q", seq, record)
		}
	}
}

// failSectors has reads of one file fail where bad says so.
func (c *onlyCopy) failSectors(path string, bad func(offset int64) bool) {
	c.folder.fs = errorfs.Wrap(c.files, errorfs.InjectorFunc(func(op errorfs.Op) error {
		if op.Path == path && (op.Kind == errorfs.OpFileRead || op.Kind == errorfs.OpFileReadAt && bad(op.Offset)) {
			return syscall.EIO
		}
		return nil
	}))
}

func missingFrom(files vfs.FS, path string) (seqs []int) {
	data := readFile(files, path)
	for seq := 1; seq <= 12; seq++ {
		if !bytes.Contains(data, []byte(label("club", seq))) {
			seqs = append(seqs, seq)
		}
	}
	return seqs
}

func TestReadsThatFailForAWhileCostNoTextAndHideNone(t *testing.T) {
	t.Parallel()
	for _, deleted := range []int{2, 7} {
		c, before, table := asideWithATable(t)
		failing := true
		c.failSectors(table, func(offset int64) bool { return failing && 48<<10 <= offset && offset < 96<<10 })
		ok(Deletions{c.Shard}.Add(apply.NewTombstone("club", before.Record(uint64(deleted)), nil)))
		purge := c.store.AsidePurge()
		_ = purge.Run(t.Context(), network, noCutoff)
		failing = false
		ok(purge.Run(t.Context(), network, noCutoff))
		if missing := missingFrom(c.files, table); !slices.Equal(missing, []int{deleted}) {
			t.Errorf("seq %d is deleted, and the table lacks %v", deleted, missing)
		}
	}
}

func TestTextLeavesAFileWhoseSectorsStayUnreadable(t *testing.T) {
	t.Parallel()
	for _, comesBack := range []bool{false, true} {
		c, before, table := asideWithATable(t)
		sector := int64(bytes.Index(readFile(c.files, table), []byte(label("club", 7)))) &^ (4<<10 - 1)
		back := false
		c.failSectors(table, func(offset int64) bool {
			_, noDraft := c.files.Stat(table + draftSuffix)
			back = back || comesBack && noDraft == nil
			return offset == sector && !back
		})
		ok(Deletions{c.Shard}.Add(apply.NewTombstone("club", before.Record(2), nil)))
		purge := c.store.AsidePurge()
		c.folder.sectors.patience = 0
		_ = purge.Run(t.Context(), network, noCutoff)
		ok(purge.Run(t.Context(), network, noCutoff))
		if missing := missingFrom(c.files, table); !slices.Equal(missing, map[bool][]int{false: {2, 7}, true: {2}}[comesBack]) {
			t.Errorf("the sector comes back at the last moment: %v; the table lacks %v", comesBack, missing)
		}
	}
}

func TestAPowerLossAtAnyStepOfAPurgeCostsNoOtherText(t *testing.T) {
	t.Parallel()
	c, before, table := asideWithATable(t)
	var disks []*vfs.MemFS
	var readers sync.Mutex
	c.folder.fs = errorfs.Wrap(c.files, errorfs.InjectorFunc(func(op errorfs.Op) error {
		if strings.Contains(op.Path, "damaged-1") {
			readers.Lock()
			defer readers.Unlock()
			disks = append(disks, c.files.CrashClone(vfs.CrashCloneCfg{}))
		}
		return nil
	}))
	c.purgeAside(before.Record(2))
	disks = append(disks, c.files.CrashClone(vfs.CrashCloneCfg{}))
	for step, disk := range disks {
		if missing := missingFrom(disk, table); !slices.Equal(missing, []int{2}) && (len(missing) > 0 || step == len(disks)-1) {
			t.Errorf("after step %d the table lacks %v", step, missing)
		}
	}
}

func TestAPurgeKeepsThePostsInALogsDamagedEnd(t *testing.T) {
	t.Parallel()
	c := newOnlyCopy(t)
	c.post(1, slices.Repeat([]string{"club"}, 12)...)
	before, log := must(c.Page("club", 0, 12)), c.newestFile(".log")
	c.crash()
	data := readFile(c.files, log)
	clear(data[bytes.LastIndex(data, []byte(label("club", 12)))+100:])
	texts := bytes.Count(data, []byte("<club "))
	writeFile(c.files, log, data)
	ok(c.files.Rename("/data/db", "/data/damaged-1"))
	c.restart()
	for range 2 {
		c.purgeAside(before.Record(2))
		path := strings.Replace(log, "db", "damaged-1", 1)
		if copies := bytes.Count(readFile(c.files, path), []byte("<club ")); copies != texts*11/12 || !slices.Equal(missingFrom(c.files, path), []int{2}) {
			t.Errorf("the log has %d texts, and lacks %v", copies, missingFrom(c.files, path))
		}
	}
}

// soundIn lists the texts that a recovery can read in a file.
func (c *onlyCopy) soundIn(path string) (texts []string) {
	ok(c.store.readFile(path, func(w rawfile.Write) error {
		for _, rest := range bytes.Split(w.Value, []byte("<club "))[1:] {
			seq, _, _ := bytes.Cut(rest, []byte(">"))
			texts = append(texts, string(seq))
		}
		return nil
	}))
	return texts
}

func TestARecoveryReadsAsMuchAfterAPurgeWhateverTheDamage(t *testing.T) {
	t.Parallel()
	c, random := newOnlyCopy(t), rand.New(rand.NewPCG(1, 2))
	c.post(1, slices.Repeat([]string{"club"}, 8)...)
	ok(c.store.db.Flush())
	c.post(4, "club", "club")
	before, deleted := must(c.Page("club", 0, 16)), []string{}
	paths := []string{c.tableOf(kindRecord), c.tableOf(kindLog), c.newestFile(".log")}
	c.crash()
	ok(c.files.Rename("/data/db", "/data/sound"))
	ok(c.files.MkdirAll("/data/damaged-1", 0o700))
	c.restart()
	for seq := uint64(1); seq <= 16; seq += 3 {
		ok(Deletions{c.Shard}.Add(apply.NewTombstone("club", before.Record(seq), nil)))
		deleted = append(deleted, fmt.Sprint(seq))
	}
	for round := range 45 {
		data, path := readFile(c.files, strings.Replace(paths[round%3], "db", "sound", 1)), strings.Replace(paths[round%3], "db", "damaged-1", 1)
		for range 1 + random.IntN(3) {
			// A table's index is at its end.
			switch at := len(data) - 1 - random.IntN(1+(len(data)-1)>>random.IntN(10)); random.IntN(3) {
			case 0:
				data[at] ^= 1 << random.IntN(8)
			case 1:
				clear(data[at:min(at+512, len(data))])
			default:
				data = data[:at+1]
			}
		}
		writeFile(c.files, path, data)
		want := slices.DeleteFunc(c.soundIn(path), func(seq string) bool { return slices.Contains(deleted, seq) })
		ok(c.store.AsidePurge().Run(t.Context(), network, noCutoff))
		if got := c.soundIn(path); !slices.Equal(got, want) {
			t.Fatalf("round %d: %s has %v, and not %v", round, path, got, want)
		}
		ok(c.files.Remove(path))
	}
}
