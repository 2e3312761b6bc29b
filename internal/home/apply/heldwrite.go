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

func heldWriteName(write Name) Name {
	sum := sha256.Sum256(slices.Concat([]byte{byte(len(write.Channel)), byte(len(write.User))}, []byte(write.Channel+write.User+write.Key)))
	return Name{User: nobody, Key: heldWriteLabel + base64.RawURLEncoding.EncodeToString(sum[:16])}
}

func disguise(name Name, sender []byte) identity.Key {
	return sha256.Sum256(slices.Concat(sender, []byte(name.Key)))
}

func (t Tombstone) holdsAWrite() bool {
	return t.IsTrace() && strings.HasPrefix(string(t.Message.Key()), heldWriteLabel)
}

// HeldWrite decides a peer's attempt under such a key, as Repeat would by the write's record. Only the leader asks, before the log.
func (j Judge) HeldWrite(send *wire.Content) (outcome Outcome, _ error) {
	if j.Epoch == 0 || send.Kind != wire.Kind_KIND_STATE || len(send.FirstId) > 0 {
		return Outcome{}, nil
	}
	name := heldWriteName(NameOf(send))
	known, err := j.Tombstones(name)
	for _, t := range known {
		switch {
		case t.Stamp() < j.Horizon:
		case t.Message.Sender() != disguise(name, send.Sender) || t.Message.Held(send.Salt, send.Payload):
			return Outcome{ID: t.Message.ID()}, nil
		default:
			outcome = keyOfDeleted(t.Message.ID())
		}
	}
	return outcome, err
}
