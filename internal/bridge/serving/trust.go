package serving

import (
	"time"

	"github.com/shardline/shardline/internal/link/hub"
	"github.com/shardline/shardline/internal/proto/netmap"
	"github.com/shardline/shardline/internal/proto/wire"
)

// hear adds a map's facts to those that the bridge has heard, and ends what rests on the issuers and keys that they drop.
// The map includes held.
func (ms *Maps) hear(held, m *netmap.Map) (err error) {
	ms.hearing.Lock()
	defer ms.hearing.Unlock()
	old := ms.Heard()
	if old != held {
		if m, err = old.Merge(m); err != nil {
			return wire.Problemf(wire.Code_CODE_INVALID, "%v", err)
		}
	}
	if ms.heard.Store(m); m.TrustsAs(old) {
		return nil
	}
	ms.tellFellowsTrust(m, old)
	ms.server.Hub.Go(ms.server.doubtRetiredTokens)
	ms.server.Hub.Do(hub.Trust, func(time.Duration) {
		ms.server.Roster.SetIssuers(m.Issuers)
		for id, key := range ms.server.askers {
			if !m.Serves(key) {
				ms.server.Hub.Send(id, wire.SignedMap(m.NewsSince(ms.Current())))
				ms.server.Hub.Close(id, wire.Problemf(wire.Code_CODE_DENIED, "map version %d has retired this key", m.Version))
				delete(ms.server.askers, id)
			}
		}
	})
	return nil
}

// tellFellowsTrust puts a drop ahead of every later entry of a log.
func (ms *Maps) tellFellowsTrust(m, old *netmap.Map) {
	if !m.TrustsAs(old) {
		ms.server.local.Seats.Announce(wire.SignedMap(m.NewsSince(old)))
	}
}

// HearFellowsTrust does not wait for the disk, since the seats' traffic is behind it. Facts that it still lacks come over the trunks.
func (ms *Maps) HearFellowsTrust(news string) error {
	held := ms.Heard()
	m, _, err := held.Receive(news)
	if err != nil {
		return err
	}
	if err := ms.hear(held, m); err != nil || m == held {
		return err
	}
	ms.server.Hub.Go(func() { _ = ms.adoptHeard() }) // A failure ends the bridge.
	return nil
}
