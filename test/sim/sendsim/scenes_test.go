package sendsim

import (
	"fmt"
	"math/rand/v2"
	"testing"
	"time"

	"github.com/shardline/shardline/internal/home/apply"
	"github.com/shardline/shardline/internal/proto/wire"
	"github.com/shardline/shardline/test/rig/slow"
)

const (
	floodFrom, floodUntil = 2 * second, 20 * second
	slowFrom, slowUntil   = 7 * second, 16 * second
	burstAt               = 10 * second
	// Polite users post for calmFor after the floods.
	calmFor = 5 * second
	// onTime leaves a delivery its share of the 5 s.
	onTime = 4500 * ms
)

// scene is some floods, and a hundred users who post once a second, of whom one also posts a burst.
type scene struct {
	// diskRate is in bytes a second.
	diskRate int
	// Each flood posts so many a second in so many channels of its own, or all do in one channel.
	floods, rate, bytes, channels int
	audience, burst, burstUplink  int
	roundTrip, slowCommit         time.Duration
	// gateCost is what an attempt costs the bridge in front of the home.
	gateCost         time.Duration
	freezeAt, killAt time.Duration

	// mayRefuse is how many polite posts may be refused, and lateFloods lets the floods' own be late.
	mayRefuse  int
	lateFloods bool
}

func (w *world) flood(number int) {
	s, made := w.newSender(fmt.Sprint("flood", number)), 0
	var pour func()
	pour = func() {
		for ; time.Duration(made)*second < (w.now-floodFrom)*time.Duration(w.rate); made++ {
			channel := "square"
			if w.channels > 0 {
				channel = fmt.Sprint("flood", number, "-", made%w.channels)
			}
			s.post(channel, w.bytes, false)
		}
		if w.now < floodUntil {
			w.at(w.now+2*step, pour)
		}
	}
	w.at(floodFrom+time.Duration(w.random.IntN(100))*ms, pour)
}

func (w *world) talk(s *sender, channel string) {
	if w.now < floodUntil+calmFor {
		w.at(w.now+time.Duration(w.random.ExpFloat64()*float64(second)), func() {
			s.post(channel, kib, true)
			w.talk(s, channel)
		})
	}
}

func play(s scene, seed uint64, prepare func(*world)) *world {
	w := newWorld(s, seed)
	for number := range s.floods {
		w.flood(number)
	}
	for number := range 100 {
		channel := fmt.Sprint("club", number/10)
		if number < 10 {
			channel = "square"
		}
		w.talk(w.newSender(fmt.Sprint("user", number)), channel)
	}
	eager := w.newSender("eager")
	eager.uplinkRate = s.burstUplink
	w.at(burstAt, func() {
		for range s.burst {
			eager.post("burst", kib, s.burstUplink == 0)
		}
	})
	if s.freezeAt > 0 {
		w.at(s.freezeAt, func() { w.fail(true) })
	}
	if s.killAt > 0 {
		w.at(s.killAt, func() { w.fail(false) })
	}
	prepare(w)
	w.run(floodUntil + calmFor + 20*second)
	return w
}

type tally struct {
	saved, refused, unknown int
	slowest                 time.Duration
}

func (t tally) String() string {
	return fmt.Sprintf("%d saved, %d refused, %d unknown, %.1f s", t.saved, t.refused, t.unknown, t.slowest.Seconds())
}

// check holds every outcome against the ledger, and counts them.
func (w *world) check(t *testing.T) (polite, rest tally) {
	t.Helper()
	lastSeq := map[[2]string]uint64{}
	for _, p := range w.posts {
		record, count := w.records[apply.Name{Channel: p.channel, User: p.user, Key: p.key}], &rest
		if p.polite {
			count = &polite
		}
		switch {
		case p.ack == nil || p.ended-p.at > 13*second:
			t.Fatalf("%+v was not answered in time", p)
		case p.ack.Problem == nil && record != nil:
			count.saved, count.slowest = count.saved+1, max(count.slowest, p.ended-p.at)
		case p.ack.Problem.GetCode() == wire.Code_CODE_UNKNOWN:
			count.unknown++
		case p.ack.Problem.Retry() > 0 && record == nil:
			count.refused++
		default:
			t.Fatalf("%+v was answered %v, and saved is %v", p, p.ack, record != nil)
		}
		if lane := [2]string{p.user, p.channel}; record != nil {
			if record.ID().Seq() < lastSeq[lane] {
				t.Fatalf("%+v was saved before an earlier post", p)
			}
			lastSeq[lane] = record.ID().Seq()
		}
	}
	return polite, rest
}

var (
	heavy = scene{diskRate: mib, floods: 32, rate: 400, bytes: kib, channels: 1, burst: 100, roundTrip: 2 * step}
	// A crowd's members get little more than polite users do, and at first have had no more.
	crowd = scene{diskRate: mib, floods: 200, rate: 35, bytes: kib, channels: 50, roundTrip: 2 * step, mayRefuse: 50}
	calm  = scene{diskRate: 50 * mib, burst: 1000, roundTrip: 2 * step}
)

func (s scene) with(change func(*scene)) scene {
	change(&s)
	return s
}

var scenes = map[string]scene{
	"floods":                   heavy,
	"floods, a quicker disk":   heavy.with(func(s *scene) { s.diskRate = 5 * mib }),
	"floods of large posts":    heavy.with(func(s *scene) { s.floods, s.rate, s.bytes = 8, 25, 30_000 }),
	"floods, slow commits":     heavy.with(func(s *scene) { s.slowCommit, s.mayRefuse = 1500*ms, s.burst }),
	"floods, a freeze":         heavy.with(func(s *scene) { s.freezeAt = burstAt - 100*ms }),
	"floods, an early freeze":  heavy.with(func(s *scene) { s.freezeAt = floodFrom + 500*ms }),
	"floods, a kill":           heavy.with(func(s *scene) { s.killAt = burstAt }),
	"floods, far":              heavy.with(func(s *scene) { s.roundTrip = 300 * ms }),
	"floods, far, a freeze":    heavy.with(func(s *scene) { s.roundTrip, s.freezeAt, s.lateFloods = 300*ms, burstAt-100*ms, true }),
	"a crowd":                  crowd,
	"a crowd, a kill":          crowd.with(func(s *scene) { s.killAt = burstAt }),
	"a crowd, a starved gate":  crowd.with(func(s *scene) { s.diskRate, s.gateCost = 50*mib, 500*time.Microsecond }),
	"one large channel":        crowd.with(func(s *scene) { s.diskRate, s.rate, s.channels, s.audience = 50*mib, 3, 0, 150_000 }),
	"a burst, slow commits":    calm.with(func(s *scene) { s.slowCommit = 1500 * ms }),
	"a burst, a freeze":        calm.with(func(s *scene) { s.freezeAt = burstAt - 100*ms }),
	"a burst, a kill":          calm.with(func(s *scene) { s.killAt = burstAt + 2*step }),
	"a burst, far":             calm.with(func(s *scene) { s.roundTrip = 300 * ms }),
	"a burst on a slow uplink": calm.with(func(s *scene) { s.burstUplink = 32_000 }),
}

func TestScenes(t *testing.T) {
	slow.Test(t)
	t.Parallel()
	for name, s := range scenes {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			w := play(s, 1, func(*world) {})
			polite, rest := w.check(t)
			t.Logf("| %s | %v | %v | %.2f |", name, polite, rest, float64(w.attempts)/float64(polite.saved+rest.saved))
			if polite.refused > s.mayRefuse || polite.unknown+rest.unknown > 0 || polite.slowest > onTime || rest.slowest > onTime && !s.lateFloods {
				t.Error("a post was late or unknown, or too many polite ones were refused")
			}
			if s.audience == 0 && w.attempts > 2*(polite.saved+rest.saved) {
				t.Error("most attempts were in vain")
			}
			for _, p := range w.posts {
				if p.at > floodUntil+calmFor/2 && (p.ack.Problem != nil || p.ended-p.at > 3*s.roundTrip+100*ms) {
					t.Fatalf("after the floods, %+v got %v", p, p.ack)
				}
			}
		})
	}
}

func TestAnOverloadedDiskIsKeptBusy(t *testing.T) {
	slow.Test(t)
	t.Parallel()
	for _, s := range []scene{heavy, crowd} {
		polite, rest := play(s, 2, func(*world) {}).check(t)
		could := (floodUntil - floodFrom).Seconds() * float64(s.diskRate) / float64((&wire.Send{Content: &wire.Content{Payload: zeros[:kib]}}).HeldBytes())
		if saved := polite.saved + rest.saved; float64(saved) < could {
			t.Errorf("%d floods: %d were saved, and the disk takes %.0f while they last", s.floods, saved, could)
		}
	}
}

// Only the outcomes' truth is checked here, since many faults at once may make posts late or unknown.
func TestOutcomesAreTrueUnderRandomFaults(t *testing.T) {
	slow.Test(t)
	t.Parallel()
	for seed := range uint64(24) {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			random := rand.New(rand.NewPCG(seed, 1))
			span := func(most time.Duration) time.Duration {
				return time.Duration(random.Int64N(int64(most))).Truncate(step)
			}
			s := scene{
				diskRate: mib / 8 << random.IntN(4), floods: 1 + random.IntN(8), rate: 100, bytes: 1 << random.IntN(14), channels: random.IntN(4),
				audience: 1 << random.IntN(18), burst: 200, roundTrip: 2*step + 2*span(150*ms), slowCommit: span(4 * second),
			}
			play(s, seed, func(w *world) {
				for at := span(second); at < floodUntil; at += 2*second + span(4*second) {
					w.at(at, func() { w.fail(random.IntN(2) == 0) })
				}
				for range 200 {
					cut := w.senders[random.IntN(min(2*s.floods, len(w.senders)))]
					w.at(span(floodUntil), func() { cut.cutUntil = w.now + span(second) })
				}
			}).check(t)
		})
	}
}
