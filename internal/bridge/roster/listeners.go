package roster

import (
	"math"
	"slices"
	"time"

	"github.com/shardline/shardline/internal/base/ordered"
	"github.com/shardline/shardline/internal/bridge/signals"
	"github.com/shardline/shardline/internal/proto/chain"
	"github.com/shardline/shardline/internal/proto/wire"
)

// Signals and online counts ride on beats. While the bridge has room, a small channel's signals and first answers
// get a write of their own. While it is congested it tells none.
const (
	// promptWrites in each slot come to 480 a second.
	promptWrites = 12
	// A bridge with many phones spends them only on channels with up to fewListeners here. Larger ones would use them all.
	fewListeners = 4
	// signalsPerWrite ends a write. The other channels wait for the next.
	signalsPerWrite = 64
	// refusalsPerFrame leaves room for problems that quote a channel and a grant at length.
	refusalsPerFrame = wire.MaxChannels / 4
)

// listeners tells peers the signals and online counts of the channels to which they listen.
type listeners struct {
	*surroundings
	strain   *strain
	watches  *watches
	channels *channels
	// courier is nil in a roster that serves no signals.
	courier *signals.Courier

	peers     ordered.Map[*member, *member]
	byChannel map[*signals.Channel]*ordered.Map[*listening, *listening]
	// prompt are the peers whose news is worth a write.
	prompt ordered.Map[*member, *member]
}

// listenings is what one peer listens to.
type listenings struct {
	byNumber ordered.Map[uint64, *listening]
	// allowedMs is a time until which it may read them all.
	allowedMs int64
	// next is where a write that was full has stopped.
	next int
}

type listening struct {
	peer    *member
	number  uint64
	channel *signals.Channel
	told    signals.Told
}

// ServeSignals has the roster take Listen frames.
func (r *Roster) ServeSignals(courier *signals.Courier) {
	r.listeners.courier, r.listeners.byChannel = courier, map[*signals.Channel]*ordered.Map[*listening, *listening]{}
}

// Congested reports whether the bridge has no room for signals, or for a crowd that uses state.
func (r *Roster) Congested(now time.Duration) bool { return r.strain.congested(now) }

// BoardChanged follows a seat's news of a channel.
func (r *Roster) BoardChanged(channel *signals.Channel) {
	ls := r.listeners
	if channel.Crowded() || r.fanout.cadence.on() && ls.byChannel[channel].Len() > fewListeners {
		return
	}
	for l := range ls.byChannel[channel].All {
		if l.told.Signals || !l.told.Answered() {
			ls.prompt.Put(l.peer, l.peer)
		}
	}
}

func (ls *listeners) change(now time.Duration, peer *member, request *wire.Listen) {
	if !peer.primary || ls.courier == nil {
		return
	}
	if peer.listenings == nil {
		peer.listenings = &listenings{allowedMs: math.MaxInt64}
		ls.peers.Put(peer, peer)
	}
	list := peer.listenings
	for _, number := range request.Drops {
		ls.end(list.byNumber.Get(number))
	}
	var refused []*wire.Board
	for _, want := range request.Adds {
		ls.end(list.byNumber.Get(want.Number))
		if problem := checkListening(peer, want, ls.Feeds.NetworkMs(now)); problem != nil {
			refused = append(refused, ls.refusal(peer, want.Number, want.Channel, problem))
		} else {
			ls.begin(peer, want)
		}
	}
	ls.tellRefused(peer, refused)
}

func checkListening(peer *member, want *wire.Listening, networkMs int64) *wire.Problem {
	switch err := chain.CheckChannel(want.Channel); {
	case err != nil:
		return wire.Problemf(wire.Code_CODE_INVALID, "%v", err)
	case !want.Signals && !want.Online:
		return wire.Problemf(wire.Code_CODE_INVALID, "the listening asks for nothing")
	case peer.listenings.byNumber.Len() >= wire.MaxListenings:
		return wire.Problemf(wire.Code_CODE_INVALID, "a peer can listen to %d channels", wire.MaxListenings)
	}
	return peer.Rights.CheckRead(want.Channel, networkMs)
}

func (ls *listeners) begin(peer *member, want *wire.Listening) {
	l := &listening{peer: peer, number: want.Number, told: signals.Told{Signals: want.Signals, Online: want.Online}}
	l.channel = ls.courier.Listen(want.Channel, peer.Rights.User, l.told)
	if ls.byChannel[l.channel] == nil {
		ls.byChannel[l.channel] = &ordered.Map[*listening, *listening]{}
	}
	ls.byChannel[l.channel].Put(l, l)
	ls.count(+1)
	ls.prompt.Put(peer, peer)
	peer.listenings.byNumber.Put(l.number, l)
	peer.listenings.allowedMs = min(peer.listenings.allowedMs, peer.Rights.ReadUntil(want.Channel))
}

func (ls *listeners) end(l *listening) {
	if l == nil {
		return
	}
	l.peer.listenings.byNumber.Delete(l.number)
	if ls.byChannel[l.channel].Delete(l); ls.byChannel[l.channel].Len() == 0 {
		delete(ls.byChannel, l.channel)
	}
	ls.courier.Release(l.channel, l.peer.Rights.User, l.told)
	ls.count(-1)
}

func (ls *listeners) count(change int) {
	f := &ls.channels.footprint
	f.listenings, f.boards = f.listenings+change, len(ls.byChannel)
}

func (ls *listeners) refusal(peer *member, number uint64, channel string, problem *wire.Problem) *wire.Board {
	ls.note(peer.Arrival, "listen", channel, problem)
	return &wire.Board{Number: number, Problem: problem}
}

func (ls *listeners) tellRefused(peer *member, refused []*wire.Board) {
	for some := range slices.Chunk(refused, refusalsPerFrame) {
		ls.Effects.Send(peer.link, &wire.Heard{Boards: some})
	}
}

// doubtRights has the peer told nothing until the next review.
func (l *listenings) doubtRights() {
	if l != nil {
		l.allowedMs = 0
	}
}

// review ends the listenings that no grant covers any more.
func (ls *listeners) review(now time.Duration) {
	networkMs := ls.Feeds.NetworkMs(now)
	for peer := range ls.peers.All {
		list := peer.listenings
		if list.allowedMs > networkMs {
			continue
		}
		list.allowedMs = math.MaxInt64
		var ended []*wire.Board
		for l := range list.byNumber.All {
			name := l.channel.Name()
			if untilMs := peer.Rights.ReadUntil(name); untilMs > networkMs {
				list.allowedMs = min(list.allowedMs, untilMs)
			} else {
				ended = append(ended, ls.refusal(peer, l.number, name, peer.Rights.CheckRead(name, networkMs)))
				ls.end(l)
			}
		}
		ls.tellRefused(peer, ended)
	}
}

func (ls *listeners) tellPromptly(now time.Duration) {
	writes := 0
	for peer := range ls.prompt.All {
		if ls.prompt.Delete(peer); !ls.strain.hasRoom() {
			continue
		}
		if told := ls.tell(now, peer); told {
			// The peer takes any frame for a sign of life, so no head may stay behind.
			ls.watches.tell(now, peer)
			writes++
		}
		if writes == promptWrites {
			return
		}
	}
}

// tell sends a peer its news, and reports whether there was any. It changes only that peer, so a worker may call it.
func (ls *listeners) tell(now time.Duration, peer *member) bool {
	list := peer.listenings
	if list == nil || ls.strain.congested(now) {
		return false
	}
	networkMs, all := ls.Feeds.NetworkMs(now), list.byNumber.Values()
	if list.allowedMs <= networkMs {
		return false
	}
	heard, room := &wire.Heard{}, signalsPerWrite
	for left := len(all); left > 0 && room > 0; left-- {
		list.next = (list.next + 1) % len(all)
		l := all[list.next]
		if news := l.channel.News(&l.told, networkMs); news != nil {
			news.Number, heard.Boards, room = l.number, append(heard.Boards, news), room-len(news.Signals)
		}
	}
	if len(heard.Boards) > 0 {
		ls.Effects.Send(peer.link, heard)
	}
	return len(heard.Boards) > 0
}

func (ls *listeners) forget(peer *member) {
	if peer.listenings == nil {
		return
	}
	for l := range peer.listenings.byNumber.All {
		ls.end(l)
	}
	peer.listenings = nil
	ls.peers.Delete(peer)
	ls.prompt.Delete(peer)
}
