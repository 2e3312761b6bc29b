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

func (rs *rights) ban(now time.Duration, bans []*wire.Ban) []*wire.Ban {
	networkMs := rs.Feeds.NetworkMs(now)
	added, users := rs.Bans.Add(bans, networkMs), map[string]bool{}
	for _, ban := range added {
		if users[ban.User] = true; mattersToRelays(ban, networkMs) && !rs.Bans.Lapsed(ban) {
			rs.recent = append(rs.recent, ban)
		}
	}
	if len(added) == 0 {
		return nil
	}
	var early []*wire.Ban
	for peer := range rs.wheel.all {
		if !peer.untold && rs.lacksBans(peer) {
			peer.untold, rs.untold = true, append(rs.untold, peer)
		}
		if users[peer.Rights.User] {
			rs.narrow(peer, networkMs)
			early = append(early, rs.Bans.ForEarlyGrants(peer.user, peer.Rights.DatesMs(), networkMs)...)
		}
	}
	rs.tellEach = max(rs.tellEach, len(rs.untold)/banTurns+1)
	return append(added, rs.ban(now, early)...)
}

func mattersToRelays(ban *wire.Ban, networkMs int64) bool {
	return networkMs < ban.TakenMs+wire.BanLife.Milliseconds()
}

func (rs *rights) sweepBans(now time.Duration) {
	networkMs := rs.Feeds.NetworkMs(now)
	rs.Bans.Sweep(networkMs)
	for len(rs.recent) > 0 && !mattersToRelays(rs.recent[0], networkMs) {
		rs.recent, rs.forgotten = rs.recent[1:], rs.forgotten+1
	}
	turn := rs.untold[:min(rs.tellEach, len(rs.untold))]
	for _, peer := range turn {
		peer.untold = false
		rs.tellBans(peer)
	}
	if rs.untold = rs.untold[len(turn):]; len(rs.untold) == 0 {
		rs.untold, rs.tellEach = nil, 0
	}
}

func (rs *rights) lacksBans(peer *member) bool {
	return peer.primary && peer.Address.Port() != 0 && len(rs.recent) > 0 && peer.toldBans < rs.forgotten+len(rs.recent)
}

// refusedByRelays reports whether they would turn the peer's tickets down, though it has been let back in.
func (rs *rights) refusedByRelays(peer *member, networkMs int64) bool {
	return slices.ContainsFunc(rs.Bans.EverOf(peer.Rights.User), func(ban *wire.Ban) bool { return mattersToRelays(ban, networkMs) })
}

// tellBans also comes before each join, push and beat, so that a relay has them before any later message of the bridge's.
func (rs *rights) tellBans(peer *member) {
	if !rs.lacksBans(peer) {
		return
	}
	for bans := range slices.Chunk(rs.recent[max(peer.toldBans-rs.forgotten, 0):], wire.MaxChannels) {
		banned := &wire.Banned{}
		for _, ban := range bans {
			banned.Users = append(banned.Users, access.UserHash(ban.User))
		}
		rs.Effects.Send(peer.link, banned)
	}
	peer.toldBans = rs.forgotten + len(rs.recent)
}
