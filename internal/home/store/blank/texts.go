// Package blank overwrites chosen messages in the files of a database that can no longer be opened, and leaves every other
// byte where it is. It follows a file's structure wherever that is sound, and searches only the bytes of what is damaged.
package blank

import (
	"slices"

	"github.com/shardline/shardline/internal/home/apply"
	"github.com/shardline/shardline/internal/home/replica/savepb"
	"github.com/shardline/shardline/internal/proto/chain"
	"github.com/shardline/shardline/internal/proto/wire"
)

// Chooser is shown each text that a file still has, and says whether it must go.
type Chooser interface {
	// Record is asked about a stored message, and Logged about a post in a Raft entry.
	Record(chain.Record) bool
	Logged(*wire.Content) bool
	// Pair is shown each sound key and value.
	Pair(key, value []byte)
	// Possible reports whether the network can have given an ID.
	Possible(chain.ID) bool
}

// The store keeps a record behind its chain hash, and an entry behind its term, under a key that begins with entryKind.
const (
	hashBytes, termBytes = len(chain.Hash{}), 8
	entryKind            = 'l'
)

// blanker works on one file.
type blanker struct {
	Chooser
	changed bool
}

// pair takes one of the store's keys and its value.
func (b *blanker) pair(key, value []byte) {
	if len(key) > 0 && key[0] == entryKind {
		b.entry(value[min(termBytes, len(value)):])
	} else if record, err := chain.NextRecord(value[min(hashBytes, len(value)):]); err == nil && hashBytes+len(record) == len(value) && plausible(record) {
		b.record(record)
	}
	b.Pair(key, value)
}

func (b *blanker) entry(data []byte) {
	var batch savepb.Batch
	if batch.UnmarshalVTUnsafe(data) != nil {
		b.search(data)
		return
	}
	for _, encoded := range batch.Sends {
		if send := parseSend(encoded); send != nil {
			b.send(send)
		}
	}
}

func (b *blanker) record(record chain.Record) {
	if !record.Erased() && record.Kind() == wire.Kind_KIND_POST && !apply.IsBlank(record.Text()) && b.Record(record) {
		clear(record.Text())
		b.changed = true
	}
}

func (b *blanker) send(send *wire.Content) {
	if send.Kind == wire.Kind_KIND_POST && !apply.IsBlank(send.Salt, send.Payload) && b.Logged(send) {
		clear(send.Salt)
		clear(send.Payload)
		b.changed = true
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
