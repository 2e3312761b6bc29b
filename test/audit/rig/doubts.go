package rig

import (
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"syscall"
	"time"

	"github.com/shardline/shardline/test/audit/fault"
	"github.com/shardline/shardline/test/audit/load"
	"github.com/shardline/shardline/test/audit/record"
)

// In these scenarios a copy is made of a leader's disk while its log has posts that no other seat has.
// Their senders get their answers from the next leader, and then the shards go back to the copy.

// sendTime is the promised limit on a send.
const sendTime = 13 * time.Second

// split cuts each of some bridges off from all the other bridges, and heals every other cut. Peers still reach them.
func (r *rig) split(alone ...*node) {
	for _, b := range r.bridges {
		var far []string
		for _, other := range r.bridges {
			if other != b && (slices.Contains(alone, b) || slices.Contains(alone, other)) {
				far = append(far, other.Address)
			}
		}
		b.set(fault.Conditions{Mute: far, Deaf: far})
	}
}

// splitAll leaves no shard a quorum. It returns a time up to which every seat has what was acknowledged.
func (r *rig) splitAll() (whole record.Time) {
	whole = record.Now().Add(-time.Second)
	r.split(r.bridges...)
	return whole
}

func (r *rig) limitUsers(rate, burst int) {
	r.operate("network", "set", fmt.Sprint("--user-message-rate=", rate), fmt.Sprint("--user-message-burst=", burst))
}

func doubts(r *rig) {
	var flooders []*load.Peer
	for i := range 2 * shards {
		name := fmt.Sprint("flooder-", i)
		flooders = append(flooders, r.open(name, name, "audit/", i).Peer)
	}
	r.refuseInDoubt(flooders, r.backUpLeader)
	r.refuseInDoubt(flooders, r.copyLeader)
}

// refuseInDoubt has the next leader start under limits that refuse nearly all, until every attempt in the copy has expired.
func (r *rig) refuseInDoubt(flooders []*load.Peer, keep func(*node, record.Time) (goBack func())) {
	leader, limits := r.busiest(), r.netmap().Limits
	end := r.label("%s copied while cut off, and then its senders refused", leader.Name)
	overloaded, stalled := r.note(record.Window{Kind: record.Overload}), r.note(record.Window{Kind: record.Stall})
	whole := r.splitAll()
	for i, flooder := range flooders {
		r.load.Flood(flooder, r.channels[2*i], 50, 1000, time.Second)
	}
	r.rest(time.Second)
	r.limitUsers(1, 1)
	goBack := keep(leader, whole)
	r.split(leader)
	r.rest(1500 * time.Millisecond)
	r.split()
	awaitReady(r.bridges...)
	held := r.note(record.Window{Kind: record.Doubt})
	stalled()
	r.rest(sendTime / 2)
	r.limitUsers(limits.UserMessageRate, limits.UserMessageBurst)
	held()
	r.rest(sendTime)
	overloaded()
	end()
	goBack()
}

// backUpLeader restores the leader's copy even where the other is later.
func (r *rig) backUpLeader(leader *node, whole record.Time) (restore func()) {
	return r.backUpOf([]*node{leader, r.others(leader)[0]}, backUpCutOff, whole, "--empty")
}

// backUpCutOff makes the backup of a bridge that was cut off between its quorum's word and the copy.
// The command cannot be timed so, and refuses once the cut is there.
func backUpCutOff(b *node, dir string) {
	const stopTime = 200 * time.Millisecond
	b.signal(syscall.SIGSTOP)
	defer b.signal(syscall.SIGCONT)
	time.Sleep(stopTime)
	must(os.CopyFS(dir, os.DirFS(b.Dir)))
	must(os.WriteFile(filepath.Join(dir, "BACKUP"), nil, 0o600))
}

// copyLeader returns the function that forces a bridge's shards from the disk that it has now.
func (r *rig) copyLeader(leader *node, whole record.Time) (force func()) {
	forced := r.note(record.Window{Kind: record.Forced, Channels: r.sharedBy(leader), From: whole, Restarted: true})
	leader.kill()
	putBack := leader.keepCopy()
	leader.launch()
	r.rest(3 * time.Second)
	return func() {
		r.forceAfterBlackout([]*node{leader}, r.forceTo(leader), putBack)
		forced()
		r.rest(outage)
		r.load.Touch()
	}
}

// rivalKeys keeps one device of each user away until the other has used the keys of its posts.
func rivalKeys(r *rig) {
	leader, m := r.busiest(), r.netmap()
	seats := need(leader.status()).Shards
	led := slices.DeleteFunc(slices.Clone(r.channels), func(channel string) bool {
		return !slices.ContainsFunc(seats, func(s seatStatus) bool { return s.Shard == m.Home(channel) && s.Leader == leader.Name })
	})
	end := r.label("%s backed up while cut off, and then its senders' keys taken", leader.Name)
	stalled := r.note(record.Window{Kind: record.Stall})
	whole := r.splitAll()
	var losers []*device
	var wins []func()
	for pair := range slices.Chunk(r.devices, 2) {
		losers = append(losers, pair[0])
		for _, channel := range led {
			wins = append(wins, r.load.Contest(pair[0].Peer, pair[1].Peer, channel))
		}
	}
	r.rest(time.Second)
	for _, d := range losers {
		d.faults.Set(fault.Conditions{Mute: []string{fault.Peers}, Deaf: []string{fault.Peers}})
	}
	restore := r.backUpLeader(leader, whole)
	r.split(leader)
	for _, win := range wins {
		win()
	}
	r.split()
	for _, d := range losers {
		d.faults.Set(fault.Conditions{})
	}
	awaitReady(r.bridges...)
	stalled()
	r.rest(outage)
	end()
	restore()
}
