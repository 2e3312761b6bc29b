package serving

import (
	"cmp"
	"context"
	"math/rand/v2"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/shardline/shardline/internal/bridge/bans"
	"github.com/shardline/shardline/internal/link/hub"
	"github.com/shardline/shardline/internal/proto/wire"
)

// Bans travel with messages. On every link that can bring a bridge a message, or the word that one is saved, the
// sender's bans come first: those that the receiver lacks when the link opens, and each new one as it is enforced.
// So no pause, cut or restart lets a message overtake a ban that was confirmed before it. A send goes the other
// way, and is checked again where it is saved.
//
// Bridges also keep comparing their bans, which serves those that follow no channel.
const (
	banCallTime = time.Second
	// CompareGap lies between two comparisons.
	CompareGap = 250 * time.Millisecond
)

// Bans keeps the roster's bans whole, and enforces them.
type Bans struct {
	server *Server
	// Recovery needs the hub's lock.
	Recovery *bans.Recovery
	digest   atomic.Uint64
	inStep   atomic.Bool
}

// Recall comes before any link. It takes the stored bans and whether they are all that were held, and returns those that count.
func (bs *Bans) Recall(stored []*wire.Ban, whole bool) []*wire.Ban {
	added := bs.server.Roster.RecallBans(0, stored)
	bs.Recovery = bans.NewRecovery(bs.server.name, whole)
	bs.digest.Store(bs.server.Roster.Bans.Digest())
	return added
}

// Digest is the same on servers that have the same bans.
func (bs *Bans) Digest() uint64 { return bs.digest.Load() }

// InStep reports whether the server has every ban that was confirmed before it started. It admits no peer before.
func (bs *Bans) InStep() bool { return bs.inStep.Load() }

// NoteInStep lets it admit peers.
func (bs *Bans) NoteInStep() { bs.inStep.Store(true) }

// Compare fetches other bridges' bans until the server closes. It calls review between rounds, until that has called NoteInStep.
func (bs *Bans) Compare(review func()) {
	var busy sync.Map
	for turn := 0; bs.server.Hub.Context().Err() == nil; turn++ {
		if !bs.InStep() {
			review()
		}
		others, gap := bs.nextToCompare(turn)
		for _, other := range others {
			if _, already := busy.LoadOrStore(other, true); !already && other != bs.server.name {
				bs.server.Hub.Go(func() {
					defer busy.Delete(other)
					bs.Fetch(other)
				})
			}
		}
		if bs.InStep() && !bs.server.isGateway() {
			bs.noteClocks()
		}
		select {
		case <-time.After(gap):
		case <-bs.server.Hub.Context().Done():
		}
	}
}

// noteClocks makes an issuer's lead outlast this process.
func (bs *Bans) noteClocks() {
	bs.server.Hub.Do(hub.Live, func(now time.Duration) { bs.add(now, bs.server.Roster.Clocks.Notes(bs.server.Feeds.NetworkMs(now))) })
}

// nextToCompare gives a fellow seat and a seat that feeds the bridge by turns. A bridge that is starting asks
// all its fellows, and soon again, and less often every bridge, since any may hold a seat by now.
func (bs *Bans) nextToCompare(turn int) (others []string, gap time.Duration) {
	m := bs.server.Maps.Current()
	others = bs.server.fellowSeats()
	someShard := rand.N(uint32(len(m.Shards)))
	if bs.InStep() {
		if turn%3 == 0 || len(others) == 0 {
			source := hub.Get(bs.server.Hub, hub.Live, func(time.Duration) string { return bs.server.Feeds.Source(someShard) })
			return []string{source}, CompareGap
		}
		return []string{others[(turn-turn/3)%len(others)]}, CompareGap
	}
	if turn%4 == 0 {
		bs.server.Hub.Do(hub.Live, func(time.Duration) {
			for _, other := range m.Bridges {
				if turn%20 == 0 || !bs.Recovery.Vouched(other.Name) {
					others = append(others, other.Name)
				}
			}
		})
	}
	if len(others) == 0 {
		others = m.Shards[someShard].Seats[:]
	}
	return others, CompareGap / 10
}

// Ask returns nil if there is no answer. query runs under the lock.
func (bs *Bans) Ask(other string, query func() *wire.BanQuery) *wire.BanAnswer {
	ctx, cancel := context.WithTimeout(bs.server.Hub.Context(), banCallTime)
	defer cancel()
	frame, _ := bs.server.call(ctx, 0, other, wire.Role_ROLE_FEED, func(id uint64) wire.Message {
		request := query()
		request.Id, request.Starting = id, !bs.InStep()
		return request
	})
	return frame.GetBanAnswer()
}

// Fetch reports whether it has got all that another bridge had at the call. The trunk enforces what the answers bring.
func (bs *Bans) Fetch(other string) bool {
	var first, last *wire.BanAnswer
	for !last.GetWhole() {
		last = bs.Ask(other, func() *wire.BanQuery { return bs.server.Roster.Bans.Query(last) })
		if last == nil {
			return false
		}
		first = cmp.Or(first, last)
	}
	bs.server.Hub.Do(hub.Live, func(time.Duration) { bs.Recovery.Fetched(other, first, last) })
	return true
}

// Enforce acts on the bans that are new and passes them on, in one turn at the lock. They reach the disk soon after.
func (bs *Bans) Enforce(bans []*wire.Ban) {
	if len(bans) == 0 {
		return
	}
	own := make([]*wire.Ban, len(bans))
	for i, ban := range bans {
		// A frame's parts share its buffer.
		own[i] = proto.CloneOf(ban)
		own[i].User, own[i].Channel = strings.Clone(ban.User), strings.Clone(ban.Channel)
	}
	bs.server.Hub.Do(hub.Trust, func(now time.Duration) { bs.add(now, own) })
}

// add is Enforce under the lock. It also enforces the bans that had ended, if the network's time has gone back.
func (bs *Bans) add(now time.Duration, bans []*wire.Ban) {
	add := bs.server.Roster.Ban
	if !bs.InStep() {
		add = bs.server.Roster.RecallBans
	}
	added := add(now, bans)
	if bs.digest.Store(bs.server.Roster.Bans.Digest()); len(added) == 0 {
		return
	}
	for _, news := range BanNews(added) {
		bs.server.local.Seats.Announce(news)
		for id := range bs.server.askers {
			bs.server.Hub.Send(id, news)
		}
	}
	bs.server.Hub.Go(func() { bs.server.local.Bans.StoreBans(added) })
}

// BanNews puts bans into frames.
func BanNews(all []*wire.Ban) (news []*wire.BanAnswer) {
	for some := range slices.Chunk(all, bans.FrameBans) {
		news = append(news, &wire.BanAnswer{Bans: some})
	}
	return news
}

// All has the ended bans too.
func (bs *Bans) All() []*wire.Ban {
	return hub.Get(bs.server.Hub, hub.Live, func(time.Duration) []*wire.Ban { return bs.server.Roster.Bans.All() })
}
