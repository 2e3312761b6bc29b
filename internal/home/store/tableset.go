package store

import (
	"bytes"
	"cmp"
	"context"
	"fmt"

	"github.com/cockroachdb/pebble/v2/objstorage/objstorageprovider"
	"github.com/cockroachdb/pebble/v2/sstable"
	"github.com/cockroachdb/pebble/v2/vfs"
)

// tableSet writes more than a batch could hold, and has the database take it all in one step.
type tableSet struct {
	store *Store
	dir   string
	paths []string
	// open is the table that is being written, of one kind's keys up to end.
	open  *sstable.Writer
	kind  byte
	end   []byte
	bytes int
}

// set needs each kind's keys together, and in order.
func (t *tableSet) set(key, value []byte) error {
	if t.open == nil || key[0] != t.kind || t.bytes >= spareTableBytes || t.end != nil && bytes.Compare(key, t.end) >= 0 {
		if err := cmp.Or(t.close(), t.begin(key)); err != nil {
			return err
		}
	}
	t.bytes += len(key) + len(value)
	return t.open.Set(key, value)
}

func (t *tableSet) begin(key []byte) error {
	files := t.store.folder.fs
	path := files.PathJoin(t.dir, fmt.Sprint(len(t.paths), ".sst"))
	if err := files.MkdirAll(t.dir, 0o700); err != nil {
		return err
	}
	file, err := files.Create(path, vfs.WriteCategoryUnspecified)
	if err != nil {
		return err
	}
	t.open = sstable.NewWriter(objstorageprovider.NewFileWritable(file), t.store.tables.MakeWriterOptions(0, t.store.db.TableFormat()))
	t.paths, t.kind, t.end, t.bytes = append(t.paths, path), key[0], tableEnd(key), 0
	return nil
}

func (t *tableSet) close() error {
	table := t.open
	t.open = nil
	if table == nil {
		return nil
	}
	return table.Close()
}

func (t *tableSet) ingest(ctx context.Context) error {
	if err := t.close(); err != nil || len(t.paths) == 0 {
		return err
	}
	// An ingest that must wait for a flush holds up every write.
	if err := t.store.db.Flush(); err != nil {
		return err
	}
	return t.store.events.check(t.store.db.Ingest(ctx, t.paths))
}

// remove leaves any failure to the next start.
func (t *tableSet) remove() {
	_ = t.close()
	_ = t.store.folder.fs.RemoveAll(t.dir)
}
