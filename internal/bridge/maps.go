package bridge

import (
	"fmt"
	"sync"
	"sync/atomic"

	"github.com/shardline/shardline/internal/link"
	"github.com/shardline/shardline/internal/proto/identity"
	"github.com/shardline/shardline/internal/proto/netmap"
	"github.com/shardline/shardline/internal/proto/wire"
)

// mapState is a bridge's part in keeping the network's map.
type mapState struct {
	trust
	// signed is what the facts that the bridge has stored come to.
	signed atomic.Pointer[netmap.Map]
	// adopting is held while a map is stored and acted on.
	adopting sync.Mutex
	// reserver is the link of the operator's command whose turn it is to change the map.
	reserver atomic.Pointer[link.Link]

	recalled recollection
	// awaited is the version of a map that the bridge's data has run under and has lost, or 0.
	awaited atomic.Uint64
	// caughtUp is set once the bridge may take its map for the newest.
	caughtUp atomic.Bool
}

// mapAllowance bounds what a peer or a guest can cost, since a text of a hundred bytes can ask for the whole map.
type mapAllowance struct {
	digest uint64
	spent  int
}

// receiveStrangersMap ignores a link that goes on about a map which does not change. An exchange needs two texts from it.
func (b *Bridge) receiveStrangersMap(from *link.Link, allowance *mapAllowance, text string) error {
	const textsPerMap = 8
	if digest := b.signed.Load().Digest; digest != allowance.digest {
		*allowance = mapAllowance{digest: digest}
	}
	allowance.spent++
	if allowance.spent > textsPerMap {
		return nil
	}
	if b.lostMap() != "" {
		// Any one late fact would give the bridge the version that it waits for, without the changes that it has lost.
		if m, _ := netmap.Parse(text, b.notary.Network); m == nil || !m.SignedAsWhole() {
			return nil
		}
	}
	return b.receiveMap(from, text)
}

// receiveMap merges another node's facts, and answers with those that it may lack.
func (b *Bridge) receiveMap(from interface{ Send(wire.Message) }, text string) error {
	held := b.signed.Load()
	merged, reply, err := held.Receive(text)
	if err != nil {
		return wire.Problemf(wire.Code_CODE_INVALID, "%v", err)
	}
	// Even with nothing new, the link's next frame must wait for facts that another link has just brought.
	if err := b.hear(held, merged); err != nil {
		return err
	}
	if err := b.adoptHeard(); err != nil {
		return err
	}
	if reply != "" {
		from.Send(wire.SignedMap(reply))
	}
	return nil
}

// adoptHeard returns once the bridge goes by all the facts that it had heard at the call.
func (b *Bridge) adoptHeard() error {
	b.adopting.Lock()
	defer b.adopting.Unlock()
	m := b.heard.Load()
	if m == b.signed.Load() {
		return nil
	}
	if err := b.goBy(m); err != nil {
		return err
	}
	b.config.Logger.Info("adopted a map", "version", m.Version)
	if self := m.WithKey(identity.Of(b.config.Key)); self == nil {
		b.fail(fmt.Errorf("map version %d has retired %s", m.Version, b.name))
	} else if self.Name != b.name {
		b.fail(fmt.Errorf("two bridges were given one name, so %s is now %s: start it again", b.name, self.Name))
	}
	return nil
}

// goBy stores a map, and then acts on it. It needs adopting to be locked.
func (b *Bridge) goBy(m *netmap.Map) error {
	if err := b.notes.write(mapsNote, mapText(m)); err != nil {
		// By the old map it would expire messages that are to be kept, and trust keys that have been dropped.
		b.fail(fmt.Errorf("%s cannot store map version %d, and must not go on without it: %w", b.name, m.Version, err))
		// The fault is this bridge's, and must not make a peer give up on the network.
		return wire.Problemf(wire.Code_CODE_UNAVAILABLE, "%s cannot store the map: %v", b.name, err)
	}
	b.replaceGivenMap(m)
	b.signed.Store(m)
	m = b.healing.over(m)
	old := b.netmap.Swap(m)
	b.host.SetMap(b.mapForSeats(m))
	b.sources.setLimits(m.Limits)
	// A link between seats that has opened since the bridge heard of this map has named the old one.
	b.tellFellowsTrust(m, old)
	b.spread(m, old)
	if err := b.endWaitFor(m); err != nil {
		b.fail(fmt.Errorf("%s cannot note that it has its lost map back: %w", b.name, err))
	}
	return nil
}

// spread hands a map's news to every link, ends the trunks to changed bridges, and then has the cores act on it.
func (b *Bridge) spread(m, old *netmap.Map) {
	news := wire.SignedMap(m.NewsSince(old))
	now := b.hub.Lock()
	defer b.hub.Unlock()
	for id := range b.askers {
		b.hub.Send(id, news)
	}
	for t := range b.trunks.All {
		b.hub.Send(t.Link, news)
		if was, is := old.Named(t.To), m.Named(t.To); is == nil || was == nil || is.Key != was.Key || is.Address != was.Address {
			b.trunks.End(now, t, fmt.Errorf("map version %d has changed the bridge", m.Version))
		}
	}
	b.feeds.SetMap(m)
	b.roster.SetMap(m)
}
