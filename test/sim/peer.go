package sim

import (
	"strconv"
	"time"

	"github.com/shardline/shardline/internal/peer/outbox"
	"github.com/shardline/shardline/internal/peer/peercore"
	"github.com/shardline/shardline/internal/peer/uplink"
	"github.com/shardline/shardline/internal/proto/chain"
	"github.com/shardline/shardline/internal/proto/identity"
	"github.com/shardline/shardline/internal/proto/netmap"
	"github.com/shardline/shardline/internal/proto/wire"
	"github.com/shardline/shardline/test/lab/trace"
)

var (
	grants = []string{"a grant that the simulated bridges take on trust"}
	salt   = make([]byte, chain.SaltBytes)
)

// peer drives the real cores as package peer does, with one subscription to all its channels.
type peer struct {
	host
	listens bool
	// netmap and membership are its folder.
	netmap     *netmap.Map
	membership uplink.Membership
	core       *peercore.Core
	// copies come smallest channel first.
	copies []*localCopy
	subscription
	sidebar sidebar
	liar    *liar
	// handovers counts this life's moves that a bridge asked for.
	handovers uint64
	// resting is what it last told its bridge.
	resting bool
	// sentAt and gotAt are its last writes to and from a bridge.
	sentAt, gotAt write
	// offline is set while the trace has it away, and queued are the posts that wait for its return.
	offline bool
	queued  []trace.Event

	// backAt is when it was last started, thawed or healed, and liveFrom since when the promise of
	// prompt delivery holds for it. Both are Never during such a fault.
	backAt, liveFrom time.Duration
	faults           int
}

func (p *peer) start() {
	if p.process != nil {
		return
	}
	p.boot(p)
	config := uplink.Config{Self: p.key, Seeds: p.world.seeds, Membership: p.membership, Rand: p.newRandom()}
	for i := range p.copies {
		config.Channels = append(config.Channels, p.copies[i].name)
	}
	if p.listens {
		config.ListenPort = listenPort
	}
	p.core, p.handovers = peercore.New(config, p, checker{p.world}), 0
	if p.netmap != nil {
		p.core.SetMap(p.clock(), p.netmap)
	}
	p.core.Uplink.SetGrants(grants)
	p.subscribe()
	p.openSidebar()
	p.recover()
	p.arm()
}

func (p *peer) stop() {
	if p.process != nil {
		p.netmap, p.membership = p.core.Map, p.core.Uplink.Membership
		p.kill()
		p.core = nil
		p.disturb()
	}
}

func (p *peer) disturb() {
	p.faults++
	p.backAt, p.liveFrom = wire.Never, wire.Never
}

func (p *peer) recover() {
	if p.faults--; p.faults == 0 {
		if p.backAt = p.region.now; p.caughtUp {
			p.liveFrom = p.backAt
		}
	}
}

func (p *peer) tick() { p.core.Tick(p.clock()) }

func (p *peer) settle() time.Duration {
	p.tendSubscription()
	p.tendSidebar()
	return p.core.Deadline()
}

func (p *peer) linkDown(e *end) { p.core.LinkDown(p.clock(), e.id) }

func (p *peer) receive(from *end, message wire.Message) {
	now, count := p.clock(), p.region.count()
	count.Frames++
	p.countSegments(from, &p.gotAt, message)
	switch m := message.(type) {
	case wire.SignedMap:
		offered := p.world.parseMap(m)
		if p.core.SetMap(now, offered); offered.Version < p.core.Map.Version {
			from.Send(wire.SignedMap(p.core.Map.Signed))
		}
		return
	case *wire.Joined:
		// Only a new epoch, which one end has yet to hear of, can leave a head off the chain.
		if m.Problem.GetCode() == wire.Code_CODE_UNAVAILABLE && p.core.Map.EpochOf(m.Channel) == 0 {
			p.region.violate("%s was told that %s was rolled back, which no scenario does", p.name, m.Channel)
		}
	case *wire.Hello:
		if remote := from.far.host; !p.core.Mesh.Accept(now, from.id, remote.key, remote.address.Addr()) {
			p.Close(from.id, nil)
			return
		}
	case *wire.Beat:
		count.Beats++
	case *wire.Handover:
		count.Handovers++
	case *wire.Problem:
		if m.Code == wire.Code_CODE_SHARD_FULL && p.core.Uplink.Membership.Pass.GetSignature() != nil {
			count.Displaced++
		}
	}
	frame, before := wire.Wrap(message), p.core.Mesh.Counters
	if p.core.Receive(now, from.id, frame); frame.GetRun() != nil {
		count.addCopies(before, p.core.Mesh.Counters, from.far.host.isBridge)
	} else if id := frame.AnswerTo(); id != 0 {
		p.answerRead(id, frame)
	}
	for range p.core.Mesh.Counters.SignatureChecks - before.SignatureChecks {
		p.charge(signatureWork)
	}
}

// Send, Dial and Denied complete mesh.Effects.
func (p *peer) Send(id wire.LinkID, message wire.Message) {
	if _, promoted := message.(*wire.Promote); promoted {
		if asked := p.core.Uplink.Tally.MovesHandover; asked == p.handovers {
			p.region.count().Failovers++
		} else {
			p.handovers = asked
		}
	}
	if standing, told := message.(*wire.Standing); told {
		if p.resting && !standing.Resting {
			p.region.count().Rejoins += uint64(len(p.copies))
		}
		p.resting = standing.Resting
	}
	if _, refusal := message.(*wire.Prune); refusal && p.resting {
		p.region.count().Rejoins++
	}
	switch e := p.ends.Get(id); {
	case e == nil:
	case p.liar != nil:
		p.liar.send(e, message)
	default:
		p.countSegments(e, &p.sentAt, message)
		e.Send(message)
	}
}

func (p *peer) Dial(address string, _ identity.Key) wire.LinkID {
	near := p.dial(address)
	if to := near.far.host; to.isBridge {
		p.region.count().addHandshake()
	}
	return near.id
}

func (p *peer) Denied(channel string, problem *wire.Problem) {
	p.region.violate("%s was denied %s: %v", p.name, channel, problem)
}

func (w *world) post(sender *peer, c *channel, bytes int) {
	if !sender.running() {
		return
	}
	if !w.scenario.wholePayloads {
		bytes = min(bytes, payloadBytes)
	}
	p := &post{number: len(w.posts), channel: c, sender: sender, life: sender.life, from: w.now}
	w.posts = append(w.posts, p)
	sender.core.Outbox.Add(sender.clock(), &outbox.Send{
		Content: &wire.Content{Channel: c.name, Key: strconv.Itoa(p.number), Salt: salt, Payload: make([]byte, bytes)},
		Done:    func(ack *wire.Ack) { p.ack = ack },
	})
	sender.arm()
}

// payloadBytes keeps hashing cheap. No core looks at a payload, and without large ones none of
// their byte limits is near.
const payloadBytes = 8
