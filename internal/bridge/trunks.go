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

// trunks are the links over which this bridge asks other bridges, and itself. They are dialled
// when first needed.
type trunks struct {
	byName map[trunkName]*trunk
	byLink map[wire.LinkID]*trunk
	// now is the time of the last tick, which is exact enough for timing requests.
	now      time.Duration
	lastCall uint64
}

type trunkName struct {
	bridge string
	role   wire.Role
}

type trunk struct {
	trunkName
	feed.Trunk
	// link is 0 once it has ended.
	link wire.LinkID
	// calls are the requests for pages that wait for their one answer.
	calls map[uint64]chan *wire.Frame
}

func newTrunks() trunks {
	return trunks{byName: map[trunkName]*trunk{}, byLink: map[wire.LinkID]*trunk{}}
}

// trunkTo returns a link to a bridge, or zero if there is no such bridge or it has just failed.
func (b *Bridge) trunkTo(bridge string, role wire.Role) wire.LinkID {
	name, now := trunkName{bridge, role}, b.trunks.now
	if t := b.trunks.byName[name]; t != nil && (t.link != 0 || !t.MayRedial(now)) {
		return t.link
	}
	m := b.netmap.Load()
	to := m.Named(bridge)
	if to == nil {
		return 0
	}
	t := &trunk{trunkName: name, Trunk: feed.NewTrunk(now, b.name, bridge), calls: map[uint64]chan *wire.Frame{}}
	t.link = b.hub.Dial(func(ctx context.Context) (l *link.Link, err error) {
		if bridge == b.name {
			l = b.dialSelf()
		} else if l, err = b.endpoint.Dial(ctx, to.Address, to.Key); err != nil {
			return nil, err
		}
		l.SetQueueLimit(trunkQueueBytes)
		return l, nil
	}, func(_ wire.LinkID, frame *wire.Frame) error { return b.hearTrunk(t, frame) })
	b.trunks.byName[name], b.trunks.byLink[t.link] = t, t
	b.hub.Send(t.link, &wire.Hello{Version: wire.BridgeVersion, Network: m.Network[:], Role: role, MapVersion: m.Version})
	b.hub.Send(t.link, &wire.Ping{})
	return t.link
}

// hears reports whether the feed link to a bridge answers, and dials it if there is none.
func (b *Bridge) hears(now time.Duration, bridge string) bool {
	t := b.trunks.byLink[b.trunkTo(bridge, wire.Role_ROLE_FEED)]
	return t != nil && t.Alive(now)
}

func (b *Bridge) dialSelf() *link.Link {
	near, far := link.Pipe(identity.Of(b.config.Key))
	b.hub.Go(func() { b.greet(far) })
	return near
}

func (b *Bridge) watchTrunks(now time.Duration) {
	for id, t := range b.trunks.byLink {
		verdict, lost := t.Watch(now, b.leaderOf)
		switch b.returnAcks(t, lost...); verdict {
		case feed.End:
			b.endTrunk(now, t, errors.New("it fell silent"))
		case feed.Ping:
			b.hub.Send(id, &wire.Ping{})
		}
	}
	b.feeds.Detour(now, func(seat string) bool { return b.hears(now, seat) })
}

func (b *Bridge) endTrunk(now time.Duration, t *trunk, cause error) {
	if t.Up {
		b.config.Logger.Warn("lost the link to a bridge", "other", t.bridge, "role", t.role.String(), "error", cause)
	}
	b.hub.Close(t.link, nil)
	delete(b.trunks.byLink, t.link)
	t.link = 0
	for _, answer := range t.calls {
		close(answer)
	}
	clear(t.calls)
	b.returnAcks(t, t.Ended(now)...)
	if t.role == wire.Role_ROLE_FEED {
		b.feeds.LinkDown(now, t.bridge)
	}
}

func (b *Bridge) leaderOf(shard uint32) string {
	return cmp.Or(b.host.Leader(shard), b.feeds.Leader(shard))
}

func (b *Bridge) hearTrunk(t *trunk, frame *wire.Frame) (err error) {
	var run chain.Run
	switch kind := frame.Kind.(type) {
	case *wire.Frame_Map:
		return b.receiveMap(trunkSender{b, t}, kind.Map)
	case *wire.Frame_Goodbye:
		return errors.New(kind.Goodbye.Detail)
	case *wire.Frame_Ack:
		b.soon(func(now time.Duration) {
			if t.Heard(now); t.link != 0 {
				b.feeds.NoteLeader(kind.Ack.Shard, kind.Ack.Leader)
				b.returnAcks(t, kind.Ack)
			}
		})
		return nil
	case *wire.Frame_Run:
		if run, err = chain.ParseRun(kind.Run); err != nil {
			return err
		}
	}
	now := b.hub.Lock()
	defer b.hub.Unlock()
	if t.Heard(now); t.link == 0 {
		return nil
	}
	switch kind := frame.Kind.(type) {
	case *wire.Frame_Run:
		b.feeds.Run(now, t.bridge, kind.Run, run)
	case *wire.Frame_Fresh:
		b.history.Observe(kind.Fresh.Shard, b.feeds.Fresh(now, t.bridge, kind.Fresh))
		b.reviewStay(kind.Fresh.Shard)
		if b.roster.Chased() {
			b.history.Hurry()
		}
	default:
		if id := frame.AnswerTo(); t.role == wire.Role_ROLE_FEED && frame.GetBanAnswer() == nil {
			b.feeds.Located(id, feed.Answer{Spans: frame.GetSpans().GetSpans(), Via: t.link, Problem: frame.GetReadEnd().GetProblem()})
		} else if t.calls[id] != nil {
			t.calls[id] <- frame
			delete(t.calls, id)
		}
	}
	return nil
}

func (b *Bridge) passAttempt(over wire.LinkID, to feed.Destination, send *wire.Send) {
	b.trunks.byLink[over].Asked(b.trunks.now)
	b.trunks.byLink[over].Pass(to, send)
	b.hub.Send(over, send)
}

// returnAcks sends each one step back along the way that its attempt came.
func (b *Bridge) returnAcks(from *trunk, acks ...*wire.Ack) {
	for _, ack := range acks {
		from.Answer(ack)
		if asker := wire.LinkID(ack.Via); asker != 0 {
			ack.Via = 0
			b.hub.Send(asker, ack)
			continue
		}
		peer := wire.LinkID(ack.Route)
		ack.Route, ack.Shard, ack.Leader = 0, 0, ""
		b.answerSend(peer, ack)
	}
}

type trunkSender struct {
	bridge *Bridge
	trunk  *trunk
}

func (s trunkSender) Send(message wire.Message) {
	s.bridge.hub.Lock()
	defer s.bridge.hub.Unlock()
	s.bridge.hub.Send(s.trunk.link, message)
}
