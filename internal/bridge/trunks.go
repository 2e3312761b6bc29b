package bridge

import (
	"cmp"
	"context"
	"errors"
	"time"

	"github.com/shardline/shardline/internal/bridge/feed"
	"github.com/shardline/shardline/internal/link"
	"github.com/shardline/shardline/internal/proto/chain"
	"github.com/shardline/shardline/internal/proto/identity"
	"github.com/shardline/shardline/internal/proto/wire"
)

const (
	trunkQueueBytes = 64 << 20
	// A trunk's reader goes on until unheardBytes wait for the lock. Each frame counts for at least leastFrameBytes.
	unheardBytes, leastFrameBytes = 2 << 20, 8 << 10
)

// DialTrunk and the methods down to AnswerPeer complete feed.TrunkEffects.
func (e effects) DialTrunk(t *feed.Trunk) wire.LinkID {
	b := e.bridge
	m := b.netmap.Load()
	to := m.Named(t.To)
	if to == nil {
		return 0
	}
	reader := &trunkReader{bridge: b, trunk: t}
	id := e.Dial(func(ctx context.Context) (l *link.Link, err error) {
		if to.Name == b.name {
			l = b.dialSelf()
		} else if l, err = b.endpoint.Dial(ctx, to.Address, to.Key); err != nil {
			return nil, err
		}
		l.SetQueueLimit(trunkQueueBytes)
		return l, nil
	}, reader.hear)
	e.Send(id, &wire.Hello{
		Version: wire.BridgeVersion, Network: m.Network[:], Role: t.Role, MapVersion: m.Version, MapDigest: m.Digest,
		Bans: &wire.BanQuery{Buckets: b.roster.Bans.Buckets()}, Process: b.process,
	})
	return id
}

func (e effects) TrunkEnded(now time.Duration, t *feed.Trunk, cause error) {
	b := e.bridge
	if t.Up {
		b.config.Logger.Warn("lost the link to a bridge", "other", t.To, "role", t.Role.String(), "error", cause)
	}
	if b.calls.endAll(t); t.Role == wire.Role_ROLE_FEED {
		b.feeds.LinkDown(now, t.To)
	}
}

func (e effects) LeaderOf(shard uint32) string { return e.bridge.leaderOf(shard) }

func (e effects) AnswerPeer(peer wire.LinkID, ack *wire.Ack) {
	e.bridge.answerSend(peer, e.bridge.roster.Qualify(ack))
	e.bridge.roster.Acked(peer)
}

func (b *Bridge) dialSelf() *link.Link {
	near, far := link.Pipe(identity.Of(b.config.Key))
	b.hub.Go(func() { b.greet(far) })
	return near
}

func (b *Bridge) leaderOf(shard uint32) string {
	return cmp.Or(b.host.Leader(shard), b.feeds.Leader(shard))
}

// trunkReader takes a trunk's frames. Those of a feed share their turns at the lock, since a burst brings hundreds,
// and on a full machine each turn costs a wait for a processor.
type trunkReader struct {
	bridge *Bridge
	trunk  *feed.Trunk
	// unheard counts the bytes since it last waited for its turn.
	unheard int
}

func (r *trunkReader) hear(_ wire.LinkID, frame *wire.Frame) (err error) {
	b, t := r.bridge, r.trunk
	var run chain.Run
	switch kind := frame.Kind.(type) {
	case *wire.Frame_Map:
		return b.receiveMap(trunkSender{b, t}, kind.Map)
	case *wire.Frame_Goodbye:
		return errors.New(kind.Goodbye.Detail)
	case *wire.Frame_Ack:
		b.soon(func(now time.Duration) {
			if t.Heard(now); t.Link != 0 {
				b.feeds.NoteLeader(kind.Ack.Shard, kind.Ack.Leader)
				b.trunks.Return(t, kind.Ack)
			}
		})
		return nil
	case *wire.Frame_Vitals:
		b.hearVitals(b.netmap.Load().Named(t.To), kind.Vitals)
		return nil
	case *wire.Frame_BanAnswer:
		b.enforce(kind.BanAnswer.Bans)
	case *wire.Frame_Run:
		if run, err = chain.ParseRun(kind.Run); err != nil {
			return err
		}
	}
	take := func(now time.Duration) { b.takeFromTrunk(now, t, frame, run) }
	r.unheard += max(frame.SizeVT(), leastFrameBytes)
	if t.Role == wire.Role_ROLE_FEED && frame.GetBanAnswer() == nil && r.unheard < unheardBytes {
		b.soon(take)
	} else {
		r.unheard = 0
		b.await(take)
	}
	return nil
}

func (b *Bridge) takeFromTrunk(now time.Duration, t *feed.Trunk, frame *wire.Frame, run chain.Run) {
	if t.Heard(now); t.Link == 0 {
		return
	}
	switch kind := frame.Kind.(type) {
	case *wire.Frame_Run:
		b.feeds.Run(now, t.To, kind.Run, run)
	case *wire.Frame_Boards:
		b.courier.Take(b.feeds.NetworkMs(now), t.To, kind.Boards, b.roster.BoardChanged)
	case *wire.Frame_Summaries:
		b.feeds.Summaries(now, t.To, kind.Summaries)
		b.noteGaps(t.To, kind.Summaries)
	case *wire.Frame_Beat:
		b.feeds.Beat(now, t, kind.Beat)
	case *wire.Frame_Fresh:
		b.feeds.Fresh(now, t.To, kind.Fresh)
		b.noteMark(now, t.To, kind.Fresh)
		b.reviewStay(kind.Fresh.Shard)
	default:
		if id := frame.AnswerTo(); t.Role == wire.Role_ROLE_FEED && frame.GetBanAnswer() == nil {
			b.feeds.Located(id, feed.Answer{Spans: frame.GetSpans().GetSpans(), Via: t.Link, Problem: frame.GetReadEnd().GetProblem()})
		} else {
			b.calls.answer(t, id, frame)
		}
	}
}

type trunkSender struct {
	bridge *Bridge
	trunk  *feed.Trunk
}

func (s trunkSender) Send(message wire.Message) {
	s.bridge.hub.Lock()
	defer s.bridge.hub.Unlock()
	s.bridge.hub.Send(s.trunk.Link, message)
}
