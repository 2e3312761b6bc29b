package apply

import (
	"bytes"
	"slices"
	"time"

	"github.com/shardline/shardline/internal/home/replica/savepb"
	"github.com/shardline/shardline/internal/proto/chain"
	"github.com/shardline/shardline/internal/proto/expiry"
	"github.com/shardline/shardline/internal/proto/feature"
	"github.com/shardline/shardline/internal/proto/identity"
	"github.com/shardline/shardline/internal/proto/keyed"
	"github.com/shardline/shardline/internal/proto/wire"
)

// MaxLifetime is how far ahead of group time an attempt may expire.
const MaxLifetime = 30 * time.Second

// CutoffLeap is how much the cutoff may gain on group time. Any more turns away all attempts from before, so a key
// that is far from expiring lasts for them, and their sender need not wait for them to lapse.
const CutoffLeap = time.Second

// Outcome is what became of an attempt: an ID or a Problem.
type Outcome struct {
	ID      chain.ID
	Problem *wire.Problem
	// TimeMs is the group time at which it was found expired or left the log, or up to which a refused send is unsaved.
	TimeMs int64
	// Repeat and Overtaken go with the ID of a write to state, as in wire.Ack.
	Repeat, Overtaken bool
}

// Decided reports whether the Outcome is set.
func (o Outcome) Decided() bool { return o.Problem != nil || !o.ID.IsZero() }

// Judge holds the rules for an attempt. They bind when its entry is applied; the leader also
// consults them before the log, to turn away what cannot pass.
type Judge struct {
	Find func(Name) (chain.Record, error)
	// Tombstones, PostponedTo and CompareReplaced are not needed to apply an entry.
	CompareReplaced func(log string, write chain.Record, payload []byte) (Likeness, error)
	Tombstones      func(Name) ([]Tombstone, error)
	PostponedTo     func(logged chain.Stamp, by *savepb.End) (chain.Stamp, error)
	Now             chain.Stamp
	Cutoff          expiry.Cutoff
	// Horizon is left at zero for Owed, which must find a value by its send key however old it is.
	Horizon chain.Stamp
	Epoch   uint32
	Import  *savepb.Import
}

// Repeat decides an attempt whose send key has been used, and any while an import may yet use its key.
func (j Judge) Repeat(send *wire.Content) (Outcome, error) {
	if j.Import.GetClosed() {
		return Outcome{Problem: ProblemOfImport(j.Import)}, nil
	}
	record, err := j.kept(NameOf(send))
	switch {
	case record == nil:
		return Outcome{}, err
	case record.Erased() && send.Kind == wire.Kind_KIND_STATE:
		return j.repeatOfEnded(send, record)
	case repeats(send, record):
		return savedAs(send, record), nil
	case record.Erased():
		return keyOfDeleted(record.ID()), nil
	}
	return j.keyReused(send.Channel, record.ID()), nil
}

// savedAs answers an attempt with the record that has its send key and its payload.
func savedAs(send *wire.Content, record chain.Record) Outcome {
	return Outcome{ID: record.ID(), Repeat: send.Kind == wire.Kind_KIND_STATE && !record.HasSalt(send.Salt)}
}

func (j Judge) keyReused(log string, by chain.ID) Outcome {
	problem := wire.Problemf(wire.Code_CODE_KEY_REUSED, "the send key already names another payload")
	problem.KeyLasts = by.Time().Sub(max(j.Cutoff.All, j.Cutoff.In(log)).Time()) > MaxLifetime+CutoffLeap
	return Outcome{Problem: problem}
}

// UsedKey is Repeat, also for a key that only a tombstone holds. Only the leader asks, before the log.
func (j Judge) UsedKey(send *wire.Content) (Outcome, error) {
	outcome, err := j.usedAsItIs(send)
	if err != nil || outcome.Decided() || send.Kind != wire.Kind_KIND_STATE || j.Epoch == 0 && j.Import == nil {
		return outcome, err
	}
	return j.usedAboutOtherID(send)
}

func (j Judge) usedAsItIs(send *wire.Content) (Outcome, error) {
	outcome, err := j.Repeat(send)
	switch {
	case err != nil || outcome.Decided():
		return outcome, err
	case send.Kind == wire.Kind_KIND_STATE:
		return j.heldWrite(send)
	}
	return j.heldPost(NameOf(send))
}

// repeats reports whether a send provably is the one that made a record.
func repeats(send *wire.Content, record chain.Record) bool {
	switch target := record.Deletes(); {
	case send.Kind != record.Kind():
		return false
	case send.Deletes():
		return inEpoch(chain.IDFromBytes(send.Payload), target.Epoch()) == target
	case record.Erased():
		return record.Held(send.Salt, send.Payload)
	default:
		return bytes.Equal(record.Payload(), send.Payload)
	}
}

func inEpoch(id chain.ID, epoch uint32) chain.ID {
	return chain.NewID(id.Stamp(), id.Shard(), epoch, id.Seq())
}

// Retarget has a deletion name its message by the ID that it has now, and returns that message or nil. A force
// gives the rest of the survivor's log the next epoch, under the same stamps and seqs. ends are those of the epochs so far.
func (j Judge) Retarget(send *wire.Content, ends []*savepb.End) (chain.Record, error) {
	named := chain.IDFromBytes(send.Payload)
	if named.Seq() == 0 {
		return nil, nil
	}
	for _, id := range slices.Compact([]chain.ID{named, j.renamed(named, ends)}) {
		if target, err := j.kept(Name{Channel: send.Channel, ID: id}); target != nil || err != nil {
			send.Payload = id[:]
			return target, err
		}
	}
	return nil, nil
}

// renamed returns the ID that a force can have given a message, or else its own. Any other message in that place is a
// later one, which has the same stamp only because the clocks went back.
func (j Judge) renamed(id chain.ID, ends []*savepb.End) chain.ID {
	if end, next := j.forceOver(id, ends); end != nil {
		return inEpoch(id, next)
	}
	return id
}

// forceOver returns the end of an ID's epoch and the epoch that followed, or nil if that force saved nothing so late.
func (j Judge) forceOver(id chain.ID, ends []*savepb.End) (_ *savepb.End, next uint32) {
	next = j.Epoch
	for _, end := range slices.Backward(ends) {
		if end.Epoch == id.Epoch() && uint64(id.Stamp()) <= end.Founded {
			return end, next
		}
		next = end.Epoch
	}
	return nil, 0
}

// Obstacle decides an attempt that cannot be saved now. With inLine, the send that it is behind
// is on its way through the log, and counts as saved.
func (j Judge) Obstacle(send *wire.Content, inLine bool) (Outcome, error) {
	nowMs := j.Now.UnixMilli()
	switch {
	case !wellFormed(send):
		return Outcome{Problem: wire.Problemf(wire.Code_CODE_INVALID, "the send is malformed")}, nil
	case nowMs > send.ExpiresMs:
		return Outcome{Problem: wire.Problemf(wire.Code_CODE_EXPIRED, "the attempt has expired"), TimeMs: nowMs}, nil
	case send.ExpiresMs > nowMs+MaxLifetime.Milliseconds():
		return Outcome{Problem: wire.Problemf(wire.Code_CODE_EXPIRED, "the attempt expires over %v from now", MaxLifetime), TimeMs: nowMs}, nil
	}
	behind := send.Behind
	if behind == nil || inLine || behind.LapsesMs != 0 && nowMs > behind.LapsesMs {
		return Outcome{}, nil
	}
	earlier, err := j.kept(Name{Channel: send.Channel, User: send.User, Key: behind.Key})
	if err != nil {
		return Outcome{}, err
	}
	if earlier != nil && earlier.HasSalt(behind.Salt) {
		return Outcome{}, nil
	}
	return Outcome{Problem: wire.Problemf(wire.Code_CODE_OUT_OF_ORDER, "the send before this one has not been saved")}, nil
}

// Deletion decides an attempt to delete what it may not. Only the leader can keep a repeat out, before the log: a
// seat that is being refilled may have erased the message already, and all must decide alike.
func (j Judge) Deletion(send *wire.Content) (Outcome, error) {
	target, err := j.kept(Name{Channel: send.Channel, ID: chain.IDFromBytes(send.Payload)})
	switch {
	case err != nil:
		return Outcome{}, err
	case wire.IsStateLog(send.Channel) && chain.IDFromBytes(send.Payload).Stamp() < j.Horizon:
		// Only a leader deletes there. Each seat trims such a record in its own time, once it has been replaced.
		return Outcome{}, nil
	case target == nil && chain.IDFromBytes(send.Payload).Epoch() < j.Epoch:
		const detail = "the channel keeps no message with that ID: if a force has stranded it, delete it again once it is recovered"
		return Outcome{Problem: wire.Problemf(wire.Code_CODE_INVALID, detail)}, nil
	case target == nil || feature.Of(target.Kind()).Retention == feature.UntilExpired:
		return Outcome{Problem: wire.Problemf(wire.Code_CODE_INVALID, "the channel keeps no message with that ID")}, nil
	case !send.Moderates && string(target.User()) != send.User:
		return Outcome{Problem: wire.Problemf(wire.Code_CODE_DENIED, "only its author or a moderator may delete a message")}, nil
	}
	return Outcome{}, nil
}

// kept goes by the logged cutoff, not by what this seat has got round to deleting.
func (j Judge) kept(name Name) (chain.Record, error) {
	cutoff := j.Cutoff.In(name.Channel)
	if name.ID.IsZero() {
		cutoff = keyed.KeyCutoffIn(name.Channel, j.Cutoff, j.Horizon)
	}
	record, err := j.Find(name)
	if err != nil || record == nil || record.ID().Stamp() < cutoff {
		return nil, err
	}
	return record, nil
}

// wellFormed repeats the bridge's checks, since an entry that cannot be applied would stop all three seats.
func wellFormed(send *wire.Content) bool {
	return len(send.Salt) == chain.SaltBytes && len(send.Sender) == len(identity.Key{}) &&
		max(len(wire.ChannelOf(send.Channel)), len(send.User), len(send.Key)) <= chain.MaxNameBytes &&
		len(send.Payload) <= chain.MaxPayloadBytes && (!send.Deletes() || chain.IDFromBytes(send.Payload).Seq() > 0) &&
		(len(send.FirstId) == 0 || send.Kind.HasText() && !chain.IDFromBytes(send.FirstId).IsZero())
}
