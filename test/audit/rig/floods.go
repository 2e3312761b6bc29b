package rig

import (
	"errors"
	"fmt"
	"time"

	"github.com/shardline/shardline/internal/cli/localnet"
	"github.com/shardline/shardline/test/audit/fault"
	"github.com/shardline/shardline/test/audit/load"
	"github.com/shardline/shardline/test/audit/record"
)

func floods(r *rig) {
	var flooders []*load.Peer
	for i := range 10 {
		name := fmt.Sprint("flooder-", i)
		flooders = append(flooders, r.open(name, name, "audit/", i).Peer)
	}
	phase := func(name string, lasts time.Duration, begin func()) {
		defer r.label("%s", name)()
		begin()
		r.rest(lasts)
	}
	phase("a burst of 1,000", 3*time.Second, func() { r.load.Burst(flooders[0], r.channels[0], 1000) })
	// Polite senders in the same channels must go on unrefused.
	phase("one sender floods", outage, func() { r.load.Flood(flooders[1], r.channels[4], 4000, 1000, outage) })
	phase("one sender floods with large posts", outage, func() { r.load.Flood(flooders[2], r.channels[8], 300, 100_000, outage) })
	defer r.note(record.Window{Kind: record.Overload, Channels: r.channels[12:13]})()
	phase("ten senders flood one channel, and a bridge is killed", 0, func() {
		for _, flooder := range flooders {
			r.load.Flood(flooder, r.channels[12], 400, 1000, 2*outage)
		}
		r.rest(outage / 2)
		r.down(r.busiest(), "disk kept", outage, func() {})
		r.rest(outage / 2)
	})
}

func throttled(r *rig) {
	const lasts = 2 * outage
	slow := r.devices[:len(r.devices)/3]
	var names []string
	for _, d := range slow {
		names = append(names, d.Name)
		d.faults.Set(fault.Conditions{BytesPerSecond: 20 << 10})
	}
	away, end := r.note(record.Window{Kind: record.Away, Peers: names}), r.label("%d peers throttled under ten times the load", len(slow))
	for i := 0; i < len(r.channels); i += 2 {
		name := fmt.Sprint("flooder-", i)
		r.load.Flood(r.open(name, name, "audit/", i).Peer, r.channels[i], int(20*r.Rate)/len(r.channels), 1000, lasts)
	}
	r.rest(lasts)
	for _, d := range slow {
		d.faults.Set(fault.Conditions{})
	}
	away()
	end()
	r.rest(outage)

	defer r.label("every sync takes 200 ms, and one sender posts 20 a second and then 1,000")()
	for _, b := range r.bridges {
		b.set(fault.Conditions{SyncTime: 200 * time.Millisecond})
		defer b.set(fault.Conditions{})
	}
	eager := r.open("eager", "eager", "audit/", 0).Peer
	r.load.Steady(eager, r.channels[1], 20, 1000, outage)
	r.rest(outage)
	r.load.Burst(eager, r.channels[1], 1000)
	r.rest(outage)
}

// glut is floods in channels of their own, and disks that are too slow for them.
type glut struct {
	about                string
	disks                fault.Conditions
	flooders, rate, size int
}

// largePosts stays within every budget of the map, so only the shards' own strain can refuse it.
var largePosts = glut{"24 MB/s offered to disks that take 5", fault.Conditions{SyncBytesPerSecond: 5 << 20}, 32, 25, 30_000}

// overload starts floods that last for a time, and keeps the disks slow until the caller has played its part.
func (r *rig) overload(g glut, lasts time.Duration, play func(began time.Time)) {
	for _, b := range r.bridges {
		b.set(g.disks)
		defer b.set(fault.Conditions{})
	}
	defer r.label("%s", g.about)()
	defer r.note(record.Window{Kind: record.Overload})()
	for i := range g.flooders {
		name := fmt.Sprint("flooder-", i)
		channel := localnet.ChannelIn(r.netmap(), uint32(i%shards), "audit/"+name)
		r.load.Flood(r.open(name, name, "audit/", i/shards).Peer, channel, g.rate, g.size, lasts)
	}
	play(time.Now())
}

func overload(r *rig) {
	r.overload(largePosts, 2*outage, func(began time.Time) { r.rest(3*outage - time.Since(began)) })
}

func overloadFaults(r *rig) {
	r.overload(largePosts, 5*outage, func(began time.Time) {
		r.rest(outage)
		r.freeze(r.busiest(), outage)
		r.rest(outage)
		r.down(r.busiest(), "disk kept", outage, func() {})
		r.rest(6*outage - time.Since(began))
	})
}

// cappedDisks follows the overload of test/audit/README.md on many machines. Unlike overload, it fills Pebble's
// memtables, whose flushes then share each disk with the log.
func cappedDisks(r *rig) {
	const lasts, gap = 10 * outage, 18 * time.Second
	r.operate("network", "set", "--user-message-rate", "1000")
	smallPosts := glut{"12 floods of 800 posts a second, and disks that take 4 MiB/s", fault.Conditions{DiskBytesPerSecond: 4 << 20}, 12, 800, 1000}
	r.overload(smallPosts, lasts, func(began time.Time) {
		crashed := make(chan error, 1)
		go func() {
			var err error
			for _, p := range r.phones {
				time.Sleep(2 * outage)
				err = errors.Join(err, r.load.Crash(p, 150*time.Millisecond, time.Second))
			}
			crashed <- err
		}()
		defer func() { must(<-crashed) }()
		r.rest(gap - time.Duration(r.random.Int64N(int64(4*time.Second))))
		r.freeze(r.busiest(), 10*time.Second)
		r.rest(gap)
		r.down(r.busiest(), "disk kept", 10*time.Second, func() {})
		r.rest(lasts - time.Since(began))
	})
}
