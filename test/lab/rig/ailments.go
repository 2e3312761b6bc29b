//go:build linux

package rig

import (
	"fmt"
	"time"
)

// slowBridge is the host that ails. Bridge 0 keeps the lab's clock, and cases that freeze a bridge by number take bridge 2.
const slowBridge = 1

// roomAfterSpell is that of a host which is 70% busy in calm, as real ones were.
const roomAfterSpell = 1.4

// ailment is what makes one host slower than its fellows, from the fault's second on.
type ailment struct {
	// share is what the host keeps of the processor time that it used in calm. It gets that in bursts, as when time is stolen.
	share float64
	// After spellS seconds, if that is set, it has roomAfterSpell in place of its share.
	spellS int
	// stolen is the share of its limit on cores that it loses, evenly.
	stolen float64
	// loss is the share of its packets that are lost, each way.
	loss      float64
	syncDelay time.Duration
}

var (
	bridgeAilments = map[string]ailment{"": {}, "processor": {share: 1.0 / 3}, "stolen": {stolen: 0.6}, "loss": {loss: 0.12}, "disk": {syncDelay: 500 * time.Millisecond}}
	peerAilments   = map[string]ailment{"": {}, "processor": {share: 0.6}, "spell": {share: 0.6, spellS: 8}, "loss": {loss: 0.12}}
)

func ailmentsNamed(ofBridge, ofPeers string) (bridge, peers ailment, err error) {
	bridge, known := bridgeAilments[ofBridge]
	if !known {
		return bridge, peers, fmt.Errorf("--slow-bridge takes processor, stolen, loss or disk, not %q", ofBridge)
	}
	if peers, known = peerAilments[ofPeers]; !known {
		return bridge, peers, fmt.Errorf("--slow-peers takes spell, processor or loss, not %q", ofPeers)
	}
	return bridge, peers, nil
}

// strike returns what is left of a host's limits, given what it used in calm and for how many seconds it has ailed.
func (a ailment) strike(limits, calm Limits, seconds int) Limits {
	switch {
	case a.spellS > 0 && seconds >= a.spellS:
		limits.Cores = calm.Cores * roomAfterSpell
	case a.share > 0:
		limits.Cores, limits.Bursts = calm.Cores*a.share, true
	}
	limits.Cores *= 1 - a.stolen
	limits.Loss, limits.SyncDelay = a.loss, a.syncDelay
	return limits
}
