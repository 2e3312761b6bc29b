package groupsim

import (
	"fmt"
	"io"
	"log"
	"math/rand/v2"
	"slices"
	"strconv"
	"time"

	"go.etcd.io/raft/v3"

	"github.com/shardline/shardline/internal/home/admit"
	"github.com/shardline/shardline/internal/home/apply"
	"github.com/shardline/shardline/internal/home/replica"
	"github.com/shardline/shardline/internal/home/replica/savepb"
	"github.com/shardline/shardline/internal/proto/identity"
	"github.com/shardline/shardline/internal/proto/netmap"
)

var silent = &raft.DefaultLogger{Logger: log.New(io.Discard, "", 0)}

// bridge is a machine. Its map, witness and disk outlive its processes.
type bridge struct {
	*world
	number    int
	key       identity.Key
	layout    replica.Layout
	witnessed replica.Witnessed
	disk      *disk
	skew      time.Duration
	// slowness is added to each sync.
	slowness time.Duration
	process  *process
	losses   []replica.Loss

	// suspect is set from damage or seating until the bridge confirms a read under that map or a later one.
	suspect      bool
	suspectSince uint64
	damagedAt    time.Duration
}

// process does for the cores what package group does.
type process struct {
	core *replica.Replica
	desk *admit.Desk
	// refusing makes it short of disk, and budget overloaded.
	refusing bool
	budget   int
	seat     int
	started  time.Duration
	writes   []*replica.Write
	applies  []replica.Apply
	reads    []read

	writing, applying bool
	frozen            bool
	held              []func()
}

type read struct {
	request uint64
	done    func()
}

func (b *bridge) String() string { return fmt.Sprint("b", b.number) }

func (b *bridge) status() replica.Status {
	if b.process == nil {
		return replica.Status{Leader: replica.Nobody, Waiting: "a process"}
	}
	return b.process.core.Status()
}

func (b *bridge) start() {
	seat := slices.Index(b.layout.Keys[:], b.key)
	if b.process != nil || seat < 0 {
		return
	}
	config := replica.Config{Seat: seat, KeepBytes: b.keepBytes, Rand: rand.New(rand.NewPCG(b.rand.Uint64(), 0)), Logger: silent}
	saved := b.disk.now().saved()
	saved.Witnessed = b.witnessed
	p := &process{core: replica.New(config, b.layout, saved), seat: seat, started: b.now}
	p.desk, b.process = admit.NewDesk(deskLog{p.core, p}, b.disk, func(string) (int, bool) { return 0, true }), p
	b.nameSeats()
	var tick func()
	tick = func() {
		p.core.Tick()
		b.soon(replica.TickInterval, tick)
	}
	b.soon(b.upTo(replica.TickInterval), tick)
	b.do(p, func() {})
}

func (b *bridge) nameSeats() {
	var names [netmap.Seats]string
	for seat, key := range b.layout.Keys {
		names[seat] = strconv.Itoa(b.withKey(key).number)
	}
	b.process.desk.SetMap(names, netmap.DefaultLimits())
}

// crash ends the process and loses some of what it had not synced.
func (b *bridge) crash() {
	if b.process != nil {
		b.process = nil
		b.disk.revert(b.disk.synced + b.rand.IntN(len(b.disk.images)-b.disk.synced))
	}
}

// kill is a crash that closes the links. As in TCP, the close follows what was sent before it.
func (b *bridge) kill() {
	b.crash()
	for _, other := range b.bridges {
		if !b.blocked[b.number][other.number] {
			other.soon(b.delay+b.jitter, func() { other.from(b, other.process.core.Disconnected) })
		}
	}
}

// rollBack crashes the bridge and leaves it an earlier image of its disk.
func (b *bridge) rollBack(to int) {
	b.crash()
	b.disk.revert(min(to, len(b.disk.images)-1))
	b.suspect, b.damagedAt = true, b.now
	b.tell("%v goes back to image %d", b, to)
}

func (b *bridge) learn(layout replica.Layout) {
	if layout.Version <= b.layout.Version {
		return
	}
	if p := b.process; p != nil && !p.frozen && layout.Keys[p.seat] == b.key {
		b.layout = layout
		b.do(p, func() {
			p.core.SetLayout(layout)
			b.nameSeats()
		})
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

// soon runs an event in the current process, if that lasts.
func (b *bridge) soon(delay time.Duration, event func()) {
	p := b.process
	b.after(delay, func() { b.do(p, event) })
}

type deskLog struct {
	*replica.Replica
	process *process
}

func (l deskLog) Full() bool          { return l.process.refusing || l.Replica.Full() }
func (l deskLog) SetBudget(bytes int) { l.Replica.SetBudget(max(bytes, l.process.budget)) }

// do is one turn of the driver's loop.
func (b *bridge) do(p *process, event func()) {
	if p == nil || p != b.process {
		return
	}
	if p.frozen {
		p.held = append(p.held, event)
		return
	}
	p.core.SetTime(b.now-p.started, dawn.Add(b.now+b.skew))
	event()
	_, err := p.desk.Serve(b.now)
	check(err)
	out := p.core.Take()
	b.checkLeader(b)
	b.losses = append(b.losses, out.Losses...)
	for _, m := range out.Messages {
		b.transmit(b, b.withKey(b.layout.Keys[m.To]), m.Envelope)
	}
	for _, offer := range out.Snapshots {
		b.sendSnapshot(p, offer)
	}
	for _, reply := range p.desk.Replies() {
		reply.Done(reply.Ack)
	}
	for confirmed := p.core.Confirmed(); len(p.reads) > 0 && p.reads[0].request <= confirmed && p.core.Status().Cleared; p.reads = p.reads[1:] {
		p.reads[0].done()
	}
	p.writes, p.applies = append(p.writes, out.Writes...), append(p.applies, out.Applies...)
	b.work(p)
}

func (b *bridge) from(other *bridge, event func(seat int)) {
	if seat := slices.Index(b.layout.Keys[:], other.key); seat >= 0 && other != b {
		event(seat)
	}
}

func (b *bridge) receive(from *bridge, e *savepb.Envelope) {
	p := b.process
	b.do(p, func() { b.from(from, func(seat int) { p.core.Receive(seat, e) }) })
}

// read asks for a confirmation, and checks it against what had been acknowledged before.
func (b *bridge) read(done func()) {
	p, acked, version := b.process, b.lastAcked, b.layout.Version
	b.do(p, func() {
		p.reads = append(p.reads, read{p.core.Confirm(), func() {
			b.checkRead(b, acked)
			b.suspect = b.suspect && version < b.suspectSince
			done()
		}})
	})
}

func (b *bridge) work(p *process) {
	if !p.applying && len(p.applies) > 0 {
		p.applying = true
		b.soon(b.upTo(b.sync), func() {
			if entry := p.applies[0].Witness(); entry.After(b.witnessed) {
				b.witnessed = entry
			}
			changes := b.applyTo(b.disk.now(), p.applies[0])
			b.disk.put(b.disk.now().withChanges(changes))
			p.applies, p.applying = p.applies[1:], false
			p.core.Applied(changes.Progress)
			p.desk.Applied(b.now, changes)
		})
	}
	if !p.writing && len(p.writes) > 0 && (p.writes[0].Rebuild == nil || !p.applying) {
		p.writing = true
		b.soon(b.upTo(b.sync/4), func() { b.write(p) })
	}
}

// write performs the writes that wait, and reports them after one sync.
func (b *bridge) write(p *process) {
	before, count, sync := b.disk.now(), 0, false
	var progress *savepb.Progress
	if w := p.writes[0]; w.Rebuild != nil {
		b.disk.put(b.rebuilt(w).withWrite(w))
		progress, count, sync = b.disk.now().progress, 1, w.Sync
	}
	for ; progress == nil && count < len(p.writes) && p.writes[count].Rebuild == nil; count++ {
		b.disk.put(b.disk.now().withWrite(p.writes[count]))
		sync = sync || p.writes[count].Sync
		if len(p.writes[count].Entries) > 0 {
			b.copies = append(b.copies, b.disk.now())
		}
	}
	written := len(b.disk.images) - 1
	b.soon(b.slowness+b.upTo(b.sync), func() {
		if sync {
			b.disk.synced = written
		}
		p.writes, p.writing = p.writes[count:], false
		for range count {
			p.core.Written(progress)
		}
		if hook, after := b.afterWrite, b.disk.now(); hook != nil {
			b.after(0, func() { hook(b, before, after) })
		}
	})
}

func (b *bridge) applyTo(im image, job replica.Apply) *apply.Changes {
	changes, err := apply.Entries(im, 0, job.Epoch, im.progress, job.Entries)
	check(err)
	b.checkApplied(job, changes)
	return changes
}

func (b *bridge) rebuilt(w *replica.Write) image {
	im := emptyImage()
	if w.Rebuild.Found {
		im = b.disk.now()
		changes, err := apply.Entries(im, 0, w.Hard.Epoch, im.progress, w.Rebuild.Tail)
		check(err)
		im = im.withChanges(changes)
	} else if w.Rebuild.Manifest != nil {
		var manifest savepb.Manifest
		check(manifest.UnmarshalVTUnsafe(w.Rebuild.Manifest))
		number, err := strconv.Atoi(manifest.Marks[0].Channel)
		check(err)
		im = b.snapshots[number]
		b.checkPrefix(b.disk.now(), im)
	}
	im.entries = nil
	im.progress = &savepb.Progress{Index: w.Hard.BaseIndex, Term: w.Hard.BaseTerm, Stamp: im.progress.Stamp}
	return im
}

// sendSnapshot passes the state whole. The manifest's one mark says which it is.
func (b *bridge) sendSnapshot(p *process, offer replica.Message) {
	to, im := b.withKey(b.layout.Keys[offer.To]), b.disk.now()
	manifest := &savepb.Manifest{Progress: im.progress, Marks: []*savepb.Mark{{Channel: strconv.Itoa(len(b.snapshots))}}}
	b.snapshots = append(b.snapshots, im)
	took := 4*b.latency() + b.upTo(200*ms)
	if !b.blocked[b.number][to.number] && !b.chance(b.loss) {
		to.soon(took, func() {
			to.from(b, func(seat int) { to.process.core.InstallSnapshot(seat, offer.Envelope, manifest, func() {}) })
		})
	}
	b.soon(took+b.latency(), func() { p.core.SnapshotEnded(offer.To) })
}
