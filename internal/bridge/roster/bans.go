package roster

import (
	"slices"
	"time"

	"github.com/shardline/shardline/internal/proto/access"
	"github.com/shardline/shardline/internal/proto/wire"
)

// banTurns of the wheel's slots tell all relays of a ban, since their beats would be too late. That
// costs each one write, however many bans come meanwhile.
const banTurns = int(600 * time.Millisecond / slotTime)

// banNews is the bans that tickets may still be older than, in the order that they came.
type banNews struct {
	recent []*wire.Ban
	// forgotten counts those that were before them.
	forgotten int
	// untold are the relays that have yet to hear of the latest, and tellEach how many do in a turn.
	untold   []*member
	tellEach int
}

// Ban voids grants at once, and returns the bans that were new.
func (r *Roster) Ban(now time.Duration, bans []*wire.Ban) []*wire.Ban {
	networkMs := r.Feeds.NetworkMs(now)
	added, users := r.Bans.Add(bans, networkMs), map[string]bool{}
	for _, ban := range added {
		if users[ban.User] = true; mattersToRelays(ban, networkMs) {
			r.recent = append(r.recent, ban)
		}
	}
	if len(added) == 0 {
		return nil
	}
	var early []*wire.Ban
	for slot := range r.slots {
		for peer := range r.slots[slot].All {
			if !peer.untold && r.lacksBans(peer) {
				peer.untold, r.untold = true, append(r.untold, peer)
			}
			if users[peer.Rights.User] {
				r.narrow(peer, networkMs)
				early = append(early, r.Bans.ForEarlyGrants(peer.user, peer.Rights.DatesMs(), networkMs)...)
			}
		}
	}
	r.tellEach = max(r.tellEach, len(r.untold)/banTurns+1)
	return append(added, r.Ban(now, early)...)
}

func mattersToRelays(ban *wire.Ban, networkMs int64) bool {
	return networkMs < ban.TakenMs+wire.BanLife.Milliseconds()
}

func (r *Roster) sweepBans(now time.Duration) {
	networkMs := r.Feeds.NetworkMs(now)
	r.Bans.Sweep(networkMs)
	for len(r.recent) > 0 && !mattersToRelays(r.recent[0], networkMs) {
		r.recent, r.forgotten = r.recent[1:], r.forgotten+1
	}
	turn := r.untold[:min(r.tellEach, len(r.untold))]
	for _, peer := range turn {
		peer.untold = false
		r.tellBans(peer)
	}
	if r.untold = r.untold[len(turn):]; len(r.untold) == 0 {
		r.untold, r.tellEach = nil, 0
	}
}

func (r *Roster) lacksBans(peer *member) bool {
	return peer.primary && peer.Address.Port() != 0 && len(r.recent) > 0 && peer.toldBans < r.forgotten+len(r.recent)
}

// refusedByRelays reports whether they would turn the peer's tickets down, though it has been let back in.
func (r *Roster) refusedByRelays(peer *member, networkMs int64) bool {
	return slices.ContainsFunc(r.Bans.Of(peer.Rights.User), func(ban *wire.Ban) bool { return mattersToRelays(ban, networkMs) })
}

// tellBans also comes before each join, push and beat, so that a relay has them before any later message of the bridge's.
func (r *Roster) tellBans(peer *member) {
	if !r.lacksBans(peer) {
		return
	}
	for bans := range slices.Chunk(r.recent[max(peer.toldBans-r.forgotten, 0):], wire.MaxChannels) {
		banned := &wire.Banned{}
		for _, ban := range bans {
			banned.Users = append(banned.Users, access.UserHash(ban.User))
		}
		r.Effects.Send(peer.link, banned)
	}
	peer.toldBans = r.forgotten + len(r.recent)
}
