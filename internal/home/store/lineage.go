package store

import (
	"cmp"
	"errors"
	"slices"

	"github.com/shardline/shardline/internal/home/apply"
	"github.com/shardline/shardline/internal/home/replica/savepb"
	"github.com/shardline/shardline/internal/proto/chain"
	"github.com/shardline/shardline/internal/proto/expiry"
)

// lineage says which messages a recovered copy has had. Other sources can also have later ones, and those that an earlier force gave up.
type lineage struct {
	epoch   uint32
	ends    []*savepb.End
	cutoff  expiry.Cutoff
	through chain.Stamp
	// imported is the time of the shard's import, whose IDs are of epoch 0, whenever that ended.
	imported chain.Stamp
}

// has takes the message's channel, or "" if that is not known.
func (l lineage) has(channel string, id chain.ID) bool {
	within := func(end *savepb.End) bool { return end.Epoch == id.Epoch() && uint64(id.Stamp()) <= end.Stamp }
	return id.Seq() > 0 && l.cutoff.In(channel) <= id.Stamp() && id.Stamp() <= l.through &&
		(id.Epoch() == l.epoch || id.Epoch() < l.epoch && slices.ContainsFunc(l.ends, within))
}

// withoutCutOff drops a send key's IDs from past the end of their epochs. A survivor keeps the keys of what it had only staged.
func (l lineage) withoutCutOff(ids []byte) (kept []byte) {
	for raw := range slices.Chunk(ids, idBytes) {
		id := chain.IDFromBytes(raw)
		endsBefore := func(end *savepb.End) bool { return end.Epoch == id.Epoch() && end.Stamp < uint64(id.Stamp()) }
		if id.Epoch() >= l.epoch || id.Stamp() <= l.imported || !slices.ContainsFunc(l.ends, endsBefore) {
			kept = append(kept, raw...)
		}
	}
	return kept
}

// lineageOf turns to some sources for what a reconciled copy no longer says of itself.
func (s *Shard) lineageOf(r *reconciliation, from []Fetch) (lineage, error) {
	hard, progress := new(savepb.Hard), new(savepb.Progress)
	err := errors.Join(s.read(s.store.db, kindHard, hard), s.read(s.store.db, kindProgress, progress))
	l := lineage{
		epoch: max(hard.Epoch, r.newest.Epoch()), ends: progress.Ends,
		cutoff: apply.CutoffOf(progress), through: max(chain.Stamp(progress.Stamp), r.newest.Stamp()),
	}
	lacksEnds := chain.Stamp(progress.Stamp) < l.through
	lacksEpoch := hard.Version == 0 && r.newest.IsZero() || slices.ContainsFunc(l.ends, func(end *savepb.End) bool { return end.Epoch >= l.epoch })
	for i := 0; err == nil && lacksEpoch && i < len(from); i++ {
		err = s.borrowIDs(from[i], func(_ string, id chain.ID) {
			if id.Stamp() <= l.through {
				l.epoch = max(l.epoch, id.Epoch())
			}
		})
	}
	for _, end := range l.ends {
		l.epoch = max(l.epoch, end.Epoch+1)
	}
	for i := 0; err == nil && lacksEnds && i < len(from); i++ {
		err = s.borrowKind(from[i], kindProgress, func(_, value []byte) error {
			if theirs := new(savepb.Progress); theirs.UnmarshalVTUnsafe(slices.Clone(value)) == nil && theirs.Stamp > progress.Stamp {
				progress, l.ends = theirs, theirs.Ends
			}
			return nil
		})
	}
	l.imported = chain.Stamp(progress.Import.GetStamp())
	return l, err
}

// borrowIDs visits those of all the records that a source can read.
func (s *Shard) borrowIDs(from Fetch, visit func(channel string, id chain.ID)) error {
	return s.borrowKind(from, kindRecord, func(key, value []byte) error {
		_, name, _, keyErr := parseRecordKey(key)
		if mark, err := decodeMark(value); cmp.Or(keyErr, err) == nil {
			visit(name, mark.ID)
		}
		return nil
	})
}

// kinship is how a source stands to a reconciled copy.
type kinship struct {
	// forked is set if it has another message in one of the copy's places, as after a rollback.
	forked bool
	// more spans its messages that lie outside the copy's channels. It is zero if there are none.
	more stampRange
}

func (r *reconciliation) kinshipOf(source Fetch, l lineage) (k kinship, _ error) {
	lastShared := map[string]chain.ID{}
	holes := setOf(r.holes)
	err := r.borrowIDs(source, func(name string, id chain.ID) {
		switch c := r.channels[name]; {
		case !l.has(name, id):
		case r.isOutside(name, id):
			k.more.first = cmp.Or(k.more.first, id.Stamp())
			k.more.include(id.Stamp(), id.Stamp())
		case id.Seq() > c.head.ID.Seq() || id.Stamp() > c.head.ID.Stamp():
			k.forked = true
		case id.Seq() > max(lastShared[name].Seq(), c.gone.ID.Seq()) && !holes.lacks(slot{name, id.Seq()}):
			lastShared[name] = id
		}
	})
	for name, id := range lastShared {
		own, _, readErr := r.recordAt(name, id.Seq())
		if err = cmp.Or(err, readErr); err == nil && !own.Lost() && own.ID() != id {
			k.forked = true
		}
	}
	return k, err
}

// isOutside reports whether a message follows a channel's last, or is among those that merely pass for expired.
func (r *reconciliation) isOutside(name string, id chain.ID) bool {
	c := r.channels[name]
	return c == nil || follows(id, c.head.ID) || c.headless && id.Seq() <= c.gone.ID.Seq() && id.Stamp() <= c.gone.ID.Stamp()
}
