package store

import (
	"slices"

	"github.com/shardline/shardline/internal/home/apply"
	"github.com/shardline/shardline/internal/proto/chain"
	"github.com/shardline/shardline/internal/proto/expiry"
	"github.com/shardline/shardline/internal/proto/keyed"
	"github.com/shardline/shardline/internal/proto/wire"
)

// A tail that is under way gets what has expired and is yet to be swept, since it could never catch up with a cutoff that
// moves between its requests. No deletion is saved for such a message, so the tail must be kept from deleted text here.
// A channel's own retention is for privacy, and holds up no other channel. So only a walk that has begun outlasts that cutoff.

// tailCutoff says which messages a tail at a place does not get.
func (v *View) tailCutoff(after chain.Stamp) expiry.Cutoff {
	t := &v.shard.tails
	t.mu.Lock()
	defer t.mu.Unlock()
	if after == 0 || t.epoch != v.Epoch {
		return apply.CutoffOf(v.Progress)
	}
	return t.floor.Or(expiry.Of(0, v.Progress.OwnCutoffs))
}

// beginsWithOwnExpired reports whether a new walk has a message that its channel's own retention has passed.
func (v *View) beginsWithOwnExpired(w *walk) bool {
	own := expiry.Of(0, v.Progress.OwnCutoffs)
	return slices.ContainsFunc(w.strands, func(st *strand) bool { return st.next.Stamp() < own.In(st.name) })
}

// unlessErased takes the text out of an expired record whose user has been erased.
func (v *View) unlessErased(channel string, record chain.Record) (chain.Record, error) {
	if record.ID().Stamp() >= apply.CutoffOf(v.Progress).In(channel) || !hasText(record) {
		return record, nil
	}
	erasures, err := v.shard.Tombstones(apply.Name{User: string(record.User())})
	if covered(erasures, record) {
		record = chain.AppendErased(nil, record)
	}
	return record, err
}

// missedEntries says which retention has kept entries from a tail. The network's counts for more.
type missedEntries int

const (
	missedNone missedEntries = iota
	missedByOwnRetention
	missedByRetention
)

// missedIn judges a record that a tail does not get. The entries about a message go as soon as that expires, and
// the tail may have had the message. An erased write has no name, so the filter cannot rule it out by that.
func (v tailView) missedIn(log string, record chain.Record, spared expiry.Cutoff) missedEntries {
	slot, isWrite := keyed.SlotOfRecord(record)
	channel, cutoff, about := wire.ChannelOf(log), apply.CutoffOf(v.Progress), slot.About.Stamp()
	if !isWrite || slot.About.IsZero() || about >= cutoff.In(channel) || about < spared.In(channel) || !keyed.ChoosesOwner(v.filter, slot.Owner) {
		return missedNone
	}
	if !record.Erased() {
		if write, garbled := keyed.Parse(string(record.Key()), record.Payload()); garbled != nil || !keyed.Chooses(v.filter, write.Name, slot.Owner) {
			return missedNone
		}
	}
	if about >= cutoff.All {
		return missedByOwnRetention
	}
	return missedByRetention
}
