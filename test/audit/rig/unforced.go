package rig

import (
	"os"
	"path/filepath"
	"time"

	"github.com/shardline/shardline/test/audit/record"
)

// In these scenarios bridges start on disks that lack saved messages, and the operator forces their shards only later.
// Until then the shards must stall, and say so: one that went on would give its numbers to other messages.

// forceLate changes the disks of some bridges at once, starts them under the map that they had, and only later forces.
func (r *rig) forceLate(what string, bridges []*node, change func(), command []string, forced record.Window) {
	stall := record.Window{Kind: record.Stall, Channels: forced.Channels, Silent: true}
	end, stalled, over := r.label("%s", what), r.note(stall), r.note(forced)
	killAll(bridges...)
	change()
	for _, b := range bridges {
		b.launch()
	}
	r.rest(2 * outage)
	r.operate(command...)
	awaitReady(r.bridges...)
	stalled()
	end()
	over()
	r.rest(outage)
	r.load.Touch()
}

// backUpAll returns the function that starts a backup of every bridge without a force.
func (r *rig) backUpAll(what string) (startUnforced func()) {
	forced := record.Window{Kind: record.Forced, From: record.Now().Add(-time.Second), Restarted: true}
	putBack, command := r.takeBackups(r.shuffled(), r.orderBackup)
	r.rest(3 * time.Second)
	return func() { r.forceLate(what, r.bridges, putBack, command, forced) }
}

func unforced(r *rig) { r.backUpAll("backups started under the old map")() }

func unforcedOlder(r *rig) {
	startOlder := r.backUpAll("backups from before the last force started under its map")
	r.backUp()()
	startOlder()
}

// loseTwo changes the disks of two bridges, and forces the shards that they share from the third.
func (r *rig) loseTwo(what string, lost []*node, change func()) {
	// A follower may be a moment behind.
	forced := record.Window{Kind: record.Forced, Channels: r.sharedBy(lost...), From: record.Now().Add(-time.Second)}
	r.forceLate(what, lost, change, withSurvivors(r.forceShardsOf(lost...), r.others(lost...)), forced)
}

// loseAll changes every disk to one that has what was acknowledged before a time.
func (r *rig) loseAll(what string, whole record.Time, change func(), flags ...string) {
	r.forceLate(what, r.bridges, change, append(withSurvivors(r.forceShardsOf(), r.bridges), flags...), record.Window{Kind: record.Forced, From: whole, Restarted: true})
}

func twoEmptied(r *rig) {
	lost := r.shuffled()[:2]
	r.loseTwo("two disks emptied at once", lost, wipeAll(lost))
}

func allEmptied(r *rig) {
	const beforeAnyPost = 1
	r.loseAll("every data folder emptied at once", beforeAnyPost, wipeAll(r.bridges), "--empty")
	r.awaitHealth()
	r.loseAll("every host rebuilt at once, with its key and the operator's map", beforeAnyPost, func() {
		wipeAll(r.bridges)()
		for _, b := range r.bridges {
			for _, file := range need(filepath.Glob(r.config(b.Name, ".map*"))) {
				must(os.Remove(file))
			}
			r.copyMapTo(b)
		}
	}, "--empty")
}

// oldDisks puts back copies that `backup` did not make, and so did not mark.
func oldDisks(r *rig) {
	lost := r.shuffled()[:2]
	r.loseTwo("two old disks back at once", lost, r.keepCopies(lost))
	whole := record.Now().Add(-time.Second)
	r.loseAll("every disk old at once", whole, r.keepCopies(r.bridges))
}

// keepCopies copies the folders of bridges in turn, lets the copies age, and returns the function that puts them back.
func (r *rig) keepCopies(bridges []*node) (putBack func()) {
	var copies []func()
	for _, b := range bridges {
		r.down(b, "disk copied", 0, func() { copies = append(copies, b.keepCopy()) })
	}
	r.rest(2 * outage)
	return func() {
		for _, back := range copies {
			back()
		}
	}
}

func wipeAll(bridges []*node) func() {
	return func() {
		for _, b := range bridges {
			b.wipe()
		}
	}
}

func withSurvivors(command []string, survivors []*node) []string {
	for _, b := range survivors {
		command = append(command, "--survivor", b.Name)
	}
	return command
}
