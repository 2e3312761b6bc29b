//go:build linux

package play

import (
	"cmp"
	"context"
	"fmt"
	"slices"
	"syscall"
	"time"

	"github.com/shardline/shardline/test/lab/node"
	"github.com/shardline/shardline/test/lab/record"
	"github.com/shardline/shardline/test/lab/trace"
)

const (
	// maxFailures keeps the record of a broken run small.
	maxFailures = 50
	// lingerTime lets the other machines hear the last announcement before the bridges stop.
	lingerTime = 2 * time.Second
	// stepPatiences bounds a step of a peer process, which may hang or make progress for ever.
	stepPatiences = 10
	// salvageTime leaves room to write the record within the 10 s that commonly lie between SIGTERM and SIGKILL.
	salvageTime = 6 * time.Second
)

// finish waits for sends and catch-ups, audits the histories, and hands over the record. Machines
// learn through the network itself when no more posts can come and when the bridges may stop.
func (m *machine) finish(ctx context.Context, keep func(*record.Record) error) error {
	m.say("waiting for answers and catch-ups")
	// No line may have named a frozen bridge, if bridge_of found another at its resume.
	if !m.isExternal(trace.OpPause) {
		for _, local := range m.bridges {
			local.child.signal(syscall.SIGCONT)
		}
	}
	m.gather(ctx, func([]node.Script) node.Order { return node.Order{Step: node.StepSettle} })
	if m.site.Machines() > 1 {
		// Relays here must outlast the last post's 5 s, for the sake of their children elsewhere.
		_ = node.Sleep(ctx, m.stopwatch.Until(m.plan.endMS+record.PromiseMS))
	}
	watcher, err := m.observe(ctx)
	if err != nil {
		return err
	}
	defer watcher.Close()
	m.meet(ctx, watcher, stageSettled, true)
	doubts := m.collect(ctx, watcher)
	m.say("auditing the histories")
	m.record.Audits, m.record.Sightings = watcher.audit(ctx, doubts)
	if ctx.Err() != nil {
		return ctx.Err()
	}
	if err := keep(m.closeRecord()); err != nil {
		return err
	}
	if m.meet(ctx, watcher, stageFinished, len(m.bridges) > 0); m.site.Machines() > 1 && len(m.bridges) > 0 {
		_ = node.Sleep(ctx, lingerTime)
	}
	return nil
}

func (m *machine) closeRecord() *record.Record {
	for _, process := range m.children() {
		m.noteExit(process)
	}
	m.record.Failures = m.record.Failures[:min(len(m.record.Failures), maxFailures)]
	m.record.Watched = m.sidebars.Pack()
	m.closeVitals()
	return &m.record
}

// salvage returns the record of a run that has been stopped, with what the peers have got so far.
func (m *machine) salvage(cause error) *record.Record {
	m.record.Failures = slices.Insert(m.record.Failures, 0, "it was stopped before the end: "+cause.Error())
	m.record.Run.StartUnixMS = cmp.Or(m.record.Run.StartUnixMS, record.Never)
	unreported := slices.DeleteFunc(slices.Clone(m.peers), func(process *child) bool { return process.reported })
	for _, process := range unreported {
		process.signal(syscall.SIGCONT)
		process.tell(node.Order{Step: node.StepStop})
	}
	ctx, cancel := context.WithTimeout(context.Background(), salvageTime)
	defer cancel()
	for _, process := range unreported {
		// The answer to an earlier step may come first.
		for err := error(nil); err == nil && !process.reported; {
			_, err = m.takeReply(ctx, process)
		}
	}
	return m.closeRecord()
}

// takeReply waits for the end of a step, and adds any results to the record.
func (m *machine) takeReply(ctx context.Context, process *child) ([]node.Doubt, error) {
	reply, err := process.reply(ctx)
	process.reported = len(reply.Peers) > 0
	m.record.Peers = append(m.record.Peers, reply.Peers...)
	m.record.Figures.Merge(reply.Figures)
	for moment, counts := range reply.Totals {
		m.record.Totals[moment].Add(counts)
	}
	m.record.Failures = append(m.record.Failures, reply.Failures...)
	m.sidebars.Merge(reply.Sidebars)
	return reply.Doubts, err
}

// gather gives each peer process an order, and takes the replies of those that still run.
func (m *machine) gather(ctx context.Context, order func([]node.Script) node.Order) (doubts []node.Doubt) {
	if ctx.Err() != nil {
		return nil
	}
	for i, process := range m.peers {
		process.tell(order(m.plan.casts[i]))
	}
	limit := stepPatiences * m.Patience
	step, cancel := context.WithTimeout(ctx, limit)
	defer cancel()
	for _, process := range m.peers {
		if more, err := m.takeReply(step, process); err == nil {
			doubts = append(doubts, more...)
		} else if process.running() && ctx.Err() == nil {
			m.record.Failures = append(m.record.Failures, fmt.Sprintf("%s did not end a step in %v", process.name, limit))
			process.kill()
			<-process.exited
		}
	}
	return doubts
}

// collect has the peers reach their channels' heads, and adds their results to the record.
func (m *machine) collect(ctx context.Context, watcher *observer) []node.Doubt {
	followed := func(scripts []node.Script) []string { return append(channelsOf(scripts), watchedBy(scripts)...) }
	heads, err := watcher.heads(ctx, followed(slices.Concat(m.plan.casts...)))
	if err != nil {
		m.record.Failures = append(m.record.Failures, err.Error())
		m.explainStall(ctx)
	}
	return m.gather(ctx, func(scripts []node.Script) node.Order {
		return node.Order{Step: node.StepFinish, Heads: only(heads, followed(scripts))}
	})
}
