//go:build linux

package play

import (
	"context"
	"fmt"
	"maps"
	"slices"
	"syscall"

	"github.com/shardline/shardline/test/lab/netem"
	"github.com/shardline/shardline/test/lab/node"
	"github.com/shardline/shardline/test/lab/record"
	"github.com/shardline/shardline/test/lab/trace"
	"github.com/shardline/shardline/test/rig/launch"
)

// director carries out fault lines on this machine's processes.
type director struct {
	*machine
	// last holds the bridges that the previous fault hit.
	last         []int
	dead, killed map[int]bool
}

// directFaults returns when the last fault line is done and the network can finish the run.
func (m *machine) directFaults(ctx context.Context) error {
	d := &director{machine: m, dead: map[int]bool{}, killed: map[int]bool{}}
	joined := m.stopwatch.Now()
	for line, event := range m.plan.faults {
		// A machine that rejoins a run takes only the cuts from its past.
		if m.rejoined && event.AtMS <= joined && faultKinds[event.Op] != "partition" {
			continue
		}
		bridges, err := d.await(ctx, line, event)
		if err != nil {
			return err
		}
		if !m.isExternal(event.Op) {
			if err := d.carryOut(event, bridges); err != nil {
				return err
			}
		}
		// Each machine tells of the bridges that it hit itself.
		if !m.isExternal(event.Op) && event.Op != trace.OpPartition {
			bridges = slices.DeleteFunc(slices.Clone(bridges), func(number int) bool { return m.bridges[number] == nil })
		}
		m.noteFault(record.Fault{At: event.AtMS, Op: string(event.Op), Bridges: bridges, Peers: len(event.Peers)})
	}
	return d.restoreQuorums(ctx)
}

// await waits for an event's time, and returns the bridges that it names.
func (d *director) await(ctx context.Context, line int, event trace.Event) (bridges []int, err error) {
	switch {
	case event.LastBridges:
		bridges = d.last
	case event.BridgeOf == "":
		bridges = event.Bridges
	case len(d.bridges) > 0 || d.conditions.Partitions:
		_ = node.Sleep(ctx, d.stopwatch.Until(event.AtMS)-d.lookAhead())
		// A guess could hit a second bridge, so a machine that cannot ask hits none.
		if victim, err := d.victimOf(ctx, line); err == nil {
			bridges = []int{victim}
		} else if !d.isExternal(event.Op) {
			d.record.Failures = append(d.record.Failures, fmt.Sprintf("did not learn whom the %s at %d ms hits: %v", event.Op, event.AtMS, err))
		}
	}
	if event.NamesBridges() {
		d.last = bridges
	}
	return bridges, node.Sleep(ctx, d.stopwatch.Until(event.AtMS))
}

func (d *director) carryOut(event trace.Event, bridges []int) error {
	d.mu.Lock()
	defer d.mu.Unlock()
	switch event.Op {
	case trace.OpPartition:
		cut := netem.Cut{Bridges: slices.Sorted(slices.Values(bridges)), Peers: slices.Sorted(slices.Values(event.Peers))}
		d.cuts = append(d.cuts, cut)
		d.tellAll(node.Order{Step: node.StepCut, Cuts: d.cuts})
	case trace.OpHeal:
		d.cuts = nil
		d.tellAll(node.Order{Step: node.StepCut})
	case trace.OpPause, trace.OpResume:
		for _, peer := range event.Peers {
			if local := d.processOf[peer]; local != nil {
				local.signal(freezeSignal(event.Op))
			}
		}
	}
	// A kill waits for its process to end, and meanwhile the next victim could vacate the first one's seat.
	for _, number := range bridges {
		if local := d.bridges[number]; event.Op == trace.OpKill && len(bridges) > 1 && local != nil && local.child != nil && local.child.running() {
			if err := launch.Freeze(local.child.process.Pid); err != nil {
				return err
			}
		}
	}
	for _, number := range bridges {
		if err := d.hitBridge(event, number); err != nil {
			return err
		}
	}
	return nil
}

func (d *director) hitBridge(event trace.Event, number int) error {
	switch event.Op {
	case trace.OpKill:
		if d.dead[number] = true; !d.site.IsGateway(number) {
			d.killed[number] = true
		}
	case trace.OpStart:
		delete(d.dead, number)
	}
	local := d.bridges[number]
	if local == nil {
		return nil
	}
	switch event.Op {
	case trace.OpPause, trace.OpResume:
		local.frozen = event.Op == trace.OpPause
		local.child.signal(freezeSignal(event.Op))
	case trace.OpKill:
		local.kill()
	case trace.OpSnapshot:
		return local.snapshot()
	case trace.OpStart:
		err := d.startBridge(local, event.Disk)
		local.child.tell(node.Order{Step: node.StepPlay, Clock: d.stopwatch.Clock})
		return err
	}
	return nil
}

// restoreQuorums starts the dead bridges after a run that killed several, since a group may be
// waiting for them. A lone victim stays dead, so the audit shows that its messages outlived it.
func (d *director) restoreQuorums(ctx context.Context) error {
	if len(d.dead) == 0 || len(d.killed) < 2 {
		return nil
	}
	event := trace.Event{AtMS: d.plan.endMS + record.PromiseMS, Op: trace.OpStart, Disk: trace.DiskKept}
	if err := node.Sleep(ctx, d.stopwatch.Until(event.AtMS)); err != nil {
		return err
	}
	bridges := slices.Sorted(maps.Keys(d.dead))
	d.noteFault(record.Fault{At: event.AtMS, Op: string(event.Op), Bridges: bridges})
	return d.carryOut(event, bridges)
}

func (m *machine) noteFault(fault record.Fault) {
	m.say("%s", fault)
	m.record.Faults = append(m.record.Faults, fault)
}

func freezeSignal(op trace.Op) syscall.Signal {
	if op == trace.OpPause {
		return syscall.SIGSTOP
	}
	return syscall.SIGCONT
}
