package rig

import (
	"slices"
	"time"

	"github.com/shardline/shardline/test/audit/fault"
	"github.com/shardline/shardline/test/audit/record"
)

// In these scenarios a fault falls in the middle of an operator's work.

// strays has posts saved and undone while copies of their attempts wait, unread, at a bridge. It reads them
// in the new epoch, before they expire and after their senders' next posts.
func strays(r *rig) {
	for range 6 {
		bridges := r.shuffled()
		r.forceWithStrays(bridges[0], bridges[1])
		r.giveUpStranded()
		r.rest(outage)
		r.load.Touch()
	}
}

// forceTo returns the command that forces all of a bridge's shards back to its disk.
func (r *rig) forceTo(survivor *node) []string {
	return append(r.forceShardsOf(survivor), "--survivor", survivor.Name)
}

func (r *rig) forceWithStrays(survivor, holder *node) {
	defer r.label("forced back to %s, while %s holds attempts", survivor.Name, holder.Name)()
	defer r.note(record.Window{Kind: record.Forced, Channels: r.sharedBy(survivor), From: record.Now().Add(-time.Second)})()
	defer r.note(record.Window{Kind: record.Stall})()
	m, command := r.netmap(), r.forceTo(survivor)
	var far []string
	behind := []string{survivor.Address}
	for _, other := range r.others(survivor) {
		other.set(fault.Conditions{Mute: behind, Deaf: behind})
		far = append(far, other.Address)
	}
	survivor.set(fault.Conditions{Mute: far, Deaf: far})
	r.rest(2 * time.Second)

	since := time.Now()
	holder.set(fault.Conditions{Mute: behind, Deaf: behind, DeafBefore: since})
	r.rest(700 * time.Millisecond)
	finish := r.begin(command...)
	survivor.awaitMapAfter(m.Version)
	for _, b := range r.others(holder) {
		b.set(fault.Conditions{})
	}
	holder.set(fault.Conditions{DeafBefore: since})
	r.rest(time.Second)
	holder.set(fault.Conditions{})
	finish()
	r.awaitFullStrength()
}

// interrupted cuts the power while an operator is half way.
func interrupted(r *rig) {
	r.stock()
	dead := r.busiest()
	end := r.label("%s replaced, and its heir killed as it refills", dead.Name)
	dead.kill()
	heir := r.add()
	r.bridges = slices.DeleteFunc(r.bridges, func(b *node) bool { return b == dead })
	version := r.netmap().Version
	finish := r.begin("network", "replace", dead.Name, heir.Name)
	heir.awaitMapAfter(version)
	for range 3 {
		time.Sleep(time.Duration(r.random.Int64N(int64(400 * time.Millisecond))))
		heir.kill()
		heir.launch()
	}
	end()
	r.blackout(func() {})
	finish()
	r.awaitHealth()
	r.rest(outage)

	whole := record.Now().Add(-time.Second)
	putBack, command := r.takeBackups(r.shuffled()[:2], r.orderBackup)
	// A force that is cut short may have begun on any bridge, so each may be the next survivor.
	command = withSurvivors(command, r.bridges)
	r.rest(3 * time.Second)
	r.forceAfterBlackout(r.bridges, command, func() {
		putBack()
		r.cutForcesShort(command)
	})
	// Readers may have seen each force's epoch, and a window excuses one.
	for i := range forcesCutShort + 1 {
		r.note(record.Window{Kind: record.Forced, From: whole, Repeat: i > 0, Restarted: true})()
	}
	r.rest(outage)
	r.load.Touch()
}

const forcesCutShort = 3

func (r *rig) cutForcesShort(force []string) {
	for range forcesCutShort {
		for _, b := range r.shuffled() {
			b.launch("--hold")
		}
		awaitAnswers(r.bridges)
		version := r.netmap().Version
		finish := r.begin(force...)
		r.bridges[0].awaitMapAfter(version)
		time.Sleep(time.Duration(r.random.Int64N(int64(600 * time.Millisecond))))
		killAll(r.bridges...)
		// It fails unless it was quicker than the cut.
		_ = attempt(finish)
	}
}
