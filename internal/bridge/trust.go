package bridge

import (
	"sync"
	"sync/atomic"

	"github.com/shardline/shardline/internal/proto/netmap"
	"github.com/shardline/shardline/internal/proto/wire"
)

// trust is which issuers and keys a bridge believes. As with a ban, a drop takes effect before it is stored,
// since a disk can hang while the bridge goes on serving.
type trust struct {
	// heard is the stored map with the facts that are still on their way to the disk.
	heard atomic.Pointer[netmap.Map]
	// hearing puts the merges in order. Its holder never waits for a disk.
	hearing sync.Mutex
}

// hear adds a map's facts to those that the bridge has heard, and ends what rests on the issuers and keys that they drop.
// The map includes held.
func (b *Bridge) hear(held, m *netmap.Map) (err error) {
	b.hearing.Lock()
	defer b.hearing.Unlock()
	old := b.heard.Load()
	if old != held {
		if m, err = old.Merge(m); err != nil {
			return wire.Problemf(wire.Code_CODE_INVALID, "%v", err)
		}
	}
	if b.heard.Store(m); m.TrustsAs(old) {
		return nil
	}
	b.tellFellowsTrust(m, old)
	b.hub.Lock()
	defer b.hub.Unlock()
	b.roster.SetIssuers(m.Issuers)
	for id, key := range b.askers {
		if m.WithKey(key) == nil {
			b.hub.Send(id, wire.SignedMap(m.NewsSince(b.netmap.Load())))
			b.hub.Close(id, wire.Problemf(wire.Code_CODE_DENIED, "map version %d has retired this key", m.Version))
			delete(b.askers, id)
		}
	}
	return nil
}

// tellFellowsTrust puts a drop ahead of every later entry of a log.
func (b *Bridge) tellFellowsTrust(m, old *netmap.Map) {
	if !m.TrustsAs(old) {
		b.host.Announce(wire.SignedMap(m.NewsSince(old)))
	}
}

// hearFellowsTrust does not wait for the disk, since the seats' traffic is behind it. Facts that it still lacks come over the trunks.
func (b *Bridge) hearFellowsTrust(news string) error {
	held := b.heard.Load()
	m, _, err := held.Receive(news)
	if err != nil {
		return err
	}
	if err := b.hear(held, m); err != nil || m == held {
		return err
	}
	b.hub.Go(func() { _ = b.adoptHeard() }) // A failure ends the bridge.
	return nil
}
