package store

import (
	"crypto/rand"
	"errors"
	"maps"
	"slices"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/shardline/shardline/internal/home/apply"
	"github.com/shardline/shardline/internal/home/replica/savepb"
	"github.com/shardline/shardline/internal/proto/chain"
	"github.com/shardline/shardline/internal/proto/identity"
	"github.com/shardline/shardline/internal/proto/wire"
)

// A force saves two kinds of deletion anew.
//
// A refill or a mending can erase a message before the seat has its deletion, which the force then loses. Readers
// that have the text need one, and no other can be saved for an erased message.
//
// And an erased message that is given up would free its send key, so that a retry brought the text back. Only a record
// takes a key to the other seats, so a deletion under that key holds it from then on.

// forcingUser signs the first kind, as it does the deletions of the erase command.
const forcingUser = "operator"

// loggedTargets returns the messages that the rest of the log deletes, unless that takes a damaged table to tell.
func (s *Shard) loggedTargets() (map[chain.ID]bool, error) {
	deletions, err := s.LoggedDeletions()
	if err != nil && !errors.Is(err, ErrRotten) {
		return nil, err
	}
	targets := map[chain.ID]bool{}
	for _, deletion := range deletions {
		targets[deletion.Record.Deletes()] = true
	}
	return targets, nil
}

// heldBy returns a stand-in for the message whose key an earlier force made a record hold, or else the record.
func heldBy(record chain.Record) chain.Record {
	target, user, key := record.Deletes(), string(record.User()), string(record.Key())
	if target.IsZero() || record.Sender() != (identity.Key{}) || user == forcingUser {
		return record
	}
	return chain.AppendErased(nil, chain.AppendRecord(nil, chain.Fields{ID: target, User: user, Key: key}))
}

// noteForfeited notes what can be read of the deleted messages in a leg that is being given up.
func (s *Shard) noteForfeited(l leg, holes []Hole, logged map[chain.ID]bool) error {
	holes = slices.DeleteFunc(slices.Clone(holes), func(h Hole) bool { return h.name != l.name })
	if s.forfeited == nil {
		s.forfeited = map[apply.Name]chain.Record{}
	}
	for seq := l.first; seq <= l.through; seq++ {
		if slices.ContainsFunc(holes, func(h Hole) bool { return h.first <= seq && seq <= h.through }) {
			continue
		}
		value, err := s.store.get(s.store.db, s.recordKey(l.period, l.name, seq))
		if err != nil && !errors.Is(err, ErrRotten) {
			return err
		}
		record, _, err := decodeRecord(value)
		if err != nil {
			continue
		}
		if record = heldBy(record); record.Erased() || logged[record.ID()] {
			record = chain.AppendErased(nil, record)
			s.forfeited[apply.Name{Channel: l.name, ID: record.ID()}], s.forfeited[nameOf(l.name, record)] = record, record
		}
	}
	return nil
}

// withLostDeletions adds an entry with both kinds to the rest of a survivor's log.
func (s *Shard) withLostDeletions(epoch uint32, tail []*raftpb.Entry) ([]*raftpb.Entry, error) {
	if len(s.unannounced)+len(s.forfeited) == 0 {
		return tail, nil
	}
	changes, err := apply.Replay(notingLedger{s}, s.number, epoch, s.progress, tail)
	if err != nil {
		return nil, err
	}
	for _, added := range changes.Runs {
		for _, id := range added.Run.Deleted() {
			delete(s.unannounced, Post{added.Channel, id})
		}
	}
	names := map[chain.ID]apply.Name{}
	for post := range s.unannounced {
		names[post.ID] = apply.Name{Channel: post.Channel, User: forcingUser, Key: rand.Text()}
	}
	for name, record := range s.forfeited {
		names[record.ID()] = nameOf(name.Channel, record)
	}
	end, batch := changes.Progress, &savepb.Batch{KeysUnused: true}
	for _, id := range slices.SortedFunc(maps.Keys(names), chain.ID.Compare) {
		batch.Sends = append(batch.Sends, savepb.Encode(&wire.Content{
			Channel: names[id].Channel, User: names[id].User, Key: names[id].Key, Payload: id[:], Kind: wire.Kind_KIND_DELETION, Moderates: true,
			Sender: make([]byte, len(identity.Key{})), Salt: make([]byte, chain.SaltBytes),
			ExpiresMs: chain.Stamp(end.Stamp).UnixMilli() + apply.MaxLifetime.Milliseconds(),
		}))
	}
	return append(slices.Clip(tail), &raftpb.Entry{Term: &end.Term, Index: new(end.Index + 1), Data: savepb.Encode(batch)}), nil
}
