package serving

import (
	"log/slog"
	"testing"
	"testing/synctest"
	"time"

	"github.com/prometheus/client_golang/prometheus"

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

// bareServer has links and one checker, but no seats or feeds.
func bareServer(t *testing.T) *Server {
	srv := &Server{
		Hub: hub.New(idleDriver{}), checkers: make(chan struct{}, 1), Roster: roster.New(roster.Config{}, new(netmap.Map)),
	}
	srv.metrics, srv.config.Logger = newMetrics(prometheus.NewRegistry()), slog.New(slog.DiscardHandler)
	t.Cleanup(srv.Hub.Shutdown)
	return srv
}

// bareSession is a link to the bridge, and the acks that have come over it.
type bareSession struct {
	*session
	id   wire.LinkID
	acks chan *wire.Ack
}

func attach(srv *Server) bareSession {
	near, far := link.Pipe(identity.Key{})
	s := bareSession{session: &session{server: srv, link: near}, acks: make(chan *wire.Ack, 100)}
	srv.Hub.Do(hub.Live, func(time.Duration) { s.id = srv.Hub.Add(near) })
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
		srv := bareServer(t)
		peer, asker := attach(srv), attach(srv)
		srv.Trunks = feed.NewTrunks("bare", oneTrunk{effects{srv.Hub, srv}, attach(srv).id})
		srv.Feeds = feed.NewReader("bare", &netmap.Map{Shards: make([]netmap.Shard, 1)}, effects{srv.Hub, srv})
		srv.Hub.Do(hub.Live, func(now time.Duration) {
			over := srv.Trunks.To("leader", wire.Role_ROLE_FEED)
			over.Heard(now)
			srv.Trunks.Forward(now, srv.Feeds, 0, false, &wire.Send{Attempt: 1, Route: uint64(peer.id)})
			srv.Trunks.Forward(now, srv.Feeds, 0, false, &wire.Send{Attempt: 2, Route: uint64(peer.id)})
			srv.Trunks.PassOn(asker.id, feed.Destination{Leader: "leader"}, &wire.Send{Attempt: 1, Route: uint64(peer.id)})
			srv.Trunks.Return(over, &wire.Ack{Attempt: 2, Route: uint64(peer.id), Held: true}, &wire.Ack{Attempt: 1, Route: uint64(peer.id)})
			srv.Trunks.End(now, over, nil)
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
		srv := bareServer(t)
		near, far := link.Pipe(identity.Key{})
		defer far.Close()
		near.SetQueueLimit(TrunkQueueBytes)
		peer, passed := attach(srv), 0
		srv.Feeds = feed.NewReader("bare", &netmap.Map{Shards: make([]netmap.Shard, 1)}, effects{srv.Hub, srv})
		srv.Hub.Do(hub.Live, func(now time.Duration) {
			srv.Trunks = feed.NewTrunks("bare", oneTrunk{effects{srv.Hub, srv}, srv.Hub.Add(near)})
			srv.Trunks.To("leader", wire.Role_ROLE_FEED).Heard(now)
		})
		refuses := func(attempt uint64, bytes int) bool {
			srv.Hub.Do(hub.Live, func(now time.Duration) {
				srv.Trunks.Forward(now, srv.Feeds, 0, false, &wire.Send{Attempt: attempt, Route: uint64(peer.id), Content: &wire.Content{Payload: make([]byte, bytes)}})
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
		if passed == 0 || passed*100_000 > TrunkQueueBytes/2 || refuses(pictures, 100) {
			t.Fatalf("%d pictures were passed on, or text was not", passed)
		}
		srv.Hub.Do(hub.Live, func(time.Duration) {
			srv.Trunks.Return(srv.Trunks.To("leader", wire.Role_ROLE_FEED), &wire.Ack{Attempt: 1, Route: uint64(peer.id)})
		})
		if <-peer.acks; refuses(pictures+1, 100_000) {
			t.Error("an answer made no room")
		}
	})
}
