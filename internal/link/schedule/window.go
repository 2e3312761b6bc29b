package schedule

import (
	"cmp"
	"math"
	"slices"
	"sort"
	"time"
)

const (
	// networkTarget is a queue that keeps the way to the network busy, and delays a save by little.
	networkTarget = 40 * time.Millisecond
	// The window is headroom times what has been passing, and leastWindow more. So it grows until the host is full.
	headroom    = 1.25
	leastWindow = 64
	// manyLate packets in a row are late because of the host, and not of their peers.
	manyLate = 8 * sampleEvery
	// usualRate, in packets a second, is taken for granted until a host shows more or less.
	usualRate = 2500
	// rateMemory is how long it takes to forget most of what a host has shown.
	rateMemory = 8 * time.Second
	// probesAtOnce is how many samples one review asks the kernel about.
	probesAtOnce = 16
	// longestAckLag is the most that a receiver is taken to add to a round trip, by delaying its acknowledgment or waking its radio.
	longestAckLag = 250 * time.Millisecond
	// A host that is never idle cannot tell that from its own queue. It allows for commonAckLag, ackLagDrift times slower than time passes.
	commonAckLag = 80 * time.Millisecond
	ackLagDrift  = 250
	// No write of any link is looked at until the distance has passed. So farthest bounds what links can make of
	// that together, and the first link is believed at once only up to farthestAlone.
	farthest, farthestAlone = time.Second, 400 * time.Millisecond
	// distanceDrift is how much slower than time a busy host believes that its peers move away.
	distanceDrift = 10
	// queueTime is how long the word holds that a queue stands.
	queueTime = 500 * time.Millisecond
	// lostTime is when an unacknowledged write no longer counts.
	lostTime = 3 * time.Second
	// Scouts are as far apart as a stall has lasted, divided by scoutsPerStall.
	scoutsPerStall = 16
	// longStall is when scouts that were picked by chance have failed for so long that few peers can be alive.
	longStall = 500 * time.Millisecond
)

// Probe tells whether TCP has acknowledged a write.
type Probe func() (acknowledged bool, path Path)

// sample is a write that stands for so many packets.
type sample struct {
	probe   Probe
	at      time.Duration
	packets int
	// ahead were on their way once it had been written, its own included.
	ahead int
}

// window bounds the packets that are on their way, over all links, to little more than the host passes in a round trip.
//
// All links share the host's queue, and it keeps their order. So one acknowledged write shows that all before it have
// left, and a dead peer, a slow one or a lost packet holds no place while any later write gets through.
type window struct {
	samples []sample
	// unproved are the packets of the samples, and promised those of jobs that have been taken and not yet written.
	unproved, promised int
	// owed packets may pass a full window, so that writes which never wait cannot starve the line.
	owed int
	// distance is the least round trip of the links that acknowledge first, and ackLag what their peers add to it on an idle host.
	distance, ackLag time.Duration
	// nearest is the least round trip of any link. Until queuedUntil, a longer one is put down to the host's own queue.
	nearest, queuedUntil time.Duration
	// rate is the most packets a second that the host has lately passed.
	rate                            float64
	reviewedAt, provedAt, scoutedAt time.Duration
	reviews                         int
}

func (w *window) roundTrip() time.Duration { return w.distance + w.ackLag }

func (w *window) loop() time.Duration { return w.roundTrip() + networkTarget }

func (w *window) size() int { return leastWindow + int(headroom*w.rate*w.loop().Seconds()) }

func (w *window) full() bool { return w.unproved+w.promised >= w.size() }

// needsScout reports whether one more write should pass, since only dead peers may be holding the window.
func (w *window) needsScout(now time.Duration) bool {
	stalled := now - w.provedAt
	return stalled > w.loop() && now-w.scoutedAt >= max(min(stalled, lostTime)/scoutsPerStall, reviewEvery)
}

func (w *window) add(s sample) {
	if len(w.samples) == 0 {
		w.provedAt = s.at
	}
	s.ahead = w.unproved + s.packets
	w.samples, w.unproved, w.promised = append(w.samples, s), w.unproved+s.packets, max(w.promised-s.packets, 0)
}

// review finds out how far the host has come. Binding is whether jobs wait for the window.
func (w *window) review(now time.Duration, binding bool) {
	w.owed = 0
	if lost := w.drop(w.olderThan(now - w.roundTrip() - lostTime)); lost > 0 && binding {
		w.rate = 0
	}
	if index, path := w.probe(now); index >= 0 {
		// Only the time until the last review counts, or a driver that runs seldom would have an ever smaller window.
		proof := w.samples[index]
		queued := max(w.reviewedAt-proof.at-path.Least, 0)
		took := w.distance + queued
		if binding {
			// A link that was made behind a queue takes that for its distance.
			took = max(took, w.reviewedAt-proof.at)
		}
		w.timeRoundTrip(now, path, queued, !binding && proof.ahead < leastWindow+w.size()/4)
		w.measureRate(now, proof.ahead, took, binding)
		w.owed, w.provedAt = min(w.drop(index+1)/2, leastWindow), now
	}
	w.promised, w.reviewedAt = 0, now
}

// measureRate learns from so many packets having left in some time.
func (w *window) measureRate(now time.Duration, packets int, took time.Duration, binding bool) {
	switch rate, elapsed := float64(packets)/max(took, w.loop()).Seconds(), float64(now-w.provedAt); {
	case rate > w.rate:
		w.rate = rate
	case took > w.loop() && (binding && packets >= leastWindow/2 || w.unproved >= manyLate && packets >= manyLate):
		w.rate = rate + (w.rate-rate)*math.Exp(-elapsed/float64(w.loop()))
	default:
		w.rate = usualRate + (w.rate-usualRate)*math.Exp(-elapsed/float64(rateMemory))
	}
}

func (w *window) timeRoundTrip(now time.Duration, path Path, queued time.Duration, idle bool) {
	const smoothing = 16
	distance := min(path.Least, farthest)
	if w.distance == 0 && distance <= farthestAlone {
		w.distance = distance
	}
	step, elapsed := (distance-w.distance)/smoothing, min(now-w.provedAt, longestStep)
	if w.nearest = min(cmp.Or(w.nearest, path.Least)+elapsed/ackLagDrift, path.Least); now < w.queuedUntil {
		return
	}
	// The link's mean includes the bursts of rounds, so it counts only as far as this write has shown it too.
	lag := min(max(path.Mean-path.Least, 0), queued, longestAckLag)
	if idle {
		w.distance, w.ackLag = w.distance+step, w.ackLag+(lag-w.ackLag)/smoothing
		return
	}
	if w.distance += min(step, elapsed/distanceDrift); w.ackLag < min(lag, commonAckLag) {
		w.ackLag += elapsed / ackLagDrift
	}
}

// noteQueue takes back part of the round trip. A link that is made behind a queue takes that for its distance, so a
// crowd would widen the window, and with it the queue, without end.
func (w *window) noteQueue(now time.Duration) {
	w.distance -= max(w.distance-w.nearest, 0) / 4
	w.ackLag, w.queuedUntil = w.ackLag-w.ackLag/4, now+queueTime
}

func (w *window) olderThan(at time.Duration) int {
	return sort.Search(len(w.samples), func(i int) bool { return w.samples[i].at > at })
}

// probe asks about some samples, spread evenly from the newest back, and returns the first that is acknowledged, or -1.
func (w *window) probe(now time.Duration) (index int, path Path) {
	ripe := w.olderThan(now - w.roundTrip())
	stride := 1 + max(ripe-1, 0)/probesAtOnce
	w.reviews++
	for i := ripe - 1 - w.reviews%stride; i >= 0; i -= stride {
		switch acknowledged, path := w.samples[i].probe(); {
		case path.Least == 0:
			// Its link has ended, so it can prove nothing, and must hold no place.
			w.unproved -= w.samples[i].packets
			w.samples = slices.Delete(w.samples, i, i+1)
		case acknowledged:
			return i, path
		}
	}
	return -1, path
}

func (w *window) drop(count int) (packets int) {
	for _, s := range w.samples[:count] {
		packets += s.packets
	}
	clear(w.samples[:count])
	w.samples, w.unproved = w.samples[count:], w.unproved-packets
	return packets
}

// delay returns how long the oldest write has been on its way, beyond a round trip.
func (w *window) delay(now time.Duration) time.Duration {
	if len(w.samples) == 0 {
		return 0
	}
	return max(now-w.samples[0].at-w.roundTrip(), 0)
}
