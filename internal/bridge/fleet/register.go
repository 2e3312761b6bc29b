// Package fleet is what gateways know of each other: who is there, who keeps standbys for whom, and what each user
// has of them all together. Bridges keep the lists, and decide nothing by them. It does no IO.
package fleet

import (
	"cmp"
	"maps"
	"slices"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/shardline/shardline/internal/proto/netmap"
	"github.com/shardline/shardline/internal/proto/wire"
)

const (
	// CardEvery is how often a gateway sends its card.
	CardEvery = time.Second
	// Silence is the age at which a card's gateway counts as gone.
	Silence = 3 * CardEvery
	// memory is how long a card is kept. Until then its gateway's partners can still warn its peers.
	memory = 30 * time.Second
	// MaxCardBytes lets maxCards fit in a frame.
	MaxCardBytes = 900
	maxCards     = 2000
)

// Registrars names the bridges to which all gateways send their cards.
func Registrars(m *netmap.Map) []string { return m.Shards[0].Seats[:] }

// Register has each gateway's latest card. The zero value is empty.
type Register struct{ byName map[string]entry }

type entry struct {
	card *wire.Gateway
	at   time.Duration
}

// Take keeps a copy of a card, unless it has a later one.
func (r *Register) Take(now time.Duration, card *wire.Gateway) {
	known, isKnown := r.byName[card.Name]
	at := now - time.Duration(card.AgeMs)*time.Millisecond
	if card.Id == 0 || card.SizeVT() > MaxCardBytes || isKnown && at < known.at || !isKnown && len(r.byName) >= maxCards {
		return
	}
	if r.byName == nil {
		r.byName = map[string]entry{}
	}
	// A frame's strings share its buffer, and a clone would share those.
	own := &wire.Gateway{}
	encoded, _ := card.MarshalVT() // Neither can fail.
	_ = proto.Unmarshal(encoded, own)
	r.byName[own.Name] = entry{own, at}
}

// Cards returns copies with their ages, in the order of their ids. It forgets the old ones.
func (r *Register) Cards(now time.Duration) (cards []*wire.Gateway) {
	maps.DeleteFunc(r.byName, func(_ string, e entry) bool { return now-e.at > memory })
	for _, e := range r.byName {
		card := proto.CloneOf(e.card)
		card.AgeMs = uint32(max(now-e.at, 0).Milliseconds())
		cards = append(cards, card)
	}
	slices.SortFunc(cards, func(a, b *wire.Gateway) int { return cmp.Compare(a.Id, b.Id) })
	return cards
}

// Silent reports whether a card is too old for its gateway to count as there.
func Silent(card *wire.Gateway) bool {
	return time.Duration(card.AgeMs)*time.Millisecond >= Silence
}
