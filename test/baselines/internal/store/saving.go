package store

import (
	"context"
	"errors"
	"slices"
	"syscall"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/shardline/shardline/test/baselines/internal/report"
	"github.com/shardline/shardline/test/lab/trace"
)

// Acks sums up an open loop of saves.
type Acks struct {
	// WaitMS counts from when each post was due.
	WaitMS report.Spread
	// LongestGap is the longest time in which no client got an ack.
	LongestGap time.Duration
	Refusals   int
	// CPU is what the servers spent on each post.
	CPU time.Duration
}

// Save plays a trace's sends on time, then reads everything back. A fault other than zero is sent,
// a quarter into the run, to the server in charge of the first send's channel.
func Save(ctx context.Context, cluster Cluster, script *trace.Trace, fault syscall.Signal) (acks Acks, err error) {
	d, victim := newDriver(cluster, script), 0
	if fault != 0 {
		if victim, err = cluster.Doom(ctx, script.Events[0].Channel); err != nil {
			return Acks{}, err
		}
	}
	senders, err := d.connect(ctx, len(script.Peers))
	if err != nil {
		return Acks{}, err
	}
	defer senders.close()
	waits, acked := make([]time.Duration, len(script.Events)), make([]time.Duration, len(script.Events))
	group, sendCtx := errgroup.WithContext(ctx)
	start, cpuBefore := time.Now(), d.serverCPU()
	for index, event := range script.Events {
		due := time.Duration(event.AtMS) * time.Millisecond
		if time.Sleep(due - time.Since(start)); sendCtx.Err() != nil {
			break
		}
		if fault != 0 && index == len(script.Events)/4 {
			group.Go(func() error { return syscall.Kill(victim, fault) })
		}
		group.Go(func() error {
			err := d.save(sendCtx, senders[event.Peer], index, event.Channel, event.Bytes)
			acked[index] = time.Since(start)
			waits[index] = acked[index] - due
			return err
		})
	}
	err = group.Wait()
	cpu := (d.serverCPU() - cpuBefore) / time.Duration(len(script.Events))
	// A frozen victim never comes back either, so all that was acknowledged must be on the other two.
	if fault == syscall.SIGSTOP {
		err = errors.Join(err, syscall.Kill(victim, syscall.SIGKILL))
	}
	if err = errors.Join(err, ctx.Err()); err != nil {
		return Acks{}, err
	}
	acks = Acks{WaitMS: report.SpreadOf(waits), Refusals: int(d.refusals.Load()), CPU: cpu}
	slices.Sort(acked)
	for i := 1; i < len(acked); i++ {
		acks.LongestGap = max(acks.LongestGap, acked[i]-acked[i-1])
	}
	return acks, d.audit(ctx)
}

// Saturate saves a trace's sends, round and round and as fast as the store takes them, for the
// trace's duration. Then it reads everything back.
func Saturate(ctx context.Context, cluster Cluster, script *trace.Trace) (perSecond float64, cpuPerSave time.Duration, err error) {
	d := newDriver(cluster, script)
	end, before := time.Now().Add(time.Duration(script.Network.DurationMS)*time.Millisecond), d.serverCPU()
	perSecond, err = d.load(ctx, func(index int) (string, int, bool) {
		event := &script.Events[index%len(script.Events)]
		return event.Channel, event.Bytes, index == 0 || time.Now().Before(end)
	})
	if err != nil {
		return 0, 0, err
	}
	cpu, saved := d.serverCPU()-before, 0
	for _, entries := range d.ledger.channels {
		saved += len(entries)
	}
	return perSecond, cpu / time.Duration(saved), d.audit(ctx)
}
