package apply

import (
	"bytes"

	"github.com/shardline/shardline/internal/proto/chain"
	"github.com/shardline/shardline/internal/proto/wire"
)

// Likeness is what a seat can tell of a payload, beside that of a write whose value has ended.
type Likeness int

// The likenesses.
const (
	Incomparable Likeness = iota
	SameValue
	OtherValue
)

// repeatOfEnded decides a write under the send key of one whose record has lost its value. No outcome saves anything,
// so seats that can tell more or less still apply alike.
func (j Judge) repeatOfEnded(send *wire.Content, ended chain.Record) (Outcome, error) {
	likeness, err := Incomparable, error(nil)
	if j.CompareReplaced != nil {
		likeness, err = j.CompareReplaced(send.Channel, ended, send.Payload)
	}
	if likeness == Incomparable {
		likeness = likenessBySalt(send, ended, sentBy(send, ended))
	}
	return j.outcomeOf(send, likeness, ended), err
}

func sentBy(send *wire.Content, record chain.Record) bool {
	sender := record.Sender()
	return bytes.Equal(sender[:], send.Sender)
}

// likenessBySalt needs no print, but only the device that made a write can make its salt again.
func likenessBySalt(send *wire.Content, ended chain.Record, sameDevice bool) Likeness {
	switch lacksHash := ended.WasBlanked() && !ended.LacksSaltTag(); {
	case ended.Held(send.Salt, send.Payload):
		return SameValue
	case sameDevice && !lacksHash:
		return OtherValue
	}
	return Incomparable
}

func (j Judge) outcomeOf(send *wire.Content, likeness Likeness, ended chain.Record) Outcome {
	switch likeness {
	case SameValue:
		return savedAs(send, ended)
	case OtherValue:
		return j.keyReused(wire.StateLogPrefix, ended.ID())
	default:
		// A client that does not know the flag must not take this for a reused key either, and write again under a new one.
		problem := wire.Problemf(wire.Code_CODE_INVALID, "a write under this send key was saved, and its value has since been replaced or removed: "+
			"nothing shows whether it was this value, and a new key would overwrite what came later")
		problem.Superseded = true
		return Outcome{Problem: problem}
	}
}
