package bridge

import (
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/shardline/shardline/internal/link"
	"github.com/shardline/shardline/internal/proto/access"
	"github.com/shardline/shardline/internal/proto/identity"
	"github.com/shardline/shardline/internal/proto/netmap"
	"github.com/shardline/shardline/internal/proto/wire"
)

const maxRivals = 4

// succession is a bridge's part in keeping the network to one line of maps.
type succession struct {
	// reserver is the link of the operator's command that may sign the next map.
	reserver atomic.Pointer[link.Link]

	// signed is the bridge's own map. It goes by that less what the rivals have given up: see netmap.Map.HeededBy.
	signed atomic.Pointer[netmap.Map]
	// adopting puts the maps that arrive in order, and guards rivals.
	adopting sync.Mutex
	// rivals are maps that have forked from the bridge's. Only an operator can join them to it.
	rivals []*netmap.Map
	// shown is a copy of rivals that the hub's lock guards.
	shown []*netmap.Map

	recalled recollection
	// knownVersion is the highest of its own map's and the rivals', and seenVersion the highest that its data had seen at the start.
	knownVersion atomic.Uint64
	seenVersion  uint64
	// caughtUp is set once the bridge may take its map for the newest.
	caughtUp atomic.Bool
}

// showMaps sends another bridge this one's map and then its rivals, which every bridge has to heed. It needs the hub's lock.
func (b *Bridge) showMaps(id wire.LinkID) {
	b.hub.Send(id, wire.SignedMap(b.netmap.Load().Signed))
	for _, rival := range b.shown {
		b.hub.Send(id, wire.SignedMap(rival.Signed))
	}
}

func (b *Bridge) signedRivals() (signed []string) {
	b.adopting.Lock()
	defer b.adopting.Unlock()
	for _, rival := range b.rivals {
		signed = append(signed, rival.Signed)
	}
	return signed
}

func (b *Bridge) keepsRival(m *netmap.Map) bool {
	b.adopting.Lock()
	defer b.adopting.Unlock()
	return slices.Contains(b.rivals, m)
}

// noteRival needs adopting to be locked.
func (b *Bridge) noteRival(current, rival *netmap.Map) error {
	tips := netmap.Tips(append(slices.DeleteFunc(slices.Clone(b.rivals), current.Includes), rival)...)
	if len(tips) > maxRivals || !slices.Contains(tips, rival) {
		return nil
	}
	b.config.Logger.Error("another node's map has forked from this bridge's: run `shardline network reconcile`", "ours", current.ID(), "theirs", rival.ID())
	return b.goBy(current, tips)
}

// mayEndFork reports whether a guest is an operator whose issuer only a rival has dropped. It may still
// inspect the bridge, since the bridge may know no other issuer, and nothing else could find the rival.
func (b *Bridge) mayEndFork(holder identity.Key, tokens []string, now time.Time) bool {
	signed, heeding := b.signed.Load(), b.netmap.Load()
	if len(tokens) != 1 || len(signed.Issuers) == len(heeding.Issuers) {
		return false
	}
	_, distrusted := access.ParseGrant(tokens[0], heeding, holder, now)
	grant, err := access.ParseGrant(tokens[0], signed, holder, now)
	return distrusted != nil && err == nil && grant.Operator
}
