package sim

import (
	"net/netip"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/shardline/shardline/internal/base/ordered"
	"github.com/shardline/shardline/internal/bridge/feed"
	"github.com/shardline/shardline/internal/bridge/roster"
	"github.com/shardline/shardline/internal/proto/chain"
	"github.com/shardline/shardline/internal/proto/identity"
	"github.com/shardline/shardline/internal/proto/netmap"
	"github.com/shardline/shardline/internal/proto/wire"
	"github.com/shardline/shardline/test/sim/seat"
)

const (
	startingWait = 200 * time.Millisecond
)

// bridge drives the real roster and feeds as package bridge does, and real seats.
type bridge struct {
	host
	netmap *netmap.Map
	// diskLag is how much longer its seats take to apply an entry.
	diskLag time.Duration
	// disks are by shard, and snapshot is a copy of them.
	disks    ordered.Map[uint32, *seat.Disk]
	snapshot map[*seat.Disk]seat.Image

	roster  *roster.Roster
	feeds   *feed.Reader
	homes   ordered.Map[uint32, *home]
	trunks  *feed.Trunks
	history library
}

func (b *bridge) start() {
	if b.process != nil || b.netmap.Named(b.name) == nil {
		return
	}
	b.boot(b)
	b.trunks, b.history = feed.NewTrunks(b.name, b), library{}
	b.feeds = feed.NewReader(b.name, b.netmap, b)
	b.roster = roster.New(roster.Config{Name: b.name, Effects: b, Feeds: b.feeds, Notary: notary(b.key.Signer()), Rand: b.newRandom()}, b.netmap)
	b.roster.SetRoom(b.scheduler)
	b.takeSeats()
	b.arm()
}

func (b *bridge) kill() {
	for h := range b.homes.All {
		h.stop()
	}
	b.homes = ordered.Map[uint32, *home]{}
	b.host.kill()
}

func (b *bridge) settle() time.Duration {
	due := min(b.roster.Deadline(), b.feeds.Deadline())
	for s := range b.homes.All {
		due = min(due, s.Deadline())
	}
	return due
}

func (b *bridge) tick() {
	if b.trunks.Now = b.clock(); b.feeds.Tick(b.trunks.Now) {
		b.trunks.Watch(b.trunks.Now, b.feeds)
	}
	for s := range b.homes.All {
		if s.process != nil {
			b.feeds.SetOwnVerdict(s.shard, s.verdict())
			s.process.Desk.SetSkew(b.trunks.Skew(s.shard))
			s.process.Desk.SetPressure(b.clock(), b.feeds.Pressure())
		}
		if b.clock() >= s.Deadline() {
			s.Tick(b.clock())
		}
	}
	b.roster.Tick(b.clock())
}

func (b *bridge) linkDown(e *end) {
	e.unread = nil
	b.roster.LinkDown(e.id)
	if !e.inbound {
		b.trunks.End(b.clock(), b.trunks.Over(e.id), nil)
	} else if e.role == wire.Role_ROLE_FEED {
		b.roster.BridgeDown(e.far.host.name)
		for s := range b.homes.All {
			s.Unfollow(e, nil)
		}
	}
}

func (b *bridge) receive(from *end, message wire.Message) {
	if !from.inbound {
		b.trunks.Over(from.id).Heard(b.clock())
	}
	if from.unread != nil {
		from.unread = append(from.unread, message)
		return
	}
	switch m := message.(type) {
	case *wire.Hello:
		b.greet(from, m)
	case wire.SignedMap:
		if b.adopt(b.world.parseMap(m)); string(m) != b.netmap.Signed {
			from.Send(wire.SignedMap(b.netmap.Signed))
		}
	default:
		switch {
		case !from.inbound:
			b.hearTrunk(from, message)
		case from.role == wire.Role_ROLE_FEED:
			b.serveAsker(from, message)
		default:
			b.servePeer(from, message)
		}
	}
}

func (b *bridge) greet(from *end, hello *wire.Hello) {
	if hello.MapVersion != b.netmap.Version {
		from.Send(wire.SignedMap(b.netmap.Signed))
	}
	remote := from.far.host
	switch from.role = hello.Role; hello.Role {
	case wire.Role_ROLE_GUEST:
		from.Send(&wire.Welcome{TimeMs: zeroMs + b.region.now.Milliseconds()})
	case wire.Role_ROLE_FEED:
		if b.netmap.Named(remote.name) == nil {
			b.after(b.world.RoundTrip+step, func() { b.Close(from.id, nil) })
			from.role = wire.Role_ROLE_GUEST
		}
	default:
		from.unread = []wire.Message{}
		b.admit(from, hello, roster.StartingHold(hello))
	}
}

func (b *bridge) admit(from *end, hello *wire.Hello, wait time.Duration) {
	if from.unread == nil {
		return
	}
	if !b.feeds.KnowsTime() && wait > 0 {
		b.after(roster.StartingPoll, func() { b.admit(from, hello, wait-roster.StartingPoll) })
		return
	}
	unread, remote, rights := from.unread, from.far.host, b.world.rights
	from.unread, rights.User = nil, remote.name
	if !b.feeds.KnowsTime() {
		b.Close(from.id, wire.Problemf(wire.Code_CODE_UNAVAILABLE, "no quorum yet").WithRetry(startingWait))
		return
	}
	b.roster.Admit(b.clock(), from.id, roster.Arrival{
		Key: remote.key, Shard: hello.Shard, DrawnBy: hello.DrawnBy, Rights: rights,
		Address:   netip.AddrPortFrom(remote.address.Addr(), uint16(hello.ListenPort)),
		Returning: checker{b.world}.Pass(hello.Shard, remote.key, hello.Pass),
		Urgent:    hello.Urgent, Primary: hello.Primary, ReachedAt: hello.Pass.GetUser(),
	}, hello.Role == wire.Role_ROLE_PRIMARY)
	for _, message := range unread {
		if !from.closed {
			b.receive(from, message)
		}
	}
}

func (b *bridge) adopt(m *netmap.Map) {
	if m.Version <= b.netmap.Version {
		return
	}
	b.netmap = m
	for e := range b.ends.All {
		if remote := e.far.host; remote.isBridge {
			if e.Send(wire.SignedMap(m.Signed)); m.Named(remote.name) == nil {
				e.reset()
			}
		}
	}
	b.takeSeats()
	b.feeds.SetMap(m)
	b.roster.SetMap(m)
	if m.Named(b.name) == nil {
		b.region.request(0, b.kill)
	}
}

func (b *bridge) servePeer(from *end, message wire.Message) {
	if _, attached := b.roster.Rights(b.clock(), from.id); !attached {
		return
	}
	switch m := message.(type) {
	case *wire.Send:
		b.takeSend(from, m)
	case *wire.Read:
		b.startRead(from, m)
	case *wire.ReadEnd:
		b.history.cancel(from, m.Id)
	case *wire.Promote:
		from.role = wire.Role_ROLE_PRIMARY
		b.roster.Receive(b.clock(), from.id, wire.Wrap(message))
	default:
		b.roster.Receive(b.clock(), from.id, wire.Wrap(message))
	}
}

func (b *bridge) takeSend(from *end, send *wire.Send) {
	attempt := feed.AttemptOf(send, from.far.host.name, from.far.host.key[:], from.id)
	b.roster.Passing(from.id, send.Attempt)
	if !b.trunks.Forward(b.clock(), b.feeds, b.world.channels[send.Content.Channel].home.shard, from.role == wire.Role_ROLE_STANDBY, attempt) {
		from.Send(&wire.Ack{Attempt: send.Attempt, Problem: errUnavailable})
	}
}

func (b *bridge) serveAsker(from *end, message wire.Message) {
	switch m := message.(type) {
	case *wire.Send:
		b.save(from, m)
	case *wire.Probe:
		b.home(m.Shard).Probe(b.clock(), from, m)
	case *wire.Follow:
		for _, want := range m.Wants {
			b.home(m.Shard).Follow(from, m.Epoch, want)
		}
		b.home(m.Shard).Unwatch(from, m.Unwatch)
		for _, want := range m.Watch {
			b.home(m.Shard).Watch(from, m.Epoch, want)
		}
	case *wire.Unfollow:
		b.home(m.Shard).Unfollow(from, m.Channels)
	case *wire.Locate:
		b.locate(from, m)
	case *wire.Census:
		b.roster.Census(b.clock(), from.far.host.name, m)
	case *wire.Ping:
		from.Send(feed.AnswerPing(m, time.UnixMilli(zeroMs).Add(b.region.now)))
	}
}

func (b *bridge) save(from *end, send *wire.Send) {
	h := b.home(b.world.channels[send.Content.Channel].home.shard)
	if b.trunks.PassOn(from.id, feed.Destination{Shard: h.shard, Leader: h.leader()}, send) {
		return
	}
	attempt, route, via := send.Attempt, send.Route, send.Via
	h.save(send, func(ack *wire.Ack) {
		answer := proto.CloneOf(ack)
		answer.Attempt, answer.Route, answer.Via, answer.Shard = attempt, route, via, h.shard
		from.Send(answer)
	})
}

// Deliver, Undo and Members complete feed.Effects.
func (b *bridge) Deliver(now time.Duration, channel string, run chain.Run, held bool, waited time.Duration) {
	b.roster.Deliver(now, channel, run, held, waited)
}

func (b *bridge) Undo(channel string) {
	b.region.violate("%s took %s for rolled back, which no scenario does", b.name, channel)
}

func (b *bridge) Peers() int { return b.roster.Peers() }

func (b *bridge) Members(channel string) int { return b.roster.Audience(channel) }

// CallBack completes roster.Effects.
func (b *bridge) CallBack(link wire.LinkID, address string, _ identity.Key) {
	w, wait := b.world, connectTries*synRetry
	to := w.hosts[address]
	b.region.count().addHandshake()
	reachable := !to.hidden && to.running() && !w.blocked(&b.host, to) && !w.blocked(to, &b.host)
	if reachable {
		wait = 2 * w.RoundTrip
	}
	b.after(wait, func() { b.roster.CalledBack(b.clock(), link, reachable) })
}
