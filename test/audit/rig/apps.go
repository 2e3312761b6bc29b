package rig

import (
	"context"
	"os"
	"path/filepath"
	"strings"
	"sync"
	"time"

	"github.com/shardline/shardline/internal/cli/operate"
	"github.com/shardline/shardline/test/audit/fault"
	"github.com/shardline/shardline/test/audit/load"
	"github.com/shardline/shardline/test/audit/record"
)

// These scenarios are about what happens to an app's devices: cuts, crashes and grants that run out.

func returns(r *rig) {
	for _, seconds := range []time.Duration{6, 9, 13, 20} {
		r.cutOff(len(r.devices)/3, seconds*time.Second)
		r.rest(outage)
	}
}

// cutOff differs from isolate in that a dial is not answered the moment the cut ends, and the return is timed.
func (r *rig) cutOff(count int, lasts time.Duration) {
	var chosen []*device
	var names []string
	for _, i := range r.random.Perm(len(r.devices))[:count] {
		chosen, names = append(chosen, r.devices[i]), append(names, r.devices[i].Name)
	}
	var phones []*load.Phone
	for _, i := range r.random.Perm(len(r.phones))[:len(r.phones)/2] {
		phones, names = append(phones, r.phones[i]), append(names, r.phones[i].Name)
	}
	defer r.label("%d peers cut off for %v", len(names), lasts)()
	defer r.note(record.Cut(names, r.roundTrip))()
	everyone := []string{fault.Peers}
	for _, d := range chosen {
		d.faults.Set(fault.Conditions{Mute: everyone, Deaf: everyone, Redial: time.Second})
		defer d.faults.Set(fault.Conditions{})
		if d.tether != nil {
			defer d.tether.Cut()()
		}
	}
	for _, p := range phones {
		must(p.Cut(true))
		defer func() { must(p.Cut(false)) }()
	}
	r.rest(lasts)
}

// offlineGrants has every cut outlast the grants. No subscription may end for that, since the backends are willing.
func offlineGrants(r *rig) {
	for _, seconds := range []time.Duration{10, 20, 45} {
		r.cutOff(len(r.devices), seconds*time.Second)
		r.rest(2 * outage)
	}
}

// singleFaults does to bridges what no client may notice.
func singleFaults(r *rig) {
	r.down(r.busiest(), "disk kept", outage, func() {})
	r.freeze(r.busiest(), outage)
	for _, i := range r.random.Perm(len(kindsOfCut))[:3] {
		r.cut(r.busiest(), kindsOfCut[i], outage)
	}
	b := r.busiest()
	r.down(b, "disk emptied", time.Second, b.wipe)
}

func grants(r *rig) {
	// First a lapse without a fault, and one under each wrong clock.
	r.rest(2 * outage)
	r.skew(-day, 3*outage)
	r.skew(day, 3*outage)
	singleFaults(r)
}

// issuers changes the issuer's key as docs/access.md says, with a bridge away at each change of the map.
func issuers(r *rig) {
	oldFile, newFile := filepath.Join(r.dir, operate.IssuerKeyFile), r.config("issuer", ".pem")
	keyIn := func(file string) string { return strings.TrimSpace(r.operate("key", file)) }
	oldKey, newKey := keyIn(oldFile), keyIn(newFile)
	r.down(r.busiest(), "and misses the new issuer", outage, func() {
		r.operate("network", "set", "--issuer", oldKey, "--issuer", newKey)
		r.issueWith(newFile)
		r.rest(load.GrantLifetime / 2)
	})
	// The grants from `up` last for years.
	for _, p := range r.peers {
		backend := r.backend(p.Name, "")
		backend.Lifetime = time.Hour
		grant := need(backend.Grant(context.Background(), keyIn(r.config(p.Name, ".pem"))))
		must(os.WriteFile(r.config(p.Name, ".grant"), []byte(grant), 0o600))
		back := r.note(record.Window{Kind: record.Away, Peers: []string{p.Name}})
		r.killPeer(p)
		start(p)
		back()
	}
	r.freeze(r.busiest(), outage)
	r.rest(outage)
	must(os.Rename(newFile, oldFile))
	r.down(r.busiest(), "and misses the old issuer's end", outage, func() { r.operate("network", "set", "--issuer", newKey) })
	r.cut(r.busiest(), kindsOfCut[0], outage)
}

func phones(r *rig) {
	crash := func(lasts time.Duration) func() {
		var crashing sync.WaitGroup
		failures := make([]error, len(r.phones))
		for _, i := range r.random.Perm(len(r.phones))[:len(r.phones)/2] {
			after := time.Duration(r.random.Int64N(int64(300 * time.Millisecond)))
			crashing.Go(func() { failures[i] = r.load.Crash(r.phones[i], after, lasts) })
		}
		return func() {
			crashing.Wait()
			for _, err := range failures {
				must(err)
			}
		}
	}
	singleFaults(r)
	for range 6 {
		crash(0)()
		r.rest(time.Second)
	}
	// With their bridge frozen, the phones die holding posts that are in doubt.
	for range 2 {
		restarted := crash(time.Second)
		r.freeze(r.busiest(), 3*time.Second)
		restarted()
	}
	defer r.label("a phone suspended")()
	must(r.load.Suspend(r.phones[r.random.IntN(len(r.phones))], 3*outage))
	r.rest(outage)
}

func operated(r *rig) {
	drain(r)
	replace(r)
}

func stalled(r *rig) {
	twoDown(r)
	r.blackout(func() { r.rest(3 * outage) })
	r.rest(outage)
	r.backUp()()
}
