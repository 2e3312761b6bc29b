package renewal

import (
	"math/rand/v2"
	"testing"
	"time"

	"github.com/shardline/shardline/internal/proto/wire"
)

const day = 24 * time.Hour

// device has a driver's clock, which stops while it sleeps, and an hour's grant for every channel.
type device struct {
	*Renewal
	now, slept, wokeAt time.Duration
	// known is network time less the driver's, as the device last learned it.
	known, expires time.Duration
	denied         bool

	asked, abandoned, joined, ended int
}

func (d *device) NetworkMs(now time.Duration) int64        { return (now + d.known).Milliseconds() }
func (d *device) Answering() bool                          { return !d.denied }
func (d *device) MayRead(now time.Duration, _ string) bool { return now+d.known < d.expires }
func (d *device) MayReadByHand(time.Duration, string) bool { return false }
func (d *device) Ask(time.Duration)                        { d.asked++ }
func (d *device) Abandon()                                 { d.abandoned++ }
func (d *device) WokeAt() time.Duration                    { return d.wokeAt }
func (d *device) HasMap() bool                             { return false }
func (d *device) Probe(int, int)                           {}
func (d *device) Join(channels []string)                   { d.joined += len(channels) }
func (d *device) End(string, *wire.Problem)                { d.ended++ }

func (d *device) trueTime() time.Time { return time.Unix(0, 0).Add(d.now + d.slept) }

func newDevice(clockError time.Duration) *device {
	// The first grant comes before any bridge has welcomed the device, and told it the time.
	d := &device{known: clockError, denied: true}
	d.Renewal = New(d, rand.New(rand.NewPCG(1, 0)), d.trueTime())
	d.Tick(0)
	d.grant()
	d.denied = false
	return d
}

func (d *device) grant() {
	d.expires = d.now + d.slept + time.Hour
	d.Granted(d.now, d.trueTime(), d.trueTime().Add(time.Hour), true)
	d.Review(d.now)
}

// stayInTouch hears a bridge every second. One that denies the device does not tell it the time.
func (d *device) stayInTouch(lasts time.Duration) {
	for end := d.now + lasts; d.now < end; d.now += time.Second {
		if d.Heard(d.now, d.trueTime()); d.denied {
			d.Appeal(d.now)
		} else {
			d.known = d.slept
		}
		d.Review(d.now)
		d.Tick(d.now)
	}
}

func (d *device) deny() {
	d.Denied("club", wire.Problemf(wire.Code_CODE_DENIED, "the grant has expired"))
	d.Review(d.now)
}

func TestASleepIsAnAbsenceThoughTheDriversClockStops(t *testing.T) {
	d := newDevice(0)
	d.stayInTouch(time.Hour - time.Second)
	d.slept, d.denied = 2*day, true
	d.stayInTouch(3 * time.Second)
	if d.deny(); d.abandoned == 0 || d.asked < 3 || d.ended != 0 {
		t.Fatalf("after the sleep: %d calls, %d abandoned, %d channels ended", d.asked, d.abandoned, d.ended)
	}
	if d.grant(); d.joined != 1 {
		t.Error("the new grant did not bring the channel back")
	}
}

func TestAnAppealCountsOnlyTheTimeSinceTheLastReturn(t *testing.T) {
	d := newDevice(0)
	d.denied = true
	for range 5 {
		d.slept += day
		d.stayInTouch(time.Second)
		d.deny()
		if d.stayInTouch(appealTime - 2*time.Second); d.ended+d.joined != 0 {
			t.Fatal("the appeal ended early")
		}
	}
}

func TestAGrantIsTriedOnceAfterEachReturn(t *testing.T) {
	d := newDevice(0)
	d.denied = true
	for returns := 1; returns <= 2; returns++ {
		d.slept += day
		d.stayInTouch(time.Second)
		d.deny()
		if d.grant(); d.joined != returns || d.ended != 0 {
			t.Fatalf("return %d: joined %d times, ended %d", returns, d.joined, d.ended)
		}
	}
	if d.deny(); d.ended != 1 {
		t.Error("a second denial of the new grant was not final")
	}
}

func TestTheDevicesOwnClockDoesNotMoveTheRenewal(t *testing.T) {
	for _, clockError := range []time.Duration{0, day, -day} {
		d := newDevice(clockError)
		if d.stayInTouch(37 * time.Minute); d.asked != 1 {
			t.Errorf("with a clock off by %v, it renewed early", clockError)
		}
		if d.stayInTouch(9 * time.Minute); d.asked != 2 {
			t.Errorf("with a clock off by %v, it renewed late", clockError)
		}
	}
}

func TestADeviceThatSleptDoesNotTakeItsStaleClockForTheGrantsEnd(t *testing.T) {
	d := newDevice(0)
	d.Granted(0, d.trueTime(), d.trueTime().Add(20*time.Second), true)
	d.stayInTouch(10 * time.Second)
	d.slept, d.denied, d.expires = day, true, 20*time.Second
	d.stayInTouch(time.Second)
	d.deny()
	if d.stayInTouch(appealTime - 2*time.Second); d.ended+d.joined != 0 {
		t.Error("the appeal ended early")
	}
}

// Bridges welcome the device for an added grant, and reject the other, whose issuer has been dropped.
func TestARejectedGrantEndsItsChannelThoughOtherFramesComeFirst(t *testing.T) {
	d := newDevice(0)
	d.stayInTouch(time.Minute)
	began := d.now
	for denials := 0; d.ended == 0; d.stayInTouch(time.Second) {
		if d.calling {
			d.Failed(d.now - time.Second)
		}
		if denials == d.joined {
			d.Review(d.now)
			d.deny()
			denials++
		}
		if d.now-began > appealTime+sayTime {
			t.Fatal("the channel is still held")
		}
	}
	if d.now-began < appealTime {
		t.Errorf("the backend had only %v", d.now-began)
	}
}

func (d *device) grantFor(life time.Duration) {
	d.expires = d.now + life
	d.Granted(d.now, d.trueTime(), d.trueTime().Add(life), true)
	d.Review(d.now)
}

// The backend answers every call half a second after the device has run again.
func TestAStallOverAGrantsEndNeverEndsItsChannels(t *testing.T) {
	const step = 100 * time.Millisecond
	for life := 2 * time.Second; life <= 12*time.Second; life += time.Second {
		for stall := step; stall <= awayTime+time.Second; stall += step {
			for over := time.Duration(0); over <= stall && stall-over < life; over += step {
				d := newDevice(0)
				d.grantFor(life)
				for lapse := 1; lapse <= 3; lapse++ {
					for d.now < d.expires+over-stall {
						d.now += step
						d.Heard(d.now, d.trueTime())
						d.Review(d.now)
						d.Tick(d.now)
					}
					d.now += stall
					// The first beat that it reads has waited since the stall began.
					d.known, d.wokeAt = -stall, d.now
					d.Heard(d.now, d.trueTime())
					d.deny()
					d.known = 0
					d.Tick(d.now)
					d.now += 5 * step
					d.Review(d.now)
					if d.grantFor(life); d.ended != 0 || d.joined < lapse {
						t.Fatalf("a grant of %v, and a stall of %v until %v after its end: by lapse %d, %d channels have ended and %d were joined again",
							life, stall, over, lapse, d.ended, d.joined)
					}
				}
			}
		}
	}
}

func TestASecondLapseSoonAfterTheFirstIsSurvivedToo(t *testing.T) {
	d := newDevice(0)
	d.grantFor(12 * time.Second)
	for lapse := range 2 {
		d.stayInTouch(8 * time.Second)
		d.now += 4 * time.Second
		d.Heard(d.now-time.Second, d.trueTime().Add(-time.Second))
		d.deny()
		if d.grantFor(12 * time.Second); d.ended != 0 || d.joined != lapse+1 {
			t.Fatalf("after lapse %d, %d channels have ended and %d were joined again", lapse+1, d.ended, d.joined)
		}
	}
}

// A request leaves under the old grant, and its denial comes behind the new one.
func TestADenialFromBeforeAnAbsenceDoesNotCountAgainstANewGrant(t *testing.T) {
	for _, grantsFirst := range []bool{false, true} {
		d := newDevice(0)
		d.stayInTouch(time.Minute)
		if grantsFirst {
			d.grant()
		}
		if d.now += 20 * time.Second; !grantsFirst {
			d.grant()
		}
		if d.Heard(d.now, d.trueTime()); d.RequestDenied(d.now, true) {
			t.Errorf("with the grant first (%v), the denial was final", grantsFirst)
		}
		d.Appeal(d.now)
		d.grant()
		if d.Rejected(d.now, &wire.Rejected{}); !d.RequestDenied(d.now, true) {
			t.Error("a denial is not final though the bridge has turned the backend's answer down")
		}
	}
}

func TestAStallInAnAppealIsAnAbsenceAfter5s(t *testing.T) {
	d := newDevice(0)
	d.stayInTouch(time.Hour)
	d.denied = true
	d.deny()
	d.stayInTouch(time.Second)
	d.now += 7 * time.Second
	d.wokeAt = d.now
	if d.stayInTouch(appealTime - 2*time.Second); d.ended != 0 {
		t.Error("the appeal ended early")
	}
}

// returner has a map, and no grant yet.
type returner struct {
	device
	probes int
}

func (r *returner) HasMap() bool   { return true }
func (r *returner) Probe(int, int) { r.probes++ }

func TestTheBackendsTimeBeforeAProbeCountsFromItsFirstCall(t *testing.T) {
	const firstTick = 3 * firstProbe
	r := new(returner)
	r.Renewal = New(r, rand.New(rand.NewPCG(1, 0)), r.trueTime())
	if r.Tick(firstTick); r.asked != 1 || r.probes != 0 || r.Deadline() != firstTick+firstProbe {
		t.Fatalf("%d calls and %d probes at once, and the next step at %v", r.asked, r.probes, r.Deadline())
	}
	if r.Tick(r.Deadline()); r.probes != 1 {
		t.Errorf("%d probes beside a silent backend", r.probes)
	}
}
