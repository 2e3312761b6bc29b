package serving

import (
	"fmt"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/shardline/shardline/internal/link"
	"github.com/shardline/shardline/internal/link/hub"
	"github.com/shardline/shardline/internal/proto/identity"
	"github.com/shardline/shardline/internal/proto/netmap"
	"github.com/shardline/shardline/internal/proto/wire"
)

// Maps has the network's map in its three stages. Each is a value that never changes, so a look needs no lock.
type Maps struct {
	server *Server
	// Adopting is held while a map is stored and acted on.
	Adopting sync.Mutex
	// hearing puts the merges in order. Its holder never waits for a disk.
	hearing                sync.Mutex
	heard, signed, current atomic.Pointer[netmap.Map]
}

// Heard is Signed with the facts that are still on their way to the disk. It says which issuers and keys to believe.
// As with a ban, a drop takes effect before it is stored, since a disk can hang while the bridge goes on serving.
func (ms *Maps) Heard() *netmap.Map { return ms.heard.Load() }

// Signed is what the stored facts come to.
func (ms *Maps) Signed() *netmap.Map { return ms.signed.Load() }

// Current is Signed with the seats' real holders.
func (ms *Maps) Current() *netmap.Map { return ms.current.Load() }

// FollowHolders takes the current map with other holders. It needs Adopting to be locked.
func (ms *Maps) FollowHolders(m *netmap.Map) {
	old := ms.current.Swap(m)
	ms.server.local.Seats.SetMap(m)
	if !slices.EqualFunc(m.Shards, old.Shards, func(x, y netmap.Shard) bool { return x.Seats == y.Seats && x.Healed() == y.Healed() }) {
		ms.server.Hub.Do(hub.Trust, func(now time.Duration) {
			ms.server.borrowIfSeated(now, m, old)
			ms.server.Feeds.SetMap(m)
			ms.server.Roster.SetHolders(m)
			ms.server.tellGatewaysHolders()
		})
	}
}

// MapAllowance bounds what a peer or a guest can cost, since a text of a hundred bytes can ask for the whole map.
type MapAllowance struct {
	digest uint64
	spent  int
}

// ReceiveStrangers ignores a link that goes on about a map which does not change. An exchange needs two texts from it.
func (ms *Maps) ReceiveStrangers(from *link.Link, allowance *MapAllowance, text string) error {
	const textsPerMap = 8
	if digest := ms.Signed().Digest; digest != allowance.digest {
		*allowance = MapAllowance{digest: digest}
	}
	allowance.spent++
	if allowance.spent > textsPerMap {
		return nil
	}
	if ms.server.local.Maps.AwaitsLostMap() {
		// Any one late fact would give the bridge the version that it waits for, without the changes that it has lost.
		if m, _ := netmap.Parse(text, ms.server.notary.Network); m == nil || !m.SignedAsWhole() {
			return nil
		}
	}
	return ms.Receive(from, text)
}

// Receive merges another node's facts, and answers with those that it may lack.
func (ms *Maps) Receive(from interface{ Send(wire.Message) }, text string) error {
	held := ms.Signed()
	merged, reply, err := held.Receive(text)
	if err != nil {
		return wire.Problemf(wire.Code_CODE_INVALID, "%v", err)
	}
	// Even with nothing new, the link's next frame must wait for facts that another link has just brought.
	if err := ms.hear(held, merged); err != nil {
		return err
	}
	if err := ms.adoptHeard(); err != nil {
		return err
	}
	if reply != "" {
		from.Send(wire.SignedMap(reply))
	}
	return nil
}

// adoptHeard returns once the bridge goes by all the facts that it had heard at the call.
func (ms *Maps) adoptHeard() error {
	ms.Adopting.Lock()
	defer ms.Adopting.Unlock()
	m := ms.Heard()
	if m == ms.Signed() {
		return nil
	}
	if err := ms.goBy(m); err != nil {
		return err
	}
	ms.server.config.Logger.Info("adopted a map", "version", m.Version)
	key := identity.Of(ms.server.config.Key)
	switch self := m.WithKey(key); {
	case ms.server.isGateway() && m.Credential(key) == nil:
		ms.server.config.Fail(fmt.Errorf("map version %d has revoked the credential of %s", m.Version, ms.server.name))
	case ms.server.isGateway():
	case self == nil:
		ms.server.config.Fail(fmt.Errorf("map version %d has retired %s", m.Version, ms.server.name))
	case self.Name != ms.server.name:
		ms.server.config.Fail(fmt.Errorf("two bridges were given one name, so %s is now %s: start it again", ms.server.name, self.Name))
	}
	return nil
}

// goBy stores a map, and then acts on it. It needs Adopting to be locked.
func (ms *Maps) goBy(m *netmap.Map) error {
	withHolders, err := ms.server.local.Maps.StoreMap(m)
	if err != nil {
		// By the old map it would expire messages that are to be kept, and trust keys that have been dropped.
		ms.server.config.Fail(fmt.Errorf("%s cannot store map version %d, and must not go on without it: %w", ms.server.name, m.Version, err))
		// The fault is this bridge's, and must not make a peer give up on the network.
		return wire.Problemf(wire.Code_CODE_UNAVAILABLE, "%s cannot store the map: %v", ms.server.name, err)
	}
	ms.signed.Store(m)
	old := ms.current.Swap(withHolders)
	ms.server.local.Seats.SetMap(withHolders)
	// A link between seats that has opened since the bridge heard of this map has named the old one.
	ms.tellFellowsTrust(withHolders, old)
	ms.spread(withHolders, old)
	ms.server.local.Maps.Adopted(withHolders)
	return nil
}

// spread hands a map's news to every link, ends the trunks to changed bridges, and then has the cores act on it.
func (ms *Maps) spread(m, old *netmap.Map) {
	news := wire.SignedMap(m.NewsSince(old))
	ms.server.Hub.Do(hub.Trust, func(now time.Duration) {
		for id := range ms.server.askers {
			ms.server.Hub.Send(id, news)
		}
		for t := range ms.server.Trunks.All {
			ms.server.Hub.Send(t.Link, news)
			if was, is := old.Named(t.To), m.Named(t.To); is == nil || was == nil || is.Key != was.Key || is.Address != was.Address {
				ms.server.Trunks.End(now, t, fmt.Errorf("map version %d has changed the bridge", m.Version))
			}
		}
		ms.server.Feeds.SetMap(m)
		ms.server.Roster.SetMap(m)
		ms.server.borrowIfSeated(now, m, old)
		ms.server.tellGatewaysHolders()
	})
}
