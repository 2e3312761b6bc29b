package bridge

import (
	"cmp"
	"fmt"
	"log/slog"
	"math"
	"slices"
	"sync/atomic"

	"github.com/shardline/shardline/internal/bridge/serving"
	"github.com/shardline/shardline/internal/link"
	"github.com/shardline/shardline/internal/proto/identity"
	"github.com/shardline/shardline/internal/proto/netmap"
)

// A bridge keeps its map as a note, since the one that it is started with may be old. Its store has a copy too,
// which can be read only late in a start.

// mapKeeper stores each new map, and says how much of it the seats may act on.
type mapKeeper struct {
	config  Config
	name    string
	network identity.Key
	notes   notebook
	server  *serving.Server
	healing *healing
	sources *sources
	orders  *orders
	fail    func(error)

	recalled recollection
	// reserver is the link of the operator's command whose turn it is to change the map.
	reserver atomic.Pointer[link.Link]
	// awaited is the version of a map that the bridge's data has run under and has lost, or 0.
	awaited atomic.Uint64
	// started is set once the first map is stored, and caughtUp once the bridge may take its map for the newest.
	started, caughtUp atomic.Bool
}

func (k *mapKeeper) StoreMap(m *netmap.Map) (*netmap.Map, error) {
	if err := k.notes.write(mapsNote, mapText(m)); err != nil {
		return nil, err
	}
	k.replaceGivenMap(m)
	return k.healing.over(m), nil
}

func (k *mapKeeper) Adopted(m *netmap.Map) {
	k.sources.setLimits(m.Limits)
	if err := k.endWaitFor(m); err != nil {
		k.fail(fmt.Errorf("%s cannot note that it has its lost map back: %w", k.name, err))
	}
}

// recollection is what a bridge finds of its map at its start.
type recollection struct {
	own *netmap.Map
	// inside and outside say which copies of the note had a map of this network.
	inside, outside bool
	// withData is the highest version of the copies in the data folder.
	withData uint64
}

// NewestMap returns the map that a bridge will go by: the given one, merged with those that it has kept.
func NewestMap(config Config) *netmap.Map {
	config.Logger = cmp.Or(config.Logger, slog.New(slog.DiscardHandler))
	return recallMaps(openNotebook(config), config.Map).own
}

func recallMaps(notes notebook, given *netmap.Map) recollection {
	r := recollection{own: given}
	inside, outside := notes.read(mapsNote)
	r.outside = r.take(outside, notes.logger) > 0
	r.withData = r.take(inside, notes.logger)
	r.inside = r.withData > 0
	return r
}

// take returns the note's version. It skips a damaged map, and one of another network, such as an earlier one in the same place.
func (r *recollection) take(note []byte, logger *slog.Logger) (version uint64) {
	if len(note) == 0 {
		return 0
	}
	known, err := netmap.Parse(string(note), r.own.Network)
	if err == nil {
		version = known.Version
		known, err = r.own.Merge(known)
	}
	if err != nil {
		logger.Warn("a map that the bridge had kept is of no use", "error", err)
		return 0
	}
	r.own = known
	return version
}

// KeptMap returns a sound map that the bridge has kept, or nil. It stands in for a given one that is damaged.
func KeptMap(config Config) *netmap.Map {
	inside, outside := openNotebook(config).read(mapsNote)
	for _, note := range [][]byte{inside, outside} {
		if m, err := netmap.ParseSelfSigned(string(note)); err == nil {
			return m
		}
	}
	return nil
}

// outdatedMapError ends a start before any seat has run, since the store has facts that the bridge's notes have lost.
type outdatedMapError struct{ merged *netmap.Map }

func (outdatedMapError) Error() string { return "the store has facts that the bridge's map lacks" }

func (k *mapKeeper) checkStoresMap(signed []byte, seen uint64) error {
	r := k.recalled
	kept := r.take(signed, k.config.Logger)
	if r.own != k.recalled.own {
		return outdatedMapError{r.own}
	}
	if k.started.Load() {
		return nil
	}
	k.recalled.withData = max(kept, r.withData)
	// The seats are about to overwrite the version that shows the loss.
	return k.noteLostMap(seen, k.recalled.withData)
}

func mapText(m *netmap.Map) []byte { return []byte(m.Signed + "\n") }

// keepFirst comes after the store has proved that the data folder is this network's, and before any link is accepted.
func (k *mapKeeper) keepFirst(given *netmap.Map, seenVersion uint64) error {
	own := k.recalled.own
	if err := k.notes.write(mapsNote, mapText(own)); err != nil {
		return fmt.Errorf("the bridge must be able to keep its map in its data folder: %w", err)
	}
	if own.Signed != given.Signed {
		k.config.Logger.Warn("going by a later map than the one given", "given", given.Version, "version", own.Version)
		k.replaceGivenMap(own)
	}
	if err := k.noteLostMap(seenVersion, k.recalled.withData); err != nil {
		return err
	}
	if lost := k.lostMap(); lost != "" {
		k.config.Logger.Warn("the bridge waits for a newer map", "reason", lost)
	}
	if weakness := k.notesWeakness(); weakness != "" {
		k.config.Logger.Warn("the bridge " + weakness)
	}
	k.started.Store(true)
	return nil
}

func (k *mapKeeper) replaceGivenMap(m *netmap.Map) {
	if k.config.SaveMap == nil {
		return
	}
	k.notes.copies.write("the given map", func() error {
		err := k.config.SaveMap(m)
		if err != nil {
			k.config.Logger.Info("the given map stays as it is, and the newer one is in the data folder", "error", err)
		}
		return err
	})
}

// notesWeakness says why the bridge could not tell by itself that its data folder had gone back, or returns "".
func (k *mapKeeper) notesWeakness() string {
	const advice = " outside its data folder, so only other bridges can tell if that goes back to an old copy: give it a second folder that lasts, with --notes"
	switch {
	case k.notes.unwritable:
		return "can write no notes" + advice
	case k.notes.outside != "" && k.recalled.inside && !k.recalled.outside:
		return "has lost the notes" + advice + ", unless its host is new"
	}
	return ""
}

func (k *mapKeeper) backUp(dir string) error {
	return replaceFile(k.notes.disk, k.notes.disk.PathJoin(dir, mapsNote), mapText(k.server.Maps.Signed()))
}

// forSeats is m less what the seats must not act on yet. It needs Maps.Adopting to be locked.
func (k *mapKeeper) forSeats(m *netmap.Map) *netmap.Map {
	restrained := *m
	if m.HasRetention() && !k.caughtUp.Load() {
		// With no retention at all, the seats would take the messages' age from their clocks.
		restrained.Limits.RetentionSeconds, restrained.Retentions = math.MaxInt64, nil
	}
	restrained.Shards = slices.Clone(m.Shards)
	for number, shard := range m.Shards {
		restrained.Shards[number].Halted = k.whyHalted(uint32(number), shard)
	}
	return &restrained
}

func (k *mapKeeper) whyHalted(number uint32, shard netmap.Shard) string {
	switch {
	case shard.Contested:
		return WaitingContested
	case k.config.Held && !k.orders.hadOne(number):
		return WaitingHeld
	}
	return ""
}
