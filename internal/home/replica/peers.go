package replica

import (
	"github.com/shardline/shardline/internal/home/replica/savepb"
	"github.com/shardline/shardline/internal/proto/netmap"
)

// peer is what a seat knows of another.
type peer struct {
	// boot names the one process whose Raft traffic counts.
	boot uint64
	// called is set once that process has echoed nonce, which then changes.
	called bool
	nonce  uint64

	heardAt int
	// heldUpAt is when it last said that it is working through a queue from this bridge.
	heldUpAt int
	last     *savepb.Envelope
	// repliedAt is the tick of its last reply to a heartbeat or an append, which shows that it hears this seat. One that
	// is not cleared may not run Raft yet, so any word from it counts.
	repliedAt int
	// refusedUntil is the tick at which the last report of Refused since then grows old.
	refusedUntil int
	// steady counts the ticks for which it has been in touch and willing to lead.
	steady                     int
	offerAt                    int
	appended, probed, answered appended
	chase                      chase
	lateness                   lateness
}

// peers is what a seat knows of the other two.
type peers struct {
	pace *pace

	// self is this bridge's seat, or its last while it holds none.
	self int
	of   [netmap.Seats]peer
}

// others returns the other two seats.
func (ps *peers) others() [netmap.Seats - 1]int {
	return [...]int{(ps.self + 1) % netmap.Seats, (ps.self + 2) % netmap.Seats}
}

// third returns the seat that is neither this one nor another.
func (ps *peers) third(other int) int { return ps.others()[0] + ps.others()[1] - other }

func (ps *peers) inTouch(seat int) bool {
	return ps.of[seat].last != nil && ps.pace.ticks-ps.of[seat].heardAt <= touchTicks
}

// helpsToCommit reports whether a follower is heard. Beside a full disk every commit waits for it, so it must also sync.
func (ps *peers) helpsToCommit(seat int) bool {
	alone := ps.of[ps.third(seat)].last.GetSpace() == savepb.Space_SPACE_EXHAUSTED
	return ps.pace.ticks-ps.of[seat].heardAt < quorumTicks && (!alone || ps.of[seat].chase.stillFor < stillTicks)
}
