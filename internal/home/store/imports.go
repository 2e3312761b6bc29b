package store

import (
	"errors"

	"github.com/shardline/shardline/internal/home/replica/savepb"
)

var errImportedSince = errors.New("messages have been imported since that time")

// Import returns how far the shard's import has come, or nil if it has had none. It never waits.
func (s *Shard) Import() *savepb.Import { return s.shownImport.Load() }

// ImportedSinceForce reports whether an import has gone on since the shard's last force. It never waits.
func (s *Shard) ImportedSinceForce() bool { return s.lateImport.Load() }

func importsAfterForce(progress *savepb.Progress) bool {
	return len(progress.Ends) > 0 && progress.Import.GetStamp() > progress.Ends[len(progress.Ends)-1].Stamp
}

// HasSaved reports whether the shard has ever had a record.
func (v *View) HasSaved() (saved bool, err error) {
	err = v.shard.eachChannelAfter(v.moment, "", func(_ string, c channel) (bool, error) {
		saved = !c.head.ID.IsZero()
		return !saved, nil
	})
	return saved, err
}
