package store

import (
	"bytes"
	"crypto/sha256"
	"crypto/subtle"
	"slices"

	"github.com/shardline/shardline/internal/home/apply"
	"github.com/shardline/shardline/internal/proto/chain"
)

// A replaced value leaves a print, by which any device's repeat is told from another value under its send key. A print is a hash
// under a secret of the entry's, and that secret is stored only locked by the salt of the current value. So whatever erases that
// value, in any copy, also makes all the entry's prints useless for testing a guess. See journal/state-prints.md.
const (
	secretBytes = 16
	// A print begins with a tag that shows whether the entry still has the same secret.
	printTagBytes = 4
	printSumBytes = 8
)

func hashOf(label string, parts ...[]byte) []byte {
	text := append(make([]byte, 0, 256), label...)
	for _, part := range parts {
		text = append(text, part...)
	}
	sum := sha256.Sum256(text)
	return sum[:]
}

// toggleLock locks a secret by a value's salt, or unlocks it.
func toggleLock(secret []byte, value chain.Record) []byte {
	salt := value.Salt()
	toggled := hashOf("shardline lock\x00", salt[:])[:secretBytes]
	subtle.XORBytes(toggled, toggled, secret)
	return toggled
}

// secretOf returns an entry's secret, or nil if its current value has been erased. An entry's first value stores none.
func secretOf(held slotValue, value chain.Record) []byte {
	switch {
	case value == nil || !hasValue(value) || chain.IsBlanked(value.SaltAndPayload()):
		return nil
	case held.locked == nil:
		salt := value.Salt()
		return hashOf("shardline secret\x00", salt[:])[:secretBytes]
	}
	return toggleLock(held.locked, value)
}

func printOf(secret []byte, write chain.ID, payload []byte) []byte {
	tag, sum := hashOf("shardline tag\x00", secret, write[:]), hashOf("shardline print\x00", secret, write[:], payload)
	return slices.Concat(tag[:printTagBytes], sum[:printSumBytes])
}

// keepPrint notes what a value was before another replaces it, and returns the entry's secret as that other locks it.
func (st *indexStep) keepPrint(log string, held slotValue, successor chain.Record) (locked []byte, _ error) {
	value, err := st.view.recordAt(log, held.id)
	secret := secretOf(held, value)
	if secret == nil {
		return nil, err
	}
	st.rows.set(st.printKey(log, held.id.Seq()), printOf(secret, value.ID(), value.Payload()))
	return toggleLock(secret, successor), nil
}

// CompareReplaced implements apply.StateLedger.
func (s *Shard) CompareReplaced(log string, write chain.Record, payload []byte) (apply.Likeness, error) {
	v, err := s.View()
	if err != nil {
		return apply.Incomparable, err
	}
	defer v.Close()
	kept, err := s.store.get(v.moment, s.printKey(log, write.ID().Seq()))
	if len(kept) != printTagBytes+printSumBytes {
		return apply.Incomparable, err
	}
	secret, err := v.secretOfEntry(log, write)
	if secret == nil {
		return apply.Incomparable, err
	}
	switch offered := printOf(secret, write.ID(), payload); {
	case bytes.Equal(offered, kept):
		return apply.SameValue, nil
	case bytes.Equal(offered[:printTagBytes], kept[:printTagBytes]):
		return apply.OtherValue, nil
	}
	return apply.Incomparable, nil
}

// secretOfEntry returns the present secret of the entry that a record wrote, or nil.
func (v *View) secretOfEntry(log string, write chain.Record) ([]byte, error) {
	slot, isWrite, err := v.slotOf(log, write)
	if !isWrite || err != nil {
		return nil, err
	}
	held, err := v.shard.heldIn(v.moment, log, slot)
	if held.id.IsZero() {
		return nil, err
	}
	value, err := v.recordAt(log, held.id)
	return secretOf(held, value), err
}
