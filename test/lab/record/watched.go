package record

import (
	"cmp"
	"fmt"
	"iter"
	"maps"
	"slices"
)

// Watched is what some peers were told of a channel that they watch.
type Watched struct {
	// Times has the time in the ID of each head that any of them got, by its seq. It leaves out the backlog's.
	Times map[uint64]int64 `json:",omitempty"`
	// Garbled counts heads that were wrong in themselves: with another count of posts than their seq, behind an earlier
	// head, or with another time than some other peer got.
	Garbled int `json:",omitempty"`
	// Flaw describes the first of those.
	Flaw string `json:",omitempty"`
	// Held has the heads that a connected peer still had after the next post seemed due, and the latest such time.
	// Only the sender knows when a post's clock started.
	Held map[uint64]int64 `json:",omitempty"`
}

// AddFlaw notes a head that was wrong in itself.
func (w *Watched) AddFlaw(flaw string) { w.Garbled, w.Flaw = w.Garbled+1, cmp.Or(w.Flaw, flaw) }

// AddHead notes one that is not the backlog's.
func (w *Watched) AddHead(seq uint64, time int64) {
	if w.Times == nil {
		w.Times = map[uint64]int64{}
	}
	if known, had := w.Times[seq]; had && known != time {
		w.AddFlaw(fmt.Sprintf("seq %d came with the times %d and %d", seq, known, time))
	}
	w.Times[seq] = time
}

// AddHeld notes that a peer still had a head at a time, or for good if that is Never.
func (w *Watched) AddHeld(seq uint64, until int64) {
	if w.Held == nil {
		w.Held = map[uint64]int64{}
	}
	w.Held[seq] = max(w.Held[seq], until)
}

// Sidebars has that for each channel.
type Sidebars map[string]*Watched

// Of returns a channel's part, which may be new.
func (s Sidebars) Of(channel string) *Watched {
	if s[channel] == nil {
		s[channel] = new(Watched)
	}
	return s[channel]
}

// Merge adds what other peers were told.
func (s Sidebars) Merge(others Sidebars) {
	for channel, other := range others {
		w := s.Of(channel)
		w.Garbled, w.Flaw = w.Garbled+other.Garbled, cmp.Or(w.Flaw, other.Flaw)
		for seq, time := range other.Times {
			w.AddHead(seq, time)
		}
		for seq, until := range other.Held {
			w.AddHeld(seq, until)
		}
	}
}

// Heads is a Watched as a record keeps it, with a bit for each post in place of its time.
type Heads struct {
	Channel string
	// Seen has a bit for each seq from First on, and Digest is the sum of those heads' terms.
	First   uint64           `json:",omitempty"`
	Seen    []byte           `json:",omitempty"`
	Digest  uint32           `json:",omitempty"`
	Garbled int              `json:",omitempty"`
	Flaw    string           `json:",omitempty"`
	Held    map[uint64]int64 `json:",omitempty"`
	// Carried is set if its digest has been added to the next channel's.
	Carried bool `json:",omitempty"`
	// Prefix, in a compact file, is how many bytes of the name before it are left out of Channel.
	Prefix uint `json:",omitempty"`
}

// HeadTerm is what a head adds to a digest.
func HeadTerm(seq uint64, time int64) uint32 { return Mark(2*time + 1).Term(seq) }

// Seqs yields those of the heads.
func (h Heads) Seqs() iter.Seq[uint64] {
	return func(yield func(uint64) bool) {
		for bit := range uint64(8 * len(h.Seen)) {
			if h.Seen[bit/8]>>(bit%8)&1 == 1 && !yield(h.First+bit) {
				return
			}
		}
	}
}

// Pack returns the channels in the order of their names.
func (s Sidebars) Pack() (all []Heads) {
	for _, channel := range slices.Sorted(maps.Keys(s)) {
		w := s[channel]
		heads, seqs := Heads{Channel: channel, Garbled: w.Garbled, Flaw: w.Flaw, Held: w.Held}, slices.Sorted(maps.Keys(w.Times))
		if len(seqs) > 0 {
			heads.First, heads.Seen = seqs[0], make([]byte, (seqs[len(seqs)-1]-seqs[0])/8+1)
		}
		for _, seq := range seqs {
			heads.Seen[(seq-heads.First)/8] |= 1 << ((seq - heads.First) % 8)
			heads.Digest += HeadTerm(seq, w.Times[seq])
		}
		all = append(all, heads)
	}
	return all
}
