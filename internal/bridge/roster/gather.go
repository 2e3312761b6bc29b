package roster

import "time"

// gatherSlots is how many beat slots lie between two pushes to a member of a returning crowd. Each
// push carries all its channels, so a busy peer is woken four times a second instead of thirty.
const gatherSlots = beatSlots / 4

// gather has a member served that way until its turn to settle.
func (r *Roster) gather(peer *member) {
	peer.gathers = true
	r.gathering[peer.slot%gatherSlots].Put(peer, peer)
}

// pushGathered serves those whose slot has come round.
func (r *Roster) pushGathered(now time.Duration) {
	due := &r.gathering[r.next%gatherSlots]
	for peer := range due.All {
		budget := answerBytes
		for m := range peer.joined.All {
			if m.eager {
				r.Counters.Pushed += r.serve(m, &budget)
			}
		}
		if peer.gathers = peer.awaitsTurn(now); !peer.gathers {
			due.Delete(peer)
		}
	}
}
