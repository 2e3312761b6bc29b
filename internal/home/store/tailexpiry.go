package store

import (
	"github.com/shardline/shardline/internal/home/apply"
	"github.com/shardline/shardline/internal/proto/chain"
)

// A tail that is under way gets what has expired and is yet to be swept, since it could never catch up with a cutoff that
// moves between its requests. No deletion is saved for such a message, so the tail must be kept from deleted text here.

// tailCutoff returns the stamp before which a tail at a place gets no message.
func (v *View) tailCutoff(after chain.Stamp) chain.Stamp {
	t := &v.shard.tails
	t.mu.Lock()
	defer t.mu.Unlock()
	if after == 0 || t.epoch != v.Epoch {
		return chain.Stamp(v.Progress.Cutoff)
	}
	return t.floor
}

// unlessErased takes the text out of an expired record whose user has been erased.
func (v *View) unlessErased(record chain.Record) (chain.Record, error) {
	if record.ID().Stamp() >= chain.Stamp(v.Progress.Cutoff) || !hasText(record) {
		return record, nil
	}
	erasures, err := v.shard.Tombstones(apply.Name{User: string(record.User())})
	if covered(erasures, record) {
		record = chain.AppendErased(nil, record)
	}
	return record, err
}
