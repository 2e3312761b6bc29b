package bridge

import (
	"fmt"
	"slices"

	"github.com/shardline/shardline/internal/proto/identity"
	"github.com/shardline/shardline/internal/proto/netmap"
	"github.com/shardline/shardline/internal/proto/wire"
)

// receiveMap adopts a map that follows the bridge's own, and answers an earlier one or a new rival with that.
func (b *Bridge) receiveMap(from interface{ Send(wire.Message) }, signed string) error {
	if signed == b.netmap.Load().Signed {
		return nil
	}
	m, err := netmap.Parse(signed, b.notary.Network)
	if err != nil {
		return wire.Problemf(wire.Code_CODE_INVALID, "%v", err)
	}
	if err := b.adopt(m); err != nil {
		return err
	}
	// The bridge keeps the very map that it was first shown, so two sides do not answer each other for ever.
	if current := b.netmap.Load(); current.Follows(m) || b.keepsRival(m) {
		from.Send(wire.SignedMap(current.Signed))
	}
	return nil
}

func (b *Bridge) adopt(m *netmap.Map) error {
	b.adopting.Lock()
	defer b.adopting.Unlock()
	current := b.signed.Load()
	switch {
	case current.Includes(m):
		return nil
	case len(m.Shards) != len(current.Shards):
		return wire.Problemf(wire.Code_CODE_INVALID, "%v", current.CheckSuccessor(m))
	case !m.Replaces(current):
		// The link stays: whoever showed it is not to blame, and may get by with its own map.
		return b.noteRival(current, m)
	}
	if err := b.goBy(m, slices.DeleteFunc(slices.Clone(b.rivals), m.Includes)); err != nil {
		return err
	}
	b.config.Logger.Info("adopted a map", "version", m.Version)
	if self := m.WithKey(identity.Of(b.config.Key)); self == nil || self.Name != b.name {
		b.fail(fmt.Errorf("map version %d has retired %s", m.Version, b.name))
	}
	return nil
}

// goBy stores the maps, and then acts on them. It needs adopting to be locked.
func (b *Bridge) goBy(own *netmap.Map, rivals []*netmap.Map) error {
	if err := b.notes.write(mapsNote, mapsText(own, rivals)); err != nil {
		// By the old map it would expire messages that are to be kept, and trust keys that have been dropped.
		b.fail(fmt.Errorf("%s cannot store map version %d, and must not go on without it: %w", b.name, own.Version, err))
		// The fault is this bridge's, and must not make a peer give up on the network.
		return wire.Problemf(wire.Code_CODE_UNAVAILABLE, "%s cannot store the map: %v", b.name, err)
	}
	if own != b.signed.Load() {
		b.replaceGivenMap(own)
	}
	b.setMaps(own, rivals)
	m := own.HeededBy(identity.Of(b.config.Key), rivals...)
	old := b.netmap.Swap(m)
	b.host.SetMap(b.mapForSeats(m))
	b.sources.setLimits(m.Limits)
	b.spread(m, old)
	return nil
}

func (b *Bridge) setMaps(own *netmap.Map, rivals []*netmap.Map) {
	b.signed.Store(own)
	b.rivals = rivals
	highest := max(own.Version, b.knownVersion.Load())
	for _, rival := range rivals {
		highest = max(highest, rival.Version)
	}
	b.knownVersion.Store(highest)
}

// spread hands a map to every link, ends those of retired keys, and then has the cores act on it.
func (b *Bridge) spread(m, old *netmap.Map) {
	now := b.hub.Lock()
	defer b.hub.Unlock()
	b.shown = slices.Clone(b.rivals)
	for id, key := range b.askers {
		b.showMaps(id)
		if m.WithKey(key) == nil {
			b.hub.Close(id, wire.Problemf(wire.Code_CODE_DENIED, "map version %d has retired this key", m.Version))
			delete(b.askers, id)
		}
	}
	for t := range b.trunks.All {
		b.showMaps(t.Link)
		if was, is := old.Named(t.To), m.Named(t.To); is == nil || was == nil || is.Key != was.Key || is.Address != was.Address {
			b.trunks.End(now, t, fmt.Errorf("map version %d has changed the bridge", m.Version))
		}
	}
	b.feeds.SetMap(m)
	b.roster.SetMap(m)
}
