package admit

import (
	"strconv"

	"github.com/shardline/shardline/internal/proto/wire"
)

// A sighting counts for sightingMs, but for only suspicionMs once it has turned an attempt away. After a leap
// of the home's own time it would otherwise keep out a sender that lives.
const sightingMs, suspicionMs = 60_000, 3000

// fastBoots are the boots whose attempts have arrived before their own date. Each such arrival ties the sender's
// clocks to the home's, so that a later attempt cannot look newer than it is.
type fastBoots struct{ seen accounts[sighting] }

// sighting is an attempt's two times, and the home's at its arrival.
type sighting struct{ madeMs, ageMs, homeMs, untilMs int64 }

func bootName(send *wire.Content) string { return userIn(send.User, strconv.FormatUint(send.Boot, 36)) }

func (f *fastBoots) note(send *wire.Content, nowMs int64) {
	if send.MadeMs <= nowMs {
		return
	}
	if f.seen.LRU == nil {
		f.seen = newAccounts[sighting]()
	}
	if last := f.seen.open(bootName(send)); last.untilMs-nowMs < sightingMs/2 || send.MadeMs-nowMs >= last.madeMs-last.homeMs {
		*last = sighting{send.MadeMs, int64(send.AgeMs), nowMs, nowMs + sightingMs}
	}
}

// madeBefore reports whether an attempt is older than a time of the home's. The sender's time may have been set back,
// and its steady clock may have slept, so the one that has gone further counts.
func (f *fastBoots) madeBefore(send *wire.Content, homeMs, nowMs int64) bool {
	if f.seen.LRU != nil {
		last, ok := f.seen.Peek(bootName(send))
		if ok && nowMs <= last.untilMs && last.homeMs+max(send.MadeMs-last.madeMs, int64(send.AgeMs)-last.ageMs) < homeMs {
			last.untilMs = min(last.untilMs, nowMs+suspicionMs)
			return true
		}
	}
	f.note(send, nowMs)
	return false
}
