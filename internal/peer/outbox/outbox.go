// Package outbox is a sender's pipeline: it makes attempts until each send is saved, refused or
// given up as unknown, and keeps a channel's sends in order. It does no IO.
//
// Order does not rest on any timing. Each attempt names the unsettled send before it, and the home
// saves it only behind that one. A forced epoch can lose that one after its ack, so an attempt and
// its answer count only in the epoch for which it was made.
//
// The TypeScript client has the same machine, and both must replay the transcripts in testdata.
package outbox

import (
	"slices"
	"time"

	"github.com/shardline/shardline/internal/base/ordered"
	"github.com/shardline/shardline/internal/proto/chain"
	"github.com/shardline/shardline/internal/proto/wire"
)

const (
	// Patience is how long a send is attempted before its outcome is unknown.
	Patience = 12 * time.Second
	// YoungDoubt is how long a post has to get its answer. Under a retention that is about as short, its home judges each repeat.
	YoungDoubt = 15 * time.Second
	// maxSends and maxBytes bound the unsettled sends.
	maxSends  = 1 << 15
	maxBytes  = 64 << 20
	retryHint = 250 * time.Millisecond
)

// Uplink is what an outbox needs to know of the bridges.
type Uplink interface {
	Links() (primary, standby wire.LinkID)
	// Answering is about the primary.
	Answering() bool
	// Stalled says that a send has had no answer, and has no standby to try.
	Stalled(now time.Duration)
	MayHavePosted(channel string) bool
	MayHaveModerated(channel string) bool
	NetworkMs(now time.Duration) int64
	RTT() time.Duration
	// Queues returns the one that stands on the way from the bridges, and the one that the primary has announced.
	Queues(now time.Duration) (seen, announced time.Duration)
	UploadingUntil() time.Duration
	UploadTime(now time.Duration, bytes int) time.Duration
}

// Home is where a channel is saved.
type Home struct {
	Shard, Epoch uint32
}

// Send is one message on its way.
type Send struct {
	// Content has what is the same in every attempt.
	Content *wire.Content
	// Done gets the outcome once: the ID, or a problem. With CODE_UNKNOWN the message may have been
	// saved, and with any other problem this send saved nothing.
	Done func(*wire.Ack)
	// DoubtedMs is as in wire.Send. Once it is older than YoungDoubt, the send is refused with wire.LevelRefusal if a bridge would drop it.
	DoubtedMs int64
	// MayLeave, if set, is asked before the first attempt. If it says no, it is asked again at the next review, or at Release.
	MayLeave func(now time.Duration) bool

	lane    *lane
	addedAt time.Duration
	// saltedMs is what the home's time was taken to be when the salt was made.
	saltedMs int64
	// open are the attempts that may be saved, oldest first.
	open []*attempt
	// flying is the attempt whose answer it waits for, or nil while it waits for its turn.
	flying *attempt
	// refusal is one that came while another attempt was open.
	refusal *wire.Problem
	patient bool
	// try is set in a write to state.
	try *try
}

func (s *Send) bytes() int { return s.Content.HeldBytes() }

func (s *Send) cleared(now time.Duration) bool {
	if s.MayLeave != nil && s.MayLeave(now) {
		s.MayLeave = nil
	}
	return s.MayLeave == nil
}

func (s *Send) doubtedMs(nowMs int64) int64 {
	if nowMs-s.DoubtedMs <= YoungDoubt.Milliseconds() {
		return 0
	}
	return s.DoubtedMs
}

type attempt struct {
	number    uint64
	send      *Send
	link      wire.LinkID
	at, dueAt time.Duration
	// ahead is the bytes that were in flight to its home, with its own, and allAhead those to all homes.
	ahead, allAhead int
	madeMs          int64
	expiresMs       int64
	epoch           uint32
	term            uint64
	answered        bool
	// looksUp is set if it can save nothing, and only asks about these later writes.
	looksUp []*write
}

// Outbox holds a peer's unsettled sends.
type Outbox struct {
	// Boot names this run of the program, whose first attempt was at beganAt. With it the home keeps the
	// attempts of the user's earlier runs from landing behind these.
	Boot uint64
	// Salts gives a send its salt at its first attempt, when network time is known.
	Salts *chain.Salts
	// Backlog returns the bytes that wait to leave over a link.
	Backlog func(wire.LinkID) int
	// ToldMs returns the time as a link's bridge has told it, or 0.
	ToldMs func(now time.Duration, link wire.LinkID) int64
	// Retention returns a channel's, or 0 if it has none.
	Retention func(channel string) time.Duration
	// User returns the peer's own user, or "" while that is not known.
	User    func() string
	beganAt time.Duration
	// endedUnknown counts the sends that have, since the last TakeUnknown.
	endedUnknown uint32

	links  wire.Links
	uplink Uplink
	homeOf func(channel string) Home

	// homes are by shard, and busy are those with sends.
	homes map[uint32]*home
	busy  ordered.Map[uint32, *home]
	// attempts are those that await an answer.
	attempts    map[uint64]*attempt
	lastAttempt uint64
	// sends and bytes count what is unsettled.
	sends, bytes int
	writes       writes
	order        writeOrder
	room
	seen linkState
	// distance is the least round trip to the bridge since the outbox was last empty. A queue lengthens the present one.
	distance time.Duration
}

func (o *Outbox) measureDistance() {
	if rtt := min(o.uplink.RTT(), farthest); o.distance == 0 || rtt < o.distance {
		o.distance = rtt
	}
}

type linkState struct {
	primary, standby wire.LinkID
	answering        bool
}

// New returns an empty outbox.
func New(links wire.Links, uplink Uplink) *Outbox {
	return &Outbox{
		links: links, uplink: uplink, homeOf: func(string) Home { return Home{} },
		Backlog: func(wire.LinkID) int { return 0 }, ToldMs: func(time.Duration, wire.LinkID) int64 { return 0 },
		User: func() string { return "someone" }, homes: map[uint32]*home{}, attempts: map[uint64]*attempt{},
		Retention: func(string) time.Duration { return 0 },
	}
}

// SetHomes follows a new map, and moves the lanes whose home has a new epoch.
func (o *Outbox) SetHomes(now time.Duration, homeOf func(channel string) Home) {
	o.homeOf = homeOf
	var moved []*lane
	for h := range o.busy.All {
		for l := range h.lanes.All {
			if homeOf(l.channel) != h.Home {
				h.rewind(l, 0)
				h.dropLane(l)
				moved = append(moved, l)
			}
		}
	}
	for _, old := range moved {
		for _, send := range old.queue {
			o.laneOf(now, old.LaneKey).push(send)
		}
		old.queue = nil
	}
	for h := range o.busy.All {
		h.fill(now)
	}
	o.callLine(now)
}

func (o *Outbox) laneOf(now time.Duration, key LaneKey) *lane {
	at := o.homeOf(key.channel)
	h := o.homes[at.Shard]
	if h == nil || h.Home != at {
		h = &home{Outbox: o, Home: at, pace: pace{quickest: farBridges}, faultAt: now, ghosts: ghosts{}}
		o.homes[at.Shard] = h
	}
	l := h.lanes.Get(key)
	if l == nil {
		l = h.addLane(now, key)
	}
	return l
}

// Add queues a send behind the earlier ones with its LaneKey.
func (o *Outbox) Add(now time.Duration, send *Send) {
	if o.sends >= maxSends || o.bytes+send.bytes() > maxBytes {
		o.TurnAway(send, wire.Problemf(wire.Code_CODE_OVERLOADED, "too many sends are unsettled").WithRetry(retryHint))
		return
	}
	if send.try = o.order.begin(send.Content); send.try.overtaken() {
		o.end(send, &wire.Ack{Overtaken: true})
		return
	}
	if o.sends == 0 {
		// The link may be another by now.
		o.fitting, o.distance = 0, 0
	}
	o.sends, o.bytes, send.addedAt = o.sends+1, o.bytes+send.bytes(), now
	send.patient = send.writesState() && o.writes.add(now)
	o.laneOf(now, LaneKeyOf(send.Content)).push(send)
	if h := send.lane.home; h.stall != nil && !send.writesState() && o.sends == o.writes.unsettled+1 {
		// A post does not wait out the pause of the writes before it.
		h.scout(now)
	}
	send.lane.home.fill(now)
	o.callLine(now)
}

// TurnAway ends a send in place of Add. A write still gets its place before those that are made later.
func (o *Outbox) TurnAway(send *Send, why *wire.Problem) {
	send.try = o.order.begin(send.Content)
	o.end(send, &wire.Ack{Problem: why})
}

// SendOf returns the content of an attempt that awaits its answer, or nil, and when its send was made.
func (o *Outbox) SendOf(attempt uint64) (_ *wire.Content, addedAt time.Duration) {
	if made := o.attempts[attempt]; made != nil {
		return made.send.Content, made.send.addedAt
	}
	return nil, 0
}

// Ack handles the answer to an attempt, or the word that it is held.
func (o *Outbox) Ack(now time.Duration, ack *wire.Ack) {
	made := o.attempts[ack.Attempt]
	if made == nil {
		return
	}
	h := made.send.lane.home
	if o.notePassed(now, made); !ack.Held {
		o.close(made, ack.Problem)
	}
	// Were an old epoch's answer to settle the send, a new attempt could still save it, behind later sends.
	if made.epoch == h.Epoch {
		h.take(now, made, ack)
		h.fill(now)
		o.callLine(now)
	}
}

func (o *Outbox) close(made *attempt, problem *wire.Problem) {
	delete(o.attempts, made.number)
	if made.answered = true; problem != nil && problem.Code != wire.Code_CODE_UNKNOWN {
		made.send.open = slices.DeleteFunc(made.send.open, func(a *attempt) bool { return a == made })
	}
}

func (o *Outbox) finish(send *Send, ack *wire.Ack) {
	for _, made := range send.open {
		delete(o.attempts, made.number)
	}
	o.sends, o.bytes = o.sends-1, o.bytes-send.bytes()
	if send.writesState() {
		o.writes.unsettled--
	}
	if ack.Problem.GetCode() == wire.Code_CODE_UNKNOWN {
		o.endedUnknown++
	}
	o.end(send, ack)
}

func (o *Outbox) end(send *Send, ack *wire.Ack) {
	o.order.end(send.try, ack)
	send.Done(ack)
}

// TakeUnknown returns how many sends have ended unknown since the last call.
func (o *Outbox) TakeUnknown() (count uint32) {
	count, o.endedUnknown = o.endedUnknown, 0
	return count
}

// CheckLinks repeats what was on a link that is gone.
func (o *Outbox) CheckLinks(now time.Duration) {
	o.checkUser(now)
	primary, standby := o.uplink.Links()
	state := linkState{primary, standby, o.uplink.Answering()}
	if state == o.seen {
		return
	}
	wasOffline := o.seen.primary == 0 && o.seen.standby == 0
	o.seen = state
	for h := range o.busy.All {
		if wasOffline {
			h.expectCrowd(now)
		}
		if h.link == 0 || h.link != primary && h.link != standby {
			h.changeLink(now)
		}
		h.fill(now)
	}
	o.callLine(now)
}

// checkUser lets the writes go that have waited for the peer to know its user.
func (o *Outbox) checkUser(now time.Duration) {
	user := o.User()
	if user == o.order.user {
		return
	}
	o.order.setUser(user)
	o.Release(now)
}

// Release looks again at the sends that were held back.
func (o *Outbox) Release(now time.Duration) {
	for h := range o.busy.All {
		for l := range h.lanes.All {
			l.takeTurn()
		}
		h.fill(now)
	}
}

// Tick repeats what seems lost, and ends the sends that are out of time.
func (o *Outbox) Tick(now time.Duration) {
	for h := range o.busy.All {
		h.tick(now)
	}
	o.callLine(now)
}

// Deadline returns when Tick is next due.
func (o *Outbox) Deadline() time.Duration {
	due := wire.Never
	for _, h := range o.busy.Values() {
		due = min(due, h.reviewAt, h.resendAt())
	}
	return due
}

// Close gives up every send.
func (o *Outbox) Close(now time.Duration) {
	for h := range o.busy.All {
		for l := range h.lanes.All {
			h.giveUp(now, l)
		}
	}
}
