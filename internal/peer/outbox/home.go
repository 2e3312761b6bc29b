package outbox

import (
	"cmp"
	"slices"
	"strings"
	"time"

	"github.com/shardline/shardline/internal/base/ordered"
	"github.com/shardline/shardline/internal/proto/feature"
	"github.com/shardline/shardline/internal/proto/wire"
)

const (
	// lifetime is how long an attempt can be saved. Later sends may wait this long behind an unknown one.
	lifetime = 3 * time.Second
	// longestLife is a little under what a home allows. A repeat can arrive at once, however slow its link.
	longestLife = 28 * time.Second
	// slowestLink, in bytes a second, is the least uplink over which a first attempt arrives alive.
	slowestLink = 6000
	// saltLife is how far a salt's time may be from its attempt's. A home looks 45 s to each side of a message's.
	saltLife = 25 * time.Second
	// reviewEvery is how often the sends that wait are looked at.
	reviewEvery = 100 * time.Millisecond
)

// home sends to one shard in one epoch, and shares nothing with the others but the links.
//
// While it flows, the lanes take turns at its window. A leader answers each attempt quickly, if only
// to say that it holds it, so silence means loss and not a queue. Then the home stalls: only its
// oldest sends go, again and again, until a leader's word shows which link works.
type home struct {
	*Outbox
	Home
	pace
	term uint64
	link wire.LinkID
	// stall is nil while it flows.
	stall *stall
	// inLine is set while it waits for the room that all homes share.
	inLine bool

	lanes ordered.Map[LaneKey, *lane]
	// lanesMade numbers the lanes.
	lanesMade int
	// When the home last told its time, that was skewMs ahead of network time, and clockMs ahead of the driver's.
	skewMs, clockMs int64
	// aliveMs is the last time that it has told in an answer, which proves that this run has outlasted it.
	aliveMs int64
	// doubts and turns are the lanes that wait for room: those whose next send has an attempt open, and the rest.
	doubts, turns []*lane
	// flying is the size of the flight. The leader holds the attempts up to held, and unheld has the rest.
	flight, unheld flight
	flying         int
	held           uint64
	// progressAt is the last word about the oldest of those.
	progressAt time.Duration
	// flowsSince is when it last had no link, or was stalled.
	flowsSince, reviewAt time.Duration
	// faultAt is when it last had no leader, or changed its link.
	faultAt time.Duration
	ghosts  ghosts
}

func (h *home) addLane(now time.Duration, key LaneKey) *lane {
	if h.lanes.Len() == 0 {
		h.link, h.stall, h.reviewAt = 0, nil, now+reviewEvery
		h.busy.Put(h.Shard, h)
	}
	h.lanesMade++
	l := &lane{LaneKey: key, home: h, serial: h.lanesMade, most: maxSends}
	h.lanes.Put(key, l)
	return l
}

func (h *home) dropLane(l *lane) {
	if h.lanes.Delete(l.LaneKey); h.lanes.Len() == 0 {
		h.doubts, h.turns, h.flight, h.unheld = nil, nil, nil, nil
		h.busy.Delete(h.Shard)
	}
}

// routes leaves out a silent primary, since an attempt that is lost there could not be refused.
func (h *home) routes() (links []wire.LinkID) {
	primary, standby := h.uplink.Links()
	if !h.uplink.Answering() {
		primary = 0
	}
	if h.flying == 0 && (h.link == 0 || h.link != standby) {
		h.link = cmp.Or(primary, standby)
	}
	for _, link := range [...]wire.LinkID{primary, standby} {
		// Taking the links in turn from the start would spend every other round of a stall on the one that is broken.
		if link != 0 && (link == h.link || h.stall != nil) {
			links = append(links, link)
		}
	}
	if len(links) == 2 && h.stall.slowRounds > 0 {
		return links[h.stall.slowRounds%2:][:1]
	}
	return links
}

// hasRoom lets a send in doubt past the home's window. It cannot be refused, so waiting would only make it late.
func (h *home) hasRoom(now time.Duration, inDoubt bool) bool {
	room := h.limit
	if !inDoubt {
		room = h.window(now)
	}
	if h.stall != nil {
		room = min(room, 1+int(scoutBytes*h.distance/farthest))
	}
	return h.flying < room
}

// fill makes the attempts for which there is room.
func (h *home) fill(now time.Duration) {
	if len(h.doubts)+len(h.turns) == 0 {
		return
	}
	for links := h.routes(); len(links) > 0; {
		h.measureDistance()
		h.start(h.distance)
		line := &h.turns
		if len(h.doubts) > 0 {
			line = &h.doubts
		}
		if len(*line) == 0 || !h.hasRoom(now, line == &h.doubts) {
			return
		}
		l := (*line)[0]
		ready := l.ready() && l.queue[l.sent].cleared(now)
		if ready && !h.takeRoom(now, l.queue[l.sent]) {
			return
		}
		if *line, l.inTurn = (*line)[1:], false; ready {
			h.launch(now, l, links)
			l.takeTurn()
		}
	}
}

func (h *home) launch(now time.Duration, l *lane, links []wire.LinkID) {
	send := l.queue[l.sent]
	h.flying, h.allFlying = h.flying+send.bytes(), h.allFlying+send.bytes()
	underWay := slices.IndexFunc(send.open, func(a *attempt) bool {
		return !a.answered && a.link == h.link && a.epoch == h.Epoch && a.number >= l.trustsFrom
	})
	if underWay >= 0 {
		send.flying = send.open[underWay]
	} else if queued := h.stillQueued(now, send); queued != nil {
		send.flying = queued
	} else {
		inDoubt := len(send.open) > 0
		for _, link := range links {
			if send.flying = h.stillTrusted(now, l, link); send.flying == nil {
				send.flying = h.attempt(now, l, link, inDoubt)
			}
			l.trustsFrom = min(l.trustsFrom, send.flying.number)
		}
	}
	h.flight, h.unheld = append(h.flight, send.flying), append(h.unheld, send.flying)
	l.sent++
}

func (h *home) attempt(now time.Duration, l *lane, link wire.LinkID, inDoubt bool) *attempt {
	if h.lastAttempt++; h.lastAttempt == 1 {
		h.beganAt = now
	}
	send, life := l.queue[l.sent], lifetime+2*h.uplink.RTT()+h.uplink.UploadTime(now, h.taken())
	// Nothing tells of a slow link before the first large frame has crossed it. Within the send's own time, that delays no other.
	life = max(life, min(time.Duration(send.bytes())*time.Second/slowestLink, send.addedAt+Patience-now))
	life = min(life, longestLife)
	h.salt(now, send)
	send.try.noteSalt(send.Content.Salt)
	made := &attempt{
		number: h.lastAttempt, send: send, link: link, at: now, ahead: h.flying, allAhead: h.allFlying,
		madeMs: h.groupMs(now), expiresMs: h.groupMs(now + life), dueAt: h.dueAt(now, send), epoch: h.Epoch, term: h.term,
	}
	if send.bytes() > leastFlightBytes {
		h.lastLarge.number, h.lastLarge.at, h.lastLarge.allAhead = made.number, now, made.allAhead
	}
	dueMs := h.dueMs(now, send)
	h.attempts[made.number], send.open = made, append(send.open, made)
	content := send.Content.Copy()
	content.ExpiresMs, content.Behind = made.expiresMs, l.behind(now)
	content.Boot, content.AgeMs, content.MadeMs = h.Boot, uint64((now - h.beganAt).Milliseconds()), made.madeMs
	doubtedMs := send.doubtedMs(content.MadeMs)
	if doubtedMs != 0 {
		content.Level = max(content.Level, feature.Doubts)
	} else {
		doubtedMs = h.youngDoubtMs(made)
	}
	h.links.Send(link, &wire.Send{
		Attempt: made.number, Content: content, Epoch: h.Epoch, Term: h.term, InDoubt: inDoubt, DueMs: dueMs,
		ToldMs: h.ToldMs(now, link), AliveMs: h.aliveMs, Patient: send.patient && !inDoubt,
		Order: send.try.noteAttempt(made, h.groupMs(h.beganAt)), DoubtedMs: doubtedMs,
	})
	return made
}

// salt gives a send a salt of the home's present time. With one of another, it could not be repeated once its message is deleted.
func (h *home) salt(now time.Duration, send *Send) {
	nowMs := h.groupMs(now)
	if h.Salts != nil && (send.Content.Salt == nil || max(nowMs-send.saltedMs, send.saltedMs-nowMs) > saltLife.Milliseconds()) {
		send.Content.Salt, send.saltedMs = h.Salts.For(send.Content, nowMs), nowMs
	}
}

// flight has the attempts that sends wait for, oldest first, among some that none does.
type flight []*attempt

// oldest drops all before the first that is awaited and later than a given one, and returns that or nil.
func (f *flight) oldest(after uint64) *attempt {
	for ; len(*f) > 0; (*f)[0], *f = nil, (*f)[1:] {
		if first := (*f)[0]; first.send.flying == first && first.number > after {
			return first
		}
	}
	return nil
}

func (h *home) land(send *Send) {
	if send.flying != nil {
		send.flying, h.flying, h.allFlying = nil, h.flying-send.bytes(), h.allFlying-send.bytes()
	}
}

// rewind has a lane's sends wait for their turns again, from one of them on.
func (h *home) rewind(l *lane, from int) {
	for ; l.sent > from; l.sent-- {
		h.land(l.queue[l.sent-1])
	}
	l.trustsFrom = h.lastAttempt + 1
}

// restart rewinds all lanes. The attempts on a link from a given one on count as under way.
func (h *home) restart(link wire.LinkID, trustFrom uint64) {
	lanes := slices.SortedFunc(h.lanes.All, func(a, b *lane) int {
		return cmp.Or(cmp.Compare(a.queue[0].addedAt, b.queue[0].addedAt), cmp.Compare(a.serial, b.serial))
	})
	h.link, h.doubts, h.turns, h.flight, h.unheld = link, nil, nil, nil, nil
	for _, l := range lanes {
		h.rewind(l, 0)
		l.trustsFrom, l.inTurn = trustFrom, false
		l.takeTurn()
	}
}

// take handles a word about an attempt of this epoch.
func (h *home) take(now time.Duration, made *attempt, ack *wire.Ack) {
	send, problem, awaited := made.send, ack.Problem, made == made.send.flying
	h.term = cmp.Or(ack.Term, h.term)
	if problem == nil || problem.Code == wire.Code_CODE_EXPIRED {
		h.aliveMs = cmp.Or(ack.TimeMs, h.aliveMs)
		h.correctClock(now, made, ack.TimeMs)
	}
	if problem.Overdue() && now < made.dueAt {
		// This peer's own clock shows that the send was not late.
		problem = &wire.Problem{Code: wire.Code_CODE_EXPIRED, Detail: problem.Detail}
		ack = &wire.Ack{Problem: problem, Term: ack.Term}
	} else if problem.Overdue() {
		send.refusal = &wire.Problem{Code: wire.Code_CODE_OVERLOADED, Detail: problem.Detail, RetryMs: problem.RetryMs}
	}
	if !leaderless(problem) && (ack.Term != 0 || problem == nil || problem.Overdue()) {
		h.hear(now, made, ack)
	}
	if code := problem.GetCode(); code == wire.Code_CODE_OVERLOADED || code == wire.Code_CODE_DISK_FULL {
		h.noteRefusal(send, ack)
	} else if send.DoubtedMs != 0 && strings.HasPrefix(problem.GetDetail(), wire.LevelRefusal) {
		send.refusal = problem
	}
	send.try.ruleOut(made.looksUp, problem.GetLaterUnsavedMs())
	switch l := send.lane; {
	case ack.Held:
	case problem == nil:
		h.settle(send, ack)
	case problem.Permanent() && h.fail(now, made, ack):
	case send.refusal != nil && len(send.open) == 0:
		h.refuseFrom(send, send.refusal)
	case awaited && mayPass(send, ack):
		h.rest(now, l, wire.Problemf(problem.Code, "an earlier attempt with the send key has had no answer").WithRetry(keyRecheck))
	case send.flying == nil || made != send.flying && (h.stall == nil || made.number < l.trustsFrom):
		// It has been given up already.
	case leaderless(problem):
		h.setBack(now, problem)
	default:
		h.rest(now, l, problem)
	}
}

// hear takes a leader's word.
func (h *home) hear(now time.Duration, made *attempt, ack *wire.Ack) {
	if oldest := h.unheld.oldest(h.held); h.stall != nil || oldest == nil || made.number <= oldest.number {
		h.progressAt = now
	}
	if primary, standby := h.uplink.Links(); h.stall != nil && (made.link == primary || made.link == standby) {
		h.stall, h.flowsSince = nil, now
		h.restart(made.link, made.number)
	}
	h.note(now, made, ack, now-made.at-h.pathTime(now, made.ahead))
	if ack.Held && made.link == h.link {
		h.held = max(h.held, made.number)
	}
}

func (h *home) tick(now time.Duration) {
	if now >= h.reviewAt {
		if h.reviewAt = now + reviewEvery; h.stall != nil || h.inLine || len(h.routes()) == 0 {
			h.flowsSince = now
		}
		for l := range h.lanes.All {
			h.review(now, l)
		}
	}
	if h.lanes.Len() > 0 && now >= h.resendAt() {
		h.noteSilence(now)
		h.scout(now)
	}
	h.fill(now)
}
