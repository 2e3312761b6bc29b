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
	recent []recentBan
	// recentOf counts them by user.
	recentOf map[string]int
	// forgotten counts those that were before them.
	forgotten int
	// untold are the relays that have yet to hear of the latest, and tellEach how many do in a turn.
	untold   []*member
	tellEach int
	// peakMs is the latest that the network's time has been, and so that a ticket can be dated by.
	peakMs int64
	// A relay keeps a ban for BanLife. Once the time has gone back, tickets outlast that, so relays are reminded.
	remindUntilMs int64
	remindAt      time.Duration
}

// recentBan matters to relays until both the network's time and the monotonic one have passed it.
type recentBan struct {
	user    string
	untilMs int64
	until   time.Duration
}

func (b recentBan) over(now time.Duration, networkMs int64) bool {
	return networkMs >= b.untilMs && now >= b.until
}

// noteHeard does not go by when the ban was taken. It may have spread late, and tickets were issued until now.
func (rs *rights) noteHeard(now time.Duration, ban *wire.Ban) {
	rs.noteRecent(now, recentBan{ban.User, max(rs.peakMs, rs.Feeds.NetworkMs(now)) + wire.BanLife.Milliseconds(), now + wire.BanLife})
}

func (rs *rights) noteRecalled(now time.Duration, ban *wire.Ban) {
	rs.noteRecent(now, recentBan{user: ban.User, untilMs: ban.TakenMs + wire.BanLife.Milliseconds()})
}

func (rs *rights) noteRecent(now time.Duration, ban recentBan) {
	if ban.user == "" || ban.over(now, rs.Feeds.NetworkMs(now)) {
		return
	}
	if rs.recentOf == nil {
		rs.recentOf = map[string]int{}
	}
	rs.recent = append(rs.recent, ban)
	rs.recentOf[ban.user]++
}

func (rs *rights) ban(now time.Duration, bans []*wire.Ban, noteForRelays func(time.Duration, *wire.Ban)) []*wire.Ban {
	networkMs := rs.Feeds.NetworkMs(now)
	added := rs.Bans.Add(bans, networkMs)
	if len(added) == 0 {
		return nil
	}
	users := map[string]bool{}
	for _, ban := range added {
		if users[ban.User] = true; !rs.Bans.Lapsed(ban) {
			noteForRelays(now, ban)
		}
	}
	var early []*wire.Ban
	var unjudged []*member
	for peer := range rs.wheel.all {
		if !peer.untold && rs.lacksBans(peer) {
			peer.untold, rs.untold = true, append(rs.untold, peer)
		}
		switch {
		case !users[peer.Rights.User]:
		case rs.CannotJudge(now, peer.Rights):
			unjudged = append(unjudged, peer)
		default:
			rs.narrow(peer, networkMs)
			early = append(early, rs.Bans.ForEarlyGrants(peer.user, peer.Rights.DatesMs(), networkMs)...)
		}
	}
	for _, peer := range unjudged {
		rs.dismiss(peer, rs.Unconfirmed())
	}
	rs.tellEach = max(rs.tellEach, len(rs.untold)/banTurns+1)
	return append(added, rs.ban(now, early, noteForRelays)...)
}

func (rs *rights) remindRelays(now time.Duration, networkMs int64) {
	if rs.peakMs = max(rs.peakMs, networkMs); rs.peakMs > networkMs+wire.TicketLag.Milliseconds() {
		rs.remindUntilMs = rs.peakMs + wire.BanLife.Milliseconds()
	}
	if networkMs < rs.remindUntilMs && now >= rs.remindAt {
		// Every relay then lacks them all, and gets them with its next beat.
		rs.forgotten, rs.remindAt = rs.forgotten+len(rs.recent), now+wire.TicketLife
	}
}

func (rs *rights) sweepBans(now time.Duration) {
	networkMs := rs.Feeds.NetworkMs(now)
	rs.Bans.Sweep(networkMs)
	for ; len(rs.recent) > 0 && rs.recent[0].over(now, networkMs); rs.recent = rs.recent[1:] {
		rs.forgotten++
		if user := rs.recent[0].user; rs.recentOf[user] > 1 {
			rs.recentOf[user]--
		} else {
			delete(rs.recentOf, user)
		}
	}
	rs.remindRelays(now, networkMs)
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
	return (peer.primary || peer.borrows) && peer.Address.Port() != 0 && len(rs.recent) > 0 && peer.toldBans < rs.forgotten+len(rs.recent)
}

// refusedByRelays reports whether they would turn the peer's tickets down, though it has been let back in.
func (rs *rights) refusedByRelays(peer *member) bool { return rs.recentOf[peer.Rights.User] > 0 }

// tellBans also comes before each join, push and beat, so that a relay has them before any later message of the bridge's.
func (rs *rights) tellBans(peer *member) {
	if !rs.lacksBans(peer) {
		return
	}
	for bans := range slices.Chunk(rs.recent[max(peer.toldBans-rs.forgotten, 0):], wire.MaxChannels) {
		banned := &wire.Banned{}
		for _, ban := range bans {
			banned.Users = append(banned.Users, access.UserHash(ban.user))
		}
		rs.Effects.Send(peer.link, banned)
	}
	peer.toldBans = rs.forgotten + len(rs.recent)
}
