package jury

import (
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/shardline/shardline/internal/proto/netmap"
	"github.com/shardline/shardline/internal/proto/wire"
)

const ms = time.Millisecond

// court is three seats in virtual time, on links that keep their order.
type court struct {
	now    time.Duration
	random *rand.Rand
	seats  [netmap.Seats]Jury
	lines  [netmap.Seats][netmap.Seats][]letter
	// delay is a timing's time on its way, stands says whether a seat gets no processor, and write is a seat's time for one.
	delay  func(from, to int) time.Duration
	stands func(seat int) bool
	write  func(seat int) (took time.Duration, bytes int)
	tickAt [netmap.Seats]time.Duration
}

type letter struct {
	dueAt   time.Duration
	deliver func()
}

func newCourt(seed uint64) *court {
	c := &court{now: time.Second, random: rand.New(rand.NewPCG(seed, 0))}
	c.heal()
	for seat := range c.tickAt {
		c.tickAt[seat] = c.now + time.Duration(c.random.IntN(100))*ms
	}
	c.run(5 * time.Second)
	return c
}

// lossy is a way of 70 ms there and back, on which TCP repeats a packet after the next one.
func (c *court) lossy(share float64) time.Duration {
	delay := 35 * ms
	for c.random.Float64() < share {
		delay += Every + 70*ms
	}
	return delay
}

func (c *court) heal() {
	c.delay = func(_, _ int) time.Duration { return c.lossy(0.003) }
	c.stands = func(int) bool { return false }
	c.write = func(int) (time.Duration, int) { return 5 * ms, 1000 }
}

func (c *court) step() {
	c.now += 5 * ms
	for seat := range c.seats {
		if c.stands(seat) {
			continue
		}
		for from := range c.seats {
			for line := &c.lines[from][seat]; len(*line) > 0 && (*line)[0].dueAt <= c.now; *line = (*line)[1:] {
				(*line)[0].deliver()
			}
		}
		if c.now >= c.tickAt[seat] {
			c.tick(seat)
		}
	}
}

func (c *court) tick(seat int) {
	j := &c.seats[seat]
	c.tickAt[seat] = c.now + Every
	took, bytes := c.write(seat)
	j.NoteWrite(c.now, took, bytes)
	j.Review(c.now, seat)
	for to := range c.seats {
		if to != seat {
			timing := j.Timing(c.now, seat, to)
			c.lines[seat][to] = append(c.lines[seat][to], letter{c.now + c.delay(seat, to), func() { c.seats[to].Hear(c.now, seat, timing) }})
		}
	}
}

func (c *court) run(d time.Duration) { c.until(d, func() bool { return false }) }

func (c *court) until(limit time.Duration, done func() bool) bool {
	for end := c.now + limit; c.now < end && !done(); {
		c.step()
	}
	return done()
}

// finds reports whether both other seats hold that of seat 0.
func (c *court) finds(want wire.Finding) func() bool {
	return func() bool { return c.seats[1].Finding(c.now, 0) == want && c.seats[2].Finding(c.now, 0) == want }
}

func (c *court) blames(seats ...int) func() bool {
	return func() bool {
		return slices.ContainsFunc(c.seats[:], func(j Jury) bool {
			return slices.ContainsFunc(seats, func(seat int) bool { return j.Finding(c.now, seat) != wire.Finding_FINDING_SOUND })
		})
	}
}

// ailWays gives some ways another delay.
func (c *court) ailWays(ails func(from, to int) bool, delay func() time.Duration) {
	c.delay = func(from, to int) time.Duration {
		if ails(from, to) {
			return delay()
		}
		return c.lossy(0.003)
	}
}

func ofSeat0(from, to int) bool { return from == 0 || to == 0 }

func (c *court) steal(seats ...int) {
	c.stands = func(seat int) bool {
		return slices.Contains(seats, seat) && (c.now+time.Duration(seat)*130*ms)%(400*ms) >= 60*ms
	}
}

func TestASeatThatIsFarWorseThanBothOthersIsFoundAndStaysSo(t *testing.T) {
	for name, test := range map[string]struct {
		ail    func(c *court)
		want   wire.Finding
		within time.Duration
	}{
		"stolen time": {func(c *court) { c.steal(0) }, wire.Finding_FINDING_SLOW, 2500 * ms},
		"loss":        {func(c *court) { c.ailWays(ofSeat0, func() time.Duration { return c.lossy(0.12) }) }, wire.Finding_FINDING_SLOW, 10 * time.Second},
		"a growing queue": {func(c *court) {
			began := c.now
			c.ailWays(func(_, to int) bool { return to == 0 }, func() time.Duration { return 35*ms + min(c.now-began, 2*time.Second) })
		}, wire.Finding_FINDING_SLOW, 2500 * ms},
		"a slow disk": {func(c *court) {
			c.write = func(seat int) (time.Duration, int) { return map[bool]time.Duration{true: 500 * ms}[seat == 0], 1000 }
		}, wire.Finding_FINDING_SLOW_DISK, 2 * time.Second},
	} {
		for seed := range uint64(10) {
			c := newCourt(seed)
			if test.ail(c); !c.until(test.within, c.finds(test.want)) {
				t.Fatalf("%s, seed %d: not found within %v", name, seed, test.within)
			}
			if c.until(25*time.Second, func() bool { return c.blames(1, 2)() || c.seats[1].Finding(c.now, 0) == wire.Finding_FINDING_SOUND }) {
				t.Fatalf("%s, seed %d: the verdict has changed", name, seed)
			}
		}
	}
}

func TestNobodyIsFoundSlowWhereNoSeatIsWorseThanBothOthers(t *testing.T) {
	for name, ail := range map[string]func(c *court){
		"calm":              func(*court) {},
		"all lose time":     func(c *court) { c.steal(0, 1, 2) },
		"two lose time":     func(c *court) { c.steal(0, 1) },
		"all disks":         func(c *court) { c.write = func(int) (time.Duration, int) { return time.Second, 1000 } },
		"all ways":          func(c *court) { c.delay = func(_, _ int) time.Duration { return c.lossy(0.3) } },
		"all ways a little": func(c *court) { c.delay = func(_, _ int) time.Duration { return c.lossy(0.04) } },
		"one way": func(c *court) {
			c.ailWays(func(from, to int) bool { return from+to == 1 }, func() time.Duration { return c.lossy(0.3) })
		},
		"a pause of 1 s": func(c *court) {
			c.stands = func(seat int) bool { return seat == 0 && c.now%(10*time.Second) < time.Second }
		},
		"a freeze of 6 s": func(c *court) {
			c.stands = func(seat int) bool { return seat == 0 && c.now%(15*time.Second) < 6*time.Second }
		},
		"a choke that cuts one way": func(c *court) {
			c.delay = func(from, to int) time.Duration {
				if from+to == 3 {
					return 35*ms + max(6*time.Second-c.now%(20*time.Second), 0)
				}
				return 35*ms + min(max(6*time.Second-c.now%(20*time.Second), 0), time.Second)
			}
		},
		"a leader's flood": func(c *court) {
			c.write = func(int) (time.Duration, int) { return 5 * ms, 1 << 20 }
			c.ailWays(ofSeat0, func() time.Duration { return 400 * ms })
		},
	} {
		for seed := range uint64(5) {
			c := newCourt(seed)
			if ail(c); c.until(time.Minute, c.blames(0, 1, 2)) {
				t.Errorf("%s, seed %d: a seat was found slow at %v", name, seed, c.now)
			}
		}
	}
}

func TestAFindingOutlastsTheOthersStrainButNotTheirBeingAsSlow(t *testing.T) {
	c := newCourt(1)
	queues := func(its, theirs time.Duration) {
		c.delay = func(from, to int) time.Duration {
			return 35*ms + map[bool]time.Duration{true: its, false: theirs}[ofSeat0(from, to)]
		}
	}
	queues(300*ms, 0)
	c.run(3 * time.Second)
	if queues(300*ms, 160*ms); c.until(15*time.Second, func() bool { return !c.finds(wire.Finding_FINDING_SLOW)() }) {
		t.Fatalf("the finding has lapsed at %v", c.now)
	}
	if queues(300*ms, 280*ms); !c.until(5*time.Second, c.finds(wire.Finding_FINDING_RESTING)) {
		t.Error("work still leaves it for seats that are no better")
	}
}

func TestAFarSeatIsNotSlow(t *testing.T) {
	c := newCourt(1)
	c.seats, c.lines = [netmap.Seats]Jury{}, [netmap.Seats][netmap.Seats][]letter{}
	if c.ailWays(ofSeat0, func() time.Duration { return 200 * ms }); c.until(2*time.Minute, c.blames(0, 1, 2)) {
		t.Errorf("it was found slow at %v", c.now)
	}
}

func TestASeatThatRelapsesRestsEverLonger(t *testing.T) {
	c := newCourt(1)
	for _, rest := range []time.Duration{15 * time.Second, time.Minute, 4 * time.Minute, 4 * time.Minute} {
		if c.steal(0); !c.until(5*time.Second, c.finds(wire.Finding_FINDING_SLOW)) {
			t.Fatal("it was not found slow")
		}
		c.heal()
		if c.until(rest, c.finds(wire.Finding_FINDING_SOUND)) || !c.until(5*time.Second, c.finds(wire.Finding_FINDING_SOUND)) {
			t.Fatalf("its rest did not take %v", rest)
		}
		if !c.seats[1].Shuns(c.now, 0) {
			t.Fatal("it may lead as soon as its other work is back")
		}
	}
}
