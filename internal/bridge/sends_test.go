package bridge

import (
	"log/slog"
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"github.com/shardline/shardline/internal/bridge/feed"
	"github.com/shardline/shardline/internal/bridge/roster"
	"github.com/shardline/shardline/internal/link"
	"github.com/shardline/shardline/internal/link/hub"
	"github.com/shardline/shardline/internal/proto/identity"
	"github.com/shardline/shardline/internal/proto/netmap"
	"github.com/shardline/shardline/internal/proto/wire"
)

type idleDriver struct{ hub.Driver }

func (idleDriver) Deadline() time.Duration { return wire.Never }

// bareBridge has links and one checker, but no seats or feeds.
func bareBridge(t *testing.T) *Bridge {
	b := &Bridge{
		hub: hub.New(idleDriver{}), checkers: make(chan struct{}, 1), roster: roster.New(roster.Config{}, new(netmap.Map)),
	}
	b.metrics, b.config.Logger = newMetrics(b), slog.New(slog.DiscardHandler)
	t.Cleanup(b.hub.Shutdown)
	return b
}

// bareSession is a link to the bridge, and the acks that have come over it.
type bareSession struct {
	*session
	id   wire.LinkID
	acks chan *wire.Ack
}

func attach(b *Bridge) bareSession {
	near, far := link.Pipe(identity.Key{})
	s := bareSession{session: &session{Bridge: b, link: near}, acks: make(chan *wire.Ack, 100)}
	b.await(func(time.Duration) { s.id = b.hub.Add(near) })
	go func() {
		_ = far.Serve(func(frame *wire.Frame) error {
			s.acks <- frame.GetAck()
			return nil
		})
	}()
	return s
}

// oneTrunk is a bridge whose only trunk is a link that it has already.
type oneTrunk struct {
	effects
	link wire.LinkID
}

func (o oneTrunk) DialTrunk(*feed.Trunk) wire.LinkID { return o.link }
func (o oneTrunk) LeaderOf(uint32) string            { return "leader" }

func TestTheAttemptsOnALostTrunkAreAnsweredAsUnknown(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		b := bareBridge(t)
		peer, asker := attach(b), attach(b)
		b.trunks = feed.NewTrunks("bare", oneTrunk{effects{b.hub, b}, attach(b).id})
		b.feeds = feed.NewReader("bare", &netmap.Map{Shards: make([]netmap.Shard, 1)}, effects{b.hub, b})
		b.await(func(now time.Duration) {
			over := b.trunks.To("leader", wire.Role_ROLE_FEED)
			over.Heard(now)
			b.trunks.Forward(now, b.feeds, 0, false, &wire.Send{Attempt: 1, Route: uint64(peer.id)})
			b.trunks.Forward(now, b.feeds, 0, false, &wire.Send{Attempt: 2, Route: uint64(peer.id)})
			b.trunks.PassOn(asker.id, feed.Destination{Leader: "leader"}, &wire.Send{Attempt: 1, Route: uint64(peer.id)})
			b.trunks.Return(over, &wire.Ack{Attempt: 2, Route: uint64(peer.id), Held: true}, &wire.Ack{Attempt: 1, Route: uint64(peer.id)})
			b.trunks.End(now, over, nil)
		})
		synctest.Wait()
		if len(peer.acks) != 3 || len(asker.acks) != 1 {
			t.Fatalf("the peer has %d answers, and the bridge that asked %d", len(peer.acks), len(asker.acks))
		}
		held, saved, lost, passedOn := <-peer.acks, <-peer.acks, <-peer.acks, <-asker.acks
		if !held.Held || saved.Problem != nil || lost.Attempt != 2 || lost.Problem.GetCode() != wire.Code_CODE_UNKNOWN {
			t.Errorf("the peer was told %v and %v", saved, lost)
		}
		if passedOn.Route != uint64(peer.id) || passedOn.Via != 0 || passedOn.Problem.GetCode() != wire.Code_CODE_UNKNOWN {
			t.Errorf("the bridge that asked was told %v", passedOn)
		}
	})
}

func TestPicturesThatATrunkHasNoRoomForAreRefusedAndTextGoesOn(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const pictures = 1000
		b := bareBridge(t)
		near, far := link.Pipe(identity.Key{})
		defer far.Close()
		near.SetQueueLimit(trunkQueueBytes)
		peer, passed := attach(b), 0
		b.feeds = feed.NewReader("bare", &netmap.Map{Shards: make([]netmap.Shard, 1)}, effects{b.hub, b})
		b.await(func(now time.Duration) {
			b.trunks = feed.NewTrunks("bare", oneTrunk{effects{b.hub, b}, b.hub.Add(near)})
			b.trunks.To("leader", wire.Role_ROLE_FEED).Heard(now)
		})
		refuses := func(attempt uint64, bytes int) bool {
			b.await(func(now time.Duration) {
				b.trunks.Forward(now, b.feeds, 0, false, &wire.Send{Attempt: attempt, Route: uint64(peer.id), Content: &wire.Content{Payload: make([]byte, bytes)}})
			})
			if synctest.Wait(); len(peer.acks) == 0 {
				return false
			}
			problem := (<-peer.acks).Problem
			return problem.GetCode() == wire.Code_CODE_OVERLOADED && problem.Retry() >= time.Second
		}
		for attempt := range uint64(pictures) {
			if !refuses(attempt, 100_000) {
				passed++
			}
		}
		if passed == 0 || passed*100_000 > trunkQueueBytes/2 || refuses(pictures, 100) {
			t.Fatalf("%d pictures were passed on, or text was not", passed)
		}
		b.await(func(time.Duration) {
			b.trunks.Return(b.trunks.To("leader", wire.Role_ROLE_FEED), &wire.Ack{Attempt: 1, Route: uint64(peer.id)})
		})
		if <-peer.acks; refuses(pictures+1, 100_000) {
			t.Error("an answer made no room")
		}
	})
}

func TestErrandsThatWaitShareOneTurnAtTheLockInOrder(t *testing.T) {
	b := bareBridge(t)
	var order []int
	var turns []time.Duration
	b.hub.Lock()
	for i := range 100 {
		b.soon(func(now time.Duration) { order, turns = append(order, i), append(turns, now) })
	}
	b.hub.Unlock()
	b.await(func(time.Duration) {})
	if turns = slices.Compact(turns); len(order) != 100 || !slices.IsSorted(order) || len(turns) != 1 {
		t.Errorf("%d turns did %v", len(turns), order)
	}
}
