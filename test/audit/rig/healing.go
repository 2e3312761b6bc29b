package rig

import (
	"errors"
	"fmt"
	"os"
	"slices"
	"syscall"
	"time"

	"github.com/shardline/shardline/internal/proto/netmap"
	"github.com/shardline/shardline/test/audit/fault"
	"github.com/shardline/shardline/test/audit/record"
)

// In these scenarios the operator only sets the network up.

const healAfter = 15 * time.Second

// setUpHealing gives the bridges three zones by turns, which is how `up` has seated them too.
func (r *rig) setUpHealing() {
	var hosts []byte
	for i, b := range r.netmap().Bridges {
		hosts = fmt.Appendf(hosts, "%s %s %s web=%s zone=zone-%d\n", b.Name, b.Address, b.Key, b.Web, r.zoneOf(r.bridges[i]))
	}
	must(os.WriteFile(r.config("zones", ".hosts"), hosts, 0o600))
	r.operate("network", "add", r.config("zones", ".hosts"))
	r.operate("network", "set", "--heal-after", healAfter.String())
	r.awaitThreeZones()
}

func (r *rig) zoneOf(b *node) int { return slices.Index(r.bridges, b) % netmap.Seats }

// clearedSeats returns, for each shard, the bridges that say that they are cleared in it.
func (r *rig) clearedSeats(but ...*node) (all [shards][]*node) {
	for _, b := range r.bridges {
		if b.process == nil || slices.Contains(but, b) {
			continue
		}
		for _, seat := range need(b.status()).Shards {
			if seat.Cleared && slices.Contains(seat.Holders, b.Name) {
				all[seat.Shard] = append(all[seat.Shard], b)
			}
		}
	}
	return all
}

func (r *rig) awaitThreeZones(but ...*node) {
	await("three copies of every shard, in three zones", func() (err error) {
		for shard, holders := range r.clearedSeats(but...) {
			zones := map[int]bool{}
			for _, b := range holders {
				zones[r.zoneOf(b)] = true
			}
			if len(holders) != netmap.Seats || len(zones) != netmap.Seats {
				err = errors.Join(err, fmt.Errorf("shard %d has %d in %d", shard, len(holders), len(zones)))
			}
		}
		time.Sleep(200 * time.Millisecond)
		return err
	})
}

// loseForGood harms a bridge, and waits until others have its seats.
func (r *rig) loseForGood(b *node, how string, harm func()) {
	defer r.label("%s %s, until its seats are healed", b.Name, how)()
	harm()
	r.rest(healAfter)
	r.awaitThreeZones(b)
	r.rest(outage)
}

func healing(r *rig) {
	r.setUpHealing()
	first := r.busiest()
	founders := r.clearedSeats()[need(first.status()).Shards[0].Shard]
	rest := slices.DeleteFunc(r.others(first), func(b *node) bool { return !slices.Contains(founders, b) })
	for _, b := range []*node{first, rest[0]} {
		r.loseForGood(b, "dead", b.kill)
	}

	// With this zone, the last of the three bridges that the map names for that shard is gone too.
	zone := slices.DeleteFunc(r.others(first, rest[0]), func(b *node) bool { return r.zoneOf(b) != r.zoneOf(rest[1]) })
	end := r.label("the zone of %s killed", rest[1].Name)
	killAll(zone...)
	r.rest(2 * healAfter)
	pairs := r.clearedSeats()
	if slices.ContainsFunc(pairs[:], func(holders []*node) bool { return len(holders) != 2 }) {
		must(errors.New("a shard does not run as a pair while a zone is down"))
	}
	r.restartOneOfPairs(pairs)
	r.rest(outage)
	start(zone...)
	end()
	r.rest(2 * healAfter)
	r.awaitThreeZones()
}

// restartOneOfPairs chooses a bridge with the most seats. Only its own shards may stall meanwhile.
func (r *rig) restartOneOfPairs(pairs [shards][]*node) {
	m := r.netmap()
	channelsOf := func(b *node) []string {
		return slices.DeleteFunc(slices.Clone(r.channels), func(channel string) bool { return !slices.Contains(pairs[m.Home(channel)], b) })
	}
	b := slices.MaxFunc(r.shuffled(), func(a, b *node) int { return len(channelsOf(a)) - len(channelsOf(b)) })
	defer r.label("%s restarted", b.Name)()
	defer r.note(record.Window{Kind: record.Stall, Channels: channelsOf(b)})()
	b.kill()
	start(b)
}

func healingFull(r *rig) {
	r.setUpHealing()
	full := r.busiest()
	r.loseForGood(full, "out of disk", func() { full.set(fault.Conditions{FreeBytes: 300 << 20}) })
	frozen := r.busiest()
	r.loseForGood(frozen, "frozen", func() { frozen.signal(syscall.SIGSTOP) })
}
