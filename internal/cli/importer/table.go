package importer

import (
	"bufio"
	"cmp"
	"encoding/json"
	"os"

	"github.com/shardline/shardline/internal/base/durable"
)

// table lists the messages whose IDs change. It gets its name only once it is whole, and not at all if it is empty.
type table struct {
	path  string
	draft *os.File
	out   *bufio.Writer
	rows  uint64
}

func newTable(path string) (*table, error) {
	if info, err := os.Stat(path); err == nil && !info.Mode().IsRegular() {
		return nil, &os.PathError{Op: "write", Path: path, Err: os.ErrExist}
	}
	draft, err := os.OpenFile(path+".unfinished", os.O_WRONLY|os.O_CREATE|os.O_TRUNC, 0o600)
	return &table{path: path, draft: draft, out: bufio.NewWriter(draft)}, err
}

func (t *table) add(channel, from, to string) error {
	t.rows++
	return json.NewEncoder(t.out).Encode(struct {
		Channel string `json:"channel"`
		Old     string `json:"old"`
		New     string `json:"new"`
	}{channel, from, to})
}

func (t *table) publish() error {
	if err := cmp.Or(t.out.Flush(), t.draft.Sync(), t.draft.Close()); err != nil || t.rows == 0 {
		return err
	}
	return cmp.Or(os.Rename(t.draft.Name(), t.path), durable.SyncName(t.path))
}

func (t *table) dropDraft() {
	_ = t.draft.Close()
	_ = os.Remove(t.draft.Name())
}

func sameFile(a, b string) bool {
	one, _ := os.Stat(a)
	other, _ := os.Stat(b)
	return os.SameFile(one, other)
}
