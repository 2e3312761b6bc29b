// Package marks has what every bridge remembers of every shard: how far its log is committed. A shard whose hosts have all
// gone back to old snapshots looks sound to itself, and only these can show it otherwise. See journal/marks.md.
package marks

import (
	"cmp"
	"fmt"

	"github.com/shardline/shardline/internal/home/replica/savepb"
)

// Mark is a committed entry of a shard's log. With an Index of 0 it is none.
type Mark struct {
	Epoch uint32 `json:"epoch"`
	Term  uint64 `json:"term"`
	Index uint64 `json:"index"`
	// TermStart is the index of that term's first entry. No entry of an earlier term was committed from there on.
	TermStart uint64 `json:"term_start"`
}

// Of returns the mark of what a seat has applied.
func Of(epoch uint32, applied *savepb.Progress) Mark {
	return Mark{Epoch: epoch, Term: applied.Term, Index: applied.Index, TermStart: applied.TermStart}
}

// Compare orders marks by epoch, and then as Raft orders logs.
func (m Mark) Compare(other Mark) int {
	return cmp.Or(cmp.Compare(m.Epoch, other.Epoch), cmp.Compare(m.Term, other.Term), cmp.Compare(m.Index, other.Index))
}

// Later returns the later of two marks.
func Later(a, b Mark) Mark {
	if b.Compare(a) > 0 {
		return b
	}
	return a
}

// Contradicts reports whether no one log can have both entries, which proves that the shard has lost one of them.
func (m Mark) Contradicts(other Mark) bool {
	if m.Term > other.Term {
		return other.Contradicts(m)
	}
	if m.Epoch != other.Epoch || other.TermStart == 0 {
		return false
	}
	if m.Term == other.Term {
		// Hosts that have gone back use a term again.
		return m.TermStart != 0 && m.TermStart != other.TermStart
	}
	return m.Index >= other.TermStart
}

// Replaces reports whether a later term had begun by the place of an entry that a seat has logged. A mark that contradicts
// what that seat has applied shows nothing, since it is of a history that a rollback has lost.
func (m Mark) Replaces(term, index uint64, applied Mark) bool {
	return m.Epoch == applied.Epoch && !m.Contradicts(applied) && m.Term > term && m.TermStart != 0 && m.TermStart <= index
}

func (m Mark) String() string { return fmt.Sprintf("entry %d of term %d", m.Index, m.Term) }

// Encode is the mark as bridges tell it to each other.
func (m Mark) Encode() *savepb.ShardMark {
	return &savepb.ShardMark{Epoch: m.Epoch, Term: m.Term, Index: m.Index, TermStart: m.TermStart}
}

// Decode takes nil for none.
func Decode(m *savepb.ShardMark) Mark {
	return Mark{Epoch: m.GetEpoch(), Term: m.GetTerm(), Index: m.GetIndex(), TermStart: m.GetTermStart()}
}
