package spool

import (
	"os"
	"path/filepath"
	"reflect"
	"slices"
	"strings"
	"testing"
)

var (
	ada     = Owner{Network: "network", User: "ada"}
	samples = []Post{
		{Number: 9, Channel: "café <1>", Key: "first", Payload: []byte{0, 0xff}},
		{Number: 10, Channel: "club", Key: "second", As: "bob", Payload: []byte("hello"), Failure: []byte{8, 3}},
	}
)

func fixture(t *testing.T) string {
	dir := t.TempDir()
	if err := os.CopyFS(dir, os.DirFS("testdata/format-1")); err != nil {
		t.Fatal(err)
	}
	return dir
}

func TestFormat1OpensWholeBesideAWriteThatWasCutShort(t *testing.T) {
	dir := fixture(t)
	torn := filepath.Join(dir, ".00000000000000000011.json123")
	if err := os.WriteFile(torn, []byte(`{"form`), 0o600); err != nil {
		t.Fatal(err)
	}
	if _, posts, err := Open(dir, ada); err != nil || !reflect.DeepEqual(posts, samples) {
		t.Errorf("got %v, %v", posts, err)
	}
	if _, err := os.Stat(torn); err == nil {
		t.Error("the torn file stays")
	}
}

func TestDamageChangesNoPostUnseen(t *testing.T) {
	dir := fixture(t)
	path := (&Spool{dir: dir}).path(10)
	sound, err := os.ReadFile(path)
	if err != nil {
		t.Fatal(err)
	}
	for at := range sound {
		flipped := slices.Clone(sound)
		flipped[at] ^= 2
		for _, harmed := range [][]byte{flipped, sound[:at]} {
			if err := os.WriteFile(path, harmed, 0o600); err != nil {
				t.Fatal(err)
			}
			if _, _, err := Open(dir, ada); err == nil || !strings.Contains(err.Error(), path) {
				t.Fatalf("%s gave %v", harmed, err)
			}
		}
	}
}
