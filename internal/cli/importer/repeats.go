package importer

import (
	"context"
	"hash/maphash"
	"slices"
)

// suspectsAtOnce bounds the names that one more reading of the file keeps.
const suspectsAtOnce = 1 << 12

// name is an ID or a send key, which only one message may have.
type name struct{ sort, channel, user, text string }

// repeats finds two messages with one name. It keeps only a hash of each, and reads the file again if two are equal.
type repeats struct {
	seed   maphash.Seed
	hashes []uint64
}

func newRepeats() *repeats { return &repeats{seed: maphash.MakeSeed()} }

func namesOf(l *line, seq uint64) []name {
	names := make([]name, 0, 2)
	if l.ID != "" {
		names = append(names, name{"id", l.Channel, "", l.ID})
	}
	if !l.Lost {
		names = append(names, name{"send key", l.Channel, l.User, l.sendKey(seq)})
	}
	return names
}

func (r *repeats) add(l *line, seq uint64) {
	for _, n := range namesOf(l, seq) {
		r.hashes = append(r.hashes, maphash.Comparable(r.seed, n))
	}
}

// check follows the last add.
func (r *repeats) check(ctx context.Context, f *file, p *plan) error {
	slices.Sort(r.hashes)
	for i := 1; i < len(r.hashes); {
		suspects := map[uint64]bool{}
		for ; i < len(r.hashes) && len(suspects) < suspectsAtOnce; i++ {
			if r.hashes[i] == r.hashes[i-1] {
				suspects[r.hashes[i]] = true
			}
		}
		if len(suspects) == 0 {
			break
		}
		if err := r.confirm(ctx, f, p, suspects); err != nil {
			return err
		}
	}
	return nil
}

func (r *repeats) confirm(ctx context.Context, f *file, p *plan, suspects map[uint64]bool) error {
	lines := map[name]uint64{}
	return p.eachMessage(ctx, f, func(c *channel, index int, l *line) error {
		for _, n := range namesOf(l, c.idAt(index).Seq()) {
			if first, seen := lines[n]; seen {
				return l.errorf("its %s %.60q is also that of line %d, and can name only one message of channel %q", n.sort, n.text, first, c.name)
			} else if suspects[maphash.Comparable(r.seed, n)] {
				lines[n] = l.number
			}
		}
		return nil
	})
}
