package outbox

import (
	"time"

	"github.com/shardline/shardline/internal/proto/wire"
)

const (
	// lineTime is how long a send may wait for room at a crowded home, and still be on time.
	lineTime = time.Second
	// wariestSends is how many sends a lane has in flight after a setback that was no refusal.
	wariestSends = 8
	maxHint      = 10 * time.Second
)

var noBridge = &wire.Problem{Detail: "no bridge has been in reach"}

// LaneKey is shared by the sends that keep their order. State has limits of its own, so a write
// must not wait for a post that slow mode holds back. So has each user that a backend acts for.
type LaneKey struct {
	channel, user string
	state         bool
}

// LaneKeyOf returns a send's.
func LaneKeyOf(send *wire.Content) LaneKey {
	return LaneKey{channel: send.Channel, user: send.User, state: send.Kind == wire.Kind_KIND_STATE}
}

// lane is the sends with one key. The first few of them are in flight.
type lane struct {
	LaneKey
	home   *home
	serial int
	queue  []*Send
	sent   int
	inTurn bool
	// trustsFrom is the first attempt that has not been given up.
	trustsFrom uint64
	// After a setback it rests, and then has no more than most in flight, which each saved send raises by step.
	restsUntil time.Duration
	most, step int
	setback    *wire.Problem
}

func (l *lane) push(send *Send) {
	send.lane, l.queue = l, append(l.queue, send)
	l.takeTurn()
}

func (l *lane) ready() bool {
	return l.restsUntil == 0 && l.sent < min(len(l.queue), l.most) && !l.queue[l.sent].try.held()
}

func (l *lane) takeTurn() {
	if !l.ready() || l.inTurn {
		return
	}
	line := &l.home.turns
	if len(l.queue[l.sent].open) > 0 {
		line = &l.home.doubts
	}
	l.inTurn, *line = true, append(*line, l)
}

// behind names what the next attempt may only be saved behind.
func (l *lane) behind(now time.Duration) *wire.Behind {
	if l.sent > 0 {
		before := l.queue[l.sent-1].Content
		return &wire.Behind{Key: before.Key, Salt: before.Salt}
	}
	ahead := l.home.ghosts.ahead(now, l.queue[0].Content)
	if twin, ok := l.twin(l.home.order.user); ok && l.state {
		if g := l.home.ghosts[twin]; now < g.forgetAt && g.last.GetLapsesMs() > ahead.GetLapsesMs() {
			return g.last
		}
	}
	return ahead
}

// twin returns the other key of the peer's own sends, which may or may not name its user.
func (k LaneKey) twin(ownUser string) (_ LaneKey, ok bool) {
	switch k.user {
	case "":
		k.user = ownUser
	case ownUser:
		k.user = ""
	default:
		return k, false
	}
	return k, ownUser != ""
}

// rest starts a lane again a little later, for a problem that is its channel's alone.
func (h *home) rest(now time.Duration, l *lane, problem *wire.Problem) {
	h.rewind(l, 0)
	l.setback = problem
	l.restsUntil, l.most, l.step = now+min(max(problem.Retry(), setbackWait), time.Second), wariestSends, maxSends
	if h.reviewAt = min(h.reviewAt, l.restsUntil); problem.Code == wire.Code_CODE_OVERLOADED {
		l.most, l.step = 1, 1
	}
}

// review wakes a lane that has rested or was held, and ends its sends that are overtaken or out of time.
func (h *home) review(now time.Duration, l *lane) {
	for l.sent < len(l.queue) && l.queue[l.sent].try.overtaken() {
		h.settle(l.queue[l.sent], &wire.Ack{Overtaken: true})
	}
	if len(l.queue) == 0 {
		return
	}
	if now >= l.queue[0].addedAt+Patience || h.missesItsTurn(now, l) {
		h.giveUp(now, l)
		return
	}
	if late := h.firstLate(now, l); late != nil {
		problem := &wire.Problem{Code: wire.Code_CODE_OVERLOADED, Detail: "the channel's shard takes sends more slowly than this peer makes them"}
		h.refuseFrom(late, problem.WithRetry(h.hint(now, late)))
	}
	if now >= l.restsUntil {
		l.restsUntil = 0
		l.takeTurn()
	} else {
		h.reviewAt = min(h.reviewAt, l.restsUntil)
	}
}

// firstLate returns a send that has waited too long for room, and can still be refused. Unless the home's
// window holds it back it may wait twice as long. The wait for a fault to pass or the flight to widen counts only
// at a home that is known to be crowded, where the attempt has a queue still to come.
func (h *home) firstLate(now time.Duration, l *lane) *Send {
	madeBy := now - lineTime
	if now >= h.grantedUntil || h.granted > h.limit {
		if madeBy -= lineTime + h.pathTime(now, h.allFlying); now >= max(h.limitedUntil, h.grantedUntil) && (!l.inTurn || max(h.flowsSince, h.widenedAt) >= madeBy) {
			return nil
		}
	}
	for _, send := range l.queue[l.sent:] {
		if send.addedAt > madeBy {
			break
		}
		if len(send.open) == 0 {
			return send
		}
	}
	return nil
}

// hint spreads a backlog's return over about the time that its windows would take.
func (h *home) hint(now time.Duration, send *Send) time.Duration {
	backlog := min(lineTime*time.Duration(h.bytes)/time.Duration(max(h.window(now), send.bytes())), maxHint-lineTime)
	const steps = 64
	return lineTime + backlog*time.Duration(send.lane.serial*37%steps)/steps
}
