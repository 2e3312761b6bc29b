// Package jury has a shard's three seats compare each other. Each times its ways to the other two, and its own disk,
// and tells them. A seat is slow if both others find the way to it far worse than the way between themselves.
// So where all three are slow, or only one way is, nobody is. It does no IO.
package jury

import (
	"time"

	"github.com/shardline/shardline/internal/home/replica/savepb"
	"github.com/shardline/shardline/internal/proto/netmap"
	"github.com/shardline/shardline/internal/proto/wire"
)

const (
	// A seat is far worse if its delay is over worseBy times the others', plus leastDelay or leastDiskDelay.
	worseBy        = 2
	leastDelay     = 80 * time.Millisecond
	leastDiskDelay = 200 * time.Millisecond
	// A busy log fills its leader's links and all disks, whoever leads. So each busyBytes that were logged in
	// about the last busyTime excuse another second, up to mostExcused.
	busyBytes   = 4 << 20
	busyTime    = 3 * time.Second
	mostExcused = 2 * time.Second
	// reportLife is how long a seat's word counts.
	reportLife = time.Second
	// A seat is found slow once it has been far worse for provenTime, and until it has not been for soundTime.
	// From graveDelay and a round trip on, which is more than a lost packet costs, that time counts graveWeight times.
	provenTime              = 2 * time.Second
	graveDelay, graveWeight = 150 * time.Millisecond, 7
	soundTime               = 3 * time.Second
	// A seat may look sound only because its work has left. So it is kept from the lead for leastShun, and for
	// four times as long after each relapse. Its other work stays away for one of restShare parts of that.
	leastShun = time.Minute
	mostShun  = 16 * time.Minute
	restShare = 4
)

// Jury is one seat's view. Its zero value is ready for use.
type Jury struct {
	seats [netmap.Seats]member
	disk  delays
	// logged fades over busyTime.
	logged     float64
	reviewedAt time.Duration
}

type member struct {
	way way
	// report is its last word, or this seat's own.
	report     *savepb.Timing
	reportedAt time.Duration
	record
}

// record is what is held against a seat.
type record struct {
	// evidence grows while it is far worse, and fades otherwise. It was last found slow at slowAt, for finding.
	evidence, slowAt      time.Duration
	finding               wire.Finding
	shunnedAt, shunnedFor time.Duration
}

// Hear takes another seat's timing.
func (j *Jury) Hear(now time.Duration, from int, timing *savepb.Timing) {
	if m := &j.seats[from]; len(timing.DelaysMs) == netmap.Seats && len(timing.RareDelaysMs) == netmap.Seats {
		m.way.hear(now, timing)
		m.report, m.reportedAt = timing, now
	}
}

// SetHoldup tells of a delay on the way to a seat that its timings do not meet.
func (j *Jury) SetHoldup(seat int, delay time.Duration) { j.seats[seat].way.holdup = delay }

// NoteWrite takes the time that a write to the log has taken, and its size.
func (j *Jury) NoteWrite(now, took time.Duration, bytes int) {
	j.disk.note(now, took)
	j.logged += float64(bytes)
}

// NoteIdleDisk says that no write is under way.
func (j *Jury) NoteIdleDisk(now time.Duration) { j.disk.note(now, 0) }

// Forget is for a seat that has another holder.
func (j *Jury) Forget(seat int) { j.seats[seat] = member{} }

// Review is due at each of the seat's ticks, ahead of Timing.
func (j *Jury) Review(now time.Duration, self int) {
	j.logged *= max(1-float64(now-j.reviewedAt)/float64(busyTime), 0)
	own := &savepb.Timing{DiskMs: milliseconds(j.disk.met(several, samples)), ExcusedMs: milliseconds(min(time.Duration(j.logged/busyBytes*float64(time.Second)), mostExcused))}
	var distance time.Duration
	for seat := range j.seats {
		distance = max(distance, j.seats[seat].way.distance())
		usual, rare := j.seats[seat].way.delay(now)
		own.DelaysMs, own.RareDelaysMs = append(own.DelaysMs, milliseconds(usual)), append(own.RareDelaysMs, milliseconds(rare))
	}
	j.reviewedAt, j.seats[self].report, j.seats[self].reportedAt = now, own, now
	for seat := range j.seats {
		finding, delayMs := j.compare(now, seat)
		j.hold(now, seat, finding, delayMs >= milliseconds(graveDelay+distance))
	}
}

// Timing returns what this seat is to tell another now.
func (j *Jury) Timing(now time.Duration, self, to int) *savepb.Timing {
	own := j.seats[self].report
	return &savepb.Timing{
		Stamp: uint64(now), Echo: j.seats[to].way.echo(now),
		DelaysMs: own.DelaysMs, RareDelaysMs: own.RareDelaysMs, DiskMs: own.DiskMs, ExcusedMs: own.ExcusedMs,
	}
}

// compare goes by the other two seats' reports, so all three come to the same finding.
func (j *Jury) compare(now time.Duration, seat int) (_ wire.Finding, delayMs uint32) {
	one, other := (seat+1)%netmap.Seats, (seat+2)%netmap.Seats
	a, b := j.Word(now, one), j.Word(now, other)
	if a == nil || b == nil {
		return wire.Finding_FINDING_SOUND, 0
	}
	farWorse := func(its, theirs uint32, least time.Duration) bool {
		return uint64(its) > worseBy*uint64(theirs)+uint64(max(milliseconds(least), a.ExcusedMs, b.ExcusedMs))
	}
	// Where all ways lose packets, one of them is often lucky for some seconds, but seldom for longer.
	rare := max(a.RareDelaysMs[other], b.RareDelaysMs[one])
	way, theirs := min(a.DelaysMs[seat], b.DelaysMs[seat]), a.DelaysMs[other]/2+b.DelaysMs[one]/2
	// Its work makes the others slower, so it takes less to keep a finding than to make one.
	stillWorse := j.Finding(now, seat) == wire.Finding_FINDING_SLOW && farWorse(way, theirs*2/3, leastDelay)
	switch disk := j.Word(now, seat).GetDiskMs(); {
	case stillWorse || farWorse(way, theirs, leastDelay) && way > rare+rare/2:
		return wire.Finding_FINDING_SLOW, way
	case farWorse(disk, max(a.DiskMs, b.DiskMs), leastDiskDelay):
		return wire.Finding_FINDING_SLOW_DISK, disk
	}
	return wire.Finding_FINDING_SOUND, 0
}

// Word returns a seat's last timing, or nil if that is old.
func (j *Jury) Word(now time.Duration, seat int) *savepb.Timing {
	if m := &j.seats[seat]; now-m.reportedAt < reportLife {
		return m.report
	}
	return nil
}

func (j *Jury) hold(now time.Duration, seat int, finding wire.Finding, grave bool) {
	r := &j.seats[seat].record
	switch {
	case finding == wire.Finding_FINDING_SOUND:
		r.evidence = max(r.evidence-Every/2, 0)
	case grave:
		r.evidence = min(r.evidence+graveWeight*Every, provenTime)
	default:
		r.evidence = min(r.evidence+Every, provenTime)
	}
	if r.evidence == provenTime {
		if was := j.Finding(now, seat); was == wire.Finding_FINDING_SOUND || was == wire.Finding_FINDING_RESTING && !j.Shuns(now, seat) {
			j.Shun(now, seat)
		}
		r.slowAt, r.finding = now, finding
	}
}

// Finding returns what this seat holds of one, which may be itself.
func (j *Jury) Finding(now time.Duration, seat int) wire.Finding {
	switch r := &j.seats[seat].record; {
	case r.slowAt == 0:
	case now < r.slowAt+soundTime:
		return r.finding
	case now < r.slowAt+r.shunnedFor/restShare:
		return wire.Finding_FINDING_RESTING
	}
	return wire.Finding_FINDING_SOUND
}

// Verdict returns the seat with the gravest finding.
func (j *Jury) Verdict(now time.Duration) (seat int, finding wire.Finding) {
	for each := range j.seats {
		if f := j.Finding(now, each); f > finding || f == finding && j.seats[each].slowAt > j.seats[seat].slowAt {
			seat, finding = each, f
		}
	}
	return seat, finding
}

// Slow reports whether work is to leave a seat.
func (j *Jury) Slow(now time.Duration, seat int) bool { return j.Finding(now, seat).Slow() }

// Delay returns how much longer than usual one seat has lately found the way to another.
func (j *Jury) Delay(now time.Duration, from, to int) time.Duration {
	if word := j.Word(now, from); word != nil {
		return time.Duration(word.DelaysMs[to]) * time.Millisecond
	}
	return 0
}

// Suspects reports whether a seat's way to another is slow enough for a finding, if the third's were too.
func (j *Jury) Suspects(now time.Duration, from, to int) bool {
	return j.Delay(now, from, to) > leastDelay
}

// Shun keeps the lead from a seat for a while.
func (j *Jury) Shun(now time.Duration, seat int) {
	r := &j.seats[seat].record
	if now > r.shunnedAt+2*r.shunnedFor+leastShun {
		r.shunnedFor = 0
	}
	r.shunnedAt, r.shunnedFor = now, min(max(4*r.shunnedFor, leastShun), mostShun)
}

// Shuns reports whether that is in force.
func (j *Jury) Shuns(now time.Duration, seat int) bool { return now < j.ShunnedUntil(seat) }

// ShunnedUntil returns when it ends or has ended.
func (j *Jury) ShunnedUntil(seat int) time.Duration {
	return j.seats[seat].shunnedAt + j.seats[seat].shunnedFor
}

func milliseconds(d time.Duration) uint32 { return uint32(min(d, time.Hour).Milliseconds()) }
