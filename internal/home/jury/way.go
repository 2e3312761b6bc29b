package jury

import (
	"slices"
	"time"

	"github.com/shardline/shardline/internal/home/replica/savepb"
)

const (
	// Every lies between a seat's timings.
	Every = 100 * time.Millisecond
	// A delay counts once it has been met in several of the last samples. One pause or one lost packet is then
	// no finding, but stolen time and loss are, although most timings get through them promptly.
	samples, several = 40, 5
	// One is rare if it has been met in a few of all the samples that are kept.
	keptSamples, few = 100, 3
	// The distance is the shortest round trip of the last one or two distanceMemory, and at most longestDistance.
	distanceMemory  = 30 * time.Second
	longestDistance = 600 * time.Millisecond
	// goneTime of silence is a matter for elections and failure notices, and voids the samples.
	goneTime = 3 * time.Second
)

// delays are the last samples of something. Those that come together count as one.
type delays struct {
	last    [keptSamples]time.Duration
	newest  int
	takenAt time.Duration
}

func (d *delays) note(now, delay time.Duration) {
	if now-d.takenAt >= Every/2 {
		d.newest, d.takenAt = (d.newest+1)%keptSamples, now
		d.last[d.newest] = 0
	}
	d.last[d.newest] = max(d.last[d.newest], delay)
}

// met returns the longest delay that so many of the latest samples have reached.
func (d *delays) met(times, latest int) time.Duration {
	var sorted [keptSamples]time.Duration
	for age := range latest {
		sorted[age] = d.last[(d.newest+keptSamples-age)%keptSamples]
	}
	slices.Sort(sorted[:latest])
	return sorted[latest-times]
}

// way leads to another seat's loop and back.
type way struct {
	// silences are the part of the delays in which nothing came. A starved seat sends few timings, so a few grave ones
	// count, or two that are twice as long.
	delays, silences delays
	// queue is what the last echo met. It holds until the next, since echoes come less often while it grows.
	queue, holdup      time.Duration
	heardAt, resumedAt time.Duration
	// unechoed is the oldest stamp that has had no echo, less the time at which it came. A later one would hide its wait.
	unechoed time.Duration
	owesEcho bool
	// shortest is the round trip since the time since, and before that of the span before.
	shortest, before, since time.Duration
}

func (w *way) hear(now time.Duration, timing *savepb.Timing) {
	delay := now - w.heardAt - Every
	if w.heardAt == 0 || now-w.heardAt > goneTime {
		w.delays, w.silences, w.resumedAt, w.queue, delay = delays{}, delays{}, now, 0, 0
	}
	w.silences.note(now, delay)
	if w.heardAt = now; !w.owesEcho {
		w.unechoed, w.owesEcho = time.Duration(timing.Stamp)-now, true
	}
	// An echo that is ahead of the clock is of a stamp from before a restart.
	if timing.Echo != 0 && timing.Echo <= uint64(now) {
		took := now - time.Duration(timing.Echo)
		w.noteRoundTrip(now, took)
		w.queue = took - w.distance()
	}
	w.delays.note(now, max(delay, w.queue, w.holdup))
}

func (w *way) noteRoundTrip(now, took time.Duration) {
	if w.since == 0 {
		w.shortest = took
	}
	if w.since == 0 || now-w.since >= distanceMemory {
		w.shortest, w.before, w.since = took, w.shortest, now
	}
	w.shortest = min(w.shortest, took)
}

func (w *way) distance() time.Duration { return min(w.shortest, w.before, longestDistance) }

func (w *way) echo(now time.Duration) uint64 {
	if !w.owesEcho {
		return 0
	}
	w.owesEcho = false
	return uint64(w.unechoed + now)
}

// delay does not let a way that is silent, or has just been, pass for prompt.
func (w *way) delay(now time.Duration) (usual, rare time.Duration) {
	if now-w.heardAt > goneTime {
		return 0, goneTime
	}
	silences := w.silences
	silences.note(now, now-w.heardAt-Every)
	usual = w.delays.met(several, samples)
	if silence := max(silences.met(few, samples), silences.met(2, samples)/2); silence >= graveDelay+w.distance() {
		usual = max(usual, silence)
	}
	if rare = max(w.delays.met(few, keptSamples), now-w.heardAt-Every); now-w.resumedAt < samples*Every {
		rare = max(rare, goneTime)
	}
	return usual, rare
}
