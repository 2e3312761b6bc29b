package uplink

import "time"

// Rest ends every link, and dials none until Resume. It forgets all that it has learnt of the path, and keeps who the peer
// is, where it belongs and what time it is.
func (u *Uplink) Rest(now time.Duration) {
	for _, c := range []*conn{&u.primary, &u.standby, &u.third, &u.guest} {
		u.hangUp(c)
	}
	old := *u
	u.begin(old.Config)
	u.User, u.Tally, u.grants, u.shown, u.clock, u.gateways.aliases = old.User, old.Tally, old.grants, old.shown, old.clock, old.gateways.aliases
	if u.resting = true; old.netmap != nil {
		u.SetMap(now, old.netmap)
	}
	u.Effects.PrimaryChanged(now, 0, u.Membership.Shard)
}

// Resume follows Rest. The uplink then dials as it does at a start.
func (u *Uplink) Resume(now time.Duration) { u.resting, u.postsDueAt = false, now+postsTime }
