package chain

import (
	"bytes"
	"encoding/binary"
	"fmt"

	"github.com/oklog/ulid/v2"
)

// A post that a force has displaced is saved under a new ID, and keeps its first one in the send key's field:
//
//	send key | " first_id=" | the ID's 26 characters | spaces, until the field is longer than any send key
//
// So the chain hash covers it, erasure keeps it, and no sender can produce it. A reader that does not know
// the form takes the record for an ordinary post with a long key, which is still printable UTF-8.
const firstIDLabel = " first_id="

func keyField(key string, first ID) string {
	if first.IsZero() {
		return key
	}
	field := key + firstIDLabel + first.String()
	return fmt.Sprintf("%s%*s", field, max(MaxNameBytes+1-len(field), 0), "")
}

func (r Record) splitKeyField() (key []byte, first ID) {
	field := r[r.keyOffset()+1 : r.saltOffset()]
	if len(field) <= MaxNameBytes {
		return field, ID{}
	}
	unpadded := bytes.TrimRight(field, " ")
	idAt := max(len(unpadded)-ulid.EncodedSize, 0)
	key, labelled := bytes.CutSuffix(unpadded[:idAt], []byte(firstIDLabel))
	first, err := ParseID(string(unpadded[idAt:]))
	if !labelled || err != nil {
		return field, ID{}
	}
	return key, first
}

// Displaced reports whether the post was first saved under another ID, and has been recovered or postponed since.
func (r Record) Displaced() bool {
	_, first := r.splitKeyField()
	return !first.IsZero()
}

// FirstID returns the ID under which the message was first saved, which is its own unless it is Displaced.
func (r Record) FirstID() ID {
	if _, first := r.splitKeyField(); !first.IsZero() {
		return first
	}
	return r.ID()
}

// AsFirst returns the record as it was first saved, though still erased if this one is. That is the record itself unless it is Displaced.
func (r Record) AsFirst() Record {
	key, first := r.splitKeyField()
	if first.IsZero() {
		return r
	}
	return r.withKeyField(first, string(key))
}

// Displace returns a copy of a post that has another ID, and keeps the first.
func (r Record) Displace(id ID) Record {
	return r.withKeyField(id, keyField(string(r.Key()), r.FirstID()))
}

// WithKey returns a copy that has another send key, and so is no longer part of its chain.
func (r Record) WithKey(key string) Record {
	_, first := r.splitKeyField()
	return r.withKeyField(r.ID(), keyField(key, first))
}

func (r Record) withKeyField(id ID, field string) Record {
	changed := AppendWithID(make([]byte, 0, len(r)+len(field)), r[:r.keyOffset()], id)
	changed = append(append(append(changed, byte(len(field))), field...), r[r.saltOffset():]...)
	binary.BigEndian.PutUint32(changed, uint32(len(changed)-lengthBytes))
	return changed
}
