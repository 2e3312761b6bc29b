package bridge

import (
	"cmp"
	"fmt"
	"log/slog"
	"slices"
	"strings"

	"github.com/shardline/shardline/internal/proto/netmap"
)

// A bridge keeps its own map and the rivals of that as a note, one a line. The map that it is started with
// may be an old one, and the peer that showed it a rival may never come back.

// recollection is what a bridge finds of those at its start.
type recollection struct {
	own    *netmap.Map
	rivals []*netmap.Map
	// inside and outside say which copies of the note had a map of this network.
	inside, outside bool
}

// NewestMap returns the map that a bridge will go by: the newest that it has kept which follows the given one.
func NewestMap(config Config) *netmap.Map {
	config.Logger = cmp.Or(config.Logger, slog.New(slog.DiscardHandler))
	return recallMaps(openNotebook(config), config.Map).own
}

func recallMaps(notes notebook, given *netmap.Map) recollection {
	r := recollection{own: given}
	inside, outside := notes.read(mapsNote)
	r.outside = r.take(outside)
	r.inside = r.take(inside)
	r.rivals = netmap.Tips(slices.DeleteFunc(r.rivals, r.own.Includes)...)
	return r
}

// take skips the maps of another network, such as an earlier one in the same place.
func (r *recollection) take(note []byte) (found bool) {
	for signed := range strings.FieldsSeq(string(note)) {
		known, err := netmap.Parse(signed, r.own.Network)
		if err != nil || len(known.Shards) != len(r.own.Shards) {
			continue
		}
		found = true
		if known.Replaces(r.own) {
			r.own = known
		} else {
			r.rivals = append(r.rivals, known)
		}
	}
	return found
}

func mapsText(own *netmap.Map, rivals []*netmap.Map) []byte {
	text := fmt.Appendln(nil, own.Signed)
	for _, rival := range rivals {
		text = fmt.Appendln(text, rival.Signed)
	}
	return text
}

// keepFirstMaps comes after the store has proved that the data folder is this network's, and before any link is accepted.
func (b *Bridge) keepFirstMaps(given *netmap.Map) error {
	own := b.recalled.own
	if err := b.notes.write(mapsNote, mapsText(own, b.recalled.rivals)); err != nil {
		return fmt.Errorf("the bridge must be able to keep its map in its data folder: %w", err)
	}
	if own.Signed != given.Signed {
		b.config.Logger.Warn("going by a later map than the one given", "given", given.Version, "version", own.Version)
		b.replaceGivenMap(own)
	}
	b.seenVersion = b.host.SeenVersion()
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
	if err := b.config.SaveMap(m); err != nil {
		b.config.Logger.Info("the given map stays as it is, and the newer one is in the data folder", "error", err)
	}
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
	b.adopting.Lock()
	text := mapsText(b.signed.Load(), b.rivals)
	b.adopting.Unlock()
	return replaceFile(b.notes.disk, b.notes.disk.PathJoin(dir, mapsNote), text)
}
