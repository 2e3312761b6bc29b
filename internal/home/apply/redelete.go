package apply

import (
	"cmp"
	"maps"
	"slices"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/shardline/shardline/internal/home/replica/savepb"
	"github.com/shardline/shardline/internal/proto/chain"
	"github.com/shardline/shardline/internal/proto/identity"
	"github.com/shardline/shardline/internal/proto/wire"
)

// standIn signs a deletion whose own user or key cannot be used, as it signs those of the erase command.
const standIn = "operator"

// HeldKey decides an attempt under the key of a deleted message that a force has lost. Only the leader asks, before the log.
func (j Judge) HeldKey(name Name) (Outcome, error) {
	message, err := j.heldBy(name)
	if message == nil {
		return Outcome{}, err
	}
	return keyOfDeleted(message.ID()), nil
}

// heldBy returns the erased record of such a message, or nil.
func (j Judge) heldBy(name Name) (chain.Record, error) {
	if j.Epoch == 0 {
		return nil, nil
	}
	known, err := j.Tombstones(name)
	for _, t := range known {
		if id := t.Message.ID(); id.Epoch() != j.Epoch && id.Stamp() >= j.Cutoff.In(name.Channel) {
			return t.Message, nil
		}
	}
	return nil, err
}

// keyOfDeleted keeps a key in use, so that a retry does not bring the message back.
func keyOfDeleted(id chain.ID) Outcome {
	problem := wire.Problemf(wire.Code_CODE_KEY_REUSED, "the send key names a message that has been deleted")
	problem.Deleted = id[:]
	return Outcome{Problem: problem}
}

// DeletionOf returns the record of a channel that deletes one of its messages, or nil.
func (j Judge) DeletionOf(channel string, message chain.Record) (chain.Record, error) {
	known, err := j.Tombstones(NameOfRecord(channel, message))
	for _, t := range known {
		if t.Deletion == nil || t.Message.ID() != message.ID() {
			continue
		}
		deletion, err := j.Find(Name{Channel: channel, ID: t.Deletion.ID()})
		if err != nil || deletion != nil && deletion.Deletes() == message.ID() {
			return deletion, err
		}
	}
	return nil, err
}

// Owed returns the deletion that the shard must save to honour a tombstone, or nil. Its right was checked when it was first saved.
func (j Judge) Owed(t Tombstone) (*wire.Content, error) {
	message, err := j.messageOf(t)
	if message == nil {
		return nil, err
	}
	if deletion, err := j.DeletionOf(t.Channel, message); deletion != nil || err != nil {
		return nil, err
	}
	id := message.ID()
	owed := &wire.Content{
		Kind: wire.Kind_KIND_DELETION, Channel: t.Channel, Payload: id[:], Moderates: true,
		User: standIn, Key: chain.DeletionKey(id), Sender: make([]byte, len(identity.Key{})), Salt: make([]byte, chain.SaltBytes),
	}
	if t.Deletion == nil {
		return owed, nil
	}
	name := NameOfRecord(t.Channel, t.Deletion)
	rival, err := j.kept(name)
	if rival != nil || err != nil {
		return owed, err
	}
	held, err := j.HeldKey(name)
	if !held.Decided() {
		sender, salt := t.Deletion.Sender(), t.Deletion.Salt()
		owed.User, owed.Key, owed.Sender, owed.Salt = name.User, name.Key, sender[:], salt[:]
	}
	return owed, err
}

// messageOf returns the message that the shard keeps and a tombstone covers, or nil. Stores of old
// releases can have one key twice, so the ID comes first. In a state log, a value's latest copy does.
func (j Judge) messageOf(t Tombstone) (chain.Record, error) {
	if t.IsErasure() || t.IsTrace() || t.Stamp() < j.Cutoff.In(t.Channel) {
		return nil, nil
	}
	names := []Name{{Channel: t.Channel, ID: t.Message.ID()}, t.Name()}
	if wire.IsStateLog(t.Channel) {
		slices.Reverse(names)
	}
	for _, name := range names {
		if record, err := j.kept(name); err != nil || record != nil && t.Covers(record) {
			return record, err
		}
	}
	return nil, nil
}

// Survivor is the ledger from which a force begins an epoch.
type Survivor interface {
	Ledger
	// EachTombstone visits all of the shard's set, in an order that depends only on what it holds.
	EachTombstone(visit func(Tombstone) error) error
	Force() Force
}

// Force is what a survivor knows beside its ledger.
type Force struct {
	// LogEpoch is the epoch of its copy.
	LogEpoch uint32
	// Now is the present time by its seats' clocks.
	Now chain.Stamp
	// LoggedStamps has the stamp that each entry had in the log, for as many as came from there.
	LoggedStamps []chain.Stamp
}

// Found is Entries for the rest of a survivor's log, which it alone applies, in the epoch that a force begins. It then saves
// every deletion that the copy owes, so the epoch never serves that text.
func Found(survivor Survivor, shard, epoch uint32, from *savepb.Progress, entries []*raftpb.Entry) (*Changes, error) {
	return walk(survivor, shard, epoch, from, entries, survivor)
}

func (o *overlay) redelete(survivor Survivor) error {
	judge, debts := Judge{Find: o.Find, Tombstones: o.Tombstones, Cutoff: o.cutoff, Epoch: o.epoch}, map[chain.ID]debt{}
	err := survivor.EachTombstone(func(t Tombstone) error {
		owed, err := judge.Owed(t)
		target := chain.IDFromBytes(owed.GetPayload())
		switch {
		case owed == nil || o.deleted[target] || debts[target].dated:
		case t.Deletion == nil:
			debts[target] = debt{owed, o.force.Now, false}
		default:
			notes, failure := judge.targets(onlyLoggedKey(t))
			if err = cmp.Or(err, failure); len(notes) == 0 {
				debts[target] = debt{owed, t.Deletion.ID().Stamp(), true}
			} else {
				debts[target] = debt{owed, o.force.Now, false}
			}
		}
		return err
	})
	inOrder := func(a, b debt) int {
		return cmp.Or(cmp.Compare(a.stamp, b.stamp), slices.Compare(a.Payload, b.Payload))
	}
	for _, d := range slices.SortedFunc(maps.Values(debts), inOrder) {
		if err != nil {
			return err
		}
		step := Step{From: o.stamp, To: max(o.stamp+1, d.stamp) - 1, Saves: true, Cutoff: o.cutoff}
		o.stamp, o.steps = step.To, append(o.steps, step)
		_, err = o.save(d.Content, false)
	}
	return err
}

// OnlyLogged returns the note that a tombstone comes from an entry which may never have been committed. Others may then have
// told readers that its time was complete without it.
func OnlyLogged(t Tombstone) Tombstone {
	return aliasMadeAt(t.Deletion.ID(), onlyLoggedKey(t), t.Deletion.ID())
}

func onlyLoggedKey(t Tombstone) string { return aliasKey(t.Channel, onlyLogged, t.Deletion.ID()) }

// debt is a deletion that a survivor owes. It keeps its first stamp, if it was committed, so a reader that polls by time has it once.
// Otherwise it gets the time of the force, since such a reader may have been told that any earlier time is complete.
type debt struct {
	*wire.Content
	stamp chain.Stamp
	dated bool
}
