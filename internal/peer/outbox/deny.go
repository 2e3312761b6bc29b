package outbox

import "github.com/shardline/shardline/internal/proto/wire"

// Deny ends the sends of a peer that no bridge lets in, and so none answers. A channel whose first
// send may yet be saved is left to run out of time.
func (o *Outbox) Deny(denial *wire.Problem) {
	for h := range o.busy.All {
		for l := range h.lanes.All {
			if len(l.queue[0].open) == 0 {
				h.refuseFrom(l.queue[0], denial)
			}
		}
	}
}

// Goodbye closes the attempts that a bridge has left behind unread or unpassed.
func (o *Outbox) Goodbye(link wire.LinkID, goodbye *wire.Problem) {
	for _, made := range o.attempts {
		if made.link == link && goodbye.UnpassedFrom != 0 && made.number >= goodbye.UnpassedFrom {
			o.close(made, &wire.Problem{Code: wire.Code_CODE_UNAVAILABLE})
		}
	}
}
