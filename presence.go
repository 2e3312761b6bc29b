package shardline

import (
	"context"

	"github.com/shardline/shardline/internal/proto/access"
	"github.com/shardline/shardline/internal/proto/wire"
)

// Limits of [Peer.Presence].
const (
	MaxPresenceUsers = wire.MaxPresenceUsers
	MaxDevices       = wire.MaxDevices
)

// Presence says whether a user is connected. One who is neither Online nor Unknown is offline.
type Presence struct {
	User   string
	Online bool
	// Unknown is set if no device was found, but a server that may have one has not answered.
	Unknown bool
	// Devices are those that are connected, up to [MaxDevices], in no order.
	Devices []Identity
}

// Presence tells which of some users are connected now, in their order. It needs a grant with that right. A device that
// has vanished counts for at most 6 s, and the call then waits up to 2.5 s for it. It waits up to 5 s for a server.
func (p *Peer) Presence(ctx context.Context, users []string) ([]Presence, error) {
	if err := access.CheckUsers(users); err != nil {
		return nil, invalid(err)
	}
	answer, err := p.node.Presence(ctx, users, readPatience)
	if err != nil {
		return nil, publicError(err)
	}
	all := make([]Presence, len(users))
	for i, user := range users {
		all[i] = Presence{User: user, Unknown: answer.Partial}
	}
	for _, seen := range answer.Sightings {
		if int(seen.User) >= len(all) {
			continue
		}
		one := &all[seen.User]
		for _, device := range seen.Devices {
			if len(device) == len(Identity{}) {
				one.Devices = append(one.Devices, Identity(device))
			}
		}
		one.Online, one.Unknown = len(one.Devices) > 0, len(one.Devices) == 0
	}
	return all, nil
}
