package bridge

import (
	"cmp"
	"context"
	"errors"
	"math/rand/v2"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/shardline/shardline/internal/bridge/banfile"
	"github.com/shardline/shardline/internal/bridge/bans"
	"github.com/shardline/shardline/internal/proto/access"
	"github.com/shardline/shardline/internal/proto/identity"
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
	compareGap  = 250 * time.Millisecond
)

// revocations is how a bridge keeps its roster's bans whole.
type revocations struct {
	// files are the one in the data folder, and the one that outlasts it.
	files   []banfile.File
	writing sync.Mutex
	digest  atomic.Uint64
	// recovery needs the hub's lock.
	recovery *bans.Recovery
	// inStep is set once it has every ban that was confirmed before it started. It admits no peer before.
	inStep atomic.Bool
}

// keepBans needs the data folder's lock.
func (b *Bridge) keepBans(lacking [][]*wire.Ban) {
	b.storeRecalledBans(lacking)
	var busy sync.Map
	trim := sync.OnceFunc(func() { b.hub.Go(b.trimBans) })
	for turn := 0; b.hub.Context().Err() == nil; turn++ {
		if !b.bans.inStep.Load() {
			b.reviewRecovery()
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
			trim()
			b.noteClocks()
		}
		select {
		case <-time.After(gap):
		case <-b.hub.Context().Done():
		}
	}
}

// reviewRecovery lets a starting bridge act on its map, and then admit peers, once it has heard enough of the others.
func (b *Bridge) reviewRecovery() {
	if !b.caughtUp.Load() && b.heardFromMost() {
		b.catchUp()
	}
	var cleared []uint32
	for _, seat := range b.host.Status() {
		if seat.Cleared {
			cleared = append(cleared, seat.Shard)
		}
	}
	seatings := b.seatings()
	b.hub.LockBehind()
	inStep := b.bans.recovery.Review(b.netmap.Load(), seatings, cleared)
	b.hub.Unlock()
	if inStep && b.caughtUp.Load() {
		// The mark comes first, so that a bridge which has admitted peers never passes for a new one.
		b.eachBanFile(func(file banfile.File) error { return file.Complete(b.allBans) })
		b.bans.inStep.Store(true)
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
// all its fellows, and soon again, and less often every bridge, since any may hold a seat by now.
func (b *Bridge) nextToCompare(turn int) (others []string, gap time.Duration) {
	m := b.netmap.Load()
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
	if turn%4 == 0 {
		for _, other := range m.Bridges {
			if turn%20 == 0 || !b.bans.recovery.Vouched(other.Name) {
				others = append(others, other.Name)
			}
		}
	}
	if len(others) == 0 {
		others = m.Shards[someShard].Seats[:]
	}
	return others, compareGap / 10
}

// askAboutBans returns nil if there is no answer. query runs under the lock.
func (b *Bridge) askAboutBans(other string, query func() *wire.BanQuery) *wire.BanAnswer {
	ctx, cancel := context.WithTimeout(b.hub.Context(), banCallTime)
	defer cancel()
	frame, _ := b.call(ctx, 0, other, wire.Role_ROLE_FEED, func(id uint64) wire.Message {
		request := query()
		request.Id, request.Starting = id, !b.bans.inStep.Load()
		return request
	})
	return frame.GetBanAnswer()
}

// fetchBans reports whether it has got all that another bridge had at the call. The trunk enforces what the answers bring.
func (b *Bridge) fetchBans(other string) bool {
	var first, last *wire.BanAnswer
	for !last.GetWhole() {
		last = b.askAboutBans(other, func() *wire.BanQuery { return b.roster.Bans.Query(last) })
		if last == nil {
			return false
		}
		first = cmp.Or(first, last)
	}
	b.hub.LockBehind()
	defer b.hub.Unlock()
	b.bans.recovery.Fetched(other, first, last)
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
		own[i] = proto.CloneOf(ban)
		own[i].User, own[i].Channel = strings.Clone(ban.User), strings.Clone(ban.Channel)
	}
	now := b.hub.Lock()
	defer b.hub.Unlock()
	b.addBans(now, own)
}

// rightsInForce returns rights less what is void, and what to tell their holder of that. It needs the lock.
func (b *Bridge) rightsInForce(now time.Duration, rights access.Rights) (access.Rights, []*wire.Rejected) {
	b.banEarlyGrants(now, rights.User, rights.DatesMs()...)
	return b.roster.InForce(rights)
}

func (b *Bridge) banEarlyGrants(now time.Duration, user string, datesMs ...int64) {
	if b.feeds.KnowsTime() {
		b.addBans(now, b.roster.Bans.ForEarlyGrants(user, datesMs, b.feeds.NetworkMs(now)))
	}
}

// addBans is enforce under the lock. It also enforces the bans that had ended, if the network's time has gone back.
func (b *Bridge) addBans(now time.Duration, bans []*wire.Ban) {
	add := b.roster.Ban
	if !b.bans.inStep.Load() {
		add = b.roster.RecallBans
	}
	added := add(now, bans)
	if b.bans.digest.Store(b.roster.Bans.Digest()); len(added) == 0 {
		return
	}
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
	if news := frame.GetMap(); news != "" {
		return g.hearFellowsTrust(news)
	}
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
