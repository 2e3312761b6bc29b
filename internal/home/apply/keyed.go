package apply

import (
	"bytes"
	"math"
	"slices"
	"time"

	"github.com/shardline/shardline/internal/proto/chain"
	"github.com/shardline/shardline/internal/proto/keyed"
	"github.com/shardline/shardline/internal/proto/wire"
)

// StateLedger is a seat's index of its channels' state. It lags the applied log, so only a leader asks it, before the log.
type StateLedger interface {
	// Holding returns what a slot's owner has about the same message, and looks some names up.
	Holding(log string, of keyed.Slot, nameHashes []string) (Holding, error)
	// IsLatest reports whether a record is known to have a slot's value, by all that has been applied.
	IsLatest(log string, slot keyed.Slot, id chain.ID) (bool, error)
}

// Holding is what one owner has in a state log up to a seq: how many entries, and which of some names.
type Holding struct {
	Through uint64
	Count   int
	Has     map[string]bool
}

// Subject decides a write to a channel's state that is about no message there. It also returns that message.
// Only the leader can ask whether it has been deleted, before the log, as with Deletion.
func (j Judge) Subject(send *wire.Content) (chain.Record, Outcome, error) {
	slot, ok := keyed.SlotOf(send.User, send.Key)
	if ok && slot.About.IsZero() {
		return nil, Outcome{}, nil
	} else if !ok {
		return nil, Outcome{Problem: wire.Problemf(wire.Code_CODE_INVALID, "the send is malformed")}, nil
	}
	return j.subject(send, slot.About)
}

func (j Judge) subject(send *wire.Content, id chain.ID) (chain.Record, Outcome, error) {
	message, err := j.kept(Name{Channel: wire.ChannelOf(send.Channel), ID: id})
	if err == nil && (message == nil || message.Kind() != wire.Kind_KIND_POST) {
		return nil, Outcome{Problem: wire.Problemf(wire.Code_CODE_INVALID, "the channel keeps no message with that ID")}, nil
	}
	return message, Outcome{}, err
}

// judgeSubject knows that a force gives the messages in the rest of the survivor's log the new epoch.
func (o *overlay) judgeSubject(judge Judge, send *wire.Content) (Outcome, error) {
	_, outcome, err := judge.Subject(send)
	switch slot, ok := keyed.SlotOf(send.User, send.Key); {
	case !ok || !outcome.Decided() || slot.About.Epoch() > o.loggedIn:
	case slot.About.Stamp() < judge.Horizon:
		// A value that is copied forward names its message as it did at first. The leader refuses such an ID in any other write.
		for epoch := slot.About.Epoch() + 1; epoch <= o.epoch && outcome.Decided(); epoch++ {
			_, outcome, err = judge.subject(send, inEpoch(slot.About, epoch))
		}
	case slot.About.Epoch() == o.loggedIn:
		_, outcome, err = judge.subject(send, inEpoch(slot.About, o.epoch))
	}
	return outcome, err
}

// repeatsReplaced reports whether a write may be the one that made a record whose value has been replaced since. Only the
// device that sent it could show otherwise, and a retry through another must neither fail nor write again.
func repeatsReplaced(send *wire.Content, record chain.Record) bool {
	sender := record.Sender()
	return send.Kind == wire.Kind_KIND_STATE && record.Erased() && !bytes.Equal(sender[:], send.Sender)
}

// A value leaves the disks without a deletion in the log. In its tombstone, a deletion by no user stands for the record that
// ended it, and that one's key says how.
const (
	replacedKey = "replaced"
	clearedKey  = "cleared"
	// valueTombstoneLife is added to the retention, so that even a short one leaves a bridge time to return and purge.
	valueTombstoneLife = 24 * time.Hour
)

// Ending is the way in which a record ceases to have its entry's value.
type Ending int

const (
	// Replaced values are purged from data that no log reaches, but a backup brings them back.
	Replaced Ending = iota
	// Cleared values are also deleted again after a force.
	Cleared
	// Copied values live on in a later record. Data that can be forced from keeps them until that one ends.
	Copied
)

// copiedSalt marks a kind of replacement, since bridges of level 1 would take a third key for a user's deletion.
var copiedSalt = [chain.SaltBytes]byte{1}

// NewValueTombstone returns the tombstone of a value that ended with a later record.
func NewValueTombstone(log string, value chain.Record, endedBy chain.ID, how Ending) Tombstone {
	id := value.ID()
	deletion := chain.Fields{Kind: wire.Kind_KIND_DELETION, ID: endedBy, Key: replacedKey, Payload: id[:]}
	switch how {
	case Cleared:
		deletion.Key = clearedKey
	case Copied:
		deletion.Salt = copiedSalt
	case Replaced:
	}
	return NewTombstone(log, value, chain.AppendRecord(nil, deletion))
}

// IsCopy reports whether a record of a state log saves an old value again, which may be erased. A new write has another salt.
func IsCopy(record, of chain.Record) bool {
	return record.ID().Stamp() > of.ID().Stamp()+stampsIn(keyed.KeyLife) &&
		bytes.Equal(chain.AppendErased(nil, chain.AppendWithID(nil, record, of.ID())), chain.AppendErased(nil, of))
}

// IsClearing reports whether the tombstone's value was Cleared.
func (t Tombstone) IsClearing() bool { return t.endedAs(clearedKey) }

// LivesOn reports whether the tombstone's value was Copied.
func (t Tombstone) LivesOn() bool { return t.endedAs(replacedKey) && t.Deletion.Salt() == copiedSalt }

// WithoutLasting leaves out the tombstones of Copied values, unless another says that a copy has ended.
func WithoutLasting(all []Tombstone) []Tombstone {
	return slices.DeleteFunc(slices.Clone(all), func(t Tombstone) bool {
		return t.LivesOn() && !slices.ContainsFunc(all, func(end Tombstone) bool { return !end.LivesOn() && IsCopy(end.Message, t.Message) })
	})
}

// ClearedAfter reports whether a clearing came after a record of its log. logged is that one's ID as it was before any force.
func (t Tombstone) ClearedAfter(id, logged chain.ID) bool {
	clearing := t.Deletion.ID()
	if id.Epoch() != clearing.Epoch() {
		id = logged
	}
	return id.Stamp() <= clearing.Stamp() && (id.Epoch() < clearing.Epoch() || id.Epoch() == clearing.Epoch() && id.Seq() < clearing.Seq())
}

// Spares reports whether a copy of an epoch, which a force may yet begin from, must keep the tombstone's value.
func (t Tombstone) Spares(epoch uint32) bool { return t.LivesOn() || t.UndoneIn(epoch) }

func (t Tombstone) endedAs(key string) bool {
	return t.Deletion != nil && len(t.Deletion.User()) == 0 && string(t.Deletion.Key()) == key
}

// UndoneIn reports whether the tombstone's value may be its entry's latest again in an epoch, since a force can have lost the write
// that replaced it. No deletion follows, so a copy of that epoch which erased the value would differ from the others.
func (t Tombstone) UndoneIn(epoch uint32) bool {
	return t.endedAs(replacedKey) && t.Deletion.ID().Epoch() < epoch
}

// Expiry returns the cutoff after which the tombstone goes. Retention takes no value, so a value's counts from its end.
func (t Tombstone) Expiry() chain.Stamp {
	switch life, _ := chain.StampsIn(valueTombstoneLife.Milliseconds()); {
	case !wire.IsStateLog(t.Channel):
		return t.Stamp()
	case t.Deletion == nil:
		return math.MaxInt64
	default:
		return t.Deletion.ID().Stamp() + life
	}
}

// EndedBefore reports whether the tombstone is of a value that ended before a Horizon. It then goes, whatever the retention is.
func (t Tombstone) EndedBefore(horizon chain.Stamp) bool {
	return wire.IsStateLog(t.Channel) && t.Expiry() < horizon
}

// owedForValue is Owed for what NewValueTombstone returns.
func (j Judge) owedForValue(t Tombstone) (*wire.Content, error) {
	if t.endedAs(replacedKey) {
		return nil, nil
	}
	if clearing, err := j.Find(Name{Channel: t.Channel, ID: t.Deletion.ID()}); clearing != nil || err != nil {
		return nil, err
	}
	return j.Owed(Tombstone{Channel: t.Channel, Message: t.Message})
}
