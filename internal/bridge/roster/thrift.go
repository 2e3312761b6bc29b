package roster

import "time"

const (
	// From widePushes members whom this bridge feeds itself, a channel is larger than any club.
	widePushes = 100
	// Such channels may together cause widePushRate writes a second outside rounds, and save up for
	// wideSavingTime. That is a few hundredths of a core.
	widePushRate   = 1000
	wideSavingTime = 4 * time.Second
	// The first post after so long goes at once anyway.
	wideSilence = 4 * time.Second
)

// pushThrift gives a busy bridge's phones about one write a tick. A home lets each middling channel's
// talk go at once, and cannot see what they all cost a bridge that has no relays (journal/phone-costs.md).
type pushThrift struct{ paidAt time.Duration }

// spend reports whether a topic's news may go at once, and charges for it if so.
func (p *pushThrift) spend(now time.Duration, t *topic) bool {
	afterSilence := len(t.unsealed) == 0 && now >= t.restUntil+wideSilence
	if min(t.eager.Len(), t.audience) < widePushes || afterSilence {
		return true
	}
	owed := max(p.paidAt-now, 0) + time.Duration(t.eager.Len())*time.Second/widePushRate
	if owed > wideSavingTime {
		return false
	}
	p.paidAt = now + owed
	return true
}
