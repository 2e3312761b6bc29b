package uplink

import (
	"cmp"
	"slices"
	"time"

	"github.com/shardline/shardline/internal/proto/netmap"
	"github.com/shardline/shardline/internal/proto/wire"
)

// The web profile is what a peer on WebSockets does differently, as the TypeScript client does. It asks for rare
// beats, which let a phone's radio sleep. webdials.go has the rest.
const (
	// safeQuiet, less the round trips of a move to the third seat, keeps the 5 s if both paths break just after a beat.
	safeQuiet       = 4200 * time.Millisecond
	quietRoundTrips = 10
	// These leave room for a rare beat, since a bridge stops counting a member after 12 s, and closes any link after 35 s.
	webSpeakEvery, webPingEvery = 8 * time.Second, 24 * time.Second
)

// quiet is a primary's rest from beats.
type quiet struct {
	// asked is the time between beats that the last Ping named, or 0.
	asked time.Duration
	// rtt is the link's least round trip. One that followed its queue would change what is asked with each Ping that asks it.
	rtt time.Duration
	// until is when the bridge has promised its next beat, if that is later than usual.
	until time.Duration
	// hailedUntil is how long the peer speaks more often, because somebody has asked about it.
	hailedUntil time.Duration
}

// leftOut returns how much later than usual the link's next beat is due.
func (c *conn) leftOut() time.Duration { return max(c.quiet.until-c.heard-wire.BeatEvery, 0) }

// quietEndsAt returns when a rare beat that the primary has promised is late, or 0.
func (u *Uplink) quietEndsAt() time.Duration {
	if u.primary.leftOut() == 0 {
		return 0
	}
	return u.primary.quiet.until + beatSlack + u.rtt
}

// headStart takes the beats that were left out off the standby's time to answer, so that the waits do not add up.
func (u *Uplink) headStart() time.Duration { return min(u.primary.leftOut(), pingTime-hintTime) }

// wantedQuiet is 0 without a standby, which would tell the peer if its primary froze.
func (u *Uplink) wantedQuiet() time.Duration {
	wanted := min(safeQuiet-quietRoundTrips*u.primary.quiet.rtt, wire.LongestQuiet)
	if !u.standby.welcomed || wanted <= wire.BeatEvery {
		return 0
	}
	return wanted
}

// wake takes a beat of the primary that answers no Ping. It has woken the radio, so all pings that are due go now.
func (u *Uplink) wake(now time.Duration, beat *wire.Beat) {
	q := &u.primary.quiet
	q.rtt = min(cmp.Or(q.rtt, u.primary.rtt), u.primary.rtt)
	q.until = now + min(time.Duration(beat.QuietMs)*time.Millisecond, wire.LongestQuiet)
	if now-u.standby.pinged > webPingEvery {
		u.ping(now, &u.standby)
	}
	wanted := u.wantedQuiet()
	if changed := (wanted - q.asked).Abs() > wire.BeatEvery/16; !u.primary.awaited && (changed || now-u.primary.pinged > webPingEvery) {
		q.asked = wanted
		u.ping(now, &u.primary)
	} else if silence := now - u.primary.spoke; silence > webSpeakEvery || silence > wire.HailedGap && now < q.hailedUntil {
		u.primary.spoke = now
		u.Effects.Send(u.primary.link, &wire.Ping{})
	}
}

// QuietMs is for each Ping to the primary.
func (u *Uplink) QuietMs() uint32 { return uint32(u.primary.quiet.asked.Milliseconds()) }

// withURLs returns those of some shards that the peer can reach, or all if there is none.
func (u *Uplink) withURLs(shards []uint32) []uint32 {
	if reached := slices.DeleteFunc(slices.Clone(shards), u.lacksURL); len(reached) > 0 {
		return reached
	}
	return shards
}

func (u *Uplink) lacksURL(shard uint32) bool {
	if !u.Web || u.viaGateways() || int(shard) >= len(u.netmap.Shards) {
		return false
	}
	seats := u.netmap.Seated(shard)
	return !slices.ContainsFunc(seats[:], func(seat *netmap.Bridge) bool { return seat.Web != "" })
}
