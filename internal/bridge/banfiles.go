package bridge

import (
	"errors"
	"time"

	"github.com/shardline/shardline/internal/bridge/banfile"
	"github.com/shardline/shardline/internal/bridge/bans"
	"github.com/shardline/shardline/internal/home/store"
	"github.com/shardline/shardline/internal/proto/wire"
)

// A ban that is trimmed cannot come back with the right time. So a bridge first lets its clocks settle
// for trimGap, and keeps a ban until all have passed its end by trimMargin.
const (
	trimGap    = time.Hour
	trimMargin = 24 * time.Hour
)

// recallBans comes before any link, and returns for each file the bans that only the other has.
func (b *Bridge) recallBans() (lacking [][]*wire.Ban) {
	b.bans.files = []banfile.File{banfile.In(b.notes.disk, b.config.Dir)}
	if b.notes.outsidePath(banfile.Name) != "" {
		b.bans.files = append(b.bans.files, banfile.Beside(b.notes.outside))
	}
	// Those releases marked no file as complete.
	recalled := store.PredatesEpochs(b.bans.files[0].FS, b.config.Dir)
	var all []*wire.Ban
	held := make([]bans.Set, len(b.bans.files))
	for i, file := range b.bans.files {
		stored, complete, err := file.Recall()
		if err != nil {
			b.config.Logger.Warn("cannot read the revocations, and will fetch them", "error", err)
		}
		// Its word counts for the newest map too.
		recalled = recalled || complete && (b.recalled.inside || b.recalled.outside)
		held[i].Add(stored, 0)
		all = append(all, b.roster.RecallBans(0, stored)...)
	}
	all = append(all, b.roster.RecallBans(0, append(b.readOnlyBans(), b.bansIn(b.restoredBanFile())...))...)
	b.bans.recovery = bans.NewRecovery(b.name, recalled)
	b.bans.digest.Store(b.roster.Bans.Digest())
	for i := range held {
		lacking = append(lacking, held[i].Add(all, 0))
	}
	return lacking
}

// readOnlyBans are those among notes that cannot be written. That file is never whole, whatever it says.
func (b *Bridge) readOnlyBans() []*wire.Ban {
	if !b.notes.unwritable {
		return nil
	}
	return b.bansIn(banfile.Beside(b.notes.outside))
}

func (b *Bridge) restoredBanFile() banfile.File {
	return banfile.BackupsCopy(b.notes.disk, b.config.Dir)
}

// storeRecalledBans gives each file what it lacks, after which a restored backup's second copy has done its work.
func (b *Bridge) storeRecalledBans(lacking [][]*wire.Ban) {
	stored := true
	for i, file := range b.bans.files {
		stored = b.storeBansIn(file, lacking[i]) && stored
	}
	if restored := b.restoredBanFile(); stored && len(b.bansIn(restored)) > 0 {
		_ = restored.FS.Remove(restored.Path) // The next start tries again.
	}
}

func (b *Bridge) bansIn(file banfile.File) []*wire.Ban {
	stored, err := file.Read()
	if err != nil {
		b.config.Logger.Warn("cannot read the revocations, and will fetch them", "error", err)
	}
	return stored
}

func (b *Bridge) storeBansIn(file banfile.File, bans []*wire.Ban) (stored bool) {
	if len(bans) == 0 {
		return true
	}
	b.bans.writing.Lock()
	defer b.bans.writing.Unlock()
	err := file.Add(bans)
	if err != nil {
		b.config.Logger.Error("cannot store revocations, which hold until a restart and are then fetched again", "error", err)
	}
	return err == nil
}

func (b *Bridge) storeBans(bans []*wire.Ban) (stored bool) {
	for _, file := range b.bans.files {
		stored = b.storeBansIn(file, bans) || stored
	}
	return stored
}

// backUpBans writes all that the bridge keeps into a backup's folder.
func (b *Bridge) backUpBans(dir string) error {
	disk, all := b.bans.files[0].FS, b.allBans()
	return errors.Join(banfile.In(disk, dir).Add(all), banfile.BackupsCopy(disk, dir).Add(all))
}

func (b *Bridge) allBans() []*wire.Ban {
	b.hub.LockBehind()
	defer b.hub.Unlock()
	return b.roster.Bans.All()
}

// trimBans takes ended bans out of the files and the memory now and then, until the bridge closes.
func (b *Bridge) trimBans() {
	// reachedMs follows the clocks, but cannot leap ahead with them.
	for reachedMs := b.guestClock().UnixMilli(); ; {
		select {
		case <-time.After(trimGap):
		case <-b.hub.Context().Done():
			return
		}
		if now, known := b.networkTime(); known {
			reachedMs = min(now.UnixMilli(), time.Now().UnixMilli(), reachedMs+2*trimGap.Milliseconds())
			beforeMs := reachedMs - trimMargin.Milliseconds()
			b.hub.LockBehind()
			b.roster.Bans.Forget(beforeMs)
			b.hub.Unlock()
			b.eachBanFile(func(file banfile.File) error { return file.Trim(beforeMs) })
		}
	}
}

func (b *Bridge) eachBanFile(change func(banfile.File) error) {
	b.bans.writing.Lock()
	defer b.bans.writing.Unlock()
	for _, file := range b.bans.files {
		if err := change(file); err != nil {
			b.config.Logger.Warn("cannot tend the file of revocations", "error", err)
		}
	}
}
