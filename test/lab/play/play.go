//go:build linux

package play

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"runtime"
	"runtime/debug"
	"slices"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/shardline/shardline/internal/proto/netmap"
	"github.com/shardline/shardline/test/lab/netem"
	"github.com/shardline/shardline/test/lab/node"
	"github.com/shardline/shardline/test/lab/record"
	"github.com/shardline/shardline/test/lab/site"
	"github.com/shardline/shardline/test/lab/trace"
)

const (
	// maxProcesses keeps a run within the 32,768 thread ids of a common Linux machine.
	maxProcesses = 5_000
	// profiledProcesses is how many peer processes are profiled. One alone gives too few samples.
	profiledProcesses = 100
	// A run of more than plainRecords machines leaves compact ones.
	plainRecords = 100
)

// machine is one lab command's share of a run.
type machine struct {
	Options
	site       *site.Site
	plan       *plan
	netmap     *netmap.Map
	conditions netem.Conditions
	dataDir    string
	began      time.Time
	stopwatch  *node.Stopwatch
	// rejoined is set if the command started after the clock did. It then runs only its bridges.
	rejoined bool
	// warm, if set, is closed once every other machine has been sent a packet.
	warm     <-chan struct{}
	record   record.Record
	sidebars record.Sidebars
	// vitals is set once the processes have been started, and joinBegan once the peers have been told to join.
	vitals    *vitalsMeter
	joinBegan time.Time
	// met has the machines that came to the last meeting whose end this one heard.
	met roll
	// referee is set on machine 0.
	referee *referee

	// peers holds the process of each of the plan's casts.
	peers     []*child
	processOf map[int]*child

	mu      sync.Mutex
	bridges map[int]*localBridge
	cuts    []netem.Cut
}

// Run plays this machine's share of a trace. It hands over the record as soon as that is whole,
// and may then keep its bridges up for the other machines. One of several machines that cannot finish
// hands over what it has. It leaves no process behind.
func Run(ctx context.Context, t *trace.Trace, options Options, keep func(*record.Record) error) (err error) {
	if err := options.check(); err != nil {
		return err
	}
	options.MarkerGap = cmp.Or(options.MarkerGap, time.Duration(t.Network.MarkersMS)*time.Millisecond)
	options.Typing = options.Typing || t.Network.Typing
	layout, release, err := options.layOut(ctx, t)
	if err != nil {
		return err
	}
	defer func() { err = errors.Join(err, release()) }()
	m, err := newMachine(t, layout, options)
	if err != nil {
		return err
	}
	// The peers need the memory that a large trace has taken.
	debug.FreeOSMemory()
	defer func() {
		// Peers cannot rejoin, and an attempt must not replace their record.
		if err != nil && len(m.Hosts) > 0 && (!m.rejoined || len(m.bridges) > 0) {
			err = errors.Join(err, keep(m.salvage(cmp.Or(context.Cause(ctx), err))))
		}
		m.stopAll()
		// A machine of a larger run that was stopped may be started again, on the same disks.
		if err == nil || !m.startIsFixed() || m.Dir == "" {
			err = errors.Join(err, os.RemoveAll(m.dataDir))
		}
	}()
	return m.run(ctx, keep)
}

func (m *machine) run(ctx context.Context, keep func(*record.Record) error) (err error) {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	if m.KeepWarm > 0 {
		if m.warm, err = keepWarm(ctx, m.site, m.Index, m.KeepWarm); err != nil {
			return err
		}
	}
	if err := m.appointReferee(ctx); err != nil {
		return err
	}
	if err := m.setUp(ctx); err != nil {
		return err
	}
	if err := m.play(ctx); err != nil {
		return err
	}
	return m.finish(ctx, keep)
}

func newMachine(t *trace.Trace, layout *site.Site, options Options) (m *machine, err error) {
	m = &machine{Options: options, site: layout, plan: newPlan(t, layout, &options), began: time.Now(),
		processOf: map[int]*child{}, bridges: map[int]*localBridge{}, sidebars: record.Sidebars{}}
	if len(m.plan.casts) > maxProcesses {
		return nil, fmt.Errorf("%d processes are too many for one machine: pack the peers with --peers-per-process", len(m.plan.casts))
	}
	if err := m.plan.checkShare(); err != nil {
		return nil, err
	}
	// Two days of posts cannot be replayed at a channel's default budget.
	unlimited := m.Unlimited || len(t.Backlog) > 0
	if m.netmap, err = layout.Map(t.Network.Shards, unlimited); err != nil {
		return nil, err
	}
	m.conditions = netem.Conditions{RoundTrip: m.RoundTrip, PeerBytesPerS: m.PeerMbits * 1e6 / 8,
		Partitions: m.plan.has(trace.OpPartition) && !m.isExternal(trace.OpPartition)}
	m.record = record.Record{Machine: m.Index, Run: record.Run{Name: t.Network.Name, Seed: t.Network.Seed, DurationMS: m.plan.endMS,
		Peers: t.Network.Peers, Phones: t.Phones(), StandIns: t.StandIns(),
		Shards: t.Network.Shards, Bridges: t.Network.Bridges, Gateways: layout.Gateways, Machines: layout.Machines(),
		Sends: m.plan.sends, TraceDigest: m.plan.digest, Conditions: m.describe(unlimited)}}
	m.record.Run.CalmMS, m.record.Cores = m.plan.calmUntil(m.Withhold > 0), runtime.NumCPU()
	m.record.Figures = record.NewFigures(m.plan.endMS, m.record.Run.CalmMS)
	for _, shard := range m.netmap.Shards {
		var seats []int
		for _, name := range shard.Seats {
			seats = append(seats, slices.IndexFunc(m.netmap.Bridges, func(b netmap.Bridge) bool { return b.Name == name }))
		}
		m.record.Seats = append(m.record.Seats, seats)
	}
	m.record.Compact = layout.Machines() > plainRecords
	m.rejoined = m.startIsFixed() && time.Now().After(m.Start)
	m.stopwatch = node.Clock{ZeroUnixMS: m.Start.UnixMilli()}.Start()
	if m.ProfileDir != "" {
		if err := os.MkdirAll(m.ProfileDir, 0o755); err != nil {
			return nil, err
		}
	}
	if m.Dir == "" || !m.startIsFixed() {
		m.dataDir, err = os.MkdirTemp(m.Dir, "shardline-lab-")
		return m, err
	}
	m.dataDir = filepath.Join(m.Dir, fmt.Sprintf("shardline-lab-%d-%d", m.Start.UnixMilli(), m.Index))
	return m, os.MkdirAll(m.dataDir, 0o755)
}

func (m *machine) say(format string, args ...any) {
	fmt.Fprintf(m.Progress, "%6.1fs  %s\n", time.Since(m.began).Seconds(), fmt.Sprintf(format, args...))
}

// setUpTime is how long a stage before the run may take.
func (m *machine) setUpTime() time.Duration { return max(time.Until(m.Start), 0) + 2*m.Patience }

// setup returns what every process is told first.
func (m *machine) setup(name string, profiled bool) node.Setup {
	setup := node.Setup{Site: *m.site, Conditions: m.conditions, Cuts: m.cuts, Clock: m.stopwatch.Clock,
		DurationMS: m.plan.endMS, Moments: m.moments(), Faults: m.plan.faultTimes(), Dir: m.dataDir, Log: m.Log}
	if profiled && m.ProfileDir != "" {
		setup.Profile = filepath.Join(m.ProfileDir, name)
	}
	return setup
}

func (m *machine) setUp(ctx context.Context) error {
	for number := range m.site.Servers() {
		if bridge := site.BridgeNode(number); m.site.MachineOf(bridge) == m.Index {
			local := &localBridge{number: number, dir: filepath.Join(m.dataDir, bridge.String())}
			if err := m.startBridge(local, trace.DiskKept); err != nil {
				return err
			}
			m.bridges[number] = local
		}
	}
	if m.rejoined {
		m.watchVitals(ctx)
		if len(m.bridges) == 0 {
			return fmt.Errorf("the start time passed %v ago", time.Since(m.Start).Round(time.Second))
		}
		if m.Index == 0 {
			m.record.Backlog = m.plan.backlog
		}
		m.record.Notes = append(m.record.Notes, fmt.Sprintf("rejoined at %d ms, and its costs count from then", m.stopwatch.Now()))
		return nil
	}
	if err := m.awaitReady(ctx); err != nil {
		return err
	}
	m.say("the bridges are ready")
	for _, local := range m.bridges {
		local.past.EmptyBytes = local.child.usage().PrivateBytes
	}
	began := time.Now()
	if err := m.spawnPeers(ctx); err != nil {
		return err
	}
	m.watchVitals(ctx)
	if len(m.Hosts) == 0 {
		err := m.joinPeers(ctx, began)
		m.awaitStandbys(ctx)
		m.startClockAfter(time.Now())
		return err
	}
	if m.warm != nil {
		select {
		case <-m.warm:
		case <-ctx.Done():
		}
	}
	m.stopwatch = node.Clock{ZeroUnixMS: m.Start.UnixMilli(), Behind: m.measureClock(ctx)}.Start()
	return m.joinTogether(ctx)
}

// startClockAfter takes the time, by bridge 0's clock, at which all had joined.
func (m *machine) startClockAfter(joined time.Time) {
	m.stopwatch = node.Clock{ZeroUnixMS: joined.Add(m.WarmUp+m.Idle).UnixMilli() + meterLeadMS, Behind: m.stopwatch.Behind}.Start()
}

// joinPeers has the peers join, with the backlog posted between those that miss it and the rest.
func (m *machine) joinPeers(ctx context.Context, began time.Time) error {
	for _, local := range m.bridges {
		local.child.tell(node.Order{Step: node.StepJoinOffline})
	}
	if err := m.joinStep(ctx, node.StepJoinOffline); err != nil {
		return err
	}
	took := time.Since(began)
	if len(m.plan.backlog) > 0 {
		m.say("waiting for the backlog to be saved")
		if err := m.saveBacklog(ctx); err != nil {
			return err
		}
	}
	m.joinBegan = time.Now()
	if err := m.joinStep(ctx, node.StepJoin); err != nil {
		return err
	}
	m.record.JoinMS = (took + time.Since(m.joinBegan)).Milliseconds()
	m.say("%d peers in %d processes joined in %d ms", len(m.processOf), len(m.peers), m.record.JoinMS)
	return nil
}

func (m *machine) spawnPeers(ctx context.Context) error {
	threads := max(runtime.GOMAXPROCS(0)/max(len(m.plan.casts), 1), 1)
	command := m.NodeCommand
	if m.PeerProgram != "" {
		command = []string{m.PeerProgram}
	}
	for i, scripts := range m.plan.casts {
		name := site.PeerNode(scripts[0].Number).String()
		setup, channels := m.setup(name, i < profiledProcesses), channelsOf(scripts)
		setup.Seed, setup.Scripts, setup.Screenful, setup.Patience = m.plan.Seed, scripts, m.Screenful, m.Patience
		setup.JoinRate, setup.MarkerGap, setup.Typing = m.JoinRate, m.MarkerGap, m.Typing
		watched := watchedBy(scripts)
		setup.Members, setup.Backlog = only(m.plan.members, channels), only(m.plan.backlog, append(channels, watched...))
		setup.Clocks = only(m.plan.clocks, watched)
		process, err := spawn(command, name, threads, setup)
		if err != nil {
			return err
		}
		process.standIns = scripts[0].StandIn
		m.peers = append(m.peers, process)
		for _, script := range scripts {
			m.processOf[script.Number] = process
		}
		if ctx.Err() != nil {
			return ctx.Err()
		}
	}
	return nil
}

// joinStep goes on without peers that are still trying at the end of its time, which fails the run.
func (m *machine) joinStep(ctx context.Context, step node.Step) error {
	limit := m.setUpTime()
	ctx, cancel := context.WithTimeoutCause(ctx, limit+m.Patience, errors.New("it did not join in time"))
	defer cancel()
	for _, process := range m.peers {
		process.tell(node.Order{Step: step, Within: limit})
	}
	for _, process := range m.peers {
		reply, err := process.reply(ctx)
		if err != nil {
			return fmt.Errorf("%s: %w", process.name, err)
		}
		for _, failure := range reply.Failures {
			m.say("%s", failure)
			m.record.Failures = append(m.record.Failures, failure)
		}
	}
	return nil
}

func (m *machine) children() []*child {
	all := slices.Clone(m.peers)
	for _, local := range m.bridges {
		all = append(all, local.child)
	}
	return all
}

func (m *machine) tellAll(order node.Order) {
	for _, process := range slices.Backward(m.children()) {
		process.tell(order)
	}
}

func (m *machine) play(ctx context.Context) error {
	if late := m.stopwatch.Now(); late > 0 && !m.rejoined {
		m.record.Notes = append(m.record.Notes, fmt.Sprintf("was ready only %d ms after the start", late))
	}
	m.record.Run.StartUnixMS, m.record.ClockOffsetUS = m.stopwatch.ZeroUnixMS, m.stopwatch.Behind.Microseconds()
	m.record.Processes = len(m.children())
	m.tellAll(node.Order{Step: node.StepPlay, Clock: m.stopwatch.Clock})
	m.say("the clock starts in %v, and runs for %d ms", m.stopwatch.Until(0).Round(time.Millisecond), m.plan.endMS)
	if m.Withhold > 0 {
		m.record.Faults = append(m.record.Faults, record.Fault{At: m.plan.withholdFrom(), Op: "withhold"})
	}
	tasks, running := errgroup.WithContext(ctx)
	tasks.Go(func() error { return m.directFaults(running) })
	tasks.Go(func() error { m.watchLoad(running); return nil })
	m.meter(running)
	return errors.Join(tasks.Wait(), ctx.Err())
}

func (m *machine) noteExit(process *child) {
	if !process.running() && process.failure != nil {
		m.record.Failures = append(m.record.Failures, process.failure.Error())
	}
}

func (m *machine) stopAll() {
	all := m.children()
	for _, process := range all {
		process.kill()
	}
	for _, process := range all {
		<-process.exited
	}
}
