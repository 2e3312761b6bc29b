package rig

import (
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"syscall"
	"time"

	"github.com/shardline/shardline/test/audit/record"
)

// In these scenarios whole hosts go back to snapshots. If no bridge is left with a later mark, the shards give the lost
// messages' numbers to others. Otherwise they must stall, and are forced. Every subscriber must get a reset, and then all that is new.

func rollbacks(r *rig) {
	r.rollBack("every host back to a snapshot", r.bridges, nil)
	bridges := r.shuffled()
	r.rollBack("three hosts back to a snapshot, and the fourth down since then", bridges[1:], bridges[:1])
}

// rollbacksFed gives one shard hosts of its own, so that the other bridges run on with the lost messages in their feeds.
func rollbacksFed(r *rig) {
	const shard = 0
	var hosts []*node
	for _, b := range slices.Clone(r.bridges) {
		if r.netmap().HasSeat(b.Name, shard) {
			added := r.add()
			r.operate("network", "move", fmt.Sprint(shard), b.Name, added.Name)
			r.awaitHealth()
			hosts = append(hosts, added)
		}
	}
	r.rollBack("a shard's three hosts back to a snapshot", hosts, nil)
	r.rollBack("two of them back to a snapshot, and the third down since then", hosts[1:], hosts[:1])
}

// rollBack takes snapshots of some hosts as others go down, and later starts them all.
func (r *rig) rollBack(what string, hosts, down []*node) {
	all := slices.Concat(hosts, down)
	marked := len(all) < len(r.bridges)
	forced := record.Window{Kind: record.Forced, SameEpoch: !marked, Restarted: true}
	if marked {
		// A force gives new IDs to what its survivor did not know to be committed.
		forced.From = record.Now().Add(-time.Second)
		forced.Channels = r.sharedBy(all...)
	}
	over, frozen := r.note(forced), r.note(record.Window{Kind: record.Stall})
	signalAll(syscall.SIGSTOP)(hosts...)
	killAll(down...)
	var snapshots []func()
	for _, b := range hosts {
		snapshots = append(snapshots, r.snapshot(b))
	}
	signalAll(syscall.SIGCONT)(hosts...)
	frozen()
	r.rest(outage)
	r.load.Touch()

	end, stalled := r.label("%s", what), r.note(record.Window{Kind: record.Stall})
	killAll(hosts...)
	for _, putBack := range snapshots {
		putBack()
	}
	// A phone that dies just after an ack sends that post again, and the rollback has freed its key.
	r.rest(time.Second)
	comeBack := r.sendAway(3 * outage)
	r.rest(time.Second)
	if marked {
		r.startAndForce(all)
	} else {
		start(all...)
	}
	stalled()
	over()
	comeBack()
	end()
	r.load.Touch()
	r.rest(outage)
}

// startAndForce starts hosts whose shard must stall on the other bridges' marks.
func (r *rig) startAndForce(hosts []*node) {
	command := r.forceShardsOf(hosts...)
	for _, b := range hosts {
		b.launch()
		command = append(command, "--survivor", b.Name)
	}
	await("the shard to stall", func() error {
		if status := r.operate("status"); !strings.Contains(status, "gone back") {
			return errors.New(status)
		}
		return nil
	})
	awaitAnswers(hosts)
	r.operate(command...)
	awaitReady(hosts...)
}

// snapshot copies a frozen bridge's folder, map and notes, and returns the function that puts them back.
func (r *rig) snapshot(b *node) (putBack func()) {
	folder, files := b.keepCopy(), map[string][]byte{}
	for _, path := range need(filepath.Glob(r.config(b.Name, ".map*"))) {
		files[path] = need(os.ReadFile(path))
	}
	return func() {
		folder()
		for path, content := range files {
			must(os.WriteFile(path, content, 0o600))
		}
	}
}

// sendAway kills two phones and freezes a peer for so long that busy channels pass their cursors. It returns the
// function that waits for their return.
func (r *rig) sendAway(lasts time.Duration) (comeBack func()) {
	peer, phones := r.peers[1+r.random.IntN(len(r.peers)-1)], r.phones[:2]
	back := make(chan error, len(phones))
	for _, p := range phones {
		go func() { back <- r.load.Crash(p, 150*time.Millisecond, lasts) }()
	}
	away := r.note(record.Window{Kind: record.Away, Peers: []string{peer.Name}})
	peer.signal(syscall.SIGSTOP)
	return func() {
		defer away()
		defer peer.signal(syscall.SIGCONT)
		for range phones {
			must(<-back)
		}
	}
}
