package sim

import (
	"maps"
	"slices"
	"strconv"
	"time"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/shardline/shardline/internal/home/admit"
	"github.com/shardline/shardline/internal/home/apply"
	"github.com/shardline/shardline/internal/home/replica"
	"github.com/shardline/shardline/internal/home/replica/savepb"
	"github.com/shardline/shardline/internal/proto/chain"
	"github.com/shardline/shardline/internal/proto/netmap"
	"github.com/shardline/shardline/internal/proto/wire"
)

const (
	tendEvery = 10 * time.Millisecond
	fsyncTime = 1500 * time.Microsecond
	// leaseTime is the longest that followers wait for a silent leader. A dead one's links close.
	leaseTime    = 8 * replica.TickInterval
	rollCallTime = 3 * replica.TickInterval
	// zeroMs is the group time at which a run begins.
	zeroMs = 1_800_000_000_000
)

// group stands for a shard's Raft group: one log, with a leader that needs a second seat in
// reach. The real apply core decides what an entry saves. Only the world changes a group.
type group struct {
	world *world
	shard uint32
	netmap.Shard
	log      []apply.ChannelRun
	progress *savepb.Progress
	records  map[string]chain.Record

	leader *bridge
	// electAt is when a leader can next be chosen, or Never while the present one has its quorum.
	electAt time.Duration
	// served are the seats that hear from a leader with a quorum.
	served []*bridge
	// unsettled were proposed while there was no quorum.
	unsettled []proposal
	// refusing is the share of sends that are turned away as overload.
	refusing float64
}

type proposal struct {
	send   *wire.Send
	answer func(*wire.Ack)
}

func (g *group) able(b *bridge) bool {
	return b.running() && b.clock() > rollCallTime && b.netmap.Shards[g.shard] == g.Shard && slices.Contains(g.Seats[:], b.name)
}

// quorum returns a leader and the seats that would follow it, or nothing if none would.
func (g *group) quorum(leader *bridge) (seats []*bridge) {
	w := g.world
	for _, name := range g.Seats {
		if b := w.named[name]; g.able(b) && !w.blocked(&b.host, &leader.host) && !w.blocked(&leader.host, &b.host) {
			seats = append(seats, b)
		}
	}
	if len(seats) < 2 || !g.able(leader) {
		return nil
	}
	return seats
}

func (g *group) tend() {
	w, was := g.world, g.served
	if g.served = nil; g.leader != nil {
		g.served = g.quorum(g.leader)
	}
	switch {
	case g.served != nil:
		g.electAt = wire.Never
		g.settle(len(g.unsettled))
	case g.electAt == wire.Never:
		if g.electAt = w.now + 2*w.RoundTrip + 2*fsyncTime; g.leader.process != nil {
			g.electAt += leaseTime
		}
	case w.now >= g.electAt:
		g.elect()
	}
	if !slices.Equal(was, g.served) {
		g.replicate()
	}
}

func (g *group) elect() {
	g.leader = nil
	for _, seat := range g.world.random.Perm(netmap.Seats) {
		if b := g.world.named[g.Seats[seat]]; g.leader == nil && g.quorum(b) != nil {
			g.leader = b
			g.settle(g.world.random.IntN(len(g.unsettled) + 1))
		}
	}
}

// depose holds an election that takes the given time.
func (g *group) depose(lasting time.Duration) {
	g.leader, g.served, g.electAt = nil, nil, g.world.now+lasting
}

// settle commits the first of the unsettled proposals, and loses the rest.
func (g *group) settle(kept int) {
	for i, p := range g.unsettled {
		if i < kept {
			g.commit(p.send)
		}
		p.answer(&wire.Ack{Problem: wire.Problemf(wire.Code_CODE_UNKNOWN, "the leader lost its quorum")})
	}
	g.unsettled = nil
}

func (g *group) propose(leader *bridge, p proposal) {
	switch foreign := admit.CheckEpoch(p.send, g.Epoch); {
	case leader != g.leader:
		p.answer(&wire.Ack{Problem: wire.Problemf(wire.Code_CODE_UNKNOWN, "the leader changed")})
	case foreign != nil:
		p.answer(&wire.Ack{Problem: foreign})
	case len(g.unsettled) > 0 || g.quorum(leader) == nil:
		g.unsettled = append(g.unsettled, p)
	default:
		outcome := g.commit(p.send)
		p.answer(&wire.Ack{Id: outcome.ID[:], Problem: outcome.Problem, TimeMs: outcome.TimeMs})
	}
}

func (g *group) commit(send *wire.Send) apply.Outcome {
	w, index := g.world, g.progress.Index+1
	stamp := chain.StampAt(time.UnixMilli(zeroMs).Add(w.now))
	batch := &savepb.Batch{Stamp: uint64(stamp), Sends: [][]byte{must(send.MarshalVT())}}
	changes := must(apply.Entries(g, g.shard, g.Epoch, g.progress, []*raftpb.Entry{{Index: &index, Data: must(batch.MarshalVT())}}))
	g.progress = changes.Progress
	for _, added := range changes.Runs {
		p := w.posts[must(strconv.Atoi(send.Key))]
		if sender := p.sender; sender.liveFrom > p.from {
			p.from, p.held = max(p.from, min(sender.backAt, w.now)), true
		}
		c := p.channel
		c.epochs[g.Epoch] = append(c.epochs[g.Epoch], saved{p, added.Run, len(g.log), w.now})
		g.log, g.records[send.Key] = append(g.log, added), added.Run.Record(added.Run.Through())
		g.replicate()
	}
	return changes.Outcomes[index][0]
}

func (g *group) replicate() {
	epoch, log := g.Epoch, g.log
	for _, b := range g.served {
		b.after(g.distance(b)/2+b.diskLag, func() { b.seat(g.shard).advance(epoch, log) })
	}
}

// distance is a seat's round trip to the leader.
func (g *group) distance(b *bridge) time.Duration {
	if b == g.leader {
		return 0
	}
	return g.world.RoundTrip
}

// leaderKnownTo returns the name of the leader, if a bridge's own seat knows it.
func (g *group) leaderKnownTo(b *bridge) string {
	if g.leader == b || slices.Contains(g.served, b) {
		return g.leader.name
	}
	return ""
}

// force begins a new epoch from a survivor that lacks the last entries.
func (g *group) force(lost int) {
	kept := max(len(g.log)-lost, 0)
	maps.DeleteFunc(g.records, func(_ string, record chain.Record) bool {
		return kept < len(g.log) && record.ID().Compare(g.log[kept].Run.Record(g.log[kept].Run.Through()).ID()) >= 0
	})
	for _, c := range g.world.channels {
		if c.home == g {
			c.epochs = append(c.epochs, c.within(g.Epoch, kept))
		}
	}
	g.log = g.log[:kept:kept]
	g.settle(0)
	g.depose(rollCallTime)
}

// must is for errors that only a mistake in the simulator can cause.
func must[T any](value T, err error) T {
	if err != nil {
		panic(err)
	}
	return value
}
