// Package blank overwrites chosen messages in the files of a database that can no longer be opened. It needs no
// manifest, index or checksum to find them, and leaves every other byte where it is.
package blank

import (
	"slices"
	"time"

	"google.golang.org/protobuf/encoding/protowire"

	"github.com/shardline/shardline/internal/proto/chain"
	"github.com/shardline/shardline/internal/proto/identity"
	"github.com/shardline/shardline/internal/proto/wire"
)

// Chooser is shown each text that a file still has, and says whether it must go.
type Chooser interface {
	// Record is asked about a stored message, and Logged about a post in a Raft entry.
	Record(chain.Record) bool
	Logged(*wire.Content) bool
}

const (
	// sendTag begins each of a savepb.Batch's sends.
	sendTag = 3<<3 | byte(protowire.BytesType)
	// maxBytes is more than any record or logged post takes.
	maxBytes = chain.MaxPayloadBytes + 2<<10
	// firstYear is before any network's first message.
	firstYear, lastYear = 2020, 2200
)

// texts blanks what is chosen, and reports whether anything was. It tries every offset, since damage may have taken the way to
// the next value. It steps over each text that it finds, so that no payload is ever read as a record.
func texts(data []byte, chooser Chooser) (changed bool) {
	for len(data) > 0 {
		size := 1
		if record := recordAt(data); record != nil {
			size = len(record)
			if !record.Erased() && record.Deletes().IsZero() && !isBlank(record.Text()) && chooser.Record(record) {
				clear(record.Text())
				changed = true
			}
		} else if post, postBytes := loggedAt(data); post != nil {
			size = postBytes
			if post.Kind == wire.Kind_KIND_POST && !isBlank(post.Salt, post.Payload) && chooser.Logged(post) {
				clear(post.Salt)
				clear(post.Payload)
				changed = true
			}
		}
		data = data[size:]
	}
	return changed
}

func isBlank(parts ...[]byte) bool {
	return !slices.ContainsFunc(parts, func(part []byte) bool {
		return slices.ContainsFunc(part, func(b byte) bool { return b != 0 })
	})
}

// recordAt returns the record with which data begins, or nil.
func recordAt(data []byte) chain.Record {
	if data[0] != 0 {
		return nil
	}
	record, err := chain.NextRecord(data[:min(len(data), maxBytes)])
	if err != nil || record.ID().Seq() == 0 || !plausible(record.ID().Time(), string(record.User()), string(record.Key())) {
		return nil
	}
	return record
}

// loggedAt returns the send with which data begins and its size, or nil. Its salt and payload share data's memory.
func loggedAt(data []byte) (*wire.Content, int) {
	if data[0] != sendTag {
		return nil, 0
	}
	encoded, size := protowire.ConsumeBytes(data[1:min(len(data), maxBytes)])
	if len(encoded) < chain.SaltBytes+len(identity.Key{}) {
		return nil, 0
	}
	send := new(wire.Content)
	if send.UnmarshalVTUnsafe(encoded) != nil || len(send.Salt) != chain.SaltBytes || len(send.Sender) != len(identity.Key{}) ||
		!plausible(time.UnixMilli(send.ExpiresMs), send.Channel, send.User, send.Key) {
		return nil, 0
	}
	return send, 1 + size
}

func plausible(at time.Time, names ...string) bool {
	return firstYear <= at.Year() && at.Year() <= lastYear &&
		!slices.ContainsFunc(names, func(name string) bool { return chain.CheckName("name", name) != nil })
}
