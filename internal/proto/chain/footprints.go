package chain

import (
	"math/bits"
	"slices"

	"google.golang.org/protobuf/encoding/protowire"

	"github.com/shardline/shardline/internal/proto/wire"
)

const (
	// printDensity is how many of the latest places all stay. Half as many stay of each doubling of the distance.
	printDensity = 8
	// printSlack is how many places are noted between two thinnings.
	printSlack = 16
	// printBytes is what a query has left for its channel's name and its earlier places.
	printBytes = wire.MaxQueryBytes - 104
)

// Footprint is a message that a reader has had.
type Footprint struct {
	Seq    uint64
	TimeMs int64
}

// Footprints are some of the places that a reader has passed in one epoch of a channel, fewer the further back.
// If a force loses its last place, they prove what it shares with the home. See journal/unheard-histories.md.
type Footprints struct {
	epoch  uint32
	places []Footprint
}

// Note adds a place that continues the earlier ones.
func (f *Footprints) Note(epoch uint32, place Footprint) {
	if epoch != f.epoch {
		*f = Footprints{epoch: epoch}
	}
	if count := len(f.places); place.Seq == 0 || count > 0 && place.Seq <= f.places[count-1].Seq {
		return
	} else if count >= printSlack && count == cap(f.places) {
		f.places = slices.Grow(thinned(f.places, printDensity), printSlack)
	}
	f.places = append(f.places, place)
}

// NoteID is Note for a message.
func (f *Footprints) NoteID(id ID) { f.Note(id.Epoch(), Footprint{id.Seq(), id.Stamp().UnixMilli()}) }

// Has reports whether a message is among them.
func (f *Footprints) Has(id ID) bool {
	return id.Epoch() == f.epoch && slices.Contains(f.places, Footprint{id.Seq(), id.Stamp().UnixMilli()})
}

// thinned keeps, in place, the first of each stretch of numbers. The stretches double in length with their distance.
func thinned(places []Footprint, density uint64) []Footprint {
	last, kept := places[len(places)-1].Seq, places[:1]
	for _, place := range places[1:] {
		if shift := bits.Len64((last - place.Seq) / density); place.Seq>>shift != kept[len(kept)-1].Seq>>shift {
			kept = append(kept, place)
		}
	}
	return kept
}

// Encode returns as many as fit into a query of a channel, as [wire.Query.Earlier].
func (f *Footprints) Encode(channel string) []byte {
	if len(f.places) == 0 {
		return nil
	}
	places := slices.Clone(f.places)
	for density := uint64(printDensity); ; density /= 2 {
		places = thinned(places, density)
		data, previous := protowire.AppendVarint(nil, uint64(f.epoch)), Footprint{}
		for _, place := range places {
			data = protowire.AppendVarint(protowire.AppendVarint(data, place.Seq-previous.Seq), uint64(place.TimeMs-previous.TimeMs))
			previous = place
		}
		// A place that is cut short is passed over.
		if room := max(printBytes-len(channel), 0); len(data) <= room || density == 1 {
			return data[:min(len(data), room)]
		}
	}
}

// ParseFootprints undoes Encode, as far as the data make sense.
func ParseFootprints(data []byte) (epoch uint32, places []Footprint) {
	next := func() (uint64, bool) {
		number, size := protowire.ConsumeVarint(data)
		data = data[max(size, 0):]
		return number, size > 0
	}
	number, _ := next()
	for place := (Footprint{}); ; places = append(places, place) {
		seqs, _ := next()
		ms, whole := next()
		if !whole || seqs == 0 || seqs > MaxSeq {
			return uint32(number), places
		}
		place = Footprint{place.Seq + seqs, place.TimeMs + int64(ms)}
	}
}
