package feed

import (
	"errors"
	"sync/atomic"
	"time"

	"github.com/shardline/shardline/internal/base/ordered"
	"github.com/shardline/shardline/internal/home/intake"
	"github.com/shardline/shardline/internal/proto/wire"
)

var errSilent = errors.New("it fell silent")

// TrunkEffects is what trunks ask of their driver.
type TrunkEffects interface {
	wire.Links
	// DialTrunk starts a trunk's link and says Hello, or returns zero if the map has no such bridge.
	DialTrunk(t *Trunk) wire.LinkID
	// TrunkEnded follows the end of a trunk's link.
	TrunkEnded(now time.Duration, t *Trunk, cause error)
	// LeaderOf returns a home's leader as the bridge knows it, or "".
	LeaderOf(shard uint32) string
	// AnswerPeer takes the ack of an attempt that one of the bridge's own peers made.
	AnswerPeer(peer wire.LinkID, ack *wire.Ack)
}

// Trunks are the links over which a bridge asks other bridges, and itself. They are dialled when first
// needed. Each attempt that goes over one is answered: by the other end, or as unknown when that is lost.
type Trunks struct {
	// Now is the time of the driver's last tick, which is exact enough for timing requests.
	Now time.Duration

	name    string
	effects TrunkEffects
	// byName also has those that have ended.
	byName map[trunkName]*Trunk
	byLink ordered.Map[wire.LinkID, *Trunk]

	earlyMarks map[uint32]earlyMark
	lateness   intake.Lateness
	// groupTimes has each home's time at the last Watch, while late sends are being refused.
	groupTimes atomic.Pointer[[]int64]
	skews      atomic.Pointer[map[uint32]time.Duration]
	delays     atomic.Pointer[map[string]time.Duration]
}

type trunkName struct {
	bridge string
	role   wire.Role
}

// NewTrunks returns those of the named bridge, which has none yet.
func NewTrunks(name string, effects TrunkEffects) *Trunks {
	return &Trunks{name: name, effects: effects, byName: map[trunkName]*Trunk{}, earlyMarks: map[uint32]earlyMark{}}
}

// To returns the trunk to a bridge, or nil if there is no such bridge or its link has just failed.
func (ts *Trunks) To(bridge string, role wire.Role) *Trunk {
	name := trunkName{bridge, role}
	if t := ts.byName[name]; t != nil && (t.Link != 0 || ts.Now < t.endedAt+redialWait) {
		return ts.Over(t.Link)
	}
	t := &Trunk{Attempts: Attempts{From: ts.name, To: bridge}, Role: role, heardAt: ts.Now, pingAt: wire.Never, pingedAt: ts.Now + time.Second}
	if t.Link = ts.effects.DialTrunk(t); t.Link == 0 {
		return nil
	}
	before := ts.byName[name]
	ts.byName[name] = t
	ts.byLink.Put(t.Link, t)
	if before != nil && before.passage.waitsSince != 0 {
		t.passage.waitsSince, t.passage.redialled = before.passage.waitsSince, ts.Now
		ts.ping(t, padding)
	} else {
		ts.ping(t, nil)
	}
	return t
}

// Over returns the trunk that a link is, or nil.
func (ts *Trunks) Over(link wire.LinkID) *Trunk { return ts.byLink.Get(link) }

// All visits the trunks that have a link. The loop may end the one that it is visiting.
func (ts *Trunks) All(yield func(*Trunk) bool) { ts.byLink.All(yield) }

// Tell sends a bridge a frame, if it can.
func (ts *Trunks) Tell(bridge string, message wire.Message) {
	if t := ts.To(bridge, wire.Role_ROLE_FEED); t != nil {
		ts.effects.Send(t.Link, message)
	}
}

// Ask is Tell for a frame that is answered at once.
func (ts *Trunks) Ask(bridge string, message wire.Message) {
	if t := ts.To(bridge, wire.Role_ROLE_FEED); t != nil {
		t.Asked(ts.Now)
		ts.effects.Send(t.Link, message)
	}
}

// hearing returns whether the link to a seat answers, which dials it if there is none.
func (ts *Trunks) hearing(now time.Duration) func(seat string) bool {
	return func(seat string) bool {
		t := ts.To(seat, wire.Role_ROLE_FEED)
		return t != nil && t.alive(now)
	}
}

// Forward passes a peer's attempt towards its home's leader, unless it is too late. It reports false if it reaches no seat.
func (ts *Trunks) Forward(now time.Duration, feeds *Reader, shard uint32, hedge bool, send *wire.Send) bool {
	return ts.forward(now, feeds, shard, hedge, false, send)
}

// ForwardUnlessFlooded is Forward for the attempt of a busy link, which a flood's gate may refuse.
func (ts *Trunks) ForwardUnlessFlooded(now time.Duration, feeds *Reader, shard uint32, hedge bool, send *wire.Send) bool {
	return ts.forward(now, feeds, shard, hedge, true, send)
}

func (ts *Trunks) forward(now time.Duration, feeds *Reader, shard uint32, hedge, ofBusyLink bool, send *wire.Send) bool {
	if late := ts.lateness.Judge(now, feeds.groupMs(now, shard), ts.Skew(shard), send); late != nil {
		ts.effects.AnswerPeer(wire.LinkID(send.Route), late)
		return true
	}
	send.AliveMs, send.ToldMs = feeds.aliveMs(shard, send), 0
	to := Destination{Shard: shard, Leader: ts.effects.LeaderOf(shard)}
	return ts.pass(ts.To(feeds.Route(shard, to.Leader, hedge, ts.hearing(now)), wire.Role_ROLE_FEED), to, ofBusyLink, send)
}

// PassOn passes another bridge's attempt to the leader. It reports false if this seat is to answer it:
// because it leads, or reaches no leader, or is the second seat to get it.
func (ts *Trunks) PassOn(from wire.LinkID, to Destination, send *wire.Send) bool {
	if send.Via != 0 || to.Leader == ts.name {
		return false
	}
	t := ts.To(to.Leader, wire.Role_ROLE_FEED)
	if t != nil {
		send.Via = uint64(from)
	}
	return ts.pass(t, to, false, send)
}

func (ts *Trunks) pass(t *Trunk, to Destination, ofBusyLink bool, send *wire.Send) bool {
	if t == nil {
		return false
	}
	if refusal := t.Refusal(ts.Now, send, ofBusyLink); refusal != nil {
		ts.sendBack(refusal)
		return true
	}
	t.Asked(ts.Now)
	t.Pass(ts.Now, to, send)
	ts.effects.Send(t.Link, send)
	return true
}

// Return sends each ack that came over a trunk one step back along the way of its attempt.
func (ts *Trunks) Return(from *Trunk, acks ...*wire.Ack) {
	before, work := from.bytes, from.work()
	for _, ack := range acks {
		from.Answer(ack)
	}
	from.gate.Answered(ts.Now, work-from.work())
	from.passage.noteAck(ts.Now, before-from.bytes)
	ts.sendAllBack(acks)
}

func (ts *Trunks) sendAllBack(acks []*wire.Ack) {
	for _, ack := range acks {
		ts.sendBack(ack)
	}
}

func (ts *Trunks) sendBack(ack *wire.Ack) {
	if asker := wire.LinkID(ack.Via); asker != 0 {
		ack.Via = 0
		ts.effects.Send(asker, ack)
		return
	}
	peer := wire.LinkID(ack.Route)
	ack.Route, ack.Shard, ack.Leader = 0, 0, ""
	ts.effects.AnswerPeer(peer, ack)
}

// Watch tests the trunks on which something waits, and moves the feeds off those that fail. It is due
// after each of the feeds' ticks that watched.
func (ts *Trunks) Watch(now time.Duration, feeds *Reader) {
	for t := range ts.All {
		silence := max(now-t.heardAt, t.passage.stuckFor(now))
		// A leader behind a long queue is never silent, and hears of its end too late to answer for it.
		ts.sendAllBack(t.Deposed(max(silence, t.passage.delay(now)-doubtTime), ts.effects.LeaderOf))
		if t.open.Len() > 0 {
			ts.timeOverdueAttempts(now, t)
			t.Asked(t.heardAt + doubtTime)
			if silence > deposedSilence {
				feeds.watchAt = min(feeds.watchAt, now+electionWatch)
				feeds.dueAt = min(feeds.dueAt, feeds.watchAt)
			}
		}
		switch {
		case now-deadTime > t.pingedAt:
			ts.End(now, t, errSilent)
		case now >= t.pingAt && t.pingedAt == wire.Never:
			t.pingedAt = now
			ts.ping(t, nil)
		}
	}
	ts.publishGroupTimes(now, feeds)
	ts.publishSkews(feeds)
	ts.publishDelays(now)
	feeds.detour(now, ts.hearing(now))
}

// End closes a trunk's link, and answers all its attempts.
func (ts *Trunks) End(now time.Duration, t *Trunk, cause error) {
	ts.effects.Close(t.Link, nil)
	ts.byLink.Delete(t.Link)
	t.Link, t.endedAt = 0, now
	ts.sendAllBack(t.Lost())
	ts.effects.TrunkEnded(now, t, cause)
}
