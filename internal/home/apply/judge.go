package apply

import (
	"bytes"
	"time"

	"github.com/shardline/shardline/internal/proto/chain"
	"github.com/shardline/shardline/internal/proto/identity"
	"github.com/shardline/shardline/internal/proto/wire"
)

// MaxLifetime is how far ahead of group time an attempt may expire.
const MaxLifetime = 30 * time.Second

// Outcome is what became of an attempt: an ID or a Problem.
type Outcome struct {
	ID      chain.ID
	Problem *wire.Problem
	// TimeMs is the group time at which it was found expired or left the log, or up to which a refused send is unsaved.
	TimeMs int64
}

// Decided reports whether the Outcome is set.
func (o Outcome) Decided() bool { return o.Problem != nil || !o.ID.IsZero() }

// Judge holds the rules for an attempt. They bind when its entry is applied; the leader also
// consults them before the log, to turn away what cannot pass.
type Judge struct {
	Find        func(Name) (chain.Record, error)
	Now, Cutoff chain.Stamp
}

// Repeat decides an attempt whose send key has been used.
func (j Judge) Repeat(send *wire.Send) (Outcome, error) {
	record, err := j.kept(NameOf(send))
	switch {
	case record == nil:
		return Outcome{}, err
	case record.Erased() && !send.Deletes, bytes.Equal(record.Payload(), send.Payload) && record.Deletes().IsZero() != send.Deletes:
		// The key of a deleted message stays used, so a retry does not bring it back.
		return Outcome{ID: record.ID()}, nil
	}
	return Outcome{Problem: wire.Problemf(wire.Code_CODE_KEY_REUSED, "the send key already names another payload")}, nil
}

// Obstacle decides an attempt that cannot be saved now. With inLine, the send that it is behind
// is on its way through the log, and counts as saved.
func (j Judge) Obstacle(send *wire.Send, inLine bool) (Outcome, error) {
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

// Deletion decides an attempt to delete what it may not. One that repeats another is saved too, since a seat
// that is being refilled may have erased the message already, and all must decide alike.
func (j Judge) Deletion(send *wire.Send) (Outcome, error) {
	target, err := j.kept(Name{Channel: send.Channel, ID: chain.IDFromBytes(send.Payload)})
	switch {
	case err != nil:
		return Outcome{}, err
	case target == nil || !target.Deletes().IsZero():
		return Outcome{Problem: wire.Problemf(wire.Code_CODE_INVALID, "the channel keeps no message with that ID")}, nil
	case !send.Moderates && string(target.User()) != send.User:
		return Outcome{Problem: wire.Problemf(wire.Code_CODE_DENIED, "only its author or a moderator may delete a message")}, nil
	}
	return Outcome{}, nil
}

// kept goes by the logged cutoff, not by what this seat has got round to deleting.
func (j Judge) kept(name Name) (chain.Record, error) {
	record, err := j.Find(name)
	if err != nil || record == nil || record.ID().Stamp() < j.Cutoff {
		return nil, err
	}
	return record, nil
}

// wellFormed repeats the bridge's checks, since an entry that cannot be applied would stop all three seats.
func wellFormed(send *wire.Send) bool {
	return len(send.Salt) == chain.SaltBytes && len(send.Sender) == len(identity.Key{}) &&
		max(len(send.Channel), len(send.User), len(send.Key)) <= chain.MaxNameBytes &&
		len(send.Payload) <= chain.MaxPayloadBytes && (!send.Deletes || chain.IDFromBytes(send.Payload).Seq() > 0)
}
