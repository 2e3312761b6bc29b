package fleet

import (
	"cmp"
	"slices"

	"github.com/shardline/shardline/internal/proto/netmap"
	"github.com/shardline/shardline/internal/proto/wire"
)

// Partners are the ids of a gateway's two, with 0 for one that it lacks.
type Partners [netmap.Seats - 1]uint32

// PartnersOf returns those that a card names.
func PartnersOf(card *wire.Gateway) (partners Partners) {
	copy(partners[:], card.Partners)
	return partners
}

// Choose returns the partners that a gateway should have. The cards are of one credential, in the order of their ids.
//
// Each gateway decides only its own, so no two need agree. But each works out all the others' choices first, or they
// would all pick the same newcomer. A change costs peers their standbys, so a partner stays unless it has gone, another
// would add a zone, or another is the partner of two fewer.
func Choose(self uint32, cards []*wire.Gateway) Partners {
	p := plan{byID: map[uint32]*wire.Gateway{}, load: map[uint32]int{}}
	cards = slices.DeleteFunc(slices.Clone(cards), Silent)
	for _, card := range cards {
		if !card.Closed && card.Web != "" {
			p.open, p.byID[card.Id] = append(p.open, card), card
		}
		for _, id := range PartnersOf(card) {
			p.load[id]++
		}
	}
	for _, owner := range cards {
		partners := PartnersOf(owner)
		for slot := range partners {
			p.load[partners[slot]]--
			partners[slot] = p.pick(owner, p.byID[partners[slot]], p.byID[partners[1-slot]]).GetId()
			p.load[partners[slot]]++
		}
		if owner.Id == self {
			return partners
		}
	}
	return Partners{}
}

type plan struct {
	// open are those that can be partners.
	open []*wire.Gateway
	byID map[uint32]*wire.Gateway
	// load counts each one's groups, besides its own.
	load map[uint32]int
}

// pick fills one of an owner's two places. The present holder and the other partner may be nil.
func (p *plan) pick(owner, present, other *wire.Gateway) (best *wire.Gateway) {
	clashes := func(card *wire.Gateway) (clashes int) {
		if card.Zone == owner.Zone {
			clashes += 2
		}
		if other != nil && card.Zone == other.Zone {
			clashes++
		}
		return clashes
	}
	better := func(a, b *wire.Gateway) bool {
		// The ids' distance settles a tie differently for each owner.
		return cmp.Or(cmp.Compare(clashes(a), clashes(b)), cmp.Compare(p.load[a.Id], p.load[b.Id]), cmp.Compare(a.Id-owner.Id, b.Id-owner.Id)) < 0
	}
	for _, card := range p.open {
		if card != owner && card != other && (best == nil || better(card, best)) {
			best = card
		}
	}
	// The load leaves this place out.
	if present != nil && present != owner && present != other && clashes(present) == clashes(best) && p.load[present.Id] <= p.load[best.Id] {
		return present
	}
	return best
}
