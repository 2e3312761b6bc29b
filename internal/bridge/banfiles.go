package bridge

import (
	"errors"
	"slices"
	"sync"
	"time"

	"github.com/shardline/shardline/internal/bridge/banfile"
	"github.com/shardline/shardline/internal/bridge/bans"
	"github.com/shardline/shardline/internal/bridge/serving"
	"github.com/shardline/shardline/internal/home/store"
	"github.com/shardline/shardline/internal/link/hub"
	"github.com/shardline/shardline/internal/proto/wire"
)

// A ban that is trimmed cannot come back with the right time. So a bridge first lets its clocks settle
// for trimGap, and keeps a ban until all have passed its end by trimMargin.
const (
	trimGap    = time.Hour
	trimMargin = 24 * time.Hour
)

// banFiles keeps the bans over a restart.
type banFiles struct {
	server *serving.Server
	notes  notebook
	// files are the one in the data folder, and the one that outlasts it.
	files   []banfile.File
	writing sync.Mutex
}

// recall comes before any link, and returns for each file the bans that only the other has.
// knowsMap is whether the notes had a map.
func (f *banFiles) recall(knowsMap bool) (lacking [][]*wire.Ban) {
	f.files = []banfile.File{banfile.In(f.notes.disk, f.notes.dir)}
	if f.notes.outsidePath(banfile.Name) != "" {
		f.files = append(f.files, banfile.Beside(f.notes.outside))
	}
	// Those releases marked no file as complete.
	recalled := store.PredatesEpochs(f.files[0].FS, f.notes.dir)
	var all []*wire.Ban
	held := make([]bans.Set, len(f.files))
	for i, file := range f.files {
		stored, complete, err := file.Recall()
		if err != nil {
			f.notes.logger.Warn("cannot read the revocations, and will fetch them", "error", err)
		}
		// Its word counts for the newest map too.
		recalled = recalled || complete && knowsMap
		held[i].Add(stored, 0)
		all = append(all, stored...)
	}
	all = f.server.Bans.Recall(slices.Concat(all, f.readOnlyBans(), f.bansIn(f.restoredBanFile())), recalled)
	for i := range held {
		lacking = append(lacking, held[i].Add(all, 0))
	}
	return lacking
}

// readOnlyBans are those among notes that cannot be written. That file is never whole, whatever it says.
func (f *banFiles) readOnlyBans() []*wire.Ban {
	if !f.notes.unwritable {
		return nil
	}
	return f.bansIn(banfile.Beside(f.notes.outside))
}

func (f *banFiles) restoredBanFile() banfile.File {
	return banfile.BackupsCopy(f.notes.disk, f.notes.dir)
}

// storeRecalled gives each file what it lacks, after which a restored backup's second copy has done its work.
func (f *banFiles) storeRecalled(lacking [][]*wire.Ban) {
	stored := true
	for i, file := range f.files {
		stored = f.storeBansIn(file, lacking[i]) && stored
	}
	if restored := f.restoredBanFile(); stored && len(f.bansIn(restored)) > 0 {
		_ = restored.FS.Remove(restored.Path) // The next start tries again.
	}
}

func (f *banFiles) bansIn(file banfile.File) []*wire.Ban {
	stored, err := file.Read()
	if err != nil {
		f.notes.logger.Warn("cannot read the revocations, and will fetch them", "error", err)
	}
	return stored
}

func (f *banFiles) storeBansIn(file banfile.File, bans []*wire.Ban) (stored bool) {
	if len(bans) == 0 {
		return true
	}
	f.writing.Lock()
	defer f.writing.Unlock()
	err := file.Add(bans)
	if err != nil {
		f.notes.logger.Error("cannot store revocations, which hold until a restart and are then fetched again", "error", err)
	}
	return err == nil
}

func (f *banFiles) StoreBans(bans []*wire.Ban) (stored bool) {
	for _, file := range f.files {
		stored = f.storeBansIn(file, bans) || stored
	}
	return stored
}

// backUp writes all that the bridge keeps into a backup's folder.
func (f *banFiles) backUp(dir string) error {
	disk, all := f.files[0].FS, f.server.Bans.All()
	return errors.Join(banfile.In(disk, dir).Add(all), banfile.BackupsCopy(disk, dir).Add(all))
}

// keepTrimming takes ended bans out of the files and the memory now and then, until the bridge closes.
func (f *banFiles) keepTrimming() {
	// reachedMs follows the clocks, but cannot leap ahead with them.
	for reachedMs := f.server.GuestClock().UnixMilli(); ; {
		select {
		case <-time.After(trimGap):
		case <-f.server.Hub.Context().Done():
			return
		}
		if now, known := f.server.NetworkTime(); known {
			reachedMs = min(now.UnixMilli(), time.Now().UnixMilli(), reachedMs+2*trimGap.Milliseconds())
			beforeMs := reachedMs - trimMargin.Milliseconds()
			f.server.Hub.Do(hub.Live, func(time.Duration) { f.server.Roster.Bans.Forget(beforeMs) })
			f.each(func(file banfile.File) error { return file.Trim(beforeMs) })
		}
	}
}

func (f *banFiles) each(change func(banfile.File) error) {
	f.writing.Lock()
	defer f.writing.Unlock()
	for _, file := range f.files {
		if err := change(file); err != nil {
			f.notes.logger.Warn("cannot tend the file of revocations", "error", err)
		}
	}
}
