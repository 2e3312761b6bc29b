package groupsim

import (
	"fmt"
	"math/rand/v2"
	"strconv"
	"time"

	"github.com/shardline/shardline/internal/home/apply"
	"github.com/shardline/shardline/internal/home/marks"
	"github.com/shardline/shardline/internal/home/replica"
	"github.com/shardline/shardline/internal/home/replica/savepb"
	"github.com/shardline/shardline/internal/proto/identity"
	"github.com/shardline/shardline/internal/proto/netmap"
	"github.com/shardline/shardline/test/sim/seat"
)

var channels = [...]string{"club", "square"}

// bridge is a machine. Its map, witness and disk outlive its processes.
type bridge struct {
	*world
	number int
	key    identity.Key
	layout replica.Layout
	disk   *seat.Disk
	mark   marks.Mark
	// sawRollback stands for proof from its feed.
	sawRollback bool
	// skew is how far its wall clock is ahead, and unnoticed the time that its monotonic one has missed.
	skew, unnoticed time.Duration
	// slowAnswers is added to each inquiry.
	slowAnswers time.Duration
	// slowness is added to each sync, and slowReads to each apply.
	slowness, slowReads time.Duration
	process             *process
	losses              []replica.Loss
	// down is set from a crash to the next start, and closed if its host meanwhile refuses links. A bridge that is up has a
	// process only while it has a part in the shard.
	down, closed bool
	// scarce is that of the last entries applied.
	scarce bool

	// suspect is set from damage or seating until the bridge confirms a read under that map or a later one.
	suspect      bool
	suspectSince uint64
	// damaged is the same, but for a bridge that is only new in its seat.
	damaged   bool
	damagedAt time.Duration
}

type process struct {
	*seat.Process
	frozen bool
	held   []func()
}

func (b *bridge) String() string { return fmt.Sprint("b", b.number) }

func (b *bridge) status() replica.Status {
	if b.process == nil {
		return replica.Status{Leader: replica.Nobody, Waiting: "a process"}
	}
	return b.process.Core.Status()
}

func (b *bridge) start() {
	b.down, b.closed = false, false
	if b.disk.Seats(b.key, b.layout) {
		b.startSeat()
	}
}

func (b *bridge) startSeat() {
	if b.process != nil {
		return
	}
	config := replica.Config{Self: b.key, KeepBytes: b.keepBytes, Rand: rand.New(rand.NewPCG(b.rand.Uint64(), 0))}
	b.process = &process{Process: seat.New(b, 0, b.disk, config, b.layout)}
	b.process.SetLimits(netmap.DefaultLimits())
	b.process.StartTicking(b.upTo(replica.TickInterval))
	b.do(b.process, func() {})
}

// crash ends the process and loses some of what it had not synced.
func (b *bridge) crash() {
	b.down = true
	if b.process != nil {
		b.process = nil
		b.disk.Crash(b.rand.IntN)
	}
}

// kill is a crash that closes the links. As in TCP, the close follows what was sent before it.
func (b *bridge) kill() {
	b.crash()
	b.closed = true
	for _, other := range b.bridges {
		if !b.blocked[b.number][other.number] {
			other.Soon(b.delay+b.jitter, func() {
				other.process.Core.Disconnected(b.key)
				if other.Refuses(b.key) {
					other.process.Core.Refused(b.key)
				}
			})
		}
	}
}

// rollBack crashes the bridge and leaves it an earlier image of its disk.
func (b *bridge) rollBack(to int) {
	b.crash()
	b.disk.Revert(min(to, len(b.disk.Images)-1))
	b.suspect, b.damaged, b.damagedAt = true, true, b.now
	b.tell("%v goes back to image %d", b, to)
}

func (b *bridge) learn(layout replica.Layout) {
	if layout.Version <= b.layout.Version {
		return
	}
	if p := b.process; p != nil && !p.frozen {
		b.layout = layout
		b.do(p, func() { p.Core.SetLayout(layout) })
		return
	}
	b.crash()
	b.layout = layout
	b.start()
}

func (b *bridge) thaw() {
	if p := b.process; p != nil {
		held := p.held
		p.frozen, p.held = false, nil
		for _, event := range held {
			b.do(p, event)
		}
	}
}

// Soon runs an event in the current process, if that lasts.
func (b *bridge) Soon(delay time.Duration, event func()) {
	p := b.process
	b.after(delay, func() { b.do(p, event) })
}

// do is one turn of the driver's loop.
func (b *bridge) do(p *process, event func()) {
	if p == nil || p != b.process {
		return
	}
	if p.frozen {
		p.held = append(p.held, event)
		return
	}
	b.losses = append(b.losses, p.Turn(event)...)
	b.checkLeader(b)
	b.checkRecord(b)
	if p.Core.Finished() {
		b.process = nil
	}
}

func (b *bridge) receive(from *bridge, e *savepb.Envelope) {
	if !b.down && replica.NeedsSeat(e) {
		b.startSeat()
	}
	p := b.process
	b.do(p, func() { p.Core.Receive(from.key, e) })
}

// read asks for a confirmation, and checks it against what had been acknowledged before.
func (b *bridge) read(done func()) {
	p, acked, version := b.process, b.lastAcked, b.layout.Version
	b.do(p, func() {
		p.Read(func() {
			b.checkRead(b, acked)
			b.suspect = b.suspect && version < b.suspectSince
			b.damaged = b.damaged && b.suspect
			done()
		})
	})
}

// Clocks and the methods below make a bridge a seat.Machine.
func (b *bridge) Clocks() (time.Duration, time.Time) {
	return b.now - b.unnoticed, b.trueTime().Add(b.skew)
}

func (b *bridge) TimeFor(job seat.Job) time.Duration {
	switch job {
	case seat.Gathering:
		return b.upTo(b.sync / 4)
	case seat.Syncing:
		return b.slowness + b.upTo(b.sync)
	}
	return b.slowReads + b.upTo(b.sync)
}

func (b *bridge) Audience(string) (int, bool) { return 0, true }

func (b *bridge) NameOf(key identity.Key) string { return strconv.Itoa(b.withKey(key).number) }

func (b *bridge) Refuses(key identity.Key) bool {
	other := b.withKey(key)
	return other.closed && !b.blocked[b.number][other.number] && !b.blocked[other.number][b.number] || b.rejecting && b.blocked[other.number][b.number]
}

func (b *bridge) Transmit(m replica.Message) {
	b.transmit(b, b.withKey(m.To), m.Envelope)
}

func (b *bridge) Offer(offer replica.Transfer) {
	p, to := b.process, b.withKey(offer.To)
	b.snapshots++
	b.lastOffer = offer.Envelope
	took := b.transferTime + 3*b.latency() + b.upTo(200*ms)
	arrives := !b.blocked[b.number][to.number] && !b.chance(b.loss)
	b.Soon(took, func() {
		lastLeg := b.lastLegTime + b.latency()
		if im, running := p.Snapshot(offer); running && arrives {
			to.Soon(lastLeg, func() { to.process.Install(b.key, offer.Envelope, im) })
		}
		b.Soon(lastLeg+b.latency(), func() { p.EndTransfer(offer) })
	})
}

func (b *bridge) Applied(job replica.Apply, changes *apply.Changes) {
	b.scarce = job.Scarce
	b.checkApplied(job, changes)
}

func (b *bridge) Rebuilt(rebuild *replica.Rebuild, before, after seat.Image) {
	if !rebuild.Found && rebuild.Manifest != nil {
		b.checkPrefix(before, after)
	} else if rebuild.Found {
		b.checkStillDeleted(b, after, b.gathered[b.number])
		b.checkLoggedStamps(rebuild, before)
	}
	if after.Hard.BaseTerm > after.Hard.Term {
		broken("%v has a log of term %d, and is in term %d", b, after.Hard.BaseTerm, after.Hard.Term)
	}
}

// checkLoggedStamps wants a force to say when each of its sends was logged, since a late erasure goes by that.
func (b *bridge) checkLoggedStamps(force *replica.Rebuild, before seat.Image) {
	logged := map[uint64]uint64{}
	for _, entry := range before.Entries {
		if batch := new(savepb.Batch); batch.UnmarshalVTUnsafe(entry.Data) == nil {
			logged[entry.GetIndex()] = batch.Stamp
		}
	}
	for i, entry := range force.Tail {
		if batch := new(savepb.Batch); batch.UnmarshalVTUnsafe(entry.Data) != nil || len(batch.Sends) == 0 {
			continue
		}
		if want := logged[entry.GetIndex()]; i >= len(force.LoggedStamps) || uint64(force.LoggedStamps[i]) != want {
			broken("%v logged entry %d at %d, and its force has the stamps %v", b, entry.GetIndex(), want, force.LoggedStamps)
		}
	}
}

func (b *bridge) Logged(im seat.Image) { b.copies = append(b.copies, im) }

func (b *bridge) Written(before, after seat.Image) {
	if hook := b.afterWrite; hook != nil {
		b.after(0, func() { hook(b, before, after) })
	}
}
