package bridge

import (
	"cmp"
	"fmt"
	"log/slog"

	"github.com/shardline/shardline/internal/proto/netmap"
)

// A bridge keeps its map as a note, since the one that it is started with may be old. Its store has a copy too,
// which can be read only late in a start.

// recollection is what a bridge finds of that at its start.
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

func (b *Bridge) checkStoresMap(signed []byte, seen uint64) error {
	r := b.recalled
	kept := r.take(signed, b.config.Logger)
	if r.own != b.recalled.own {
		return outdatedMapError{r.own}
	}
	if b.opened.Load() {
		return nil
	}
	b.recalled.withData = max(kept, r.withData)
	// The seats are about to overwrite the version that shows the loss.
	return b.noteLostMap(seen, b.recalled.withData)
}

func mapText(m *netmap.Map) []byte { return []byte(m.Signed + "\n") }

// keepFirstMaps comes after the store has proved that the data folder is this network's, and before any link is accepted.
func (b *Bridge) keepFirstMaps(given *netmap.Map) error {
	own := b.recalled.own
	if err := b.notes.write(mapsNote, mapText(own)); err != nil {
		return fmt.Errorf("the bridge must be able to keep its map in its data folder: %w", err)
	}
	if own.Signed != given.Signed {
		b.config.Logger.Warn("going by a later map than the one given", "given", given.Version, "version", own.Version)
		b.replaceGivenMap(own)
	}
	if err := b.noteLostMap(b.host.SeenVersion(), b.recalled.withData); err != nil {
		return err
	}
	if lost := b.lostMap(); lost != "" {
		b.config.Logger.Warn("the bridge waits for a newer map", "reason", lost)
	}
	if weakness := b.notesWeakness(); weakness != "" {
		b.config.Logger.Warn("the bridge " + weakness)
	}
	return nil
}

func (b *Bridge) replaceGivenMap(m *netmap.Map) {
	if b.config.SaveMap == nil {
		return
	}
	b.notes.copies.write("the given map", func() error {
		err := b.config.SaveMap(m)
		if err != nil {
			b.config.Logger.Info("the given map stays as it is, and the newer one is in the data folder", "error", err)
		}
		return err
	})
}

// notesWeakness says why the bridge could not tell by itself that its data folder had gone back, or returns "".
func (b *Bridge) notesWeakness() string {
	const advice = " outside its data folder, so only other bridges can tell if that goes back to an old copy: give it a second folder that lasts, with --notes"
	switch {
	case b.notes.unwritable:
		return "can write no notes" + advice
	case b.notes.outside != "" && b.recalled.inside && !b.recalled.outside:
		return "has lost the notes" + advice + ", unless its host is new"
	}
	return ""
}

func (b *Bridge) backUpMaps(dir string) error {
	return replaceFile(b.notes.disk, b.notes.disk.PathJoin(dir, mapsNote), mapText(b.signed.Load()))
}
