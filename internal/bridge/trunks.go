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
	trunkPing       = time.Second
	// trunkDoubt is a ping's interval and its answer, with slack.
	trunkDoubt = 1600 * time.Millisecond
	// trunkSilence ends a link whose other end is frozen or cut off. A new one finds a healed path
	// sooner than TCP's own retries.
	trunkSilence = 3 * time.Second
	redialWait   = 100 * time.Millisecond
)

// trunks are the links over which this bridge asks other bridges, and itself. They are dialled
// when first needed.
type trunks struct {
	byName map[trunkName]*trunk
	byLink map[wire.LinkID]*trunk
	// now is the time of the last tick, which is exact enough for dialling.
	now      time.Duration
	lastCall uint64
}

type trunkName struct {
	bridge string
	role   wire.Role
}

type trunk struct {
	trunkName
	link                    wire.LinkID
	heard, pinged, redialAt time.Duration
	// up is whether it has ever carried a frame in.
	up bool
	// calls are the requests that wait for their one answer.
	calls    map[uint64]chan *wire.Frame
	attempts feed.Attempts
}

func newTrunks() trunks {
	return trunks{byName: map[trunkName]*trunk{}, byLink: map[wire.LinkID]*trunk{}}
}

// trunkTo returns a link to a bridge, or zero if there is no such bridge or it has just failed.
func (b *Bridge) trunkTo(bridge string, role wire.Role) wire.LinkID {
	name, now := trunkName{bridge, role}, b.trunks.now
	if t := b.trunks.byName[name]; t != nil && (t.link != 0 || now < t.redialAt) {
		return t.link
	}
	m := b.netmap.Load()
	to := m.Named(bridge)
	if to == nil {
		return 0
	}
	t := &trunk{trunkName: name, heard: now, calls: map[uint64]chan *wire.Frame{}, attempts: feed.Attempts{From: b.name, To: bridge}}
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
	b.hub.Send(t.link, &wire.Hello{Version: wire.Version, Network: m.Network[:], Role: role, MapVersion: m.Version})
	return t.link
}

// hears reports whether the feed link to a bridge is provably alive, and dials it if there is none.
func (b *Bridge) hears(now time.Duration, bridge string) bool {
	t := b.trunks.byLink[b.trunkTo(bridge, wire.Role_ROLE_FEED)]
	return t != nil && t.up && now-t.heard <= trunkDoubt
}

func (b *Bridge) dialSelf() *link.Link {
	near, far := link.Pipe(identity.Of(b.config.Key))
	b.hub.Go(func() { b.greet(far) })
	return near
}

func (b *Bridge) watchTrunks(now time.Duration) {
	for id, t := range b.trunks.byLink {
		b.returnAcks(t, t.attempts.Deposed(now-t.heard, b.leaderOf)...)
		switch silence := now - t.heard; {
		case silence > trunkSilence && (t.pinged > t.heard && now-t.pinged > trunkSilence-trunkPing):
			b.endTrunk(now, t, errors.New("it fell silent"))
		case silence > trunkPing && t.pinged <= t.heard:
			t.pinged = now
			b.hub.Send(id, &wire.Ping{})
		}
	}
}

func (b *Bridge) endTrunk(now time.Duration, t *trunk, cause error) {
	if t.up {
		b.config.Logger.Warn("lost the link to a bridge", "other", t.bridge, "role", t.role.String(), "error", cause)
	}
	b.hub.Close(t.link, nil)
	delete(b.trunks.byLink, t.link)
	t.link, t.redialAt = 0, now+redialWait
	for _, answer := range t.calls {
		close(answer)
	}
	clear(t.calls)
	b.returnAcks(t, t.attempts.Lost()...)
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
			if t.heard, t.up = now, true; t.link != 0 {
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
	if t.heard, t.up = now, true; t.link == 0 {
		return nil
	}
	switch kind := frame.Kind.(type) {
	case *wire.Frame_Run:
		b.feeds.Run(now, t.bridge, kind.Run.Channel, kind.Run.Seal.GetEpoch(), run)
	case *wire.Frame_Fresh:
		b.feeds.Fresh(now, t.bridge, kind.Fresh)
		b.reviewStay(kind.Fresh.Shard)
		b.history.Observe(kind.Fresh.Shard, now-time.Duration(kind.Fresh.Echo))
		if b.roster.Chased() {
			b.history.Hurry()
		}
	default:
		if id := frame.AnswerTo(); t.calls[id] != nil {
			t.calls[id] <- frame
			delete(t.calls, id)
		}
	}
	return nil
}

func (b *Bridge) passAttempt(over wire.LinkID, to feed.Destination, send *wire.Send) {
	b.trunks.byLink[over].attempts.Pass(to, send)
	b.hub.Send(over, send)
}

// returnAcks sends each one step back along the way that its attempt came.
func (b *Bridge) returnAcks(from *trunk, acks ...*wire.Ack) {
	for _, ack := range acks {
		from.attempts.Answer(ack)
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
