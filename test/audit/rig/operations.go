package rig

import (
	"fmt"
	"net/http"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"syscall"
	"time"

	"github.com/shardline/shardline/internal/cli/localnet"
	"github.com/shardline/shardline/internal/cli/operate"
	"github.com/shardline/shardline/test/audit/record"
)

// These scenarios do what docs/maintenance.md and docs/runbooks.md tell an operator to do.

func (r *rig) config(bridge, extension string) string {
	return filepath.Join(r.dir, "config", bridge+extension)
}

func (r *rig) copyMapTo(b *node) { must(operate.WriteMap(r.config(b.Name, ".map"), r.netmap())) }

// add starts a new bridge without seats.
func (r *rig) add() *node {
	name, address, adminAddress, web := fmt.Sprint("bridge-", len(r.bridges)), r.reserve(""), r.reserve(""), r.reserve("")
	key, hosts, dir := r.config(name, ".pem"), r.config(name, ".hosts"), filepath.Join(r.dir, name)
	must(os.WriteFile(hosts, []byte(name+" "+address+" "+strings.TrimSpace(r.operate("key", key))+" web=ws://"+web), 0o600))
	r.operate("network", "add", hosts)
	b := &node{Node: localnet.Node{
		Name: name, Dir: dir, Address: address, Admin: "http://" + adminAddress, Log: filepath.Join(r.dir, "logs", name+".log"),
		Argv: []string{
			r.program(), "bridge", "--dir", dir, "--key", key, "--map", r.config(name, ".map"),
			"--listen", address, "--admin", adminAddress, "--web", web,
		},
	}}
	r.bridges = append(r.bridges, r.equip(b))
	r.copyMapTo(b)
	b.launch()
	await(name+" to run", func() error {
		_, err := b.ask(http.MethodGet, "/status", nil)
		return err
	})
	return b
}

func (r *rig) awaitHealth() {
	await("network check", func() error { return attempt(func() { r.operate("network", "check") }) })
}

// awaitFullStrength is awaitHealth, but lets bridges have stranded posts.
func (r *rig) awaitFullStrength() {
	await("network check", func() error {
		err := attempt(func() { r.operate("network", "check", "--wait", "0") })
		if err != nil && strings.Contains(err.Error(), "the network runs, but posts may be missing") {
			return nil
		}
		return err
	})
}

// giveUpStranded follows a force that was meant to undo posts.
func (r *rig) giveUpStranded() {
	for shard := range shards {
		r.operate("network", "recover", fmt.Sprint(shard), "--give-up", "--yes")
	}
	r.awaitHealth()
}

func replaceInStall(r *rig) {
	dead := r.busiest()
	restarted := r.others(dead)[0]
	defer r.label("%s killed and replaced, while %s restarts", dead.Name, restarted.Name)()
	dead.kill()
	r.rest(2 * time.Second)
	endStall := r.note(record.Window{Kind: record.Stall, Channels: r.sharedBy(dead, restarted)})
	restarted.kill()
	start(restarted)
	endStall()
	r.rest(outage)
	r.operate("network", "replace", dead.Name, r.add().Name)
	r.awaitHealth()
}

func replace(r *rig) {
	r.stock()
	dead := r.busiest()
	live := r.others(dead)[0]
	end := r.label("%s killed and replaced", dead.Name)
	dead.kill()
	heir := r.add()
	r.operate("network", "replace", dead.Name, heir.Name)
	end()
	r.rest(2 * time.Second)

	end = r.label("%s comes back with its old map and disk", dead.Name)
	dead.launch()
	r.rest(outage)
	dead.discard()
	end()

	end = r.label("%s replaced while it runs", live.Name)
	r.operate("network", "replace", live.Name, r.add().Name)
	r.rest(outage)
	live.discard()
	end()

	end = r.label("seats move to an added bridge")
	r.add()
	r.operate("network", "rebalance")
	r.awaitHealth()
	end()
	for _, b := range r.others(dead, live) {
		r.down(b, "disk kept", time.Second, func() {})
	}
}

func drain(r *rig) {
	for _, b := range slices.Concat(r.shuffled(), r.shuffled()) {
		end := r.label("%s drained", b.Name)
		b.stop(syscall.SIGTERM)
		r.rest(time.Second)
		b.launch()
		r.awaitHealth()
		end()
	}
}

// moves gives one seat of each shard to an added bridge and takes it back, and then retires that bridge.
func moves(r *rig) {
	r.stock()
	added := r.add()
	for shard := range uint32(shards) {
		m, holders := r.netmap(), r.others(added)
		holder := holders[slices.IndexFunc(holders, func(b *node) bool { return m.HasSeat(b.Name, shard) })]
		end := r.label("%s's seat in shard %d moved and given back", holder.Name, shard)
		r.operate("network", "move", fmt.Sprint(shard), holder.Name, added.Name)
		r.rest(2 * time.Second)
		r.operate("network", "move", fmt.Sprint(shard), added.Name, holder.Name)
		r.awaitHealth()
		end()
	}
	r.operate("network", "remove", added.Name)
	added.discard()
	for _, b := range r.others(added) {
		r.down(b, "disk emptied", time.Second, b.wipe)
	}
}

var forceCommand = []string{"network", "force", "--yes"}

// forceShardsOf begins the command that forces the shards which seat all of the bridges.
func (r *rig) forceShardsOf(bridges ...*node) []string {
	m, command := r.netmap(), slices.Clone(forceCommand)
	for shard := range uint32(shards) {
		if seatsAll(m, shard, bridges) {
			command = append(command, fmt.Sprint(shard))
		}
	}
	return command
}

func force(r *rig) { r.force(syscall.SIGKILL) }

func forceAlive(r *rig) { r.force(syscall.SIGSTOP) }

func (r *rig) force(loss syscall.Signal) {
	bridges := r.shuffled()
	lost := bridges[:2]
	channels, command := r.sharedBy(lost...), r.forceShardsOf(lost...)
	forcedShards := slices.Clone(command[len(forceCommand):])
	defer r.label("%s and %s lost, and their shards forced", lost[0].Name, lost[1].Name)()
	// A follower may be a moment behind even before it is frozen.
	forced := r.note(record.Window{Kind: record.Forced, Channels: channels, From: record.Now().Add(-time.Second), Returned: loss == syscall.SIGSTOP})
	// With both survivors frozen, the forced shards go on saving on the two that will be lost.
	stalled := r.note(record.Window{Kind: record.Stall})
	signalAll(syscall.SIGSTOP)(bridges[2:]...)
	r.rest(4 * time.Second)
	signalAll(loss)(lost...)
	signalAll(syscall.SIGCONT)(bridges[2:]...)
	stalled()
	defer r.note(record.Window{Kind: record.Stall, Channels: channels})()
	r.rest(2 * time.Second)
	heirs := []*node{r.add(), r.add()}
	for i, b := range lost {
		command = append(command, "--replace", b.Name+"="+heirs[i].Name, "--survivor", bridges[2+i].Name)
	}
	r.operate(command...)
	awaitReady(heirs...)
	r.rest(3 * time.Second)
	forced()
	if loss == syscall.SIGSTOP {
		signalAll(syscall.SIGCONT)(lost...)
		r.rest(outage)
		r.recover(channels, forcedShards)
		r.rest(2 * time.Second)
	}
	discardAll(lost)
	for i, b := range lost {
		r.operate("network", "replace", b.Name, heirs[i].Name)
	}
	r.awaitHealth()
	r.load.Touch()
}

// recover saves the stranded posts of some shards. It does so twice, since a repeat must add nothing.
func (r *rig) recover(channels, shards []string) {
	defer r.note(record.Window{Kind: record.Recovery, Channels: channels})()
	for _, shard := range slices.Concat(shards, shards) {
		r.operate("network", "recover", shard, "--yes")
	}
}

// backUp backs up two bridges, which cover every shard, and returns the function that restores them.
func (r *rig) backUp() (restore func()) {
	return r.backUpOf(r.shuffled()[:2], r.orderBackup, record.Now().Add(-time.Second))
}

// backUpOf restores a shard from the best of the bridges that have a seat in it. They have all that was
// acknowledged before a time.
func (r *rig) backUpOf(kept []*node, take func(*node, string), whole record.Time, flags ...string) (restore func()) {
	forced := r.note(record.Window{Kind: record.Forced, From: whole, Restarted: true})
	putBack, command := r.takeBackups(kept, take)
	command = append(command, flags...)
	r.rest(3 * time.Second)
	return func() {
		r.forceAfterBlackout(r.bridges, command, putBack)
		forced()
		r.rest(outage)
		r.load.Touch()
	}
}

// forceAfterBlackout starts some bridges held, so that the force finds their disks as the change has left them.
func (r *rig) forceAfterBlackout(held []*node, command []string, change func()) {
	defer r.label("all bridges killed, and then a force")()
	defer r.note(record.Window{Kind: record.Stall})()
	killAll(r.bridges...)
	change()
	for _, b := range r.shuffled() {
		b.launch(fmt.Sprint("--hold=", slices.Contains(held, b)))
	}
	awaitAnswers(r.bridges)
	r.operate(command...)
	awaitReady(r.bridges...)
}

func awaitAnswers(bridges []*node) {
	for _, b := range bridges {
		b.awaitMapAfter(0)
	}
}

// orderBackup copies a bridge without seats by hand, since the command refuses it.
func (r *rig) orderBackup(b *node, dir string) {
	if len(r.netmap().ShardsOf(b.Name)) == 0 {
		backUpCutOff(b, dir)
		return
	}
	r.operate("backup", "--admin", b.Admin, "--key", r.config(b.Name, ".pem"), dir)
}

// takeBackups returns the function that leaves the bridges nothing but the backups, and the command that forces from them.
func (r *rig) takeBackups(kept []*node, take func(b *node, dir string)) (putBack func(), command []string) {
	folder := need(os.MkdirTemp(r.dir, "backup-"))
	for _, b := range slices.Backward(kept) {
		take(b, filepath.Join(folder, b.Name))
	}
	return func() {
		wipeAll(r.bridges)()
		for _, b := range kept {
			must(os.CopyFS(b.Dir, os.DirFS(filepath.Join(folder, b.Name))))
		}
	}, withSurvivors([]string{"network", "force", "all", "--yes"}, kept)
}

func restore(r *rig) {
	r.backUp()()
	r.backUp()()
}

func wrongBackup(r *rig) {
	older, newer := r.backUp(), r.backUp()
	older()
	newer()
}

func retention(r *rig) {
	const keep = 8 * time.Second
	defer r.note(record.Window{Kind: record.Retention, Keep: keep})()
	r.operate("network", "set", "--retention", keep.String(), "--yes")
	r.rest(keep)
	r.down(r.busiest(), "disk kept", 2*keep, r.stock)
	b := r.busiest()
	r.down(b, "disk emptied", time.Second, b.wipe)
	r.freezePeers(2 * keep)
	r.operate("network", "set", "--retention", "0")
	r.rest(time.Second)
}
