package group

import (
	"context"
	"time"

	"github.com/shardline/shardline/internal/home/replica"
)

// pulseTicks is how long a leader's loop may go without a tick and still be taken for busy, not stuck.
// With the followers' own wait, a stuck one is replaced within 2.5 s.
const pulseTicks = 15

// armPulses speaks for a leader until its next tick. One turn of the loop can outlast the followers'
// patience on a busy machine or a cold disk, and an election would only add to the work.
func (s *seat) armPulses() {
	if s.disarmPulses != nil {
		s.disarmPulses()
	}
	pulses := s.core.Pulses()
	if s.disarmPulses = nil; len(pulses) == 0 {
		return
	}
	busy, cancel := context.WithTimeout(s.ctx, pulseTicks*replica.TickInterval)
	timer := time.AfterFunc(2*replica.TickInterval, func() {
		for ; busy.Err() == nil; time.Sleep(replica.TickInterval) {
			for _, m := range pulses {
				// The link that this bridge dialled may be held up by the loop's own write.
				if l := s.host.links.from(m.To); l != nil {
					l.Send(s.frame(m.Envelope))
				}
			}
		}
	})
	s.disarmPulses = func() {
		timer.Stop()
		cancel()
	}
}
