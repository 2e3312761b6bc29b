package bridge

import (
	"context"
	"errors"
	"math/rand/v2"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"github.com/shardline/shardline/internal/bridge/banfile"
	"github.com/shardline/shardline/internal/bridge/bans"
	"github.com/shardline/shardline/internal/home/group"
	"github.com/shardline/shardline/internal/proto/access"
	"github.com/shardline/shardline/internal/proto/identity"
	"github.com/shardline/shardline/internal/proto/wire"
)

// Bans travel with messages. On every link that can bring a bridge a message, or the word that one is saved, the
// sender's bans come first: those that the receiver lacks when the link opens, and each new one as it is enforced.
// So no pause, cut or restart lets a message overtake a ban that was confirmed before it. A send goes the other
// way, and is checked again where it is saved.
//
// Bridges also keep comparing their bans, which serves those of release 0.3.0 and those that follow no channel.
const (
	banCallTime = time.Second
	compareGap  = 250 * time.Millisecond
)

// revocations is how a bridge keeps its roster's bans whole.
type revocations struct {
	// files are the one in the data folder, and the one that outlasts it.
	files   []banfile.File
	writing sync.Mutex
	digest  atomic.Uint64
	// fetched are the bridges whose bans it has had in full, vouching those of them that had not lost theirs
	// or had made up for that, and whole those that were in step. The hub's lock guards all three.
	fetched, vouching, whole access.Bridges
	// inStep is set once it has every ban that was confirmed before it started. It admits no peer before.
	inStep atomic.Bool
}

// keepBans needs the data folder's lock.
func (b *Bridge) keepBans(lacking [][]*wire.Ban) {
	for i, file := range b.bans.files {
		b.storeBansIn(file, lacking[i])
	}
	var busy sync.Map
	tend := sync.OnceFunc(func() { b.hub.Go(b.tendBanFiles) })
	for turn := 0; b.hub.Context().Err() == nil; turn++ {
		if !b.caughtUp.Load() && b.heardFromMost() {
			b.catchUp()
		}
		others, gap := b.nextToCompare(turn)
		for _, other := range others {
			if _, already := busy.LoadOrStore(other, true); !already && other != b.name {
				b.hub.Go(func() {
					defer busy.Delete(other)
					b.fetchBans(other)
				})
			}
		}
		if b.bans.inStep.Load() {
			tend()
			b.noteClocks()
		}
		select {
		case <-time.After(gap):
		case <-b.hub.Context().Done():
		}
	}
}

// noteClocks makes an issuer's lead outlast this process.
func (b *Bridge) noteClocks() {
	now := b.hub.LockBehind()
	notes := b.roster.Clocks.Notes(b.feeds.NetworkMs(now))
	b.hub.Unlock()
	b.enforce(notes)
}

// nextToCompare gives a fellow seat and a seat that feeds the bridge by turns. A bridge that is starting asks
// all its fellows, and soon again, and less often every bridge that has not vouched. Now and then it tries
// another shard again, in case its own are stalled.
func (b *Bridge) nextToCompare(turn int) (others []string, gap time.Duration) {
	m, seats := b.netmap.Load(), []group.Status(nil)
	if !b.bans.inStep.Load() {
		seats = b.host.Status()
	}
	for _, shard := range m.ShardsOf(b.name) {
		others = append(others, m.Shards[shard].Seats[:]...)
	}
	others = slices.DeleteFunc(slices.Compact(slices.Sorted(slices.Values(others))), func(name string) bool { return name == b.name })
	someShard := rand.N(uint32(len(m.Shards)))
	b.hub.LockBehind()
	defer b.hub.Unlock()
	if b.bans.inStep.Load() {
		if turn%3 == 0 || len(others) == 0 {
			return []string{b.feeds.Source(someShard)}, compareGap
		}
		return []string{others[(turn-turn/3)%len(others)]}, compareGap
	}
	// A seat is cleared only once it has heard from the others, and so after their bans.
	known := slices.ContainsFunc(m.Shards, b.bans.whole.Quorum) ||
		slices.ContainsFunc(seats, func(seat group.Status) bool { return seat.Cleared && b.bans.fetched.Quorum(m.Shards[seat.Shard]) })
	// Its fellows may have missed what it has lost. But a new or forced shard may have nobody else to hear from.
	anew := slices.ContainsFunc(m.ShardsOf(b.name), func(shard uint32) bool { return !m.Shards[shard].Begun() })
	b.bans.vouching[b.name] = b.bans.vouching[b.name] || known && anew
	b.bans.inStep.Store(known && b.caughtUp.Load() && (b.bans.vouching.Most(m) || b.bans.fetched.All(m)))
	b.bans.vouching[b.name] = b.bans.vouching[b.name] || b.bans.inStep.Load()
	if len(others) == 0 || turn%20 == 19 {
		others = append(others, m.Shards[someShard].Seats[:]...)
	}
	for _, other := range m.Bridges {
		if turn%4 == 0 && !b.bans.vouching[other.Name] {
			others = append(others, other.Name)
		}
	}
	return others, compareGap / 10
}

// askAboutBans returns nil if there is no answer. query runs under the lock.
func (b *Bridge) askAboutBans(other string, query func() *wire.BanQuery) *wire.BanAnswer {
	ctx, cancel := context.WithTimeout(b.hub.Context(), banCallTime)
	defer cancel()
	frame, _ := b.call(ctx, 0, other, wire.Role_ROLE_FEED, func(id uint64) wire.Message {
		request := query()
		request.Id = id
		return request
	})
	return frame.GetBanAnswer()
}

// fetchBans reports whether it has got all that another bridge had at the call. The trunk enforces what the answers bring.
func (b *Bridge) fetchBans(other string) bool {
	whole, vouches := true, true
	for answer := (*wire.BanAnswer)(nil); !answer.GetWhole(); {
		if answer = b.askAboutBans(other, func() *wire.BanQuery { return b.roster.Bans.Query(answer) }); answer == nil {
			return false
		}
		whole, vouches = whole && !answer.Starting, vouches && !answer.Blank
	}
	b.hub.LockBehind()
	defer b.hub.Unlock()
	b.bans.fetched[other] = true
	b.bans.vouching[other], b.bans.whole[other] = b.bans.vouching[other] || vouches, b.bans.whole[other] || whole
	return true
}

// enforce acts on the bans that are new and passes them on, in one turn at the lock. They reach the disk soon after.
func (b *Bridge) enforce(bans []*wire.Ban) {
	if len(bans) == 0 {
		return
	}
	own := make([]*wire.Ban, len(bans))
	for i, ban := range bans {
		// A frame's parts share its buffer.
		own[i] = &wire.Ban{User: strings.Clone(ban.User), Channel: strings.Clone(ban.Channel), ThroughMs: ban.ThroughMs, UntilMs: ban.UntilMs, TakenMs: ban.TakenMs}
	}
	now := b.hub.Lock()
	defer b.hub.Unlock()
	added := b.roster.Ban(now, own)
	if len(added) == 0 {
		return
	}
	b.bans.digest.Store(b.roster.Bans.Digest())
	for _, news := range banNews(added) {
		b.host.Announce(news)
		for id := range b.askers {
			b.hub.Send(id, news)
		}
	}
	b.hub.Go(func() { b.storeBans(added) })
}

func banNews(all []*wire.Ban) (news []*wire.BanAnswer) {
	for some := range slices.Chunk(all, bans.FrameBans) {
		news = append(news, &wire.BanAnswer{Bans: some})
	}
	return news
}

// groupBans is the bans as the links between seats see them. Those carry frames one way, so a new one opens
// with the sender's digest, and is not read on until the receiver has fetched what it lacks.
type groupBans struct{ *Bridge }

func (g groupBans) Opening() wire.Message { return &wire.BanQuery{Digest: g.bans.digest.Load()} }

func (g groupBans) Hear(from identity.Key, frame *wire.Frame) error {
	g.enforce(frame.GetBanAnswer().GetBans())
	opening, other := frame.GetBanQuery(), g.netmap.Load().WithKey(from)
	if opening == nil || opening.Digest == 0 || opening.Digest == g.bans.digest.Load() {
		return nil
	}
	for range 3 {
		if other != nil && g.fetchBans(other.Name) {
			return nil
		}
		time.Sleep(compareGap / 2)
	}
	return errors.New("its revocations cannot be fetched")
}
