package rig

import (
	"time"

	"github.com/shardline/shardline/audit/record"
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
	forced := record.Window{Kind: record.Forced, From: record.Now().Add(-time.Second)}
	putBack, command := r.takeBackups(r.shuffled())
	r.rest(3 * time.Second)
	return func() { r.forceLate(what, r.bridges, putBack, command, forced) }
}

func unforced(r *rig) { r.backUpAll("backups started under the old map")() }

func unforcedOlder(r *rig) {
	startOlder := r.backUpAll("backups from before the last force started under its map")
	r.backUp()()
	startOlder()
}

func twoEmptied(r *rig) {
	bridges := r.shuffled()
	lost := bridges[:2]
	// A follower may be a moment behind.
	forced := record.Window{Kind: record.Forced, Channels: r.sharedBy(lost...), From: record.Now().Add(-time.Second)}
	r.forceLate("two disks emptied at once", lost, wipeAll(lost), withSurvivors(r.forceShardsOf(lost...), bridges[2:]), forced)
}

func allEmptied(r *rig) {
	// Nothing survives, so the window begins before any post.
	forced := record.Window{Kind: record.Forced, From: 1}
	r.forceLate("every disk emptied at once", r.bridges, wipeAll(r.bridges), withSurvivors(r.forceShardsOf(), r.bridges), forced)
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
