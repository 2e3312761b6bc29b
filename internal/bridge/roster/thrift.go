package roster

import "time"

const (
	// Channels that are larger than a club may together cause widePushRate writes a second outside rounds, and
	// save up for wideSavingTime. That is a few hundredths of a core.
	widePushRate   = 1000
	wideSavingTime = 4 * time.Second
	// fewPushes are free, so a channel that relays carry does not wait for the phones of others.
	fewPushes = 16
	// spacedPushPrice is what a push to a phone counts for while the bridge has many.
	spacedPushPrice = 4
)

// pushThrift gives a busy bridge's phones about one write a tick. A home lets each middling channel's
// talk go at once, and cannot see what they all cost a bridge that has no relays (journal/phone-costs.md).
type pushThrift struct{ paidAt time.Duration }

func (p *pushThrift) spend(now time.Duration, pushes int) bool {
	if pushes <= fewPushes {
		return true
	}
	owed := max(p.paidAt-now, 0) + time.Duration(pushes)*time.Second/widePushRate
	if owed > wideSavingTime {
		return false
	}
	p.paidAt = now + owed
	return true
}

// SpendOnPush reports whether a channel's news that could wait for a round may go at once, and charges for it if so.
func (r *Roster) SpendOnPush(now time.Duration, channel string) bool {
	t := r.channels.topics.Get(channel)
	if t == nil {
		return true
	}
	phones := t.meshlessCount()
	if r.fanout.cadence.on() && phones > 0 {
		// In a large network each bridge has only a few members of most channels, so none of these is free.
		phones = fewPushes + spacedPushPrice*phones
	}
	return r.fanout.thrift.spend(now, t.eager.Len()+phones)
}
