package group

import (
	"context"
	"errors"
	"sync"
	"sync/atomic"
	"syscall"
	"time"

	"github.com/shardline/shardline/internal/home/replica"
	"github.com/shardline/shardline/internal/home/replica/savepb"
	"github.com/shardline/shardline/internal/link"
	"github.com/shardline/shardline/internal/proto/identity"
	"github.com/shardline/shardline/internal/proto/netmap"
	"github.com/shardline/shardline/internal/proto/wire"
)

const (
	// A link that TCP would retry for minutes is given up after deadTime, so that a healed
	// partition is noticed soon.
	pingInterval = time.Second
	pingGrace    = pingInterval / 2
	deadTime     = 4 * time.Second
	dialTime     = 3 * time.Second
	maxRedial    = 500 * time.Millisecond
	// hangUpTime is how long every dial must be hung up on to count as refused. A running bridge may do that to one, in a crowd.
	hangUpTime = time.Second
	// queueBytes holds Raft's window for every shard that two bridges can share.
	queueBytes = 128 << 20
)

// links joins this bridge to each that shares a shard with it. Each end sends on the link that it
// dialled, so the two never have to agree which of two links to keep.
type links struct {
	host      *Host
	running   sync.WaitGroup
	followers followers

	mu       sync.Mutex
	partners map[identity.Key]*partner
}

type partner struct {
	key     identity.Key
	address string
	// ctx ends, and with it every link, when the map no longer has the partner.
	ctx     context.Context
	cancel  context.CancelFunc
	redial  chan struct{}
	out, in atomic.Pointer[link.Link]
	// refused is set if its host, or a proxy before that, turned the last dial away.
	refused atomic.Bool
}

func newLinks(h *Host) *links {
	return &links{host: h, partners: map[identity.Key]*partner{}, followers: followers{links: map[following]int{}}}
}

// follow makes the partners those of the current map and of the running seats.
func (ls *links) follow() {
	ls.mu.Lock()
	defer ls.mu.Unlock()
	m, wanted := ls.host.netmap.Load(), map[identity.Key]*netmap.Bridge{}
	if self := m.WithKey(ls.host.self); self != nil && ls.host.ctx.Err() == nil {
		for _, shard := range m.ShardsOf(self.Name) {
			for _, bridge := range m.Seated(shard) {
				wanted[bridge.Key] = bridge
			}
		}
		for _, s := range *ls.host.seats.Load() {
			for _, key := range s.contacts() {
				if bridge := m.WithKey(key); bridge != nil {
					wanted[key] = bridge
				}
			}
		}
		delete(wanted, self.Key)
	}
	for key, p := range ls.partners {
		if bridge := wanted[key]; bridge == nil || bridge.Address != p.address {
			p.cancel()
			delete(ls.partners, key)
		}
	}
	for key, bridge := range wanted {
		if ls.partners[key] == nil {
			p := &partner{key: key, address: bridge.Address, redial: make(chan struct{}, 1)}
			p.ctx, p.cancel = context.WithCancel(ls.host.ctx)
			ls.partners[key] = p
			ls.running.Go(func() { ls.keepDialling(p) })
		}
	}
}

// close needs the host's context to have ended.
func (ls *links) close() {
	ls.follow()
	ls.running.Wait()
}

func (ls *links) partner(key identity.Key) *partner {
	ls.mu.Lock()
	defer ls.mu.Unlock()
	return ls.partners[key]
}

// to returns the link for sending to a bridge, or nil.
func (ls *links) to(key identity.Key) *link.Link {
	if p := ls.partner(key); p != nil {
		return p.out.Load()
	}
	return nil
}

// from returns the link that a bridge has dialled, or nil.
func (ls *links) from(key identity.Key) *link.Link {
	if p := ls.partner(key); p != nil {
		return p.in.Load()
	}
	return nil
}

// refuses reports whether a bridge's host is there and the bridge is not.
func (ls *links) refuses(key identity.Key) bool {
	p := ls.partner(key)
	return p != nil && p.refused.Load() && p.in.Load() == nil
}

func (ls *links) dial(ctx context.Context, address string, key identity.Key) (*link.Link, error) {
	ctx, cancel := context.WithTimeout(ctx, dialTime)
	defer cancel()
	l, err := ls.host.config.Endpoint.Dial(ctx, address, key)
	if err != nil {
		return nil, err
	}
	m := ls.host.netmap.Load()
	l.SetQueueLimit(queueBytes)
	l.Send(&wire.Hello{Version: wire.BridgeVersion, Network: m.Network[:], Role: wire.Role_ROLE_GROUP, MapVersion: m.Version, MapDigest: m.Digest})
	return l, nil
}

func (ls *links) keepDialling(p *partner) {
	// The first dial after a link has ended shows whether its bridge has died, and must not wait.
	const minRedial = time.Millisecond
	var refusals refusals
	for pause := minRedial; p.ctx.Err() == nil; pause = min(2*pause, maxRedial) {
		began := time.Now()
		l, err := ls.dial(p.ctx, p.address, p.key)
		p.refused.Store(refusals.note(time.Now(), err))
		if p.refused.Load() {
			ls.host.eachSeat((*seat).reportRefusals)
		}
		if err == nil {
			if err = ls.keepAlive(p, l); time.Since(began) > maxRedial {
				pause = minRedial
			}
		}
		ls.host.config.Logger.Debug("no group link", "address", p.address, "error", err)
		select {
		case <-p.ctx.Done():
		case <-p.redial:
		case <-time.After(pause):
		}
	}
}

// refusals tells from one partner's dials whether nothing runs at its address.
type refusals struct{ hangUpsSince time.Time }

func (r *refusals) note(now time.Time, dialErr error) bool {
	if !errors.Is(dialErr, link.ErrHungUp) {
		r.hangUpsSince = time.Time{}
		return errors.Is(dialErr, syscall.ECONNREFUSED)
	}
	if r.hangUpsSince.IsZero() {
		r.hangUpsSince = now
	}
	return now.Sub(r.hangUpsSince) >= hangUpTime
}

// keepAlive offers a link for sending until the other end stops answering pings.
func (ls *links) keepAlive(p *partner, l *link.Link) error {
	ctx, cancel := context.WithCancel(p.ctx)
	defer cancel()
	go func() {
		defer l.Close()
		for ticks := time.Tick(pingInterval); ctx.Err() == nil; {
			l.Send(&wire.Ping{})
			select {
			case <-ticks:
			case <-ctx.Done():
			}
		}
	}()
	ls.offer(p, l)
	defer p.out.Store(nil)
	for {
		packet, err := readPacket(l, deadTime)
		if err != nil {
			return err
		}
		ls.host.deliver(p.key, packet)
	}
}

// offer and Announce take turns, so that each piece of news is either in a link's opening or sent behind it.
func (ls *links) offer(p *partner, l *link.Link) {
	defer l.Flush()
	ls.mu.Lock()
	defer ls.mu.Unlock()
	if ahead := ls.host.config.Ahead; ahead != nil {
		l.Queue(ahead.Opening())
	}
	p.out.Store(l)
}

// Announce puts a frame on the link to every fellow. It does not block.
func (h *Host) Announce(news wire.Message) {
	h.links.mu.Lock()
	defer h.links.mu.Unlock()
	for _, p := range h.links.partners {
		if l := p.out.Load(); l != nil && l.Queue(news) {
			go l.Flush()
		}
	}
}

// readPacket returns the next group frame. It answers pings, and skips the rest.
func readPacket(l *link.Link, limit time.Duration) (*savepb.Packet, error) {
	return readBehind(l, limit, nil, func() {}, decodePacket)
}

func decodePacket(encoded []byte) (*savepb.Packet, error) {
	packet := new(savepb.Packet)
	return packet, packet.UnmarshalVTUnsafe(encoded)
}

// readBehind is readPacket for a link that brings news ahead of its packets.
func readBehind(l *link.Link, limit time.Duration, ahead Ahead, pinged func(), decode func([]byte) (*savepb.Packet, error)) (*savepb.Packet, error) {
	for {
		frame, err := l.ReadWithin(limit)
		if err != nil {
			return nil, err
		}
		switch kind := frame.Kind.(type) {
		case *wire.Frame_Ping:
			l.Send(&wire.Beat{})
			pinged()
		case *wire.Frame_Goodbye:
			return nil, errors.New(kind.Goodbye.GetDetail())
		case *wire.Frame_Group:
			return decode(kind.Group)
		default:
			if ahead != nil {
				if err := ahead.Hear(l.Remote, frame); err != nil {
					return nil, err
				}
			}
		}
	}
}

// Accept serves an inbound group link, whose Hello has been read, until it ends.
func (h *Host) Accept(l *link.Link, _ *wire.Hello) {
	defer l.Close()
	p := h.links.partner(l.Remote)
	if p == nil {
		h.acceptStranger(l)
		return
	}
	defer context.AfterFunc(p.ctx, l.Close)()
	signal(p.redial)
	read := h.watchInbound(l)
	packet, err := read()
	if offer := packet.GetOffer(); err == nil && offer != nil {
		if s := h.seat(packet.Shard); s != nil {
			s.receiveSnapshot(l, offer)
		}
		return
	}
	if err == nil && (packet.GetMerge() != nil || packet.GetInquiry() || packet.GetVouch() != nil) {
		h.serveAnyBridge(l, packet)
		return
	}
	if mend := packet.GetMend(); err == nil && mend != nil {
		if s := h.seat(packet.Shard); s != nil {
			s.helpMend(l, mend)
		}
		return
	}
	if err != nil {
		return
	}
	if older := p.in.Swap(l); older != nil {
		older.Close()
	}
	for ; err == nil; packet, err = read() {
		h.deliver(p.key, packet)
	}
	if p.in.CompareAndSwap(l, nil) {
		h.eachSeat(func(s *seat) {
			s.core.Disconnected(p.key)
			s.reportRefusals()
		})
	}
}

// serveAnyBridge takes the first packet of a link whose two ends need share no shard.
func (h *Host) serveAnyBridge(l *link.Link, packet *savepb.Packet) {
	if packet.GetInquiry() {
		h.answerInquiry(l, packet.Shard)
	} else if question := packet.GetVouch(); question != nil {
		h.vouch(l, packet.Shard, question)
	} else {
		h.serveMerges(l, packet)
	}
}

// acceptStranger serves a bridge that is no partner. It ends the link once that has changed, so that the next one
// brings its opening, and after a while in any case.
func (h *Host) acceptStranger(l *link.Link) {
	defer context.AfterFunc(h.ctx, l.Close)()
	packet, err := readPacket(l, deadTime)
	if err == nil && packet.GetEnvelope() == nil {
		h.serveAnyBridge(l, packet)
		return
	}
	answered := map[uint32]bool{}
	for until := time.Now().Add(deadTime); err == nil && h.links.partner(l.Remote) == nil && time.Now().Before(until); {
		if !answered[packet.Shard] {
			answered[packet.Shard] = h.answerStranger(l, packet)
		}
		packet, err = readPacket(l, deadTime)
	}
}

// watchInbound returns the reader of a link that another bridge has dialled. On a narrow link, pings and heartbeats
// can wait many seconds behind entries. While those arrive, neither end nor any seat may take that for silence.
func (h *Host) watchInbound(l *link.Link) (read func() (*savepb.Packet, error)) {
	dueAt := time.Now().Add(pingInterval + pingGrace)
	arriving := func() {
		if now := time.Now(); now.After(dueAt) {
			dueAt = now.Add(pingGrace)
			l.Send(&wire.Beat{})
			for _, s := range *h.seats.Load() {
				s.do(func() { s.core.HeldUp(l.Remote) })
			}
		}
	}
	pinged := func() { dueAt = time.Now().Add(pingInterval + pingGrace) }
	l.WatchSlowFrames(arriving)
	return func() (*savepb.Packet, error) {
		packet, err := readBehind(l, 2*deadTime, h.config.Ahead, pinged, decodePacket)
		if err == nil {
			arriving()
		}
		return packet, err
	}
}

func (h *Host) deliver(key identity.Key, packet *savepb.Packet) {
	if s, envelope := h.seat(packet.Shard), packet.GetEnvelope(); s != nil && envelope != nil {
		s.do(func() { s.core.Receive(key, envelope) })
	} else if replica.NeedsSeat(envelope) {
		h.summon(packet.Shard)
	}
}
