package store

import (
	"crypto/rand"
	"errors"
	"strings"

	"github.com/shardline/shardline/internal/proto/identity"
)

// diskIDName is a note in the database's folder, which no backup copies.
const diskIDName = "DISK"

// DiskID names the open database. It is new for one that is new, restored from a backup, or taken over from another
// bridge. So a force can tell whether its survivor still has the data that the last force saw.
func (f *Folder) DiskID(owner identity.Key) (string, error) {
	const length = 16
	note, err := f.readNote(databaseName, diskIDName)
	if id, own := strings.CutPrefix(note, owner.String()+" "); err == nil && own && len(id) == length {
		return id, nil
	}
	id, database := rand.Text()[:length], f.fs.PathJoin(f.dir, databaseName)
	if err := errors.Join(f.writeNote(database, diskIDName, owner.String()+" "+id), syncDir(f.fs, database)); err != nil {
		return "", err
	}
	return id, nil
}
