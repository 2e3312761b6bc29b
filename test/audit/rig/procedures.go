package rig

import (
	"context"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"syscall"
	"time"

	"github.com/shardline/shardline/internal/cli/operate"
	"github.com/shardline/shardline/test/audit/fault"
	"github.com/shardline/shardline/test/audit/record"
)

// In these scenarios two operators, each with a copy of the network's folder, follow the manual while bridges fail.

// noticeTime is more than a bridge needs to see that it is cut off.
const noticeTime = 6 * time.Second

func procedures(r *rig) {
	colleague := r.copyOfFolder()
	r.restartAroundCuts(colleague)
	r.setWhile(colleague, func() { r.freeze(r.busiest(), outage) })
	r.replaceFromBoth(colleague)
	r.stock()
	r.moveAndLoseTheNewcomer(colleague)
}

func mishaps(r *rig) {
	r.moveBehindAWall()
	r.restoreAfterAMoveFromAnOldFolder()
}

func (r *rig) copyOfFolder() string {
	dir := need(os.MkdirTemp(r.dir, "copy-"))
	copyFolder(r.dir, dir)
	return dir
}

func copyFolder(from, to string) {
	for _, name := range []string{operate.MapFile, operate.NetworkKeyFile, operate.IssuerKeyFile} {
		must(os.WriteFile(filepath.Join(to, name), need(os.ReadFile(filepath.Join(from, name))), 0o600))
	}
}

// refused runs a command that must fail for the given cause.
func (r *rig) refused(cause string, args ...string) {
	if err := attempt(func() { r.operate(args...) }); err == nil || !strings.Contains(err.Error(), cause) {
		must(errors.Join(fmt.Errorf("shardline %s should have failed with %q", strings.Join(args, " "), cause), err))
	}
}

// fromBoth runs two commands at once, the second in another copy of the folder.
func (r *rig) fromBoth(colleague string, ours, theirs []string) (errs [2]error) {
	var running sync.WaitGroup
	for i, args := range [][]string{ours, append(theirs, "--dir", colleague)} {
		running.Go(func() { errs[i] = attempt(func() { r.operate(args...) }) })
	}
	running.Wait()
	return errs
}

// setWhile has each operator raise a limit of their own, again and again. No change may fail, or undo another.
func (r *rig) setWhile(colleague string, harm func()) {
	ctx, stop := context.WithCancel(context.Background())
	defer stop()
	want, done := r.netmap().Limits, make(chan error, 1)
	go func() {
		var errs [2]error
		for errors.Join(errs[:]...) == nil && ctx.Err() == nil {
			want.UserMessageBurst++
			want.ChannelMessageBurst++
			errs = r.fromBoth(colleague, []string{"network", "set", fmt.Sprint("--user-message-burst=", want.UserMessageBurst)},
				[]string{"network", "set", fmt.Sprint("--channel-message-burst=", want.ChannelMessageBurst)})
		}
		done <- errors.Join(errs[:]...)
	}()
	harm()
	stop()
	must(<-done)
	if r.awaitHealth(); r.netmap().Limits != want {
		must(fmt.Errorf("the limits were set to %+v, and are %+v", want, r.netmap().Limits))
	}
}

// wall cuts a bridge off from the other bridges, and returns the function that ends that.
func (r *rig) wall(b *node) (open func()) {
	others, behind := r.others(b), []string{b.Address}
	var far []string
	for _, other := range others {
		other.set(fault.Conditions{Mute: behind, Deaf: behind})
		far = append(far, other.Address)
	}
	b.set(fault.Conditions{Mute: far, Deaf: far})
	return func() {
		for _, n := range append(others, b) {
			if n.process != nil {
				n.set(fault.Conditions{})
			}
		}
	}
}

// restartAroundCuts is a rolling restart that goes on only when the check passes, which it must not during a cut.
func (r *rig) restartAroundCuts(colleague string) {
	for i, b := range r.shuffled() {
		if victim := r.others(b)[0]; i%2 == 0 {
			end, open := r.label("%s cut from all bridges in a rolling restart", victim.Name), r.wall(victim)
			r.rest(noticeTime)
			r.refused(victim.Name+" is out of touch", "network", "check")
			if victim.ready() == nil {
				must(fmt.Errorf("%s is ready though it is cut off", victim.Name))
			}
			r.refused("could lack messages", "backup", "--admin", victim.Admin, "--key", r.config(victim.Name, ".pem"), filepath.Join(r.dir, "unmade"))
			open()
			r.awaitHealth()
			end()
		}
		r.setWhile(colleague, func() {
			defer r.label("%s drained while the map changes", b.Name)()
			b.stop(syscall.SIGTERM)
			r.rest(time.Second)
			start(b)
		})
	}
}

// retire forgets a bridge that is dead for good.
func (r *rig) retire(b *node) {
	r.bridges = slices.DeleteFunc(r.bridges, func(n *node) bool { return n == b })
}

func (r *rig) replaceFromBoth(colleague string) {
	one, other := r.add(), r.add()
	r.awaitHealth()
	dead := r.busiest()
	defer r.label("%s killed, and replaced by two operators at once", dead.Name)()
	dead.kill()
	r.retire(dead)
	r.rest(time.Second)
	errs := r.fromBoth(colleague, []string{"network", "replace", dead.Name, one.Name}, []string{"network", "replace", dead.Name, other.Name})
	if err := errors.Join(errs[:]...); (errs[0] == nil) == (errs[1] == nil) || !strings.Contains(err.Error(), "another command has changed the map") {
		must(errors.Join(errors.New("one replacement should win, and the other be told so"), err))
	}
	r.awaitHealth()
}

// seatedIn returns a shard's bridges in a seeded order.
func (r *rig) seatedIn(shard uint32) []*node {
	m := r.netmap()
	return slices.DeleteFunc(r.shuffled(), func(b *node) bool { return !m.HasSeat(b.Name, shard) })
}

// moveAndLoseTheNewcomer uses the bridge that lost the race, which has no seats.
func (r *rig) moveAndLoseTheNewcomer(colleague string) {
	m, from := r.netmap(), r.seatedIn(0)[0]
	to := r.bridges[slices.IndexFunc(r.bridges, func(b *node) bool { return len(m.ShardsOf(b.Name)) == 0 })]
	defer r.label("a seat moves to %s, which is killed and emptied as it refills", to.Name)()
	finish := r.begin("network", "move", "0", from.Name, to.Name)
	to.awaitMapAfter(m.Version)
	r.setWhile(colleague, func() {
		time.Sleep(time.Duration(r.random.Int64N(int64(400 * time.Millisecond))))
		to.kill()
		to.wipe()
		r.rest(2 * time.Second)
		start(to)
	})
	finish()
}

// moveBehindAWall moves a seat to a bridge that the others cannot reach, and then loses a second seat.
func (r *rig) moveBehindAWall() {
	walled, heir := r.add(), r.add()
	r.awaitHealth()
	seated, version := r.seatedIn(0), r.netmap().Version
	former, dead := seated[0], seated[1]
	defer r.label("%s's seat moves behind a firewall, and %s dies", former.Name, dead.Name)()
	open := r.wall(walled)
	r.refused("has no link to", "network", "move", "0", former.Name, walled.Name)
	// The command cannot see a wall that goes up a moment after it has looked.
	must(need(operate.Open(r.dir)).Sign(operate.Move{From: former.Name, To: walled.Name}.Apply))
	r.down(former, "given the new map", 0, func() { r.copyMapTo(former) })
	r.operate("network", "publish")
	walled.awaitMapAfter(version)
	r.rest(3 * time.Second)

	dead.kill()
	r.retire(dead)
	r.rest(noticeTime)
	r.operate("network", "move", "0", walled.Name, former.Name)
	open()
	r.operate("network", "replace", dead.Name, heir.Name)
	r.awaitHealth()
}

// restoreAfterAMoveFromAnOldFolder takes each backup while another bridge is frozen. They must have
// every message that was acknowledged before the first began.
func (r *rig) restoreAfterAMoveFromAnOldFolder() {
	r.rest(outage)
	m, former := r.netmap(), r.seatedIn(0)[0]
	holder := r.bridges[slices.IndexFunc(r.bridges, func(b *node) bool { return len(m.ShardsOf(b.Name)) == 0 })]
	frozen := r.others(former, holder)[0]
	end := r.label("backups while %s is frozen", frozen.Name)
	frozen.signal(syscall.SIGSTOP)
	forced := r.note(record.Window{Kind: record.Forced, Restarted: true})
	putBack, command := r.takeBackups(append([]*node{former}, r.others(former, frozen)...), r.orderBackup)
	frozen.signal(syscall.SIGCONT)
	r.awaitHealth()
	end()

	r.operate("network", "move", "0", former.Name, holder.Name)
	old := r.copyOfFolder()
	for _, dialRange := range []string{"10.1.0.0/16", "10.2.0.0/16", "10.3.0.0/16"} {
		r.operate("network", "set", "--dial-range=127.0.0.0/8,"+dialRange)
	}
	r.rest(2 * time.Second)
	newest := r.netmap()
	r.forceAfterBlackout(nil, append(command, "--move", "0:"+holder.Name+"="+former.Name), func() {
		putBack()
		copyFolder(old, r.dir)
		for _, b := range r.bridges {
			r.copyMapTo(b)
		}
	})
	forced()
	if !r.netmap().Includes(newest) {
		must(errors.New("the force from the old folder has lost a change of the map"))
	}
	r.awaitHealth()
	r.rest(outage)
	r.load.Touch()
}
