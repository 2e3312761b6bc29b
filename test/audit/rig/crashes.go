package rig

import (
	"syscall"
	"time"

	"github.com/shardline/shardline/test/audit/record"
)

// down kills a bridge, and lets change do something to its folder before it starts again.
func (r *rig) down(b *node, what string, lasts time.Duration, change func()) {
	defer r.label("%s killed, %s", b.Name, what)()
	b.kill()
	change()
	r.restWithout(b, lasts)
	start(b)
}

// restWithout rests while a bridge can save nothing, so that no ack may name it.
func (r *rig) restWithout(b *node, lasts time.Duration) {
	defer r.note(record.Window{Kind: record.Unwritable, Bridge: b.Name})()
	r.rest(lasts)
}

func (r *rig) freeze(b *node, lasts time.Duration) {
	defer r.label("%s frozen", b.Name)()
	b.signal(syscall.SIGSTOP)
	r.restWithout(b, lasts)
	b.signal(syscall.SIGCONT)
	r.rest(time.Second)
	awaitReady(b)
}

func kills(r *rig) {
	for _, b := range append([]*node{r.busiest()}, r.shuffled()...) {
		r.down(b, "disk kept", outage, func() {})
	}
}

func freezes(r *rig) {
	for _, b := range append([]*node{r.busiest()}, r.shuffled()...) {
		r.freeze(b, outage)
	}
}

func twoDown(r *rig) {
	const lasts = 18 * time.Second
	pair := func(what string, harm, heal func(...*node)) {
		first := r.busiest()
		second := r.others(first)[0]
		defer r.label("%s and %s %s", first.Name, second.Name, what)()
		defer r.note(record.Window{Kind: record.Stall, Channels: r.sharedBy(first, second), Silent: true})()
		harm(first, second)
		r.rest(lasts)
		heal(first, second)
	}
	pair("killed", killAll, start)
	r.rest(outage)
	pair("frozen", signalAll(syscall.SIGSTOP), signalAll(syscall.SIGCONT))
	r.rest(outage)
}

func signalAll(signal syscall.Signal) func(...*node) {
	return func(nodes ...*node) {
		for _, n := range nodes {
			n.signal(signal)
		}
	}
}

func discardAll(nodes []*node) {
	for _, n := range nodes {
		n.discard()
	}
}

// killAll signals them all before it waits for any, so that none outlives another.
func killAll(nodes ...*node) {
	signalAll(syscall.SIGKILL)(nodes...)
	discardAll(nodes)
}

func (r *rig) blackout(change func()) {
	defer r.label("all bridges killed")()
	defer r.note(record.Window{Kind: record.Stall})()
	killAll(r.bridges...)
	change()
	start(r.shuffled()...)
}

// lastAcker has two bridges acknowledge while a third is frozen, cuts the power of one, and
// empties the other: all that is left of the newest messages is what the first had synced.
func (r *rig) lastAcker() {
	bridges := r.shuffled()
	frozen, cut, lost := bridges[0], bridges[1], bridges[2]
	defer r.label("%s frozen, %s killed, %s emptied", frozen.Name, cut.Name, lost.Name)()
	frozen.signal(syscall.SIGSTOP)
	r.rest(3 * time.Second)
	defer r.note(record.Window{Kind: record.Stall})()
	killAll(cut, lost)
	lost.wipe()
	cut.launch()
	frozen.signal(syscall.SIGCONT)
	r.rest(3 * time.Second)
	start(lost)
	awaitReady(r.bridges...)
}

func power(r *rig) {
	for range 2 {
		r.blackout(func() {})
		r.rest(2 * time.Second)
		r.blackout(r.shuffled()[0].wipe)
		r.rest(outage)
		r.lastAcker()
		r.rest(outage)
	}
}

func quick(r *rig) {
	b := r.busiest()
	r.down(b, "disk emptied", outage, b.wipe)
	r.blackout(func() {})
}
