package group

import (
	"context"
	"log/slog"
	"math/rand/v2"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/semaphore"

	"github.com/shardline/shardline/internal/base/uptime"
	"github.com/shardline/shardline/internal/home/admit"
	"github.com/shardline/shardline/internal/home/marks"
	"github.com/shardline/shardline/internal/home/replica"
	"github.com/shardline/shardline/internal/home/replica/savepb"
	"github.com/shardline/shardline/internal/home/store"
	"github.com/shardline/shardline/internal/link"
	"github.com/shardline/shardline/internal/proto/chain"
	"github.com/shardline/shardline/internal/proto/netmap"
	"github.com/shardline/shardline/internal/proto/wire"
)

// seat drives one Replica. Its loop never waits for a write or a callback: the log, the state and
// the answers each have a goroutine of their own.
type seat struct {
	host   *Host
	shard  uint32
	logger *slog.Logger
	store  *store.Store
	disk   *store.Shard

	events   *queue[func()]
	requests *queue[admit.Request]
	unseen   *semaphore.Weighted
	writes   *queue[*replica.Write]
	jobs     *queue[stateJob]
	answers  *queue[func()]

	// These belong to the loop.
	core      *replica.Replica
	desk      *admit.Desk
	posts     admit.Gathering
	postsDue  *time.Timer
	backlog   admit.Backlog
	netmap    *netmap.Map
	layout    replica.Layout
	names     [netmap.Seats]string
	waiters   []waiter
	unflushed []*link.Link
	contact   contact
	verdict   *wire.Verdict
	// sending cancels the transfers that are under way, by their IDs.
	sending map[uint64]context.CancelFunc
	// gathering is set while the other bridges are asked for their deletions.
	gathering bool
	// disarmPulses is nil unless the seat led at its last tick.
	disarmPulses func()
	// stopSparing is set from when a spare's job is queued, for as long as one is due.
	stopSparing context.CancelFunc
	spareOrders spareOrders

	seating atomic.Pointer[replica.Seating]
	// finished is as in Replica.Finished.
	finished  atomic.Bool
	retention atomic.Int64
	// committed is the stamp of the applied progress.
	committed  atomic.Uint64
	lateCommit lateCommit
	// logBytes is what the log took at the last tick.
	logBytes atomic.Int64
	// confirmedMs is group time at the last confirmation.
	confirmedMs atomic.Int64
	// stuck counts the entries and snapshots that cannot go on until a table is mended.
	stuck atomic.Int32
	// outdated is set if the seat must start again: to take its spare back, or since no seat can mend the table on which
	// work from before the map's epoch is stuck.
	outdated atomic.Bool
	// check is set while the seat is a force's survivor that has yet to enter the epoch.
	check atomic.Pointer[check]
	// doubt is a string, as for Replica.Doubt. doubting keeps it in step with the disk.
	doubt    atomic.Value
	doubting sync.Mutex
	// asked signals that another seat is comparing.
	asked chan struct{}
	// honoured is the store.Place through which the seat owes no deletion, and setGrew signals that there are more.
	honoured atomic.Value
	setGrew  chan struct{}
	values   valueCheck
	// repaidIn is the epoch in which the seat has honoured its whole set after an import's opening.
	repaidIn atomic.Uint32
	// receiving lets in one snapshot at a time.
	receiving sync.Mutex
	incoming  atomic.Pointer[link.Link]

	ctx    context.Context
	cancel context.CancelFunc
	// running counts the loop and the answers, and users all else that uses the disk.
	running, users sync.WaitGroup

	mu    sync.Mutex
	shown Status
}

func startSeat(h *Host, m *netmap.Map, shard uint32) (*seat, error) {
	spare, orders, err := h.settleSpare(shard, m.Shards[shard].Epoch)
	if err != nil {
		return nil, err
	}
	disk, saved, err := h.store.Load(shard)
	if err != nil {
		return nil, err
	}
	saved.Witnessed, saved.Unvouched = h.witness.Of(shard), !h.isRedundant(shard)
	if h.config.StopOf != nil {
		saved.Stop = h.config.StopOf(shard)
	}
	s := &seat{
		host: h, shard: shard, logger: h.config.Logger.With("shard", shard), store: h.store, disk: disk, spareOrders: orders,
		events: newQueue[func()](), requests: newQueue[admit.Request](), answers: newQueue[func()](), setGrew: make(chan struct{}, 1),
		asked: make(chan struct{}, 1), writes: newQueue[*replica.Write](), jobs: newQueue[stateJob](), unseen: semaphore.NewWeighted(unseenBytes),
		sending: map[uint64]context.CancelFunc{}, values: valueCheck{due: make(chan struct{}, 1), trimmed: map[string]chain.ID{}},
	}
	s.ctx, s.cancel = context.WithCancel(h.ctx)
	s.core = replica.New(replica.Config{
		Self: h.self, KeepBytes: replica.MostKeepBytes, Rand: rand.New(rand.NewPCG(rand.Uint64(), rand.Uint64())),
		Logger: newRaftLogger(s.logger), Mark: func() marks.Mark { return h.config.Mark(shard) }, Gaps: disk.Gaps,
	}, replica.LayoutOf(m, shard), saved)
	s.core.SetSpace(h.folder.Space())
	s.core.SetSpare(spare)
	if h.draining.Load() {
		s.core.Drain()
	}
	s.desk = admit.NewDesk(s.core, disk, s.audience)
	s.posts.MayWait, s.postsDue = s.mayWait, time.NewTimer(wire.Never)
	s.desk.SetStateLedger(disk)
	s.recall()
	if err := s.showDoubt(waitingToCompare); err != nil {
		s.cancel()
		return nil, err
	}
	s.seating.Store(new(replica.Seating))
	s.setMap(m)
	s.followSeating()
	s.show()
	s.running.Go(s.loop)
	s.running.Go(s.answer)
	s.users.Go(s.writeLog)
	s.users.Go(func() {
		if saved.SetAside {
			// The listeners may remember what the damaged data said.
			h.config.Rebuilt(shard)
		}
		s.changeState()
	})
	s.users.Go(s.sweep)
	s.users.Go(s.keepIndexing)
	s.users.Go(s.keepTrimming)
	s.users.Go(s.keepHonouring)
	s.users.Go(s.keepComparing)
	s.users.Go(s.keepCheckingValues)
	return s, nil
}

// stop returns once nothing of the seat uses the disk.
func (s *seat) stop() {
	s.mu.Lock()
	s.cancel()
	s.mu.Unlock()
	s.running.Wait()
	s.users.Wait()
}

// enter lets another goroutine use the disk until it calls users.Done, unless the seat has stopped.
func (s *seat) enter() (Status, bool) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.ctx.Err() != nil {
		return Status{}, false
	}
	s.users.Add(1)
	return s.shown, true
}

func (s *seat) status() Status {
	s.mu.Lock()
	defer s.mu.Unlock()
	return s.shown
}

// do runs an event in the loop. It reports false, and never runs it, once the seat has stopped.
func (s *seat) do(event func()) bool { return s.events.put(event) }

func (s *seat) setMap(m *netmap.Map) {
	s.netmap, s.layout = m, replica.LayoutOf(m, s.shard)
	s.disk.SetRivalled(m.Shards[s.shard].Rivalled)
	s.core.SetLayout(s.layout)
	s.followForce()
	s.nameHolders(s.seating.Load().Record)
	s.reportRefusals()
	s.desk.SetOwnLimits(m.OwnLimits)
	s.retention.Store(int64(s.layout.ShortestRetention()))
}

func (s *seat) loop() {
	defer s.finish()
	ticker := time.NewTicker(replica.TickInterval)
	defer ticker.Stop()
	watch := uptime.Start(uptime.System())
	for ticked := false; s.ctx.Err() == nil; {
		_, slept := watch.Read()
		s.core.SetSleep(slept)
		now := time.Since(s.host.started)
		s.core.SetTime(now, s.host.config.Clock())
		if order := s.host.config.Order; order != nil && s.core.WantsOrder() {
			s.core.SetOrder(order(s.shard))
		}
		for _, event := range s.events.take() {
			event()
		}
		if ticked {
			s.core.SetLag(s.host.config.Lag())
			s.reportRefusals()
			s.reportSendDelays()
			s.core.Tick()
			s.followVerdict()
			s.noteFinished()
			s.shareLog()
			s.repeatWishes()
			s.armPulses()
		}
		if err := s.serve(now); err != nil {
			s.host.fail(err)
			return
		}
		s.perform(s.core.Take())
		s.queueCheck()
		s.followSpare()
		s.followRecovery()
		s.gatherDeletions()
		s.show()
		s.release(now)
		s.reply(now)
		ticked = s.awaitWork(ticker.C)
	}
}

// awaitWork returns once there is work, and reports whether a tick is due. Steady work must not put that off.
func (s *seat) awaitWork(ticks <-chan time.Time) bool {
	select {
	case <-s.ctx.Done():
	case <-s.events.ready:
	case <-s.requests.ready:
	case <-s.postsDue.C:
	case <-ticks:
		return true
	}
	select {
	case <-ticks:
		return true
	default:
		return false
	}
}

// perform starts the disk and the links together, so that the leader syncs while its followers do.
func (s *seat) perform(out replica.Output) {
	changed := s.followSeating()
	if changed {
		// A bridge that has lost its seat is told so first.
		defer s.host.links.follow()
	}
	for _, job := range out.Applies {
		s.jobs.put(stateJob{apply: job})
	}
	s.writes.put(out.Writes...)
	for _, m := range out.Messages {
		l := s.host.links.to(m.To)
		if l != nil && l.Queue(s.frame(m.Envelope)) {
			s.unflushed = append(s.unflushed, l)
		}
	}
	for _, l := range s.unflushed {
		l.Flush()
	}
	s.unflushed = s.unflushed[:0]
	for _, loss := range out.Losses {
		s.logger.Info("lost the leader", "leader", s.status().Leader, "term", loss.Term, "reason", loss.Reason)
	}
	for _, lost := range out.Undone {
		if tell := s.host.config.Undone; tell != nil {
			tell(s.shard, lost)
		}
	}
	if store := s.host.config.Stopped; out.Stop != nil && store != nil {
		store(s.shard, *out.Stop)
	}
	s.followTransfers(out)
	for _, inquiry := range out.Inquiries {
		s.inquire(inquiry)
	}
}

func (s *seat) frame(e *savepb.Envelope) wire.Group {
	return savepb.Encode(&savepb.Packet{Shard: s.shard, Kind: &savepb.Packet_Envelope{Envelope: e}})
}

func (s *seat) show() {
	s.committed.Store(s.core.Progress().Stamp)
	core := s.core.Status()
	status := Status{
		Shard: s.shard, Epoch: core.Epoch, Cleared: core.Cleared, Term: core.Term, Waiting: s.waitingFor(core.Waiting),
		Applied: s.core.Progress().Index, DiskLow: core.Space != savepb.Space_SPACE_AMPLE, leads: s.core.Leads(),
	}
	status.unsettled = status.leads && !core.Settled
	status.OutOfTouch = !s.keepContact() && core.Cleared
	s.showHolders(&status)
	if s.verdict != nil {
		status.Slow, status.Finding = s.verdict.Bridge, s.verdict.Finding.Label()
	}
	if core.Leader != replica.Nobody {
		status.Leader = s.names[core.Leader]
	}
	s.mu.Lock()
	before := s.shown
	s.shown = status
	s.mu.Unlock()
	switch {
	case status.Waiting != before.Waiting && status.Waiting != "":
		s.logger.Info("seat is waiting", "for", status.Waiting)
	case status.Cleared && !before.Cleared:
		s.logger.Info("seat is cleared", "epoch", status.Epoch)
		signal(s.host.reseated)
		signal(s.values.due)
	}
	if status.Leader != before.Leader && status.Leader != "" {
		s.host.metrics.leaderChanges.Inc()
		signal(s.values.due)
		s.logger.Info("new leader", "leader", status.Leader, "term", status.Term)
	}
}

func (s *seat) reply(now time.Duration) {
	defer s.shareBacklog()
	if replies := s.desk.Replies(); len(replies) > 0 {
		s.answers.put(func() {
			for _, reply := range replies {
				if !reply.Ack.Held {
					s.host.metrics.answered(reply.Ack, now-reply.Arrived)
				}
				reply.Done(reply.Ack)
			}
		})
	}
}

// answer runs callbacks, which may wait for their owner's lock.
func (s *seat) answer() {
	for open := true; open; {
		_, open = <-s.answers.ready
		for _, callback := range s.answers.take() {
			callback()
		}
	}
}

// finish answers whoever still waits.
func (s *seat) finish() {
	s.setVerdict(nil)
	s.events.close()
	s.requests.close()
	for _, event := range s.events.take() {
		event()
	}
	now := time.Since(s.host.started)
	s.offer(now, append(s.posts.Empty(), s.requests.take()...))
	s.desk.Abandon()
	s.desk.TurnAway(notSeated(s.shard))
	s.reply(now)
	for _, w := range s.waiters {
		s.answers.put(func() { w.done(Confirmation{}, notSeated(s.shard)) })
	}
	s.answers.close()
}

func unavailable(format string, args ...any) *wire.Problem {
	return wire.Problemf(wire.Code_CODE_UNAVAILABLE, format, args...).WithRetry(replica.TickInterval)
}

func notSeated(shard uint32) *wire.Problem {
	return unavailable("this bridge runs no seat of shard %d", shard)
}
