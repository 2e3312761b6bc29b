package store

import (
	"errors"
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/shardline/shardline/internal/home/replica"
	"github.com/shardline/shardline/internal/home/replica/savepb"
	"github.com/shardline/shardline/internal/proto/chain"
	"github.com/shardline/shardline/test/rig/slow"
)

func (s *seat) forgetLog() {
	ok(s.Write([]*replica.Write{{Hard: &savepb.Hard{BaseIndex: s.last, BaseTerm: 1}, Sync: true}}))
}

// state is what the log has been applied to.
func (s *Shard) state() (pairs map[string]string, err error) {
	pairs = map[string]string{}
	for _, kind := range []byte{kindChannel, kindStretch, kindName, kindRecord} {
		lower, upper := s.bounds(kind)
		err = errors.Join(err, s.store.scan(s.store.db, lower, upper, func(key, value []byte) (bool, error) {
			pairs[string(key)] = string(value)
			return true, nil
		}))
	}
	return pairs, err
}

// life is a data folder with tables of two starts and several write-ahead logs, an older copy of it, and the
// state after each entry.
type life struct {
	now, earlier *vfs.MemFS
	states       []map[string]string
}

func live(t *testing.T) (l life) {
	l.now, l.states = vfs.NewCrashableMem(), []map[string]string{{}}
	for start := range 3 {
		l.now = l.now.CrashClone(vfs.CrashCloneCfg{})
		s := open(t, l.now, "/data")
		var first chain.ID
		for i := range 12 {
			// The busy channel's head hides what is lost before it. The large posts fill memtables.
			name, size := []string{"club", fmt.Sprint("quiet-", s.last)}[i%2], 10+start/2*100_000
			entry := s.entry(1, s.last+1, name, fmt.Sprint(s.last), make([]byte, size))
			if i == 11 && start == 2 {
				entry = deletion(s.last+1, "ada", false, first)
			}
			if id := s.commit(entry).ID; i == 0 {
				first = id
			}
			s.forgetLog()
			if l.states = append(l.states, must(s.state())); start == 2 && i == 1 {
				l.earlier = l.now.CrashClone(vfs.CrashCloneCfg{})
			}
		}
	}
	return l
}

// harm is one thing done to one file.
type harm struct {
	name string
	do   func(files vfs.FS)
}

func (l life) harms(random *rand.Rand) (all []harm) {
	names := slices.Concat(must(l.now.List("/data/db")), must(l.earlier.List("/data/db")))
	slices.Sort(names)
	for _, name := range slices.Compact(names) {
		path := "/data/db/" + name
		data := readFile(l.now, path)
		become := func(how string, data []byte) {
			all = append(all, harm{name + " " + how, func(files vfs.FS) { writeFile(files, path, data) }})
		}
		all = append(all, harm{name + " deleted", func(files vfs.FS) { _ = files.RemoveAll(path) }})
		if old := readFile(l.earlier, path); old != nil && !slices.Equal(old, data) {
			become("put back", old)
		}
		if len(data) == 0 {
			continue
		}
		become("emptied", nil)
		for range 3 {
			at := random.IntN(len(data))
			flipped := slices.Clone(data)
			flipped[at] ^= 1 << random.IntN(8)
			become(fmt.Sprint("cut at ", at), data[:at])
			become(fmt.Sprint("flipped at ", at), flipped)
		}
	}
	return all
}

// survive returns what is wrong with a harmed folder. It may be found damaged, or be as it once was: the roll call guards against that.
func (l life) survive(harms ...harm) error {
	files := l.now.CrashClone(vfs.CrashCloneCfg{})
	for _, h := range harms {
		h.do(files)
	}
	folder := must(Lock(files, "/data"))
	defer folder.Close()
	s, err := folder.Open(network, quiet)
	if err != nil {
		return err
	}
	defer s.Close()
	shard, saved, err := s.Load(7)
	if err != nil {
		return err
	}
	state, err := shard.state()
	if want := l.states[saved.Progress.Index]; err == nil && !maps.Equal(state, want) {
		return fmt.Errorf("at entry %d it has %d keys, which are not the %d that it had", saved.Progress.Index, len(state), len(want))
	}
	return err
}

func TestNoHarmToItsFilesGivesAStoreAStateThatItNeverHad(t *testing.T) {
	slow.Test(t)
	t.Parallel()
	l, random := live(t), rand.New(rand.NewPCG(1, 2))
	if logs := slices.DeleteFunc(must(l.now.List("/data/db")), func(name string) bool { return !strings.HasSuffix(name, ".log") }); len(logs) < 2 {
		t.Fatalf("the folder has the logs %v", logs)
	}
	if err := l.survive(); err != nil {
		t.Fatal("unharmed:", err)
	}
	harms := l.harms(random)
	for _, first := range harms {
		seconds := []harm{{"nothing else", func(vfs.FS) {}}, harms[random.IntN(len(harms))], harms[random.IntN(len(harms))]}
		if testing.Short() {
			seconds = seconds[:1]
		}
		for _, second := range seconds {
			if err := l.survive(first, second); err != nil && !errors.Is(err, ErrDamaged) && !errors.Is(err, ErrRotten) {
				t.Errorf("%s, %s: %v", first.name, second.name, err)
			}
		}
	}
}
