//go:build linux

package rig

import (
	"time"

	"golang.org/x/time/rate"
)

const (
	// burst is how many packets a link passes at once after a pause.
	burst = 40
	// queueLength is how many packets wait in each direction before more are dropped.
	queueLength = 1000
)

// direction is one way through a host's network card: a queue in front of a link of so many packets a second.
//
// The queue is outside the kernel on purpose. A packet that waits in the host's own queueing discipline
// still belongs to its socket, and TCP does not repeat it. Real networks' queues get no such mercy.
type direction struct {
	waiting [][]byte
	pace    *rate.Limiter
	counts  Packets
}

// Packets counts what one direction of a card has done.
type Packets struct {
	Passed  int `json:"passed"`
	Dropped int `json:"dropped"`
}

// limit sets the packets a second. Zero lifts the limit.
func (d *direction) limit(perSecond int) {
	d.pace = nil
	if perSecond > 0 {
		d.pace = rate.NewLimiter(rate.Limit(perSecond), burst)
	}
}

func (d *direction) add(packet []byte) {
	if len(d.waiting) == queueLength {
		d.counts.Dropped++
		return
	}
	d.waiting = append(d.waiting, packet)
}

// take returns the packets that the link has room for: at most a burst, so that both directions get turns.
func (d *direction) take(now time.Time) [][]byte {
	count := min(len(d.waiting), burst)
	if d.pace != nil {
		count = min(count, int(d.pace.TokensAt(now)))
		d.pace.ReserveN(now, count)
	}
	taken := d.waiting[:count]
	d.waiting = d.waiting[count:]
	d.counts.Passed += count
	return taken
}
