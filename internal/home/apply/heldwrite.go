package apply

import (
	"crypto/sha256"
	"encoding/base64"
	"slices"

	"github.com/shardline/shardline/internal/proto/chain"
	"github.com/shardline/shardline/internal/proto/wire"
)

// A stranded write is not saved again once a later one has changed its entry. Its send key must still count as used, or a repeat
// would overwrite that later one. So the set holds the key, in the form of an alias. A tombstone would also delete the value,
// from a copy that has no later one.

// HoldKeyOf returns what holds the send key of a write.
func HoldKeyOf(log string, write chain.Record) Tombstone {
	return pointerTo(write.FirstID(), heldWriteName(NameOfRecord(log, write)).Key)
}

func heldWriteName(write Name) Name {
	sum := sha256.Sum256(slices.Concat([]byte{byte(len(write.Channel)), byte(len(write.User))}, []byte(write.Channel+write.User+write.Key)))
	return Name{User: nobody, Key: "!" + base64.RawURLEncoding.EncodeToString(sum[:16])}
}

// HeldWrite decides a peer's attempt under such a key. Only the leader asks, before the log.
func (j Judge) HeldWrite(send *wire.Content) (Outcome, error) {
	if j.Epoch == 0 || send.Kind != wire.Kind_KIND_STATE || len(send.FirstId) > 0 {
		return Outcome{}, nil
	}
	known, err := j.Tombstones(heldWriteName(NameOf(send)))
	for _, t := range known {
		if t.Stamp() >= j.Horizon {
			return Outcome{ID: t.pointee()}, nil
		}
	}
	return Outcome{}, err
}
