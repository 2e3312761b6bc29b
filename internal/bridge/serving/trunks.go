package serving

import (
	"cmp"
	"context"
	"errors"
	"time"

	"github.com/shardline/shardline/internal/bridge/feed"
	"github.com/shardline/shardline/internal/link"
	"github.com/shardline/shardline/internal/link/hub"
	"github.com/shardline/shardline/internal/proto/chain"
	"github.com/shardline/shardline/internal/proto/identity"
	"github.com/shardline/shardline/internal/proto/wire"
)

const (
	// TrunkQueueBytes may wait to leave over a link between bridges.
	TrunkQueueBytes = 64 << 20
	// A trunk's reader goes on until unheardBytes wait for the lock. Each frame counts for at least leastFrameBytes.
	unheardBytes, leastFrameBytes = 2 << 20, 8 << 10
)

// DialTrunk and the methods down to AnswerPeer complete feed.TrunkEffects.
func (e effects) DialTrunk(t *feed.Trunk) wire.LinkID {
	srv := e.server
	m := srv.Maps.Current()
	to := m.Named(t.To)
	if to == nil {
		return 0
	}
	reader := &trunkReader{server: srv, trunk: t}
	id := e.Dial(func(ctx context.Context) (l *link.Link, err error) {
		if to.Name == srv.name {
			l = srv.dialSelf()
		} else if l, err = srv.Endpoint.Dial(ctx, to.Address, to.Key); err != nil {
			return nil, err
		}
		l.SetQueueLimit(TrunkQueueBytes)
		return l, nil
	}, reader.hear)
	e.Send(id, &wire.Hello{
		Version: wire.BridgeVersion, Network: m.Network[:], Role: t.Role, MapVersion: m.Version, MapDigest: m.Digest,
		Bans: &wire.BanQuery{Buckets: srv.Roster.Bans.Buckets()}, Process: srv.config.Process, Gateway: srv.config.Gateway.GetName(),
	})
	names := srv.nameTrunks()
	names[id] = t.To
	srv.trunkNames.Store(&names)
	return id
}

// nameTrunks returns the bridge at the end of each trunk's link. It needs the lock.
func (srv *Server) nameTrunks() map[wire.LinkID]string {
	names := map[wire.LinkID]string{}
	for t := range srv.Trunks.All {
		names[t.Link] = t.To
	}
	return names
}

func (e effects) TrunkEnded(now time.Duration, t *feed.Trunk, cause error) {
	srv := e.server
	srv.trunkNames.Store(new(srv.nameTrunks()))
	if t.Up {
		srv.config.Logger.Warn("lost the link to a bridge", "other", t.To, "role", t.Role.String(), "error", cause)
	}
	if srv.calls.endAll(t); t.Role == wire.Role_ROLE_FEED {
		srv.Feeds.LinkDown(now, t.To)
	}
}

func (e effects) LeaderOf(shard uint32) string { return e.server.leaderOf(shard) }

func (e effects) AnswerPeer(peer wire.LinkID, ack *wire.Ack) {
	e.server.answerSend(peer, e.server.Roster.Qualify(ack))
	e.server.Roster.Acked(peer)
}

func (srv *Server) dialSelf() *link.Link {
	near, far := link.Pipe(identity.Of(srv.config.Key))
	srv.Hub.Go(func() { srv.greet(far) })
	return near
}

func (srv *Server) leaderOf(shard uint32) string {
	return cmp.Or(srv.local.Seats.Leader(shard), srv.Feeds.Leader(shard))
}

// trunkReader takes a trunk's frames. Those of a feed share their turns at the lock, since a burst brings hundreds,
// and on a full machine each turn costs a wait for a processor.
type trunkReader struct {
	server *Server
	trunk  *feed.Trunk
	// unheard counts the bytes since it last waited for its turn.
	unheard int
}

func (r *trunkReader) hear(_ wire.LinkID, frame *wire.Frame) (err error) {
	srv, t := r.server, r.trunk
	var run chain.Run
	switch kind := frame.Kind.(type) {
	case *wire.Frame_Map:
		return srv.Maps.Receive(trunkSender{srv, t}, kind.Map)
	case *wire.Frame_Goodbye:
		return errors.New(kind.Goodbye.Detail)
	case *wire.Frame_Ack:
		srv.Hub.Queue(hub.Live, func(now time.Duration) {
			if t.Heard(now); t.Link != 0 {
				srv.Feeds.NoteLeader(kind.Ack.Shard, kind.Ack.Leader)
				srv.Trunks.Return(t, kind.Ack)
			}
		})
		return nil
	case *wire.Frame_Vitals:
		srv.local.Seats.HearVitals(srv.Maps.Current().Named(t.To), kind.Vitals)
		return nil
	case *wire.Frame_Welcome:
		if srv.isGateway() {
			// A bridge of an earlier release has taken it for a guest, and must not pass for one that answers.
			return nil
		}
	case *wire.Frame_Holders:
		srv.local.Fleet.HearHolders(t.To, kind.Holders)
		return nil
	case *wire.Frame_Presence:
		srv.Hub.Go(func() { srv.answerBridge(t, kind.Presence) })
		return nil
	case *wire.Frame_Gateways:
		srv.Hub.Queue(hub.Live, t.Heard)
		srv.local.Fleet.HearCards(kind.Gateways.Cards)
		return nil
	case *wire.Frame_Usage:
		srv.Hub.Queue(hub.Live, func(now time.Duration) { srv.meter.hear(now, kind.Usage) })
		return nil
	case *wire.Frame_BanAnswer:
		srv.Bans.Enforce(kind.BanAnswer.Bans)
	case *wire.Frame_Run:
		if run, err = chain.ParseRun(kind.Run); err != nil {
			return err
		}
	}
	take := func(now time.Duration) { srv.takeFromTrunk(now, t, frame, run) }
	r.unheard += max(frame.SizeVT(), leastFrameBytes)
	if t.Role == wire.Role_ROLE_FEED && frame.GetBanAnswer() == nil && r.unheard < unheardBytes {
		srv.Hub.Queue(hub.Live, take)
	} else {
		r.unheard = 0
		srv.Hub.Do(hub.Live, take)
	}
	return nil
}

func (srv *Server) takeFromTrunk(now time.Duration, t *feed.Trunk, frame *wire.Frame, run chain.Run) {
	if t.Heard(now); t.Link == 0 {
		return
	}
	switch kind := frame.Kind.(type) {
	case *wire.Frame_Run:
		srv.Feeds.Run(now, t.To, kind.Run, run)
	case *wire.Frame_Boards:
		srv.courier.Take(srv.Feeds.NetworkMs(now), t.To, kind.Boards, srv.Roster.BoardChanged)
	case *wire.Frame_Summaries:
		srv.Feeds.Summaries(now, t.To, kind.Summaries)
		srv.local.Marks.NoteGaps(t.To, kind.Summaries)
	case *wire.Frame_Beat:
		srv.Feeds.Beat(now, t, kind.Beat)
	case *wire.Frame_Fresh:
		srv.Feeds.Fresh(now, t.To, kind.Fresh)
		srv.Roster.HomeSpoke(now, kind.Fresh.Shard)
		srv.local.Marks.NoteWord(now, t.To, kind.Fresh)
		srv.ReviewStay(kind.Fresh.Shard)
	default:
		if id := frame.AnswerTo(); t.Role == wire.Role_ROLE_FEED && frame.GetBanAnswer() == nil {
			srv.Feeds.Located(id, feed.Answer{Spans: frame.GetSpans().GetSpans(), Via: t.Link, Problem: frame.GetReadEnd().GetProblem()})
		} else {
			srv.calls.answer(t, id, frame)
		}
	}
}

type trunkSender struct {
	server *Server
	trunk  *feed.Trunk
}

func (s trunkSender) Send(message wire.Message) {
	s.server.Hub.Do(hub.Live, func(time.Duration) { s.server.Hub.Send(s.trunk.Link, message) })
}
