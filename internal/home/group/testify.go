package group

import (
	"time"

	"github.com/shardline/shardline/internal/home/replica"
)

const (
	// witnessInterval is how often the witness is synced while the third seat keeps up.
	witnessInterval = 5 * time.Second
	// slowWitness is how long a write of the witness may hold entries up before the seat gives up the lead.
	slowWitness = 600 * time.Millisecond
)

// testify puts entries on record outside the data folder, before anyone hears of them.
func (s *seat) testify(job replica.Apply) {
	defer time.AfterFunc(slowWitness, func() { s.do(s.core.Ail) }).Stop()
	if s.host.witness.Note(s.shard, job.Witness()); job.Scarce {
		s.host.witness.Save()
	}
}

// keepWitness saves the witness now and then, and at the end.
func (h *Host) keepWitness() {
	for h.ctx.Err() == nil {
		rest(h.ctx, witnessInterval)
		h.witness.Save()
	}
}
