package roster

import (
	"slices"
	"time"

	"github.com/shardline/shardline/internal/proto/identity"
	"github.com/shardline/shardline/internal/proto/wire"
)

// An idle phone speaks only every 11 s, and each exchange wakes its radio. So a silent one is hailed only when somebody
// asks about its user. See journal/presence.md.
const (
	// hailAfter is a little longer than a hailed phone stays silent. A question may be held up by another device for
	// hailTime, so a device that has vanished is offline after hailAfter and twice hailTime at the latest.
	hailAfter = wire.LongestQuiet + 450*time.Millisecond
	// freshTime is how long a frame proves that its device is there.
	freshTime = 6 * time.Second
	// hailTime allows for a radio that has to wake, and for a lost packet.
	hailTime = 2500 * time.Millisecond
)

// attendance has each user's links. The zero value is empty.
type attendance struct {
	byUser map[string][]*member
	// hailedAt has only those that have ever been hailed.
	hailedAt map[*member]time.Duration
}

func (a *attendance) add(peer *member) {
	if a.byUser == nil {
		a.byUser, a.hailedAt = map[string][]*member{}, map[*member]time.Duration{}
	}
	a.byUser[peer.user] = append(a.byUser[peer.user], peer)
}

func (a *attendance) remove(peer *member) {
	delete(a.hailedAt, peer)
	if left := slices.DeleteFunc(a.byUser[peer.user], func(other *member) bool { return other == peer }); len(left) > 0 {
		a.byUser[peer.user] = left
	} else {
		delete(a.byUser, peer.user)
	}
}

// Devices returns some of a user's that are known to be there, and hails those in doubt. If it awaits any, ask again soon.
func (r *Roster) Devices(now time.Duration, user string) (devices []identity.Key, awaits bool) {
	a := &r.admission.attendance
	for _, peer := range a.byUser[user] {
		// A standby speaks when its primary is in doubt, and otherwise the primary answers for the device.
		silence, hailable := now-peer.heard, peer.primary && peer.AnswersHails
		if hailable && silence >= hailAfter && a.hailedAt[peer] <= peer.heard {
			r.Effects.Send(peer.link, &wire.Hail{})
			a.hailedAt[peer] = now
		}
		if silence < freshTime || peer.primary && !hailable && peer.answering(now) {
			devices = append(devices, peer.Key)
		} else if hailable && now-max(a.hailedAt[peer], r.wheel.resumedAt) < hailTime+r.strain.slack {
			awaits = true
		}
		if len(devices) == wire.MaxDevices {
			return devices, false
		}
	}
	return devices, awaits
}
