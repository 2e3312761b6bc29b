// Package seat runs a seat's real cores, Raft with its roll call, admission and apply, on a disk in
// memory. It does for them what package group does, in every simulation.
package seat

import (
	"io"
	"log"
	"strconv"
	"time"

	"go.etcd.io/raft/v3"

	"github.com/shardline/shardline/internal/home/admit"
	"github.com/shardline/shardline/internal/home/apply"
	"github.com/shardline/shardline/internal/home/marks"
	"github.com/shardline/shardline/internal/home/replica"
	"github.com/shardline/shardline/internal/home/replica/savepb"
	"github.com/shardline/shardline/internal/proto/identity"
	"github.com/shardline/shardline/internal/proto/netmap"
)

// dialTime is when an inquiry is given up.
const dialTime = 3 * time.Second

var silent = &raft.DefaultLogger{Logger: log.New(io.Discard, "", 0)}

// Job is a kind of disk work.
type Job int

// Writes gather for a while, and then share one sync.
const (
	Applying Job = iota
	Gathering
	Syncing
)

// Machine is where a process runs.
type Machine interface {
	// Clocks returns a monotonic time and the wall's.
	Clocks() (time.Duration, time.Time)
	// Soon passes an event to Turn after a delay, if the process lasts.
	Soon(delay time.Duration, event func())
	TimeFor(Job) time.Duration
	Audience(channel string) (peers int, known bool)
	NameOf(bridge identity.Key) string
	// Refuses reports whether a dial to a bridge would be turned away by its host.
	Refuses(bridge identity.Key) bool
	// Transmit sends an envelope. Offer takes a while, passes what Snapshot then returns to Install, and calls EndTransfer.
	Transmit(replica.Message)
	Offer(replica.Transfer)
	// Inquire passes an answer to InquiryEnded, if one comes. Mark is the bridge's own.
	Inquire(replica.Inquiry)
	Mark() marks.Mark
	// The rest tell what has been done to the disk. Written follows a sync.
	Applied(replica.Apply, *apply.Changes)
	Rebuilt(rebuild *replica.Rebuild, before, after Image)
	Logged(Image)
	Written(before, after Image)
}

// Process is one life of a seat.
type Process struct {
	// Undone is the proof of rollbacks that the core has given.
	Undone []marks.Mark

	Core *replica.Replica
	Desk *admit.Desk
	// Refusing makes it short of disk, and Budget overloaded.
	Refusing bool
	Budget   int
	// Sending has the IDs of the transfers that are under way.
	Sending map[uint64]bool

	machine Machine
	shard   uint32
	limits  netmap.Limits
	holders [netmap.Seats]identity.Key
	disk    *Disk
	started time.Duration
	writes  []*replica.Write
	applies []replica.Apply
	reads   []read
	// staged are the snapshots that have arrived.
	staged                       []Image
	writing, applying, gathering bool
}

type read struct {
	request uint64
	done    func()
}

type deskLog struct {
	*replica.Replica
	process *Process
}

func (l deskLog) Full(forDeletion bool) bool {
	return l.process.Refusing || l.Replica.Full(forDeletion)
}
func (l deskLog) SetBudget(bytes int) { l.Replica.SetBudget(max(bytes, l.process.Budget)) }

// New returns a process, which needs SetLimits. The machine then calls StartTicking.
func New(machine Machine, shard uint32, disk *Disk, config replica.Config, layout replica.Layout) *Process {
	config.Logger, config.Mark = silent, machine.Mark
	config.Gaps = func() apply.Gaps { return disk.Now().Gaps }
	p := &Process{Core: replica.New(config, layout, disk.saved()), machine: machine, shard: shard, disk: disk}
	p.Sending = map[uint64]bool{}
	p.started, _ = machine.Clocks()
	p.Desk = admit.NewDesk(deskLog{p.Core, p}, disk, machine.Audience)
	return p
}

// SetLimits gives the desk the map's limits, and the holders' names.
func (p *Process) SetLimits(limits netmap.Limits) {
	p.limits, p.holders = limits, p.Core.Seating().Holders
	var names [netmap.Seats]string
	for seat, holder := range p.holders {
		if holder != (identity.Key{}) {
			names[seat] = p.machine.NameOf(holder)
		}
	}
	p.Desk.SetMap(names, limits)
}

// StartTicking ticks the core from a delay on.
func (p *Process) StartTicking(delay time.Duration) {
	p.machine.Soon(delay, func() {
		for _, holder := range p.holders {
			if holder != (identity.Key{}) && p.machine.Refuses(holder) {
				p.Core.Refused(holder)
			}
		}
		p.Core.Tick()
		p.StartTicking(replica.TickInterval)
	})
}

// Turn is one turn of the seat's loop. It returns why leaders were lost.
func (p *Process) Turn(event func()) []replica.Loss {
	now, wall := p.machine.Clocks()
	p.Core.SetTime(now-p.started, wall)
	if p.Core.WantsOrder() {
		// The operator's command stays, and is repeated whenever a survivor restarts.
		p.Core.SetOrder(replica.Order{Epoch: p.Core.Status().Epoch, LogEnd: p.Core.LogEnd()})
	}
	event()
	p.gatherDeletions()
	if must(p.Desk.Serve(now)) {
		p.machine.Soon(0, func() {})
	}
	out := p.Core.Take()
	if p.Core.Seating().Holders != p.holders {
		p.SetLimits(p.limits)
	}
	for _, m := range out.Messages {
		p.machine.Transmit(m)
	}
	for _, transfer := range out.Transfers {
		p.Sending[transfer.ID] = true
		p.machine.Offer(transfer)
	}
	for _, id := range out.Cancelled {
		delete(p.Sending, id)
	}
	for _, inquiry := range out.Inquiries {
		p.machine.Inquire(inquiry)
		p.machine.Soon(dialTime, func() { p.Core.InquiryEnded(inquiry, nil) })
	}
	for _, reply := range p.Desk.Replies() {
		reply.Done(reply.Ack)
	}
	for confirmed := p.Core.Confirmed(); len(p.reads) > 0 && p.reads[0].request <= confirmed && p.Core.Status().Cleared; {
		done := p.reads[0].done
		p.reads = p.reads[1:]
		done()
	}
	p.writes, p.applies = append(p.writes, out.Writes...), append(p.applies, out.Applies...)
	p.work()
	p.Undone = append(p.Undone, out.Undone...)
	if out.Stop != nil {
		p.disk.Stop = *out.Stop
	}
	return out.Losses
}

// Read calls done once a quorum has confirmed that the seat is current. It is for an event.
func (p *Process) Read(done func()) { p.reads = append(p.reads, read{p.Core.Confirm(), done}) }

// Snapshot returns the state at a transfer's end, which is when the product reads it, unless the transfer was cancelled.
func (p *Process) Snapshot(transfer replica.Transfer) (_ Image, running bool) {
	return p.disk.Now(), p.Sending[transfer.ID] && p.Core.MayFinish(transfer)
}

// EndTransfer is for an event.
func (p *Process) EndTransfer(transfer replica.Transfer) {
	delete(p.Sending, transfer.ID)
	p.Core.TransferEnded(transfer.ID)
}

// Install takes a whole snapshot. The manifest's one mark says which it is. It is for an event.
func (p *Process) Install(from identity.Key, offer *savepb.Envelope, im Image) {
	manifest := &replica.Manifest{Progress: im.Progress, Marks: replica.OnePage([]*savepb.Mark{{Channel: strconv.Itoa(len(p.staged))}})}
	p.staged = append(p.staged, im)
	p.Core.InstallSnapshot(from, offer, manifest, func() {})
}

func (p *Process) work() {
	if !p.applying && len(p.applies) > 0 {
		p.applying = true
		p.machine.Soon(p.machine.TimeFor(Applying), p.apply)
	}
	if !p.writing && len(p.writes) > 0 && (p.writes[0].Rebuild == nil || !p.applying) {
		p.writing = true
		p.machine.Soon(p.machine.TimeFor(Gathering), p.write)
	}
}

func (p *Process) apply() {
	job, im := p.applies[0], p.disk.Now()
	if entry := job.Witness(); entry.After(p.disk.Witnessed) {
		p.disk.Witnessed = entry
	}
	changes := must(apply.Entries(im, p.shard, job.Epoch, im.Progress, job.Entries))
	p.disk.put(im.withChanges(changes))
	p.machine.Applied(job, changes)
	p.applies, p.applying = p.applies[1:], false
	now, _ := p.machine.Clocks()
	p.Core.Applied(changes.Progress)
	p.Desk.Applied(now, changes)
}

// write performs the writes that wait, and reports them after one sync.
func (p *Process) write() {
	before, count, sync := p.disk.Now(), 0, false
	var progress *savepb.Progress
	if w := p.writes[0]; w.Rebuild != nil {
		p.disk.put(p.rebuilt(w).withWrite(w))
		p.machine.Rebuilt(w.Rebuild, before, p.disk.Now())
		progress, count, sync = p.disk.Now().Progress, 1, w.Sync
	}
	for ; progress == nil && count < len(p.writes) && p.writes[count].Rebuild == nil; count++ {
		p.disk.put(p.disk.Now().withWrite(p.writes[count]))
		if sync = sync || p.writes[count].Sync; len(p.writes[count].Entries) > 0 {
			p.machine.Logged(p.disk.Now())
		}
	}
	written := len(p.disk.Images) - 1
	p.machine.Soon(p.machine.TimeFor(Syncing), func() {
		if sync {
			p.disk.sync(max(written, p.disk.Synced))
		}
		p.writes, p.writing = p.writes[count:], false
		for range count {
			p.Core.Written(progress)
		}
		p.machine.Written(before, p.disk.Now())
	})
}

func (p *Process) rebuilt(w *replica.Write) Image {
	im := p.disk.Now()
	deleted := im.DeletedBefore(p.shard, w.Hard.Epoch)
	switch {
	case w.Rebuild.Found:
		im = im.withChanges(must(apply.Found(im, p.shard, w.Hard.Epoch, im.Progress, w.Rebuild.Tail)))
	case w.Rebuild.Manifest != nil:
		must(0, w.Rebuild.Manifest.Marks.Each(func(mark *savepb.Mark) error {
			im = p.staged[must(strconv.Atoi(mark.Channel))]
			return nil
		}))
	default:
		im = im.Emptied()
	}
	im.Entries = nil
	im.Progress = &savepb.Progress{Index: w.Hard.BaseIndex, Term: w.Hard.BaseTerm, Stamp: im.Progress.Stamp}
	return im.withTombstones(deleted...)
}

// must is for errors that only a mistake in a core or in the simulator can cause.
func must[T any](value T, err error) T {
	if err != nil {
		panic(err)
	}
	return value
}
