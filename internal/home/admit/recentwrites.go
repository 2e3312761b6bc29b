package admit

import (
	"slices"

	"github.com/shardline/shardline/internal/home/apply"
	"github.com/shardline/shardline/internal/proto/keyed"
)

// recentWrites are those that the index may lack, of one owner of entries about one message or none.
type recentWrites struct {
	// all is in the order of the log.
	all []*recentWrite
	// byName is nil unless the owner is near its limit. added is then how many entries the writes add to those of the index.
	// Each name is looked up once, since a burst of overwrites would otherwise cost the square of its size.
	byName map[string]*nameWrites
	added  int
}

type recentWrite struct {
	among          *recentWrites
	slot           keyed.Slot
	clears, failed bool
	// indexed is whether the index had the entry when the write was judged. It is known only near the limit.
	indexed bool
	// seq is zero until it is saved.
	seq uint64
}

// nameWrites are the recent writes to one entry that have not failed, and whether the index has that entry.
type nameWrites struct {
	indexed bool
	writes  []*recentWrite
}

func (n *nameWrites) exists() bool {
	if len(n.writes) == 0 {
		return n.indexed
	}
	return !n.writes[len(n.writes)-1].clears
}

func (n *nameWrites) added() int {
	switch exists := n.exists(); {
	case exists == n.indexed:
		return 0
	case exists:
		return 1
	}
	return -1
}

// change keeps the sum right across a change to the writes that share a name with one.
func (r *recentWrites) change(w *recentWrite, change func(*nameWrites)) {
	if r.byName == nil {
		return
	}
	n := r.byName[w.slot.NameHash]
	if n == nil {
		n = &nameWrites{indexed: w.indexed}
		r.byName[w.slot.NameHash] = n
	}
	r.added -= n.added()
	change(n)
	if r.added += n.added(); len(n.writes) == 0 {
		delete(r.byName, w.slot.NameHash)
	}
}

func (r *recentWrites) add(w *recentWrite) {
	w.among, r.all = r, append(r.all, w)
	r.change(w, func(n *nameWrites) { n.writes = append(n.writes, w) })
}

func (w *recentWrite) land(outcome apply.Outcome) {
	if w == nil {
		return
	}
	if w.seq, w.failed = outcome.ID.Seq(), outcome.Problem != nil; w.failed {
		w.among.change(w, func(n *nameWrites) {
			n.writes = slices.DeleteFunc(n.writes, func(other *recentWrite) bool { return other == w })
		})
	}
}

// forget drops the writes that the index has taken.
func (r *recentWrites) forget(through uint64) {
	for ; len(r.all) > 0; r.all[0], r.all = nil, r.all[1:] {
		switch w := r.all[0]; {
		case w.failed:
		case w.seq == 0 || w.seq > through:
			return
		default:
			r.change(w, func(n *nameWrites) { n.indexed, n.writes = !w.clears, n.writes[1:] })
		}
	}
	*r = recentWrites{}
}

func (r *recentWrites) names() (names []string) {
	for _, w := range r.all {
		names = append(names, w.slot.NameHash)
	}
	slices.Sort(names)
	return slices.Compact(names)
}

// countExactly takes which of the names the index has.
func (r *recentWrites) countExactly(indexed map[string]bool) {
	all := r.all
	*r = recentWrites{byName: map[string]*nameWrites{}}
	for _, w := range all {
		if w.indexed = indexed[w.slot.NameHash]; !w.failed {
			r.add(w)
		}
	}
}

// exists reports whether a write's entry is there before it. It needs the exact count.
func (r *recentWrites) exists(w *recentWrite) bool {
	if n := r.byName[w.slot.NameHash]; n != nil {
		return n.exists()
	}
	return w.indexed
}
