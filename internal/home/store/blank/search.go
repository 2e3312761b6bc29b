package blank

import (
	"slices"
	"time"

	"google.golang.org/protobuf/encoding/protowire"

	"github.com/shardline/shardline/internal/home/apply"
	"github.com/shardline/shardline/internal/proto/chain"
	"github.com/shardline/shardline/internal/proto/identity"
	"github.com/shardline/shardline/internal/proto/wire"
)

const (
	// sendTag begins each of a savepb.Batch's sends.
	sendTag = 3<<3 | byte(protowire.BytesType)
	// maxBytes is more than any record or logged post takes.
	maxBytes = chain.MaxPayloadBytes + 2<<10
)

// search tries every offset of damaged bytes. It steps over each text that it finds, so that no payload is read as a record.
// A false find would hide the texts behind it, so each test is as narrow as it can be.
func (b *blanker) search(data []byte) { b.searchAround(data, func([]byte) {}) }

// keepOnlyNamed is search, which also clears all that lies outside a message.
func (b *blanker) keepOnlyNamed(data []byte) {
	b.searchAround(data, func(between []byte) {
		b.changed = b.changed || !apply.IsBlank(between)
		clear(between)
	})
}

func (b *blanker) searchAround(data []byte, visitBetween func([]byte)) {
	lastEnd := 0
	for at := 0; at < len(data); {
		if size := b.takeText(data[at:]); size == 0 {
			at++
		} else {
			visitBetween(data[lastEnd:at])
			at, lastEnd = at+size, at+size
		}
	}
	visitBetween(data[lastEnd:])
}

// takeText judges the record or send with which data begins, and returns its size, or 0.
func (b *blanker) takeText(data []byte) int {
	if record := b.recordAt(data); record != nil {
		b.record(record)
		return len(record)
	}
	send, size := sendAt(data)
	if send != nil {
		b.send(send)
	}
	return size
}

// recordAt returns the record with which data begins, or nil.
func (b *blanker) recordAt(data []byte) chain.Record {
	if data[0] != 0 {
		return nil
	}
	record, err := chain.NextRecord(data[:min(len(data), maxBytes)])
	if err != nil || !record.Shown() || !plausible(record) || !b.Possible(record.ID()) || !inThisCentury(record.ID().Time()) {
		return nil
	}
	return record
}

// sendAt returns the send with which data begins and its size, or nil.
func sendAt(data []byte) (*wire.Content, int) {
	if data[0] != sendTag {
		return nil, 0
	}
	encoded, size := protowire.ConsumeBytes(data[1:min(len(data), maxBytes)])
	if send := parseSend(encoded); send != nil && inThisCentury(time.UnixMilli(send.ExpiresMs)) {
		return send, 1 + size
	}
	return nil, 0
}

// parseSend returns one whose salt and payload share the memory of its encoding, or nil.
func parseSend(encoded []byte) *wire.Content {
	if len(encoded) < chain.SaltBytes+len(identity.Key{}) {
		return nil
	}
	send := new(wire.Content)
	if send.UnmarshalVTUnsafe(encoded) != nil || len(send.Salt) != chain.SaltBytes || len(send.Sender) != len(identity.Key{}) ||
		!areNames(send.Channel, send.User, send.Key) {
		return nil
	}
	return send
}

func plausible(record chain.Record) bool {
	return record.ID().Seq() > 0 && areNames(string(record.User()), string(record.Key()))
}

func inThisCentury(at time.Time) bool { return 2020 <= at.Year() && at.Year() < 2100 }

func areNames(names ...string) bool {
	return !slices.ContainsFunc(names, func(name string) bool { return chain.CheckName("name", name) != nil })
}
