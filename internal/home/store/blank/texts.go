// Package blank overwrites chosen messages in the files of a database that can no longer be opened, and leaves every other
// byte where it is. It follows a file's structure wherever that is sound, and searches only the bytes of what is damaged.
package blank

import (
	"slices"

	"github.com/shardline/shardline/internal/home/replica/savepb"
	"github.com/shardline/shardline/internal/home/store/rawfile"
	"github.com/shardline/shardline/internal/proto/chain"
	"github.com/shardline/shardline/internal/proto/wire"
)

// Chooser is shown each text that a file still has, and says whether it must go.
type Chooser interface {
	// Record is asked about a stored message, and Logged about a post in a Raft entry. The key is nil where it is damaged.
	Record(key []byte, record chain.Record) bool
	// The entry's stamp is zero where that is damaged.
	Logged(post *wire.Content, entry chain.Stamp) bool
	// Pair is shown each sound key and value that only the store can have written.
	Pair(key, value []byte)
	// Possible reports whether the network can have given an ID.
	Possible(chain.ID) bool
}

// The store keeps a record behind its chain hash, and an entry behind its term. A key begins with its kind.
const (
	hashBytes, termBytes                     = len(chain.Hash{}), 8
	entryKind, recordKind, format1RecordKind = 'l', 'm', 'r'
)

// blanker works on one file.
type blanker struct {
	Chooser
	changed bool
}

// write goes by the key, since a name in any other value can look like a record.
func (b *blanker) write(w rawfile.Write) {
	switch {
	case len(w.Key) == 0 || w.Op != rawfile.Set:
	case w.Key[0] == entryKind:
		b.entry(w.Value[min(termBytes, len(w.Value)):])
	case w.Key[0] == recordKind || w.Key[0] == format1RecordKind:
		if record, err := chain.NextRecord(w.Value[min(hashBytes, len(w.Value)):]); err == nil && plausible(record) {
			b.blank(b.chosenOfRecord(w.Key, record))
		}
	}
}

func (b *blanker) entry(data []byte) {
	var batch savepb.Batch
	if batch.UnmarshalVTUnsafe(data) != nil {
		b.search(data)
		return
	}
	for i, encoded := range batch.Sends {
		if send := parseSend(encoded); send != nil && !slices.Contains(batch.Erased, uint32(i)) {
			b.blank(b.chosenOfSend(send, chain.Stamp(batch.Stamp)))
		}
	}
}

// chosenOfRecord returns its salt and its payload, if those must go.
func (b *blanker) chosenOfRecord(key []byte, record chain.Record) [][]byte {
	if record.Erased() || !record.Kind().HasText() {
		return nil
	}
	if salt, payload := record.SaltAndPayload(); !chain.IsBlanked(salt, payload) && b.Record(key, record) {
		return [][]byte{salt, payload}
	}
	return nil
}

func (b *blanker) chosenOfSend(send *wire.Content, entry chain.Stamp) [][]byte {
	if send.Kind.HasText() && !chain.IsBlanked(send.Salt, send.Payload) && b.Logged(send, entry) {
		return [][]byte{send.Salt, send.Payload}
	}
	return nil
}

// blank takes a chosen text that a recovery may read.
func (b *blanker) blank(chosen [][]byte) {
	if chosen != nil {
		chain.Blank(chosen[0], chosen[1])
		b.changed = true
	}
}

func (b *blanker) clear(parts ...[]byte) {
	for _, part := range parts {
		b.changed = b.changed || !chain.AllZeros(part)
		clear(part)
	}
}

// across runs a change on pieces as if they followed each other.
func across(pieces [][]byte, change func(joined []byte)) {
	joined := slices.Concat(pieces...)
	change(joined)
	for _, piece := range pieces {
		joined = joined[copy(piece, joined):]
	}
}
