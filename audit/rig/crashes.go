package rig

import (
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"syscall"
	"time"

	"github.com/shardline/shardline/audit/record"
	"github.com/shardline/shardline/internal/localnet"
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

func disks(r *rig) {
	putBack := map[*node]func(){}
	for _, b := range r.shuffled() {
		r.down(b, "disk copied", 0, func() { putBack[b] = b.keepCopy() })
	}
	// Each loses its disk the moment the last is ready, so the data lives on only through recovery.
	for _, b := range r.shuffled() {
		r.down(b, "disk emptied", time.Second, b.wipe)
	}
	for _, b := range r.shuffled() {
		r.down(b, "old disk", time.Second, putBack[b])
	}
	for _, harm := range []string{"bytes flipped", "files cut short", "a file deleted", "bytes flipped", "files cut short", "a file deleted"} {
		r.damage(r.busiest(), harm)
	}
}

// stock saves more in every shard than a seat keeps of its log, so that whoever lacks it needs a snapshot.
func (r *rig) stock() {
	m := r.netmap()
	for range 4 {
		var channels []string
		for shard := range uint32(shards) {
			channels = append(channels, localnet.ChannelIn(m, shard, fmt.Sprintf("audit/stock%08x", r.random.Uint32())))
		}
		r.load.Stock(r.devices[0].Peer, channels)
	}
}

func refills(r *rig) {
	r.stock()
	for i, b := range r.shuffled() {
		r.down(b, "refills cut short", 0, func() {
			if i%2 == 0 {
				b.wipe()
			}
			r.stock()
			for range 4 {
				b.launch()
				time.Sleep(time.Duration(r.random.Int64N(int64(700 * time.Millisecond))))
				b.kill()
			}
		})
	}
	r.blackout(func() {})
}

// damage harms a bridge's files. If it then refuses to run, its folder is emptied, as the manual says.
func (r *rig) damage(b *node, harm string) {
	defer r.label("%s killed, %s", b.Name, harm)()
	b.kill()
	var paths []string
	must(filepath.WalkDir(b.Dir, func(path string, entry fs.DirEntry, err error) error {
		if err == nil && entry.Type().IsRegular() && need(entry.Info()).Size() > 0 {
			paths = append(paths, path)
		}
		return err
	}))
	for _, i := range r.random.Perm(len(paths))[:len(paths)/2+1] {
		content := need(os.ReadFile(paths[i]))
		at := r.random.IntN(len(content))
		if harm == "a file deleted" {
			must(os.Remove(paths[i]))
			break
		} else if harm == "files cut short" {
			content = content[:at]
		} else {
			content[at] ^= 0xff
		}
		must(os.WriteFile(paths[i], content, 0o600))
	}
	b.launch()
	r.rest(4 * time.Second)
	if b.ended() {
		b.discard()
		b.wipe()
		b.launch()
	}
	awaitReady(b)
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
	pair("killed", signalAll(syscall.SIGKILL), func(bridges ...*node) {
		discardAll(bridges)
		start(bridges...)
	})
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

func (r *rig) blackout(change func()) {
	defer r.label("all bridges killed")()
	defer r.note(record.Window{Kind: record.Stall})()
	signalAll(syscall.SIGKILL)(r.bridges...)
	discardAll(r.bridges)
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
	signalAll(syscall.SIGKILL)(cut, lost)
	discardAll([]*node{cut, lost})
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
