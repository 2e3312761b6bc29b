package signals

import (
	"fmt"
	"math/rand/v2"
	"testing"
	"time"

	"github.com/shardline/shardline/internal/proto/wire"
)

const step, ample = 25 * time.Millisecond, 256 << 20

// world has bridges that are named by their numbers, which are also their links. A frame takes one step.
type world struct {
	now      time.Duration
	route    Route
	couriers []*Courier
	seats    map[string]*Seat
	flying   []func()
	loses    func() bool
}

type end struct {
	*world
	self int
}

func (w *world) networkMs() int64 { return 1e12 + w.now.Milliseconds() }
func (end) Home(string) uint32    { return 0 }
func (e end) Route(uint32) Route  { return e.route }

func (end) Close(wire.LinkID, *wire.Problem) {}

func (e end) Tell(to string, m wire.Message) {
	e.flying = append(e.flying, func() {
		e.seats[to].Take(e.now, e.networkMs(), fmt.Sprint(e.self), wire.LinkID(e.self), m.(*wire.Pins))
	})
}

// Send loses nothing, since that would take the link, and a courier's next frame would come over another.
func (e end) Send(to wire.LinkID, m wire.Message) {
	e.couriers[to].Take(e.networkMs(), fmt.Sprint(e.self), m.(*wire.Boards), func(*Channel) {})
}

func newWorld(bridges int) *world {
	w := &world{route: Route{[3]string{"0", "1", "2"}, "0"}, seats: map[string]*Seat{}, loses: func() bool { return false }}
	for i := range bridges {
		w.couriers, w.seats[fmt.Sprint(i)] = append(w.couriers, NewCourier(end{w, i})), NewSeat(end{w, i}, ample)
	}
	return w
}

func (w *world) pass(span time.Duration) {
	for until := w.now + span; w.now < until; w.now += step {
		arriving := w.flying
		w.flying = nil
		for _, arrive := range arriving {
			if !w.loses() {
				arrive()
			}
		}
		for i, c := range w.couriers {
			c.Tick(w.now)
			w.seats[fmt.Sprint(i)].Tick(w.now, w.networkMs())
		}
	}
}

type ear struct {
	courier *Courier
	channel *Channel
	user    string
	told    Told
}

func (w *world) churn(random *rand.Rand) (ears []*ear) {
	w.loses = func() bool { return random.IntN(5) == 0 }
	for range 300 {
		courier, user := w.couriers[random.IntN(len(w.couriers))], fmt.Sprint(random.IntN(12))
		switch seats := random.Perm(len(w.couriers)); random.IntN(8) {
		case 0, 1, 2:
			online := random.IntN(2) == 0
			told := Told{Signals: !online, Online: online}
			ears = append(ears, &ear{courier, courier.Listen("club", user, told), user, told})
		case 3, 4:
			if len(ears) > 0 {
				ears[0].courier.Release(ears[0].channel, ears[0].user, ears[0].told)
				ears = ears[1:]
			}
		case 5:
			w.route = Route{[3]string{fmt.Sprint(seats[0]), fmt.Sprint(seats[1]), fmt.Sprint(seats[2])}, fmt.Sprint(seats[0])}
		case 6:
			w.seats[fmt.Sprint(seats[0])] = NewSeat(end{w, seats[0]}, ample)
		default:
			courier.Carry(w.networkMs(), &wire.Signal{Channel: "club", User: user, Payload: []byte{1}, LifetimeMs: 2000, Stamp: w.networkMs() * 1000})
		}
		w.pass(time.Duration(random.IntN(8)) * step)
	}
	w.loses = func() bool { return false }
	return ears
}

func TestAfterLossesRestartsAndMovesCountsAreExactAndNothingIsLeftBehind(t *testing.T) {
	for seed := range uint64(200) {
		w := newWorld(5)
		ears := w.churn(rand.New(rand.NewPCG(seed, 0)))
		// A courier whose last frame was lost has nothing more to say, so the seat counts it until it forgets it.
		w.pass(forgetTime - 2*writeGap)
		w.couriers[4].Carry(w.networkMs(), &wire.Signal{Channel: "club", User: "ada", Payload: []byte{1}, LifetimeMs: 9000, Stamp: w.networkMs() * 1000})
		w.pass(time.Second)
		online := map[string]bool{}
		for _, e := range ears {
			if e.told.Online {
				online[e.user] = true
			}
		}
		for _, e := range ears {
			if news := e.channel.News(&e.told, w.networkMs()); e.told.Online && int(news.GetOnline()) != len(online) || e.told.Signals && news.GetCount() != 1 {
				t.Fatalf("seed %d: %d are online and one has a signal, and a listener got %v", seed, len(online), news)
			}
			e.courier.Release(e.channel, e.user, e.told)
		}
		w.pass(wire.MaxSignalLifetime + time.Second)
		for name, seat := range w.seats {
			if len(seat.boards)+seat.marks+seat.askers.Len() > 0 {
				t.Fatalf("seed %d: seat %s keeps %d boards, %d marks and %d askers", seed, name, len(seat.boards), seat.marks, seat.askers.Len())
			}
		}
	}
}

func TestASignalThatWaitedInAFrozenBridgeReplacesNoLaterOne(t *testing.T) {
	w, told := newWorld(5), Told{Signals: true}
	channel, stamp := w.couriers[0].Listen("club", "bob", told), w.networkMs()*1000
	w.couriers[3].Carry(w.networkMs(), &wire.Signal{Channel: "club", User: "ada", Stamp: stamp + 1})
	w.pass(20 * time.Second)
	w.couriers[4].Carry(w.networkMs(), &wire.Signal{Channel: "club", User: "ada", Payload: []byte("typing"), LifetimeMs: 60_000, Stamp: stamp})
	w.pass(time.Second)
	if news := channel.News(&told, w.networkMs()); news.Count != 0 || len(news.Signals[0].Payload) > 0 {
		t.Errorf("the listener got %v", news)
	}
}

// BenchmarkASeatOfTheTownSquare times one second in which 300 bridges bring 2,000 signals from 20,000 users.
func BenchmarkASeatOfTheTownSquare(b *testing.B) {
	w, user := newWorld(300), 0
	w.route.Seats = [3]string{"0"}
	for _, c := range w.couriers {
		c.Listen("square", "ada", Told{Signals: true})
	}
	for b.Loop() {
		for range time.Second / step {
			for range 50 {
				user++
				w.couriers[user%300].Carry(w.networkMs(), &wire.Signal{Channel: "square", User: fmt.Sprint(user % 20_000), Payload: []byte("typing"), LifetimeMs: 6000, Stamp: w.networkMs() * 1000})
			}
			w.pass(step)
		}
	}
}
