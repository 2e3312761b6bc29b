package sendsim

import (
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"time"

	"github.com/shardline/shardline/internal/home/admit"
	"github.com/shardline/shardline/internal/home/intake"
	"github.com/shardline/shardline/internal/peer/outbox"
	"github.com/shardline/shardline/internal/proto/chain"
	"github.com/shardline/shardline/internal/proto/netmap"
	"github.com/shardline/shardline/internal/proto/wire"
	"github.com/shardline/shardline/test/sim/agenda"
)

const (
	ms, second = time.Millisecond, time.Second
	step       = 5 * ms
	kib, mib   = 1 << 10, 1 << 20
	// zeroMs is the wall time at which a run begins.
	zeroMs = 1 << 40

	primary, standby wire.LinkID = 1, 2
)

var zeros = make([]byte, chain.MaxPayloadBytes)

// world is one home and its senders.
type world struct {
	scene
	now    time.Duration
	random *rand.Rand
	timers agenda.Of[func()]
	group
	senders []*sender
	posts   []*post

	// gateAt is when the bridge in front can read the next of unread.
	gateAt   time.Duration
	unread   []arrival
	lateness intake.Lateness
	// passed are the attempts that the bridge has passed on and not yet answered.
	passed   map[int]func(*wire.Ack)
	attempts int
}

func newWorld(s scene, seed uint64) *world {
	w := &world{scene: s, random: rand.New(rand.NewPCG(seed, 0)), passed: map[int]func(*wire.Ack){}}
	limits := netmap.DefaultLimits()
	limits.UserMessageRate = 1000
	w.start(w, limits)
	return w
}

func (w *world) at(when time.Duration, event func()) {
	w.timers.Add((max(when, w.now) + step - 1).Truncate(step), event)
}

func (w *world) run(until time.Duration) {
	for ; w.now < until; w.now += step {
		for w.timers.Next() <= w.now {
			w.timers.Take()()
		}
		w.tick()
		for _, s := range w.senders {
			if w.now >= s.Deadline() {
				s.Tick(w.now)
			}
		}
	}
}

// forward is the bridge in front, which is slow if it is starved.
func (w *world) forward(send *wire.Send, answer func(*wire.Ack)) {
	w.unread = append(w.unread, arrival{send, answer})
	if len(w.unread) == 1 {
		w.gateAt = max(w.gateAt, w.now)
		w.readArrivals()
	}
}

type arrival struct {
	send   *wire.Send
	answer func(*wire.Ack)
}

func (w *world) readArrivals() {
	for ; len(w.unread) > 0 && w.gateAt <= w.now; w.unread = w.unread[1:] {
		next := w.unread[0]
		w.gateAt += w.gateCost
		if late := w.lateness.Judge(w.now, zeroMs+w.now.Milliseconds(), 0, next.send); late != nil {
			next.answer(late)
		} else {
			w.pass(next.send, next.answer)
		}
	}
	if len(w.unread) > 0 {
		w.at(w.gateAt, w.readArrivals)
	}
}

func (w *world) pass(send *wire.Send, answer func(*wire.Ack)) {
	w.at(w.gateAt+w.roundTrip/2, func() {
		w.attempts++
		number := w.attempts
		w.passed[number] = answer
		w.offer(admit.Request{Send: send, Arrived: w.now, Done: func(ack *wire.Ack) {
			if w.passed[number] != nil {
				answer(ack)
			}
			if !ack.Held {
				delete(w.passed, number)
			}
		}})
	})
}

// loseLeader is the bridge's answer to what it had passed to a leader that is gone.
func (w *world) loseLeader() {
	for _, number := range slices.Sorted(maps.Keys(w.passed)) {
		w.passed[number](&wire.Ack{Problem: wire.Problemf(wire.Code_CODE_UNKNOWN, "lost").WithRetry(50 * ms)})
	}
	clear(w.passed)
}

// sender is a peer with two links.
type sender struct {
	*world
	*outbox.Outbox
	user string
	// roundTrip is to its own bridge.
	roundTrip time.Duration
	// uplinkRate is in bytes a second, or 0 for no limit.
	uplinkRate int
	uploadedAt time.Duration
	// The primary loses all that crosses it until cutUntil.
	cutUntil time.Duration
}

func (w *world) newSender(user string) *sender {
	s := &sender{world: w, user: user, roundTrip: w.roundTrip}
	s.Outbox = outbox.New(s, s)
	s.CheckLinks(0)
	w.senders = append(w.senders, s)
	return s
}

func (s *sender) Send(link wire.LinkID, m wire.Message) {
	send := m.(*wire.Send)
	send.Content.User, send.Content.Sender, send.Route = s.user, zeros[:32], uint64(link)
	works := func() bool { return link == standby || s.now >= s.cutUntil }
	if s.uplinkRate > 0 {
		s.uploadedAt = max(s.uploadedAt, s.now) + time.Duration(len(send.Content.Payload)+100)*second/time.Duration(s.uplinkRate)
	}
	number := send.Attempt
	s.at(max(s.uploadedAt, s.now)+s.roundTrip/2, func() {
		if !works() {
			return
		}
		s.forward(send, func(ack *wire.Ack) {
			s.at(s.now+s.roundTrip, func() {
				if ack.Attempt = number; works() {
					s.Ack(s.now, ack)
				}
			})
		})
	})
}

func (s *sender) Close(wire.LinkID, *wire.Problem)            {}
func (s *sender) Links() (wire.LinkID, wire.LinkID)           { return primary, standby }
func (s *sender) Answering() bool                             { return true }
func (s *sender) Queues(time.Duration) (_, _ time.Duration)   { return 0, 0 }
func (s *sender) Stalled(time.Duration)                       {}
func (s *sender) MayHaveModerated(string) bool                { return false }
func (s *sender) MayHavePosted(string) bool                   { return true }
func (s *sender) NetworkMs(now time.Duration) int64           { return zeroMs + now.Milliseconds() }
func (s *sender) RTT() time.Duration                          { return s.roundTrip }
func (s *sender) UploadingUntil() time.Duration               { return 0 }
func (s *sender) UploadTime(time.Duration, int) time.Duration { return 0 }

type post struct {
	user, channel, key string
	polite             bool
	at, ended          time.Duration
	ack                *wire.Ack
}

func (s *sender) post(channel string, bytes int, polite bool) {
	p := &post{user: s.user, channel: channel, key: fmt.Sprint(len(s.posts)), polite: polite, at: s.now}
	s.posts = append(s.posts, p)
	frame := &wire.Content{Channel: channel, Key: p.key, Salt: zeros[:chain.SaltBytes], Payload: zeros[:bytes]}
	s.Add(s.now, &outbox.Send{Content: frame, Done: func(ack *wire.Ack) { p.ack, p.ended = ack, s.now }})
}
