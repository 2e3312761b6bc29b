package history

import "github.com/shardline/shardline/internal/wire"

// plan cuts a read's ranges into pieces, taking the ranges in turn, so that a club is finished
// long before the town square.
type plan struct {
	descending bool
	// left is a queue of what remains of each range.
	left []step
}

// step is a piece, with the index of its query.
type step struct {
	piece
	query int
}

func (p *plan) add(query int, whole piece) {
	if whole.after < whole.through {
		p.left = append(p.left, step{whole, query})
	}
}

func (p *plan) messages() (total uint64) {
	for _, s := range p.left {
		total += s.through - s.after
	}
	return total
}

func (p *plan) next() (step, bool) {
	if len(p.left) == 0 {
		return step{}, false
	}
	taken := p.left[0]
	rest := taken
	if p.descending {
		taken.after = max(taken.after, pageStart(taken.through-1))
		rest.through = taken.after
	} else {
		taken.through = min(taken.through, pageStart(taken.after)+pageMessages)
		rest.after = taken.through
	}
	p.left = p.left[1:]
	p.add(rest.query, rest.piece)
	return taken, true
}

var errCancelled = wire.Problemf(wire.Code_CODE_UNAVAILABLE, "the read was cancelled")
