package store

import (
	"cmp"
	"errors"
	"io"

	"github.com/cockroachdb/pebble/v2/vfs"
)

// maxLateCopies bounds the open files of a backup. It is 512 GiB of full tables.
const maxLateCopies = 1 << 14

// lateCopies are the tables of a checkpoint, which are opened at once and copied afterwards. Pebble removes no file while a
// checkpoint is made, so copying them within it would hold a purge up for as long as the backup takes.
type lateCopies []lateCopy

type lateCopy struct {
	from vfs.File
	to   string
}

// add fails if the table has to be copied at once.
func (all *lateCopies) add(files vfs.FS, from, to string) error {
	if len(*all) >= maxLateCopies {
		return errors.ErrUnsupported
	}
	file, err := files.Open(from, vfs.SequentialReadsOption)
	if err == nil {
		*all = append(*all, lateCopy{file, to})
	}
	return err
}

// finish closes them all. It copies them unless the checkpoint has failed.
func (all *lateCopies) finish(files vfs.FS, dir string, err error) error {
	for _, table := range *all {
		if err == nil {
			err = table.copy(files)
		}
		err = errors.Join(err, table.from.Close())
	}
	if err != nil {
		return err
	}
	return syncDir(files, dir)
}

func (c lateCopy) copy(files vfs.FS) error {
	file, err := files.Create(c.to, vfs.WriteCategoryUnspecified)
	if err != nil {
		return err
	}
	file = vfs.NewSyncingFile(file, vfs.SyncingFileOptions{BytesPerSync: 512 << 10})
	_, err = io.Copy(file, c.from)
	return cmp.Or(err, file.Sync(), file.Close())
}
