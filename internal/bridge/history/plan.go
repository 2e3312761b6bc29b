package history

import (
	"cmp"
	"slices"

	"github.com/shardline/shardline/internal/proto/chain"
	"github.com/shardline/shardline/internal/proto/wire"
)

// plan cuts a read's ranges into pieces, the shortest range first, so that a club is live again
// long before the town square.
type plan struct {
	descending bool
	left       []step
}

// step is a range or a piece of one, with the index of its query.
type step struct {
	piece
	query int
	// recent is whether the range was in the bridge's memory when the read began.
	recent bool
}

func (s step) messages() uint64 { return s.through - s.after }

func newPlan(read *wire.Read, spans []Located, home Home) plan {
	p := plan{descending: read.Descending}
	for i, span := range spans {
		if after := span.After.GetSeq(); span.Problem == nil && read.Window > 0 && after < span.Through {
			view := View{read.Queries[i].Channel, span.Epoch, span.Via, span.Revision}
			p.left = append(p.left, step{piece: piece{view, after, span.Through, chain.IDFromBytes(span.HeadId)}, query: i})
		}
	}
	if read.Most > 0 && p.messages() > uint64(read.Most) {
		p.left = nil
	}
	if len(p.left) == 0 {
		return p
	}
	firsts := make([]Range, len(p.left))
	for i, s := range p.left {
		firsts[i] = Range{s.View, s.head, s.after, s.after + 1}
	}
	for i, runs := range home.Recall(firsts...) {
		p.left[i].recent = runs != nil
	}
	slices.SortStableFunc(p.left, func(a, b step) int { return cmp.Compare(a.messages(), b.messages()) })
	return p
}

func (p *plan) messages() (total uint64) {
	for _, s := range p.left {
		total += s.messages()
	}
	return total
}

// next takes a piece from the first range, of which there must be one.
func (p *plan) next() step {
	taken, rest := p.left[0], &p.left[0]
	if p.descending {
		taken.after = max(taken.after, pageStart(taken.through-1))
		rest.through = taken.after
	} else {
		taken.through = min(taken.through, pageStart(taken.after)+pageMessages)
		rest.after = taken.through
	}
	if rest.messages() == 0 {
		p.left = p.left[1:]
	}
	return taken
}
