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
