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

const trunkQueueBytes = 64 << 20

// DialTrunk and the methods down to AnswerPeer complete feed.TrunkEffects.
func (e effects) DialTrunk(t *feed.Trunk) wire.LinkID {
	b := e.bridge
	m := b.netmap.Load()
	to := m.Named(t.To)
	if to == nil {
		return 0
	}
	id := e.Dial(func(ctx context.Context) (l *link.Link, err error) {
		if to.Name == b.name {
			l = b.dialSelf()
		} else if l, err = b.endpoint.Dial(ctx, to.Address, to.Key); err != nil {
			return nil, err
		}
		l.SetQueueLimit(trunkQueueBytes)
		return l, nil
	}, func(_ wire.LinkID, frame *wire.Frame) error { return b.hearTrunk(t, frame) })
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

func (b *Bridge) hearTrunk(t *feed.Trunk, frame *wire.Frame) (err error) {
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
	now := b.hub.Lock()
	defer b.hub.Unlock()
	if t.Heard(now); t.Link == 0 {
		return nil
	}
	switch kind := frame.Kind.(type) {
	case *wire.Frame_Run:
		b.feeds.Run(now, t.To, kind.Run, run)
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
	return nil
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
