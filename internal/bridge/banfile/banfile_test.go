package banfile

import (
	"errors"
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"sync"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/shardline/shardline/internal/proto/wire"
)

// format1 has a ban of ada everywhere, and one of bob in "club".
const format1 = "\n644900e2 0a03616461188090b5c5ae34288590b5c5ae34\n251278e1 0a03626f621204636c7562188090b5c5ae34288990b5c5ae34"

func TestStoredBansOutlastATornLineAndDamage(t *testing.T) {
	for want, text := range map[string]string{
		"ada/ bob/club cat/ ": format1,
		"ada/ cat/ ":          format1[:len(format1)-4],
		"bob/club cat/ ":      strings.Replace(format1, "616461", "616462", 1),
	} {
		file := In(vfs.Default, t.TempDir())
		if err := os.WriteFile(file.Path, []byte(text), 0o600); err != nil {
			t.Fatal(err)
		}
		if file.Add([]*wire.Ban{{User: "cat"}}) != nil {
			t.Fatal("the file cannot be written")
		}
		bans, err := file.Read()
		got := ""
		for _, ban := range bans {
			got += ban.User + "/" + ban.Channel + " "
		}
		if err != nil || got != want {
			t.Errorf("want %q, got %q: %v", want, got, err)
		}
	}
}

func TestStoredBansKeepTheirReach(t *testing.T) {
	file := In(vfs.Default, t.TempDir())
	if err := os.WriteFile(file.Path, []byte("\n3517b6fc 0a03616461188090b5c5ae343001\nfdce3cf4 0a03616461188090b5c5ae343801"), 0o600); err != nil {
		t.Fatal(err)
	}
	bans, err := file.Read()
	if err != nil || len(bans) != 2 || !bans[0].AnyClock || !bans[1].Exact {
		t.Errorf("got %v: %v", bans, err)
	}
}

func TestTrimmingLeavesEachBanThatHoldsOnceAndTheMark(t *testing.T) {
	for _, complete := range []bool{false, true} {
		file := In(vfs.Default, t.TempDir())
		holding := []*wire.Ban{{User: "ada"}, {User: "bob", UntilMs: 2001}}
		err := errors.Join(file.Add(holding), file.Add(holding), file.Add([]*wire.Ban{{User: "cat", UntilMs: 2000}}))
		if complete {
			err = errors.Join(err, file.Complete(func() []*wire.Ban { return holding }))
		}
		// That is what a trim leaves which was cut short.
		err = errors.Join(err, File{FS: file.FS, Path: file.Path + ".new"}.Add([]*wire.Ban{{User: "stale"}}))
		if err := errors.Join(err, file.Trim(2000), file.Add([]*wire.Ban{{User: "dan"}})); err != nil {
			t.Fatal(err)
		}
		bans, marked, err := file.Recall()
		if err != nil || marked != complete || len(bans) != 3 || bans[0].User+bans[1].User+bans[2].User != "adabobdan" {
			t.Errorf("it holds %v, marked %v: %v", bans, marked, err)
		}
	}
}

// A bridge that runs with the map in the operator's folder shares the file with `shardline revoke`.
func TestWritersOfTheFileBesideAMapLoseNoneOfEachOthersBans(t *testing.T) {
	const count = 40
	mapFile := filepath.Join(t.TempDir(), "network.map")
	var writers sync.WaitGroup
	writers.Go(func() {
		for range count {
			if err := errors.Join(Beside(mapFile).Add(slices.Repeat([]*wire.Ban{{User: "ended", UntilMs: 1}}, 2*count)), Beside(mapFile).Trim(2000)); err != nil {
				t.Error(err)
			}
		}
	})
	for i := range count {
		if err := Beside(mapFile).Add([]*wire.Ban{{User: strconv.Itoa(i)}}); err != nil {
			t.Error(err)
		}
	}
	writers.Wait()
	bans, err := Beside(mapFile).Read()
	if bans = slices.DeleteFunc(bans, func(ban *wire.Ban) bool { return ban.UntilMs != 0 }); err != nil || len(bans) != count {
		t.Errorf("%d of %d are left: %v", len(bans), count, err)
	}
}
