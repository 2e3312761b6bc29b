package renewal

import (
	"time"

	"github.com/shardline/shardline/internal/proto/wire"
)

// A peer that has a map and no grant dials no bridge, so nothing would tell it that its network is
// back, and its next call of the backend may be a minute away. It probes bridges meanwhile.
const (
	// probedAtOnce keeps one bridge's fault from passing for an outage, or hiding the end of one.
	probedAtOnce = 2
	// firstProbe leaves a backend that is well the time to answer.
	firstProbe = 2 * time.Second
	// offlineProbeGap follows a probe that failed, and onlineProbeGap any sign of a bridge.
	offlineProbeGap = time.Second
	onlineProbeGap  = maxRetry
)

type probing struct {
	// at is when the next probe is due, or Never during one and before the first call.
	at time.Duration
	// failures picks the bridges, so those that answer are kept.
	failures int
	offline  bool
}

func (r *Renewal) probeAt() time.Duration {
	if r.expiresMs != 0 || !r.peer.HasMap() {
		return wire.Never
	}
	return r.probing.at
}

func (r *Renewal) tickProbe(now time.Duration) {
	if now >= r.probeAt() {
		r.probing.at = wire.Never
		r.peer.Probe(probedAtOnce*r.probing.failures, probedAtOnce)
	}
}

// Probed ends a probe, and says whether it reached any bridge.
func (r *Renewal) Probed(now time.Duration, reached bool) {
	if !reached {
		r.probing = probing{at: now + offlineProbeGap, failures: r.probing.failures + 1, offline: true}
		return
	}
	if r.probing.offline && r.expiresMs == 0 {
		r.startAfresh(now)
	}
	r.noteOnline(now)
}

func (r *Renewal) noteOnline(now time.Duration) {
	r.probing.at, r.probing.offline = now+onlineProbeGap, false
}
