package store

import (
	"encoding/binary"
	"errors"
	"slices"
	"sync"

	"github.com/shardline/shardline/internal/home/replica/savepb"
	"github.com/shardline/shardline/internal/proto/chain"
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

// importedVolume is how many periods, about 12 days, may share a table if an import has filled them. A thin history of
// many years would otherwise take a file for nearly every message. See journal/import.md.
const importedVolume = 256

// importedPeriods has, for each shard with an import, the period in which that ran.
type importedPeriods struct{ byShard sync.Map }

func (i *importedPeriods) note(shard uint32, state *savepb.Import) {
	if stamp := chain.Stamp(state.GetStamp()); stamp != 0 {
		i.byShard.Store(shard, periodOf(stamp))
	}
}

// tableEnd is later than the usual one among the records of earlier periods.
func (i *importedPeriods) tableEnd(key []byte) []byte {
	if len(key) <= prefixBytes+periodBytes || key[0] != kindRecord {
		return tableEnd(key)
	}
	stored := period(binary.BigEndian.Uint32(key[prefixBytes:]))
	own := stored &^ statePeriods
	ran, has := i.byShard.Load(shardOf(key))
	if !has || own >= ran.(period) {
		return tableEnd(key)
	}
	end := min(own-own%importedVolume+importedVolume, ran.(period))
	return binary.BigEndian.AppendUint32(slices.Clone(key[:prefixBytes]), uint32(end|stored&statePeriods))
}
