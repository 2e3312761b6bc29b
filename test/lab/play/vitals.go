//go:build linux

package play

import (
	"context"
	"crypto/ed25519"
	"os"
	"strings"
	"time"

	"github.com/shardline/shardline/test/lab/node"
	"github.com/shardline/shardline/test/lab/record"
)

// vitalsMeter notes what the machine does in each step.
type vitalsMeter struct {
	began time.Time
	// steps may be read once done is closed.
	steps []record.Vital
	stop  context.CancelFunc
	done  chan struct{}
}

// watchVitals needs all peer processes to have been started.
func (m *machine) watchVitals(ctx context.Context) {
	ctx, stop := context.WithCancel(ctx)
	v := &vitalsMeter{began: time.Now(), stop: stop, done: make(chan struct{})}
	m.vitals = v
	step, check := time.Duration(m.record.Figures.StepMS)*time.Millisecond, signatureCheck()
	processes := processMeter{}
	processes.read(m)
	kernel := readKernel()
	go func() {
		defer close(v.done)
		for passed := int64(0); ctx.Err() == nil; {
			_ = node.Sleep(ctx, step-time.Since(v.began)%step)
			before := kernel
			kernel = readKernel()
			vital := kernel.since(before)
			vital.Took = time.Since(v.began).Milliseconds() - passed
			vital.Add(processes.read(m), 1)
			vital.CheckUS = min(check(), check(), check())
			v.steps, passed = append(v.steps, vital), passed+vital.Took
		}
	}()
}

// closeVitals dates them, and the join, by the trace's clock, which was not set when they began.
func (m *machine) closeVitals() {
	if m.vitals == nil {
		return
	}
	m.vitals.stop()
	<-m.vitals.done
	at := func(then time.Time) int64 { return m.stopwatch.Now() - time.Since(then).Milliseconds() }
	m.record.Vitals = record.Vitals{From: at(m.vitals.began), Steps: m.vitals.steps}
	if !m.joinBegan.IsZero() {
		m.record.JoinBegan = at(m.joinBegan)
	}
}

// signatureCheck returns a function that times one, in microseconds.
func signatureCheck() func() int64 {
	key := ed25519.NewKeyFromSeed(make([]byte, ed25519.SeedSize))
	public, signature := key.Public().(ed25519.PublicKey), ed25519.Sign(key, nil)
	return func() int64 {
		began := time.Now()
		ed25519.Verify(public, nil, signature)
		return time.Since(began).Microseconds()
	}
}

// processMeter holds each process's totals as they were last read. The lab's own are under nil.
type processMeter map[*child]record.Vital

// read returns what they have done since.
func (last processMeter) read(m *machine) (step record.Vital) {
	note := func(process *child, now record.Vital) {
		step.Add(now, 1)
		step.Add(last[process], -1)
		last[process] = now
	}
	m.mu.Lock()
	all := m.children()
	m.mu.Unlock()
	for _, process := range all {
		if ran, user := processTimes(process.process.Pid); ran > 0 && process.running() {
			now := process.bridgeVitals()
			now.NodesUser, now.NodesKernel = user, ran-user
			note(process, now)
		}
	}
	own, _ := processTimes(os.Getpid())
	note(nil, record.Vital{Lab: own})
	return step
}

func (c *child) bridgeVitals() (totals record.Vital) {
	counts := c.counts.Load()
	if counts == nil {
		return totals
	}
	for name, count := range counts.Counters {
		if strings.HasPrefix(name, record.WritesPrefix) {
			totals.Writes += count
		}
	}
	totals.Handshakes, totals.Syncs, totals.SyncMS = counts.Counters[record.Handshakes], counts.Syncs, counts.SyncUS/1000
	return totals
}
