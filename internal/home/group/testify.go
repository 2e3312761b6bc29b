package group

import "time"

// witnessInterval is how often the witness is synced while the third seat keeps up.
const witnessInterval = 5 * time.Second

// keepWitness saves the witness now and then, and at the end.
func (h *Host) keepWitness() {
	for h.ctx.Err() == nil {
		rest(h.ctx, witnessInterval)
		h.witness.Save()
	}
}
