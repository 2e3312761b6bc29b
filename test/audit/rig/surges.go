package rig

import (
	"fmt"
	"sync"
	"syscall"
	"time"

	"github.com/shardline/shardline/test/audit/load"
	"github.com/shardline/shardline/test/audit/record"
)

// tightenBudget makes the steady load half of all channels' budget, which is otherwise far beyond so small a network.
func (r *rig) tightenBudget() {
	// Channels need this long to have habits.
	const calm = 12 * time.Second
	var before []uint64
	for _, b := range r.bridges {
		before = append(before, need(b.status()).Counters.LoadBytes)
	}
	time.Sleep(calm)
	// With so few peers the bridges' estimates differ widely.
	var most uint64
	for i, b := range r.bridges {
		most = max(most, need(b.status()).Counters.LoadBytes-before[i])
	}
	r.operate("network", "set", "--peer-delivery-rate", fmt.Sprint(2*most/uint64(calm.Seconds())))
}

// surge floods every channel, and fails the scenario unless every bridge finds the network over its budget.
func (r *rig) surge(flooders []*load.Peer, lasts time.Duration, play func()) {
	defer r.label("every channel flooded")()
	began := time.Now()
	for i, channel := range r.channels {
		r.load.Flood(flooders[i], channel, 30, 15_000, lasts)
	}
	r.rest(outage)
	for _, b := range r.bridges {
		// Any of them may come to lead a shard.
		if need(b.status()).Counters.PressedMs == 0 {
			must(fmt.Errorf("%s has not noticed that the network is over its budget", b.Name))
		}
	}
	play()
	r.rest(lasts - time.Since(began))
}

func surges(r *rig) {
	var flooders []*load.Peer
	for i := range r.channels {
		name := fmt.Sprint("flooder-", i)
		flooders = append(flooders, r.open(name, name, "audit/", i).Peer)
	}
	r.tightenBudget()
	// Neither one channel nor a fault may get anyone else refused.
	end := r.label("one channel flooded")
	r.load.Flood(flooders[0], r.channels[0], 100, 5000, outage)
	r.freeze(r.busiest(), outage)
	end()

	func() {
		defer r.note(record.Window{Kind: record.Overload})()
		r.surge(flooders, 4*outage, func() {
			r.freeze(r.busiest(), outage)
			r.down(r.busiest(), "disk kept", outage, func() {})
		})
	}()
	r.rest(2 * outage)
}

// stutter lets bridges run only in short turns, as on a host that is short of processors. No pause is long enough to be a fault.
func (r *rig) stutter(bridges []*node) (end func()) {
	const paused, running = 120 * time.Millisecond, 60 * time.Millisecond
	var stuttering sync.WaitGroup
	ended, unlabel := make(chan struct{}), r.label("%d bridges run a third of the time", len(bridges))
	for i, b := range bridges {
		pid := b.process.PID()
		stuttering.Go(func() {
			// Unequal turns keep the bridges out of step.
			for turn := running + time.Duration(i)*3*time.Millisecond; ; {
				// A bridge that has ended fails the scenario at its next step.
				_ = syscall.Kill(pid, syscall.SIGSTOP)
				time.Sleep(paused)
				_ = syscall.Kill(pid, syscall.SIGCONT)
				select {
				case <-ended:
					return
				case <-time.After(turn):
				}
			}
		})
	}
	return func() {
		close(ended)
		stuttering.Wait()
		unlabel()
	}
}

func stutters(r *rig) {
	for _, fail := range []func(*node){
		func(b *node) { r.freeze(b, outage) },
		func(b *node) { r.down(b, "disk kept", outage, func() {}) },
	} {
		func() {
			failing := r.busiest()
			defer r.stutter(r.others(failing)[:1])()
			r.rest(outage)
			fail(failing)
			r.rest(outage)
		}()
	}
}
