package roster

import (
	"cmp"
	"math"
	"slices"
	"time"

	"github.com/shardline/shardline/internal/base/ordered"
	"github.com/shardline/shardline/internal/bridge/feed"
	"github.com/shardline/shardline/internal/proto/chain"
	"github.com/shardline/shardline/internal/proto/follow"
	"github.com/shardline/shardline/internal/proto/wire"
)

// A post costs its channel's watchers nothing. Just ahead of each beat the bridge goes through the peer's watches, and
// tells it the summaries that have changed. Only a first answer gets a write of its own, and news that a stall has made late.
const (
	// stallTime without a home's word is more than an election takes, and leaves time for a beat within the 5 s.
	stallTime = 2500 * time.Millisecond
	// recentTime is how old a home's word may be for a peer that only goes on from another link.
	recentTime = 4 * time.Second
	// gatherTime is how long the first answers from some homes wait for the others'.
	gatherTime = 250 * time.Millisecond

	noHead = chain.Stamp(math.MaxUint64)
)

// watches tells peers the heads of the channels that they watch.
type watches struct {
	*surroundings
	wheel   *wheel
	outages *outages

	// stalled are the homes that have given no word for stallTime.
	stalled []uint32
	// unanswered are the peers that wait for a first answer.
	unanswered ordered.Map[*member, *member]
}

// watchlist is what one peer watches.
type watchlist struct {
	byNumber []watch
	serial   uint64
	// allowedMs is a time until which it may read them all.
	allowedMs int64
	// toldAt is when it was last told all that was ready, or else began to wait for first answers.
	toldAt time.Duration
}

// watch is one peer's watch of one channel, or an unused number.
type watch struct {
	channel *feed.Watched
	// askedAt is a time that the home's word must have reached before the peer is told anything.
	askedAt time.Duration
	// told is the version that the peer has, or 0.
	told             uint32
	preview, stalled bool
	// previewBytes is 0 for a peer that has not said.
	previewBytes uint8
	// resumes is set if the peer only goes on from another link.
	resumes bool
	// has is the stamp of the peer's last head. Without one it is noHead.
	has chain.Stamp
	// mayHave is that of a later one, which was sent before the peer asked again, or 0. The peer takes that unless the channel was lent.
	mayHave chain.Stamp
	// gapEnd is that of the home's last gap when that head was told, or 0.
	gapEnd chain.Stamp
	// epoch is that of the last head that was told here.
	epoch uint32
}

func (w *watch) stalls(now time.Duration) bool { return now-w.channel.ConfirmedAt() > stallTime }

func (w *watch) ready() bool {
	return w.channel.Has(w.preview) && w.channel.Covers(w.askedAt)
}

// appendTo adds a summary of the channel, and what the peer needs to tell whether that continues its last head.
func (w *watch) appendTo(news *wire.Watched, number uint32, summary follow.Summary) {
	breaks, id := w.channel.Breaks(), summary.ID
	past, lost := breaks.Gaps.Between(w.has, id.Stamp())
	if w.mayHave != 0 {
		alsoPast, alsoLost := breaks.Gaps.Between(w.mayHave, id.Stamp())
		past, lost, w.mayHave = past || alsoPast, lost || alsoLost, 0
	}
	if breaks.Gaps.Disown(w.has, w.gapEnd) {
		past, lost = true, true
	}
	if past {
		news.PastGap = append(news.PastGap, number)
	}
	if lost {
		news.Lost = append(news.Lost, number)
	}
	if id.Epoch() != w.epoch {
		if news.Ends == nil {
			news.Ends = map[uint32]string{}
		}
		news.Ends[id.Shard()] = breaks.Ends
	}
	// An empty channel's head names no shard.
	if id.Seq() > 0 && breaks.Gaps.End() != w.gapEnd {
		if news.GapEnds == nil {
			news.GapEnds = map[uint32]uint64{}
		}
		w.gapEnd = breaks.Gaps.End()
		news.GapEnds[id.Shard()] = uint64(w.gapEnd)
	}
	w.has, w.epoch = id.Stamp(), id.Epoch()
	if w.previewBytes > 0 {
		summary = summary.Brief(int(w.previewBytes))
	}
	summary.AppendTo(news, number, w.preview)
}

// appendMissed adds a head that the peer's last bridge had yet to tell it. That need not wait for a home that is electing.
func (w *watch) appendMissed(news *wire.Watched, number uint32) {
	if latest := w.channel.Latest(); w.resumes && latest.ID.Stamp() > w.has && (latest.Previewed || !w.preview) {
		w.appendTo(news, number, latest)
	}
}

func (w *watch) end() {
	if w.channel != nil {
		w.channel.Release()
	}
	*w = watch{}
}

func (l *watchlist) follows(homes []uint32) bool {
	return len(homes) > 0 && slices.ContainsFunc(l.byNumber, func(w watch) bool {
		return w.channel != nil && slices.Contains(homes, w.channel.Home())
	})
}

// awaitsHome reports whether some watch has had no answer, and can have none yet.
func (l *watchlist) awaitsHome(now time.Duration) bool {
	for i := range l.byNumber {
		if w := &l.byNumber[i]; w.channel != nil && w.told == 0 && !w.ready() && !w.stalls(now) {
			return true
		}
	}
	return false
}

func (ws *watches) change(now time.Duration, peer *member, request *wire.Watch) {
	if !peer.primary && !peer.borrows {
		return
	}
	list, networkMs := &peer.watchlist, ws.Feeds.NetworkMs(now)
	if list.serial = request.Serial; len(list.byNumber) == 0 {
		list.allowedMs = math.MaxInt64
	}
	for _, number := range request.Drops {
		list.drop(number)
	}
	list.byNumber = slices.Grow(list.byNumber, max(len(request.Interests)-len(list.byNumber), 0))
	var refused []*wire.Unwatched
	for _, interest := range request.Interests {
		sent := list.lastSent(interest)
		list.drop(interest.Number)
		untilMs, problem := checkWatch(peer, interest, networkMs)
		if problem != nil {
			refused = append(refused, ws.refusal(peer, interest.Number, interest.Channel, problem))
			continue
		}
		if missing := int(interest.Number) + 1 - len(list.byNumber); missing > 0 {
			list.byNumber = append(list.byNumber, make([]watch, missing)...)
		}
		w := ws.begin(now, interest)
		if sent > w.has {
			w.mayHave = sent
		}
		list.byNumber[interest.Number], list.allowedMs = w, min(list.allowedMs, untilMs)
	}
	ws.tellEnded(peer, refused)
	if len(request.Interests) > 0 && ws.unanswered.Get(peer) == nil {
		list.toldAt = now
		ws.unanswered.Put(peer, peer)
		ws.answer(now, peer)
	}
}

// lastSent returns the latest head of the watch that an interest replaces, if that is of the same channel, or 0.
func (l *watchlist) lastSent(interest *wire.Interest) chain.Stamp {
	if number := interest.Number; number < uint32(len(l.byNumber)) {
		if w := &l.byNumber[number]; w.channel != nil && w.channel.Channel == interest.Channel && w.has != noHead {
			return max(w.has, w.mayHave)
		}
	}
	return 0
}

func (l *watchlist) drop(number uint32) {
	if number < uint32(len(l.byNumber)) {
		l.byNumber[number].end()
	}
}

func checkWatch(peer *member, interest *wire.Interest, networkMs int64) (untilMs int64, problem *wire.Problem) {
	if err := chain.CheckChannel(interest.Channel); err != nil {
		return 0, wire.Problemf(wire.Code_CODE_INVALID, "%v", err)
	}
	if interest.Number >= wire.MaxChannels {
		return 0, wire.Problemf(wire.Code_CODE_INVALID, "a peer can watch %d channels", wire.MaxChannels)
	}
	if untilMs = peer.Rights.ReadUntil(interest.Channel); untilMs <= networkMs {
		return 0, peer.Rights.CheckRead(interest.Channel, networkMs)
	}
	return untilMs, nil
}

// begin spares the home a quorum check, and the peer a repeat, where the peer only goes on from another link.
func (ws *watches) begin(now time.Duration, interest *wire.Interest) watch {
	c := ws.Feeds.Watch(interest.Channel, interest.Preview)
	w, has := watch{channel: c, preview: interest.Preview, stalled: interest.Stalled}, chain.Stamp(interest.GetHas())
	w.previewBytes = uint8(min(interest.PreviewBytes, follow.PreviewBytes))
	w.resumes = interest.Has != nil
	if w.has, w.gapEnd = has, chain.Stamp(interest.GapEnd); !w.resumes {
		w.has = cmp.Or(chain.Stamp(interest.Had), noHead)
	}
	switch {
	case !w.resumes || !c.Has(w.preview) || c.ID.Stamp() < has || now-c.ConfirmedAt() > recentTime:
		w.askedAt = now
		ws.Feeds.Confirm(c)
	case c.ID.Stamp() == has && c.ID.Epoch() == interest.HasEpoch && (!w.preview || c.Preview != nil):
		// A preview that is absent may have expired since the peer got it.
		w.told = c.Version
	}
	return w
}

func (ws *watches) refusal(peer *member, number uint32, channel string, problem *wire.Problem) *wire.Unwatched {
	ws.note(peer.Arrival, "watch", channel, problem)
	return &wire.Unwatched{Number: number, Problem: problem}
}

func (ws *watches) tellEnded(peer *member, ended []*wire.Unwatched) {
	// A problem can quote a channel and a grant at length.
	for len(ended) > 0 {
		some := ended[:min(len(ended), wire.MaxChannels/4)]
		ws.Effects.Send(peer.link, &wire.Watched{Serial: peer.watchlist.serial, Ended: some})
		ended = ended[len(some):]
	}
}

// holdToRights ends the watches that no grant covers any more.
func (ws *watches) holdToRights(peer *member, networkMs int64) {
	list := &peer.watchlist
	if list.allowedMs > networkMs {
		return
	}
	list.allowedMs = math.MaxInt64
	var ended []*wire.Unwatched
	for number := range list.byNumber {
		w := &list.byNumber[number]
		if w.channel == nil {
			continue
		}
		name := w.channel.Channel
		if untilMs := peer.Rights.ReadUntil(name); untilMs > networkMs {
			list.allowedMs = min(list.allowedMs, untilMs)
		} else {
			ended = append(ended, ws.refusal(peer, uint32(number), name, peer.Rights.CheckRead(name, networkMs)))
			w.end()
		}
	}
	ws.tellEnded(peer, ended)
}

// narrow follows the loss of a grant.
func (ws *watches) narrow(peer *member, networkMs int64) {
	peer.watchlist.allowedMs = 0
	ws.holdToRights(peer, networkMs)
}

// tellUrgent sends what cannot wait for a beat.
func (ws *watches) tellUrgent(now time.Duration) {
	for peer := range ws.unanswered.All {
		ws.answer(now, peer)
	}
	before := ws.stalled
	ws.stalled = slices.DeleteFunc(append(without(ws.outages.stale, before), before...), func(home uint32) bool {
		return ws.Feeds.Lag(now, home) <= stallTime
	})
	back := without(before, ws.stalled)
	if len(back) == 0 {
		return
	}
	isLate := func(w watch) bool {
		return w.channel != nil && w.told != w.channel.Version && slices.Contains(back, w.channel.Home())
	}
	for peer := range ws.wheel.all {
		if slices.ContainsFunc(peer.watchlist.byNumber, isLate) {
			ws.tell(now, peer)
		}
	}
}

func (ws *watches) answer(now time.Duration, peer *member) {
	if !peer.watchlist.awaitsHome(now) {
		ws.unanswered.Delete(peer)
	} else if now < peer.watchlist.toldAt+gatherTime {
		return
	}
	ws.tell(now, peer)
}

// Acked follows an ack to a peer, and adds the news that is half due. The peer takes any frame for a sign of life,
// so news that stayed behind would be late by the time that it noticed a broken path.
func (r *Roster) Acked(link wire.LinkID) {
	if peer, now := r.directory.byLink[link], r.wheel.tickedAt; peer != nil && now-peer.watchlist.toldAt >= wire.BeatEvery/2 {
		r.watches.tell(now, peer)
	}
}

// tell sends a peer all that has changed, and reports whether anything has.
func (ws *watches) tell(now time.Duration, peer *member) bool {
	list := &peer.watchlist
	if len(list.byNumber) == 0 {
		return false
	}
	ws.holdToRights(peer, ws.Feeds.NetworkMs(now))
	list.toldAt = now
	news := &wire.Watched{Serial: list.serial}
	for number := range list.byNumber {
		w := &list.byNumber[number]
		if w.channel == nil {
			continue
		}
		stalls := w.stalls(now)
		if (w.told != w.channel.Version || w.stalled && !stalls) && w.ready() {
			w.told, w.stalled = w.channel.Version, false
			w.appendTo(news, uint32(number), w.channel.Summary)
		} else if w.told == 0 && !w.stalled && !stalls {
			w.appendMissed(news, uint32(number))
		}
		if stalls && !w.stalled {
			w.stalled, news.Stalled = true, append(news.Stalled, uint32(number))
		}
	}
	if len(news.Numbers)+len(news.Stalled) == 0 {
		return false
	}
	ws.Effects.Send(peer.link, news)
	return true
}

func (ws *watches) forget(peer *member) {
	for number := range peer.watchlist.byNumber {
		peer.watchlist.byNumber[number].end()
	}
	peer.watchlist = watchlist{}
	ws.unanswered.Delete(peer)
}
