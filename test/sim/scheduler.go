package sim

import (
	"slices"
	"time"

	"github.com/shardline/shardline/internal/link"
	"github.com/shardline/shardline/internal/link/schedule"
	"github.com/shardline/shardline/internal/proto/wire"
)

const (
	bridgeThreads = 4
	// firstNotice is when a caller is first told that it waits, as at the product's door.
	firstNotice = 400 * time.Millisecond
)

// scheduler drives a bridge's real one, as link.Scheduler does.
type scheduler struct {
	*schedule.Scheduler
	host    *host
	armedAt time.Duration

	seatFlows map[seatLink]*seatFlow
}

// flow is what a bridge keeps for a link.
type flow struct {
	schedule.Flow
	queued []wire.Message
	path   schedule.Path
}

func newScheduler(h *host) *scheduler {
	return &scheduler{Scheduler: schedule.New(schedule.ForThreads(bridgeThreads)), host: h, armedAt: wire.Never, seatFlows: map[seatLink]*seatFlow{}}
}

func (s *scheduler) arm() {
	h, due := s.host, s.Deadline()
	if due >= s.armedAt {
		return
	}
	s.armedAt = due
	h.after(max(due-h.clock(), 0), func() {
		if s.armedAt == due {
			s.armedAt = wire.Never
			s.Review(h.clock(), max(h.clock()-due, h.machine.cpu.busyUntil-h.region.now))
			s.dispatch()
		}
	})
}

func (s *scheduler) dispatch() {
	for _, job := range s.Take(s.host.clock()) {
		job.Run()
	}
	s.arm()
}

// admit runs letIn when a caller's turn has come, and tells the caller meanwhile that it waits.
func (s *scheduler) admit(e *end, letIn func()) {
	var hello *wire.Hello
	if len(e.held) > 0 {
		hello, _ = e.held[0].(*wire.Hello)
	}
	h, life, waits := s.host, s.host.life, true
	job := schedule.Handshake(link.LaneFor(hello).Class(), nil)
	job.Run = func() {
		if waits = false; e.hungUp() {
			s.Refund(job)
		} else {
			s.WatchHandshake(h.clock(), e.timeWrite(new(schedule.Path)))
		}
		letIn()
	}
	var notice func()
	notice = func() {
		switch {
		case !waits:
		case h.process == nil || h.life != life || e.hungUp():
			s.Cancel(job)
			e.refuse()
		default:
			if !h.frozen {
				e.transmit(&wire.Progress{})
			}
			e.later(wire.NoticeEvery, notice)
		}
	}
	e.later(firstNotice, notice)
	h.run(life, func() {
		if !e.closed {
			s.Add(h.clock(), job)
			s.dispatch()
		}
	})
}

func (e *end) hungUp() bool { return slices.Contains(e.held, nil) }

// send writes a frame, or has it wait. A hang-up, and a frame that joins a write of this instant, never wait.
func (s *scheduler) send(e *end, message wire.Message) {
	f, now := e.flow, s.host.clock()
	if e.sentAt == s.host.region.now {
		e.transmit(message)
		return
	}
	if f.queued = append(f.queued, message); message == nil {
		s.write(e)
		return
	}
	frame := wire.Wrap(message)
	if f.Queued(frame, frame.SizeVT()); f.WantsPath(now) {
		f.path.Stuck = f.path.Stuck && !e.passable()
		f.SetPath(now, f.path)
	}
	switch job, waits := f.Plan(now, s.Holding(), s.Delay()); {
	case !waits:
		s.write(e)
	case job != nil:
		job.Run = func() { s.write(e) }
		s.Add(now, job)
		s.dispatch()
	}
}

func (s *scheduler) write(e *end) {
	f, h := e.flow, s.host
	if e.closed {
		return
	}
	for _, message := range f.queued {
		e.transmit(message)
	}
	clear(f.queued)
	f.queued = f.queued[:0]
	probe := e.timeWrite(&f.path)
	packets, overtaken := f.Wrote(h.clock(), s.Holding())
	if s.Cancel(overtaken); packets > 0 {
		s.Watch(h.clock(), probe, packets)
		s.arm()
	}
}

// timeWrite works out when TCP acknowledges what has just been written, and notes that round trip in the link's path.
func (e *end) timeWrite(path *schedule.Path) schedule.Probe {
	h, acknowledgedAt := e.host, wire.Never
	if path.Least == 0 {
		*path = schedule.Path{Least: h.world.RoundTrip, Mean: h.world.RoundTrip}
	}
	if path.Stuck = !e.passable(); !path.Stuck {
		took := path.Least + max(h.machine.packets.busyUntil-h.region.now, 0) + e.far.host.machine.packetQueue
		path.Mean += (took - path.Mean) / 8
		acknowledgedAt = h.region.now + took
	}
	return func() (bool, schedule.Path) { return h.region.now >= acknowledgedAt, *path }
}
