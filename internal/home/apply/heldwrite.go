package apply

import (
	"crypto/sha256"
	"encoding/base64"
	"slices"
	"strings"

	"github.com/shardline/shardline/internal/proto/chain"
	"github.com/shardline/shardline/internal/proto/identity"
	"github.com/shardline/shardline/internal/proto/wire"
)

// A stranded write is not saved again once a later one has changed its entry. Its send key must still count as used, or a repeat
// would overwrite that later one. So the set holds the key, in the form of a trace that matches no message and names nobody.
// A tombstone would also delete the value, from a copy that has no later one.

const heldWriteLabel = "!"

// HoldKeyOf returns what holds the send key of a write.
func HoldKeyOf(log string, write chain.Record) Tombstone {
	name, sender := heldWriteName(NameOfRecord(log, write)), write.Sender()
	fields := chain.Fields{ID: write.FirstID(), Sender: disguise(name, sender[:]), User: name.User, Key: name.Key}
	return Tombstone{Message: chain.AppendErasedAs(nil, write, fields)}
}

// HoldHashedKey returns what holds a post's or a write's send key through a move. It has no sender, so it proves no repeat.
func HoldHashedKey(hash string, id chain.ID) Tombstone {
	return NewTombstone("", chain.AppendRecord(nil, chain.Fields{ID: id, User: nobody, Key: hash}), nil)
}

// KeyHash stands for the send key that a tombstone holds, with its channel and user.
func (t Tombstone) KeyHash() string {
	if t.HoldsAKey() {
		return string(t.Message.Key())
	}
	return heldWriteName(t.Name()).Key
}

func heldWriteName(name Name) Name {
	sum := sha256.Sum256(slices.Concat([]byte{byte(len(name.Channel)), byte(len(name.User))}, []byte(name.Channel+name.User+name.Key)))
	return Name{User: nobody, Key: heldWriteLabel + base64.RawURLEncoding.EncodeToString(sum[:16])}
}

// heldPost decides a post under the key of a deleted one that a force has lost, in this network or before a move.
func (j Judge) heldPost(name Name) (Outcome, error) {
	outcome, err := j.HeldKey(name)
	if err != nil || outcome.Decided() || !j.Import.GetHoldsKeys() {
		return outcome, err
	}
	known, err := j.Tombstones(heldWriteName(name))
	for _, t := range known {
		if t.Stamp() >= j.Cutoff.In(name.Channel) {
			return keyOfDeleted(t.Message.ID()), nil
		}
	}
	return Outcome{}, err
}

func disguise(name Name, sender []byte) identity.Key {
	return sha256.Sum256(slices.Concat(sender, []byte(name.Key)))
}

// HoldsAKey reports whether the tombstone came from HoldKeyOf or HoldHashedKey.
func (t Tombstone) HoldsAKey() bool {
	return t.IsTrace() && strings.HasPrefix(string(t.Message.Key()), heldWriteLabel)
}

// heldWrite decides a write under such a key, or under that of an erased value which a force has lost.
func (j Judge) heldWrite(send *wire.Content) (Outcome, error) {
	erased, err := j.heldBy(NameOf(send))
	if erased != nil {
		return j.outcomeOf(send, likenessBySalt(send, erased, sentBy(send, erased)), erased), nil
	} else if err != nil || j.Epoch == 0 && !j.Import.GetHoldsKeys() || len(send.FirstId) > 0 {
		return Outcome{}, err
	}
	name := heldWriteName(NameOf(send))
	known, err := j.Tombstones(name)
	var outcome Outcome
	for _, t := range known {
		if t.Stamp() < j.Horizon {
			continue
		}
		// Two histories can each have stranded a write under the key. It is reused only if it is so for both.
		switch likeness := likenessBySalt(send, t.Message, t.Message.Sender() == disguise(name, send.Sender)); {
		case likeness == SameValue:
			return savedAs(send, t.Message), nil
		case likeness == Incomparable || !outcome.Decided():
			outcome = j.outcomeOf(send, likeness, t.Message)
		}
	}
	return outcome, err
}
