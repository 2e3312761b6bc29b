package rig

import (
	"fmt"
	"slices"
	"time"

	"github.com/shardline/shardline/test/audit/fault"
	"github.com/shardline/shardline/test/audit/record"
)

const day = 24 * time.Hour

// cut says which ways a bridge loses, and to whom.
type cut struct {
	name       string
	mute, deaf bool
	bridges    int
	peers      bool
}

var kindsOfCut = []cut{
	{"cut off", true, true, 3, true},
	{"unheard", true, false, 3, true},
	{"deaf", false, true, 3, true},
	{"cut from one bridge", true, true, 1, false},
	{"cut from two bridges", true, true, 2, false},
	{"cut from all bridges", true, true, 3, false},
	{"cut from all peers", true, true, 0, true},
	{"unheard by bridges", true, false, 3, false},
	{"deaf to bridges", false, true, 3, false},
	{"deaf to peers", false, true, 0, true},
}

func only(given bool, addresses ...string) []string {
	if given {
		return addresses
	}
	return nil
}

func (r *rig) cut(b *node, c cut, lasts time.Duration) {
	defer r.label("%s %s", b.Name, c.name)()
	far := only(c.peers, fault.Peers)
	for _, other := range r.others(b)[:c.bridges] {
		other.set(fault.Conditions{Mute: only(c.deaf, b.Address), Deaf: only(c.mute, b.Address)})
		far = append(far, other.Address)
	}
	b.set(fault.Conditions{Mute: only(c.mute, far...), Deaf: only(c.deaf, far...)})
	r.rest(lasts)
	for _, n := range r.bridges {
		n.set(fault.Conditions{})
	}
	r.rest(2 * time.Second)
	awaitReady(b)
}

func cuts(r *rig) {
	for _, c := range kindsOfCut {
		r.cut(r.busiest(), c, outage)
	}
}

func far(r *rig) {
	for range 2 {
		r.down(r.busiest(), "disk kept", outage, func() {})
		r.freeze(r.busiest(), outage)
		r.cut(r.busiest(), kindsOfCut[0], outage)
	}
}

func (r *rig) suffer(b *node, what string, conditions fault.Conditions, lasts time.Duration) {
	defer r.label("%s %s", b.Name, what)()
	b.set(conditions)
	if conditions.SyncTime == day {
		r.restWithout(b, lasts)
	} else {
		r.rest(lasts)
	}
	b.set(fault.Conditions{})
	r.rest(time.Second)
}

func (r *rig) slowDisk(syncTime, lasts time.Duration) {
	r.suffer(r.busiest(), fmt.Sprint("takes ", syncTime, " to sync"), fault.Conditions{SyncTime: syncTime}, lasts)
}

func slowDisks(r *rig) {
	for _, syncTime := range []time.Duration{200 * time.Millisecond, 900 * time.Millisecond, 3 * time.Second, day} {
		r.slowDisk(syncTime, 10*time.Second)
	}
}

func hiccups(r *rig) {
	for _, b := range r.shuffled() {
		r.suffer(b, "takes 1s to sync", fault.Conditions{SyncTime: time.Second}, time.Second)
	}
	r.slowDisk(day, 2*outage)
}

func (r *rig) skew(by, lasts time.Duration) {
	r.suffer(r.busiest(), fmt.Sprint("has its clock off by ", by), fault.Conditions{Skew: by}, lasts)
}

func clocks(r *rig) {
	for _, by := range []time.Duration{30 * time.Second, -30 * time.Second, day, -day} {
		r.skew(by, 4*time.Second)
	}
	for _, by := range []time.Duration{day, -day} {
		wrong := r.busiest()
		r.down(wrong, fmt.Sprint("clock off by ", by), 0, func() { wrong.conditions.Skew = by })
		// With a second bridge down, no two clocks agree.
		for _, b := range r.others(wrong)[:2] {
			r.down(b, "beside the wrong clock", 4*time.Second, func() {})
		}
		r.rest(outage)
		r.blackout(func() {})
		r.rest(outage)
		wrong.set(fault.Conditions{})
	}
}

func fullDisks(r *rig) {
	nearlyFull := fault.Conditions{FreeBytes: 1 << 20}
	first := r.busiest()
	second := r.others(first)[0]
	r.suffer(first, "is nearly full", nearlyFull, outage)
	first.set(nearlyFull)
	stalled := r.note(record.Window{Kind: record.Stall, Channels: r.sharedBy(first, second)})
	r.suffer(second, "and another are nearly full", nearlyFull, outage)
	first.set(fault.Conditions{})
	stalled()
	r.rest(2 * outage)

	r.failWrites(r.busiest())
	defer r.note(record.Window{Kind: record.Stall, Channels: r.sharedBy(first, second)})()
	r.failWrites(first, second)
}

func (r *rig) failWrites(bridges ...*node) {
	defer r.label("%d bridges fail every write", len(bridges))()
	var ends []func()
	for _, b := range bridges {
		b.set(fault.Conditions{NoSpace: true})
		ends = append(ends, r.note(record.Window{Kind: record.Unwritable, Bridge: b.Name}))
	}
	r.rest(outage)
	for i, b := range bridges {
		b.discard()
		b.conditions.NoSpace = false
		ends[i]()
	}
	start(bridges...)
}

// absences outlasts the product's timers for links, tickets and send attempts, and then makes the
// bridge that was away the only holder of its shards' history.
func absences(r *rig) {
	b := r.busiest()
	r.cut(b, kindsOfCut[0], 45*time.Second)
	r.down(b, "disk kept", 0, func() {})
	for _, other := range r.others(b) {
		r.down(other, "disk emptied", 0, other.wipe)
	}
	r.freezePeers(45 * time.Second)
	r.rest(outage)
}

func storm(r *rig) {
	for _, lasts := range []time.Duration{outage, 40 * time.Second} {
		r.isolate(len(r.devices)/5+2, lasts)
		r.rest(outage)
	}
}

func (r *rig) isolate(count int, lasts time.Duration) {
	var names []string
	for _, i := range r.random.Perm(len(r.devices))[:count] {
		names = append(names, r.devices[i].Name)
	}
	defer r.label("%d peers cut off", count)()
	defer r.note(record.Window{Kind: record.Away, Peers: names, Silent: true})()
	for _, d := range r.devices {
		far := only(slices.Contains(names, d.Name), fault.Peers)
		d.faults.Set(fault.Conditions{Mute: far, Deaf: far})
		defer d.faults.Set(fault.Conditions{})
	}
	r.rest(lasts)
}

func mixed(r *rig) {
	for range 20 {
		b, lasts := r.busiest(), time.Duration(r.random.Int64N(int64(outage)))
		switch r.random.IntN(8) {
		case 0:
			r.down(b, "disk kept", lasts, func() {})
		case 1:
			r.down(b, "disk emptied", lasts, b.wipe)
		case 2:
			r.freeze(b, lasts)
		case 3, 4:
			r.cut(b, kindsOfCut[r.random.IntN(len(kindsOfCut))], lasts)
		case 5:
			r.slowDisk(lasts/2, lasts)
		case 6:
			r.skew(time.Duration(r.random.Int64N(int64(2*day)))-day, lasts)
		default:
			r.freezePeers(lasts)
		}
	}
}
