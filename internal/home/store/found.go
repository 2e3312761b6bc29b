package store

import (
	"go.etcd.io/raft/v3/raftpb"

	"github.com/shardline/shardline/internal/home/apply"
	"github.com/shardline/shardline/internal/home/replica"
	"github.com/shardline/shardline/internal/home/replica/savepb"
	"github.com/shardline/shardline/internal/proto/chain"
	"github.com/shardline/shardline/internal/proto/expiry"
)

// survivor is the copy from which a force begins an epoch. The state stands still while it is used.
type survivor struct {
	apply.Ledger
	shard *Shard
	force *replica.Rebuild
}

func (s survivor) Force() apply.Force {
	return apply.Force{LogEpoch: s.shard.epoch, Now: s.force.Now, LoggedStamps: s.force.LoggedStamps}
}

func (s survivor) EachTombstone(visit func(apply.Tombstone) error) error {
	return s.shard.EachTombstone(visit)
}

// Find also knows the deleted messages that the copy has had and given up, since their readers get no reset.
func (s survivor) Find(name apply.Name) (chain.Record, error) {
	record, err := s.Ledger.Find(name)
	if record != nil || err != nil {
		return record, err
	}
	if record, err = s.shard.remembered(name); record == nil {
		return nil, err
	}
	if givenUp, err := s.shard.hasGivenUp(name.Channel, record.ID()); !givenUp {
		return nil, err
	}
	return record, nil
}

// hasGivenUp reports whether the copy has had an ID's time and seq, and has no other message there. A tombstone can be of
// another history, and clients carry a deletion out by its seq.
func (s *Shard) hasGivenUp(name string, id chain.ID) (bool, error) {
	c, err := s.channel(s.store.db, name)
	switch {
	case err != nil || !s.reaches(id) || id.Seq() > c.head.ID.Seq():
		return false, err
	case id.Seq() <= c.gone.ID.Seq():
		return id.Stamp() <= c.gone.ID.Stamp(), nil
	}
	record, _, err := s.recordAt(name, id.Seq())
	return err == nil && record.Lost(), err
}

// reaches reports whether the copy has had an ID's epoch until its time. The state must stand still.
func (s *Shard) reaches(id chain.ID) bool {
	end, _ := (&View{Epoch: s.epoch, Progress: s.progress}).endOf(id.Epoch())
	return id.Stamp() <= min(end, chain.Stamp(s.progress.Stamp))
}

// remembered returns a deleted message as the set has it, or nil.
func (s *Shard) remembered(name apply.Name) (newest chain.Record, err error) {
	var all []apply.Tombstone
	if name.ID.IsZero() {
		all, err = s.Tombstones(name)
	} else {
		all, err = s.tombstonesAt(name.ID.Stamp())
	}
	for _, t := range all {
		named := t.Name() == name || t.Channel == name.Channel && t.Message.ID() == name.ID
		if named && (newest == nil || t.Stamp() > newest.ID().Stamp()) {
			newest = t.Message
		}
	}
	return newest, err
}

// foundEpoch is the apply.Func for the rest of a survivor's log.
func (s survivor) foundEpoch(ledger apply.Ledger, shard, epoch uint32, from *savepb.Progress, entries []*raftpb.Entry) (*apply.Changes, error) {
	s.Ledger = ledger
	expired, err := s.shard.expiredBefore()
	if err != nil {
		return nil, err
	}
	changes, err := apply.Found(s, shard, epoch, from, entries)
	if err != nil {
		return nil, err
	}
	// What the copy lost to retention while it had no seat must not pass for deleted.
	progress := changes.Progress
	progress.Cutoff = max(progress.Cutoff, min(uint64(expired), progress.Stamp+1))
	own, err := s.shard.ownCursor(ownBegunCursor)
	if err != nil {
		return nil, err
	}
	progress.OwnCutoffs = apply.CutoffOf(progress).Or(own.Within(expiry.Cutoff{All: chain.Stamp(progress.Stamp) + 1})).Bytes()
	uncounted := s.shard.store.uncounted.of(shard, s.shard.epoch)
	changes.UncountedCutoff = max(changes.UncountedCutoff, min(uncounted, chain.Stamp(progress.Cutoff)))
	return changes, nil
}
