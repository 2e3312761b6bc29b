package feed

import (
	"maps"
	"slices"
	"time"

	"github.com/shardline/shardline/internal/proto/wire"
)

const (
	// witnessEvery lies between the polls for as long as the time is in dispute.
	witnessEvery = 5 * time.Second
	// witnessAge outlasts two polls that fail.
	witnessAge = 3*witnessEvery + recountTime
)

// witnesses are all bridges' wall clocks. They are asked when too few homes agree to settle the network's time.
type witnesses struct {
	byBridge map[string]witness
	// since is when the first poll that counts began, and askedAt the last.
	since, askedAt time.Duration
}

type witness struct {
	// clock is the wall clock less the driver's time.
	clock, heardAt time.Duration
}

// AnswerPing is what a bridge says to another's ping. One with a stamp asks for its wall clock.
func AnswerPing(ping *wire.Ping, wall time.Time) *wire.Beat {
	if ping.Stamp == 0 {
		return &wire.Beat{}
	}
	return &wire.Beat{Echo: ping.Stamp, TimeMs: wall.UnixMilli()}
}

// Beat takes another bridge's answer to a ping.
func (r *Reader) Beat(now time.Duration, over *Trunk, beat *wire.Beat) {
	switch w, askedAt := &r.witnesses, time.Duration(beat.Echo); {
	case askedAt == 0:
		over.Echoed(now)
	case w.byBridge != nil && askedAt >= w.since && now-askedAt <= recountTime:
		w.byBridge[over.To] = witness{clock: time.Duration(beat.TimeMs)*time.Millisecond - now, heardAt: now}
	}
}

// callWitnesses forgets the earlier answers, which may have stood still with this bridge.
func (r *Reader) callWitnesses(now time.Duration) {
	r.witnesses = witnesses{byBridge: map[string]witness{}, since: now}
	r.pollWitnesses(now)
}

func (r *Reader) pollWitnesses(now time.Duration) {
	r.witnesses.askedAt = now
	for _, bridge := range r.netmap.Bridges {
		r.effects.Ask(bridge.Name, &wire.Ping{Stamp: uint64(now)})
	}
}

// settleDispute returns twice the one of two clocks that most bridges back, or else both. It reports false while answers are due.
func (r *Reader) settleDispute(now, early, late time.Duration) (_, _ time.Duration, heard bool) {
	w := &r.witnesses
	if w.byBridge == nil || now-w.askedAt > witnessEvery+recountTime {
		r.callWitnesses(now)
	} else if now-w.askedAt > witnessEvery {
		r.pollWitnesses(now)
	}
	maps.DeleteFunc(w.byBridge, func(_ string, said witness) bool { return now-said.heardAt > witnessAge })
	var clocks []time.Duration
	for _, said := range w.byBridge {
		clocks = append(clocks, said.clock)
	}
	voters, unheard := len(r.netmap.Bridges), 0
	closed := len(clocks) >= voters || now-w.since >= recountTime
	if closed {
		unheard = r.unheardSeats(late)
		voters = len(clocks) + unheard
	}
	if agreed, backers := mostAgreed(clocks); 2*backers > voters && agreed < late-leapBy {
		return max(agreed, early), max(agreed, early), true
	}
	if behind, _ := slices.BinarySearch(clocks, late-leapBy); 2*(len(clocks)-behind+unheard) > voters {
		return late, late, true
	}
	return early, late, closed
}

// unheardSeats counts the bridges that have not answered, and whose home has reached a clock. They are taken to back it.
func (r *Reader) unheardSeats(clock time.Duration) int {
	unheard := map[string]bool{}
	for shard := range r.homes {
		if h := &r.homes[shard]; h.votes() && h.clock >= clock-leapBy {
			for _, seat := range r.netmap.Shards[shard].Seats {
				if _, heard := r.witnesses.byBridge[seat]; !heard {
					unheard[seat] = true
				}
			}
		}
	}
	return len(unheard)
}

// mostAgreed returns the size of the largest set of clocks that lie within leapBy, and the middle one of them.
func mostAgreed(clocks []time.Duration) (middle time.Duration, most int) {
	slices.Sort(clocks)
	for first, clock := range clocks {
		if end, _ := slices.BinarySearch(clocks, clock+leapBy); end-first >= most {
			middle, most = clocks[(first+end)/2], end-first
		}
	}
	return middle, most
}
