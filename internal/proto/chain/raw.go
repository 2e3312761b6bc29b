package chain

// AppendWithID appends a copy of a record that has another ID.
func AppendWithID(dst []byte, r Record, id ID) []byte {
	return append(append(append(dst, r[:idOffset]...), id[:]...), r[senderOffset:]...)
}

// Text returns the salt and the payload of a record that is not Erased. They share its memory.
func (r Record) Text() []byte { return r[r.saltOffset():] }
