package feed

import (
	"cmp"
	"slices"
	"time"

	"github.com/shardline/shardline/internal/base/ordered"
	"github.com/shardline/shardline/internal/proto/chain"
	"github.com/shardline/shardline/internal/proto/surge"
	"github.com/shardline/shardline/internal/proto/wire"
)

const (
	// A source's word may be lateBy overdue before the other seats are asked, and staleBy before peers are told.
	lateBy  = 250 * time.Millisecond
	staleBy = 650 * time.Millisecond
	doubtBy = 50 * time.Millisecond
	// retryEvery paces the probes of a late home, and renewEvery those of any other.
	retryEvery = 200 * time.Millisecond
	renewEvery = 2 * time.Second
	// Each fewLate homes that are late together add one retryEvery, up to slowestRetry of them.
	fewLate, slowestRetry = 8, 4
	// homingTime is how long a bridge stays with another seat before it returns to the one that it chose.
	homingTime = 5 * time.Second
	maxRTT     = 1200 * time.Millisecond
	// margin is how long before the bridge's round a source's write is meant to arrive.
	margin = 20 * time.Millisecond
	// turnTime for each home in which a bridge has no seat is the mean time between its requests to any such.
	// So a crowd makes them larger, and never more than about 300 a second. A few in a row go at once.
	turnTime  = 3 * time.Millisecond
	turnBurst = 3
	// gatherTime is the longest that a read waits for another's answer.
	gatherTime = 60 * time.Millisecond
)

// home is the feed from one shard. A seat vouches for it only behind its data and with a live quorum,
// and dates its word by this bridge's own probes. So a backlog, a cut-off seat or a deposed leader
// cannot pass for "nothing new".
type home struct {
	shard   uint32
	cursors ordered.Map[string, *cursor]
	// ahead are the cursors that are beyond what the source has sent, as they may be until its next Fresh.
	ahead ordered.Map[*cursor, *cursor]
	// source is the seat that feeds this bridge, or "" until one answers.
	source, chosen string
	since          time.Duration
	// A probe's stamp is also its name, since each exceeds the last. opener is the probe behind all that the source was
	// asked for at the move. A word that does not echo it says nothing of this bridge's channels.
	lastProbe, opener time.Duration
	// coveredAt is the last probe that is known to have left before one of the source's quorum checks began.
	coveredAt time.Duration
	backlog   backlog
	// freshAt is when the source's last quorum check began. newsAt adds its wait for a write, until the next was due.
	freshAt, newsAt time.Duration
	// trustedAt stands in for newsAt while a new seat's first runs are on their way. It is granted
	// once, so that a bridge that keeps changing seats is still called stale.
	trustedAt time.Duration
	// detoured is set from a detour until some seat gives its word.
	detoured bool
	// probedAt is the stamp of the source's last probe, and unechoed that of one that it has yet to show
	// it got, or wire.Never. A source that has stopped hearing this bridge vouches for nothing later.
	probedAt, unechoed time.Duration
	retryAt            time.Duration
	// rtt includes a quorum check, and path does not.
	rtt, path time.Duration
	leader    string
	verdicts
	homeTime
	// committed is the group time that a seat had applied, by the latest word.
	committed chain.Stamp
	gaps      heardGaps
	// level is its feature level, by the latest word.
	level uint32
	// load is the source's last word. peers changes only when all audiences are counted, since the source divides them by it.
	load   surge.Prices
	loadAt time.Duration
	peers  uint32
	// lasting is the lesser of the last two loads, and gauged is set once the last has counted.
	lasting surge.Prices
	gauged  bool

	// joined and left are what the source has yet to be told, and turnAt paces the telling.
	joined []*cursor
	left   []string
	turnAt time.Duration
	questions
	watchlist
}

func (h *home) answerTime() time.Duration { return h.rtt + h.rtt/4 }

func (r *Reader) overdue(now time.Duration, h *home, since time.Duration) time.Duration {
	return now - max(h.newsAt, since) - r.netmap.Limits.Tick() - h.answerTime()
}

func (r *Reader) late(now time.Duration, h *home) bool {
	// After a pause the silence was this bridge's own, and what the source sent meanwhile waits to be read.
	return h.source == "" || h.detoured ||
		r.overdue(now, h, max(h.since, h.trustedAt, r.wokeAt, h.backlog.advancedAt)) > lateBy+h.backlog.slack()
}

// Fresh takes a seat's word. It returns the round trip that this shows.
func (r *Reader) Fresh(now time.Duration, from string, fresh *wire.Fresh) (rtt time.Duration) {
	echo, checked, held := time.Duration(fresh.Echo), time.Duration(fresh.Checked), time.Duration(fresh.HeldMs)*time.Millisecond
	rtt = max(now-checked-held, 0)
	if !r.netmap.HasSeat(from, fresh.Shard) || fresh.Epoch != r.netmap.Shards[fresh.Shard].Epoch || checked > now {
		return rtt
	}
	h, path := &r.homes[fresh.Shard], min(max(rtt-time.Duration(fresh.TookMs)*time.Millisecond, 0), maxRTT)
	if checked >= h.freshAt {
		r.NoteLeader(fresh.Shard, fresh.Leader)
		h.committed, h.level = chain.Stamp(fresh.Committed), fresh.Level
		h.gaps.hearWord(fresh)
	}
	h.noteVerdict(from, fresh)
	if from == h.source && h.backlog.advance(now, echo) {
		// Probes that have waited behind the list date the source's checks too early.
		if r.wantWord(h); from == h.chosen {
			h.backlog.patience = 0
		}
	}
	r.countWord(now, h, fresh)
	covered := CheckedAfter(fresh)
	switch {
	case h.withheld:
	case from == h.source && echo >= h.opener && covered >= h.since:
		h.detoured, h.coveredAt = false, max(h.coveredAt, covered)
		r.settleAhead(now, h)
		r.takeVouched(now, h, echo)
		h.noteLoad(now, surge.Prices{ByPacket: float64(fresh.Load), ByMessage: float64(fresh.MessageLoad)})
		if echo >= h.probedAt {
			h.unechoed = wire.Never
		} else if echo >= h.unechoed {
			h.unechoed = h.probedAt
		}
		h.freshAt, h.newsAt = max(h.freshAt, min(checked, h.unechoed)), max(h.newsAt, min(checked+min(held, r.netmap.Limits.Tick()/2), h.unechoed))
		if !h.backlog.open() {
			h.rtt, h.path = min(rtt, h.rtt+rtt/16, maxRTT), min(path, h.path+path/16)
		}
		if rtt < 2*lateBy+h.rtt || h.clock == 0 {
			r.takeTime(now, h, fresh)
		}
	case h.detoured && h.source != "" && checked > h.freshAt:
		// The home has a quorum again, and the source gets the time that a move to this seat would take.
		h.detoured, h.trustedAt = false, checked
	case from == h.source || echo <= h.opener && h.source != "":
	// A follower's check takes a round trip more than the leader's, so the chosen seat need not be the fresher.
	case h.source == "" || r.late(now, h) && echo > h.freshAt || r.relieves(h, from) ||
		from == r.preferred(h) && r.mayGoHome(now, h) && rtt < 2*h.rtt+lateBy:
		if h.freshAt >= h.since {
			h.trustedAt = checked
		}
		h.rtt, h.path = min(rtt, maxRTT), path
		r.move(now, h, from)
	}
	return rtt
}

// CheckedAfter returns a time of this bridge's before which a word's quorum check had not begun. The word's own date is
// good only for judging lateness, since it is wrong after either machine's clock has stood still. A seat of 0.8.0 has no other.
func CheckedAfter(fresh *wire.Fresh) time.Duration {
	return cmp.Or(time.Duration(fresh.CheckedAfter), min(time.Duration(fresh.Echo), time.Duration(fresh.Checked)))
}

// Covers reports whether the bridge provably has all that a home had saved by a time.
func (r *Reader) Covers(shard uint32, at time.Duration) bool { return r.homes[shard].coveredAt > at }

// Committed returns a time through which a home is known to have committed, or 0.
func (r *Reader) Committed(shard uint32) chain.Stamp { return r.homes[shard].committed }

// Below returns the first shard that is not known to have reached a feature level.
func (r *Reader) Below(level uint32) (shard int, found bool) {
	for shard := range r.homes {
		if r.homes[shard].level < level {
			return shard, true
		}
	}
	return 0, false
}

func (r *Reader) move(now time.Duration, h *home, seat string) {
	if h.source != "" && r.late(now, h) {
		r.Counters.Moves++
	}
	r.leaveSource(h)
	h.source, h.since, h.unechoed, h.detoured = seat, now, wire.Never, false
	h.ahead, h.joined, h.left = ordered.Map[*cursor, *cursor]{}, h.cursors.Values(), nil
	h.askAfresh()
	h.peers = uint32(r.effects.Peers())
	r.speak(now, h, true)
	h.opener = h.probedAt
}

// settleAhead needs the source to have sent all that a quorum has.
func (r *Reader) settleAhead(now time.Duration, h *home) {
	for c := range h.ahead.All {
		r.undo(c)
		r.take(now, c, chain.At(c.sent.Seq, c.sent.Hash), false, 0)
	}
}

func (r *Reader) mayGoHome(now time.Duration, h *home) bool {
	return now-h.since > homingTime && !h.backlog.open() || h.cursors.Len() == 0 && h.asked.Len() == 0
}

func (r *Reader) leaveSource(h *home) {
	if h.source != "" {
		r.effects.Tell(h.source, &wire.Unfollow{Shard: h.shard})
	}
	h.dropSource()
}

func (h *home) dropSource() {
	h.source = ""
	h.backlog.abandon(h.lastProbe)
	h.askAgain()
}

// LinkDown says that the link to a bridge has ended, and with it all that was followed there.
func (r *Reader) LinkDown(now time.Duration, bridge string) {
	for shard := range r.homes {
		if h := &r.homes[shard]; h.source == bridge {
			h.dropSource()
			r.probeAll(now, h)
		}
	}
}

// watch probes a home if there is a reason to.
func (r *Reader) watch(now time.Duration, h *home, renew bool) {
	switch {
	case r.late(now, h):
		if now >= h.retryAt {
			r.probeAll(now, h)
		}
	case renew:
		r.tellLeft(h)
		h.peers = uint32(r.effects.Peers())
		r.count(h, h.cursors.All, r.probe(now, h, false))
		if seat := r.preferred(h); seat != h.source && r.mayGoHome(now, h) {
			r.probeOther(now, h, seat)
		}
	default:
		r.seekRelief(now, h)
	}
}

func (r *Reader) probeAll(now time.Duration, h *home) {
	// When many homes are late, the cause is more likely this bridge's own queues, which probes lengthen.
	h.retryAt = now + retryEvery*time.Duration(min(1+r.lateHomes/fewLate, slowestRetry))
	r.Counters.Alarms++
	for _, seat := range r.netmap.Shards[h.shard].Seats {
		if seat == h.source {
			r.effects.Ask(seat, r.probe(now, h, true))
		} else {
			r.probeOther(now, h, seat)
		}
	}
}

func (h *home) nextProbe(now time.Duration) time.Duration {
	h.lastProbe = max(now, h.lastProbe+1)
	return h.lastProbe
}

// probeOther asks for one word from a seat that is not the source.
func (r *Reader) probeOther(now time.Duration, h *home, seat string) {
	r.effects.Ask(seat, &wire.Probe{Shard: h.shard, Stamp: uint64(h.nextProbe(now)), Prompt: true})
}

// probe returns one for the source, which has it write just before each of this bridge's rounds.
func (r *Reader) probe(now time.Duration, h *home, prompt bool) *wire.Probe {
	h.probedAt = h.nextProbe(now)
	h.unechoed = min(h.unechoed, h.probedAt)
	return &wire.Probe{
		Shard: h.shard, Stamp: uint64(h.probedAt), Prompt: prompt, Peers: h.peers,
		Due: int64(r.netmap.NextTick(r.name, now) - h.path - margin), TickMs: uint32(r.netmap.Limits.Tick().Milliseconds()),
	}
}

// count sends a probe, with the audiences that have changed by more than an eighth.
func (r *Reader) count(h *home, cursors func(func(*cursor) bool), probe *wire.Probe) {
	for c := range cursors {
		members := r.effects.Members(c.channel)
		if 8*max(members-c.members, c.members-members) > c.members && len(probe.Audiences) < wire.MaxChannels {
			c.members, probe.Audiences = members, append(probe.Audiences, &wire.Head{Channel: c.channel, Seq: uint64(members)})
		}
	}
	if probe.Prompt {
		r.effects.Ask(h.source, probe)
	} else {
		r.effects.Tell(h.source, probe)
	}
}

// nextTurn lets reads gather behind one that is unanswered, since each question costs its home a quorum check.
func (h *home) nextTurn() time.Duration {
	if h.asked.Len() > 0 {
		return max(h.turnAt, h.askedAt+gatherTime)
	}
	return h.turnAt
}

// wantTurn has a home's requests sent as soon as its pace allows.
func (r *Reader) wantTurn(h *home) {
	r.waiting.Put(h, h)
	r.dueAt = min(r.dueAt, h.nextTurn())
}

// speak sends the source all that has waited for the home's turn.
func (r *Reader) speak(now time.Duration, h *home, prompt bool) {
	if r.waiting.Delete(h); h.source == "" {
		return
	}
	turn := min(time.Duration(r.farHomes)*turnTime, r.netmap.Limits.Tick())
	if h.source == r.name {
		turn = 0
	}
	h.turnAt = max(h.turnAt, now-(turnBurst-1)*turn) + turn
	r.askQuestions(now, h)
	r.tellLeft(h)
	joined := slices.DeleteFunc(h.joined, func(c *cursor) bool { return r.channels[c.channel] != c })
	for batch := range slices.Chunk(joined, followPiece) {
		request := &wire.Follow{Shard: h.shard, Epoch: r.netmap.Shards[h.shard].Epoch}
		for _, c := range batch {
			c.members, request.Wants = 0, append(request.Wants, c.head.Want(c.channel, c.fromEarlier))
		}
		r.tellPiece(now, h, request)
	}
	r.tellWatchlist(now, h)
	h.joined, h.wantsWord, prompt = nil, false, prompt || h.wantsWord
	r.count(h, slices.Values(joined), r.probe(now, h, prompt))
}

func (r *Reader) tellLeft(h *home) {
	for channels := range slices.Chunk(h.left, wire.MaxChannels) {
		r.effects.Tell(h.source, &wire.Unfollow{Shard: h.shard, Channels: channels})
	}
	h.left = nil
}
