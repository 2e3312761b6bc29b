package netmap

import (
	"slices"

	"github.com/shardline/shardline/internal/proto/identity"
)

// Unheard names the bridges whose copies of a shard a force could not take in: holders that did not answer, and those of a
// rival force. Nobody has chosen to give up their posts, so the shard saves those again once it can reach them.
type Unheard struct {
	// Signers ends with zeros. It has room for the holders of two histories.
	Signers [2 * Seats]uint32 `json:"signers"`
	// Since is the map version of the first force that any of them has missed.
	Since uint64 `json:"since"`
	// Their posts are of the epochs from From up to, but without, Until. Forces of releases before 0.8.3 have neither.
	From  uint32 `json:"from,omitempty"`
	Until uint32 `json:"until,omitempty"`
	// Restored is the last epoch that began from a backup or from nothing. It may have lost deletions for good,
	// so no sender may repeat a post from before it.
	Restored uint32 `json:"restored,omitempty"`
	// Floors has, for each signer, the first epoch whose damaged data it hands in, if that is later than From.
	Floors [2 * Seats]uint32 `json:"floors,omitzero"`
}

// FloorOf returns the first epoch whose damaged data a bridge hands in. An earlier force has given up the rest on purpose.
func (u Unheard) FloorOf(bridge identity.Key) uint32 {
	if at := slices.Index(u.Signers[:], bridge.Signer()); at >= 0 {
		return max(u.From, u.Floors[at])
	}
	return u.From
}

// WithFloor sets that epoch for one of them.
func (u Unheard) WithFloor(bridge identity.Key, epoch uint32) Unheard {
	if at := slices.Index(u.Signers[:], bridge.Signer()); at >= 0 && epoch > u.From {
		u.Floors[at] = epoch
	}
	return u
}

// Spans reports whether they may have posts that were acknowledged in an epoch, and that their senders may repeat.
func (u Unheard) Spans(epoch uint32) bool { return max(u.From, u.Restored) <= epoch && epoch < u.Until }

// Spanning widens the epochs to take in some more.
func (u Unheard) Spanning(from, until uint32) Unheard {
	if u.Until > 0 {
		from = min(from, u.From)
	}
	u.From, u.Until = from, max(until, u.Until)
	return u
}

// Has reports whether a bridge is one of them.
func (u Unheard) Has(bridge identity.Key) bool {
	return u.Since > 0 && slices.Contains(u.Signers[:], bridge.Signer())
}

// With adds a bridge that has missed the force of a map version, if there is room.
func (u Unheard) With(bridge identity.Key, missed uint64) Unheard {
	free := slices.Index(u.Signers[:], 0)
	if free >= 0 && !u.Has(bridge) {
		u.Signers[free] = bridge.Signer()
	}
	if u.Since == 0 || missed < u.Since {
		u.Since = missed
	}
	return u
}
